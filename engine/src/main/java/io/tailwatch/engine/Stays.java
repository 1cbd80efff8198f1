package io.tailwatch.engine;

import static io.tailwatch.engine.CoarseLanes.gap;
import static io.tailwatch.roads.distance.Landmarks.LANES;

import io.tailwatch.roads.distance.Landmarks;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;

/**
 * One path as the few places between which it leaps. A <em>stay</em> is a set of ticks and the mean of their {@link
 * CoarseLanes}. The <em>slack</em> is the sum of every tick's gap from its stay. So by the triangle inequality two paths
 * score at least the gaps between their stays, each times the ticks that the two share, less both slacks. One thread at a time.
 */
final class Stays {
    static final int MOST = 12;

    // A step that no vehicle makes: a kilometre, and a share of what it covers in a window.
    private static final int LEAP_DM = 10_000;
    private static final int SWAY_DM = 80;

    /** Its points are the path's, oldest first. */
    final CoarseLanes lanes;

    /** In units. It sorts paths and riders, and so decides only how long a search takes. */
    final int leap;

    /** A set of ticks is this many longs, in which a tick always has the same bit. */
    final int words;

    final int[] means = new int[MOST * LANES];
    final int[] sizes = new int[MOST];
    final long[] ticks;
    int count;
    int slack;

    private final int window;
    private final int[] firstPoints = new int[MOST];
    private final int[] stayOfPoint;

    Stays(Landmarks landmarks, int window) {
        this.window = window;
        lanes = new CoarseLanes(landmarks, window);
        leap = ((LEAP_DM + SWAY_DM * window) >> lanes.shift) + 1;
        words = Math.ceilDiv(window, Long.SIZE);
        ticks = new long[MOST * words];
        stayOfPoint = new int[window];
    }

    /** Takes the window that ends at this tick from the {@link #lanes}' points. */
    void draw(long tick) {
        lanes.read(window);
        Arrays.fill(means, 0);
        Arrays.fill(sizes, 0);
        Arrays.fill(ticks, 0);
        count = 0;
        int[] values = lanes.values;
        for (int point = 0, stay = 0, bit = Math.floorMod(tick + 1, window); point < window; point++) {
            if (point == 0 || gap(values, point, values, firstPoints[stay]) > leap) {
                stay = choose(point);
            }
            stayOfPoint[point] = stay;
            sizes[stay]++;
            ticks[stay * words + bit / Long.SIZE] |= 1L << bit;
            bit = bit + 1 == window ? 0 : bit + 1;
            for (int lane = 0; lane < LANES; lane++) {
                means[stay * LANES + lane] += values[point * LANES + lane];
            }
        }
        for (int i = 0; i < count * LANES; i++) {
            means[i] /= sizes[i / LANES];
        }
        slack = 0;
        for (int point = 0; point < window; point++) {
            slack += gap(values, point, means, stayOfPoint[point]);
        }
    }

    /** The nearest stay, or a new one if that is a leap away and there is room. */
    private int choose(int point) {
        int chosen = count;
        int least = count < MOST ? leap : Integer.MAX_VALUE;
        for (int stay = 0; stay < count; stay++) {
            int gap = gap(lanes.values, point, lanes.values, firstPoints[stay]);
            chosen = gap <= least ? stay : chosen;
            least = Math.min(least, gap);
        }
        if (chosen == count) {
            firstPoints[count++] = point;
        }
        return chosen;
    }

    /** Keeps at most so many stays: the longest first, and then each time the one that would add the most slack. */
    void reduce(int most) {
        for (int kept = 0; kept < Math.min(most, count); kept++) {
            int best = kept;
            for (int stay = kept + 1; stay < count; stay++) {
                best = weight(stay, kept) > weight(best, kept) ? stay : best;
            }
            swap(kept, best);
        }
        for (; count > most; count--) {
            int into = nearest(count - 1, most);
            slack += weight(count - 1, most);
            sizes[into] += sizes[count - 1];
            for (int word = 0; word < words; word++) {
                ticks[into * words + word] |= ticks[(count - 1) * words + word];
            }
        }
    }

    private int weight(int stay, int kept) {
        return sizes[stay] * (kept == 0 ? 1 : gap(means, stay, means, nearest(stay, kept)));
    }

    private int nearest(int stay, int among) {
        int best = 0;
        for (int other = 1; other < among; other++) {
            best = gap(means, stay, means, other) < gap(means, stay, means, best) ? other : best;
        }
        return best;
    }

    private void swap(int one, int other) {
        IntArrays.swap(sizes, one, other);
        IntArrays.swap(means, one * LANES, other * LANES, LANES);
        LongArrays.swap(ticks, one * words, other * words, words);
    }

    /** Whether this rider leaps from any point to the next. */
    boolean leaps(Rider rider) {
        rider.copy(0, window, lanes.points, 0);
        lanes.read(window);
        for (int point = 1; point < window; point++) {
            if (gap(lanes.values, point - 1, lanes.values, point) > leap) {
                return true;
            }
        }
        return false;
    }
}
