package io.tailwatch.engine.forest;

import static io.tailwatch.engine.forest.CoarseReadings.gap;
import static io.tailwatch.roads.distance.Landmarks.LANDMARKS;

import io.tailwatch.engine.store.Rider;
import io.tailwatch.roads.distance.Landmarks;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;

/**
 * One path as the few places between which it jumps. A <em>dwell point</em> is a set of ticks and the mean of their {@link
 * CoarseReadings}. The <em>slack</em> is the sum of every tick's gap from its dwell point. So by the triangle inequality two paths
 * score at least the gaps between their dwell points, each times the ticks that the two share, less both slacks.
 *
 * <p>Most of the slack is <em>spare</em> if both jump at about the same ticks. Gaps summed over some ticks are at least the gap between the
 * summed readings, in which the deviations from a dwell point cancel if the ticks are the whole dwell point. If the other path cuts n
 * ticks off it, those deviate by at most n times the radius, and so the sum of the rest does too. One thread at a time.
 */
final class DwellPoints {
    static final int MOST = 12;

    /** A path with more spells than this flickers. */
    private static final int FLICKER_SPELLS = 10;

    // A step that no vehicle makes: a kilometre, and a share of what it covers in a window.
    private static final int JUMP_DM = 10_000;
    private static final int SWAY_DM = 80;

    /** Its points are the path's, oldest first. */
    final CoarseReadings readings;

    /** In units. It sorts paths and riders, and so decides only how long a search takes. */
    final int jump;

    /** A set of ticks is this many longs, in which a tick always has the same bit. */
    final int words;

    final int[] means = new int[MOST * LANDMARKS];
    final int[] sizes = new int[MOST];
    final long[] ticks;
    int count;
    int slack;

    /** What comes off the slack if the other path cuts no dwell point, and the greatest gap of a tick from its dwell point. */
    int spare;

    int radius;

    private final int window;
    private final int[] firstPoints = new int[MOST];
    private final int[] gaps;

    // A spell is a run of points in one dwell point.
    private final int[] spellStarts;
    private final int[] spellDwellPoints;

    private int spellCount;
    private boolean once;

    DwellPoints(Landmarks landmarks, int window) {
        this.window = window;
        readings = new CoarseReadings(landmarks, window);
        jump = ((JUMP_DM + SWAY_DM * window) >> readings.shift) + 1;
        words = Math.ceilDiv(window, Long.SIZE);
        ticks = new long[MOST * words];
        gaps = new int[window];
        spellStarts = new int[window + 1];
        spellDwellPoints = new int[window];
    }

    /** Takes a rider's points and their readings, and leaves the dwell points as they are. */
    void read(Rider rider) {
        rider.copy(0, window, readings.points, 0);
        readings.read(window);
    }

    void draw(Rider rider, long tick) {
        rider.copy(0, window, readings.points, 0);
        draw(tick);
    }

    /** Takes the window that ends at this tick from the {@link #readings}' points. */
    void draw(long tick) {
        readings.read(window);
        Arrays.fill(means, 0);
        Arrays.fill(sizes, 0);
        Arrays.fill(ticks, 0);
        count = 0;
        int[] values = readings.values;
        int spells = 0;
        for (int point = 0; point < window; spells++) {
            spellDwellPoints[spells] = choose(point);
            spellStarts[spells] = point;
            point = DwellGaps.BEST.firstBeyond(values, point + 1, window, firstPoints[spellDwellPoints[spells]], jump);
        }
        spellStarts[spells] = window;
        spellCount = spells;
        once = spells == 2 && count == 2;
        for (int spell = 0; spell < spells; spell++) {
            addSpell(spellDwellPoints[spell], spellStarts[spell], spellStarts[spell + 1], tick);
        }
        for (int i = 0; i < count * LANDMARKS; i++) {
            means[i] /= sizes[i / LANDMARKS];
        }
        slack = 0;
        for (int spell = 0; spell < spells; spell++) {
            slack += (int) DwellGaps.BEST.gaps(
                    values, spellStarts[spell], spellStarts[spell + 1], means, spellDwellPoints[spell], 0, gaps);
        }
        // Rounding the means leaves up to a unit a tick.
        spare = Math.max(0, slack - window);
        radius = 0;
        for (int gap : gaps) {
            radius = Math.max(radius, gap);
        }
    }

    /** Gives a dwell point these points. */
    private void addSpell(int dwellPoint, int first, int end, long tick) {
        sizes[dwellPoint] += end - first;
        addReadings(first, end, dwellPoint * LANDMARKS, 0);
        addReadings(first, end, dwellPoint * LANDMARKS, LANDMARKS / 2);
        int bit = Math.floorMod(tick + 1 + first, window);
        for (int left = end - first, some; left > 0; left -= some, bit = bit + some == window ? 0 : bit + some) {
            some = Math.min(left, Math.min(window - bit, Long.SIZE - bit % Long.SIZE));
            ticks[dwellPoint * words + bit / Long.SIZE] |= -1L >>> -some << bit;
        }
    }

    /** Adds four of them. Their sums stay in registers, where a vector's would wait for memory at each point. */
    private void addReadings(int first, int end, int sums, int landmark) {
        int[] values = readings.values;
        int a = 0;
        int b = 0;
        int c = 0;
        int d = 0;
        for (int at = first * LANDMARKS + landmark; at < end * LANDMARKS; at += LANDMARKS) {
            a += values[at];
            b += values[at + 1];
            c += values[at + 2];
            d += values[at + 3];
        }
        means[sums + landmark] += a;
        means[sums + landmark + 1] += b;
        means[sums + landmark + 2] += c;
        means[sums + landmark + 3] += d;
    }

    /** About how far apart two of the points are. */
    long gapDm(int point, int other) {
        return (long) gap(readings.values, point, readings.values, other) << readings.shift;
    }

    /** The nearest dwell point, or a new one if that is a jump away and there is room. */
    private int choose(int point) {
        int chosen = count;
        int least = count < MOST ? jump : Integer.MAX_VALUE;
        for (int dwellPoint = 0; dwellPoint < count; dwellPoint++) {
            int gap = gap(readings.values, point, readings.values, firstPoints[dwellPoint]);
            chosen = gap <= least ? dwellPoint : chosen;
            least = Math.min(least, gap);
        }
        if (chosen == count) {
            firstPoints[count++] = point;
        }
        return chosen;
    }

    /** Whether it jumps in most blocks of a sketch, whose means then lie between its places and bound little. */
    boolean flickers() {
        return spellCount > FLICKER_SPELLS;
    }

    boolean jumpsOnce() {
        return once;
    }

    /** Keeps at most so many dwell points: the longest first, and then each time the one that would add the most slack. */
    void reduce(int most) {
        for (int kept = 0; kept < Math.min(most, count); kept++) {
            int best = kept;
            for (int dwellPoint = kept + 1; dwellPoint < count; dwellPoint++) {
                best = weight(dwellPoint, kept) > weight(best, kept) ? dwellPoint : best;
            }
            swap(kept, best);
        }
        for (; count > most; count--) {
            int into = nearest(count - 1, most);
            slack += weight(count - 1, most);
            spare = 0;
            sizes[into] += sizes[count - 1];
            for (int word = 0; word < words; word++) {
                ticks[into * words + word] |= ticks[(count - 1) * words + word];
            }
        }
    }

    private int weight(int dwellPoint, int kept) {
        return sizes[dwellPoint] * (kept == 0 ? 1 : gap(means, dwellPoint, means, nearest(dwellPoint, kept)));
    }

    private int nearest(int dwellPoint, int among) {
        int best = 0;
        for (int other = 1; other < among; other++) {
            best = gap(means, dwellPoint, means, other) < gap(means, dwellPoint, means, best) ? other : best;
        }
        return best;
    }

    private void swap(int one, int other) {
        IntArrays.swap(sizes, one, other);
        IntArrays.swap(means, one * LANDMARKS, other * LANDMARKS, LANDMARKS);
        LongArrays.swap(ticks, one * words, other * words, words);
    }

    /** Whether this rider jumps from any point to the next. */
    boolean jumps(Rider rider) {
        read(rider);
        for (int point = 1; point < window; point++) {
            if (gap(readings.values, point - 1, readings.values, point) > jump) {
                return true;
            }
        }
        return false;
    }
}
