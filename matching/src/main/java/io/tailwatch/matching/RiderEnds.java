package io.tailwatch.matching;

import static io.tailwatch.roads.distance.Landmarks.LANES;

import io.tailwatch.roads.distance.Landmarks;
import java.util.Arrays;

/** Bounds the head and tail terms of a distant rider against whole {@link Bundles}. One thread at a time. */
final class RiderEnds {
    private static final int HEAD_BITS = 20;

    private final PathStore paths;
    private final PathIndex index;
    private final int window;
    private final Landmarks landmarks;
    private final Prefetch prefetch = new Prefetch();

    // The rider's sound points, then its strays. Summed together, they would seem to lie between the two.
    private final long[] sums = new long[2 * LANES];
    private final int[] counts = new int[2];

    private final int[] slots = new int[Bundles.SMALL];
    private final long[] points = new long[Bundles.SMALL];
    private final int[] lanes = new int[Bundles.SMALL * LANES];

    RiderEnds(PathStore paths, PathIndex index, int window, Landmarks landmarks) {
        this.paths = paths;
        this.index = index;
        this.window = window;
        this.landmarks = landmarks;
    }

    void take(Forecast forecast) {
        Arrays.fill(sums, 0);
        Arrays.fill(counts, 0);
        Strays strays = forecast.strays;
        for (int i = -index.head(); i < index.tail(); i++) {
            int at = Math.floorMod(i, window);
            int group = strays != null && strays.has(paths.tick() - window + 1 + at) ? 1 : 0;
            landmarks.add(forecast.rider.point(at), sums, group * LANES);
            counts[group]++;
        }
    }

    /**
     * A floor for the head and tail terms of any path whose points there are in the box. Over n ticks its lane sums
     * to between n times the box's lowest and n times its highest, and the gap between two sums is a floor.
     */
    long floor(int[] boxes, int at) {
        long floor = 0;
        for (int group = 0; group < counts.length; group++) {
            long widest = 0;
            for (int lane = 0; lane < LANES; lane++) {
                long sum = sums[group * LANES + lane];
                long below = (long) counts[group] * boxes[at + lane] - sum;
                long above = sum - (long) counts[group] * boxes[at + LANES + lane];
                widest = Math.max(widest, Math.max(below, above));
            }
            floor += widest;
        }
        return floor;
    }

    /** Names the load, and the length of its head. Never 0. */
    long stamp() {
        return paths.loads() << HEAD_BITS | index.head();
    }

    /** Widens the box to hold the entries' head and tail points that are new since the stamp, or all if it is 0. */
    void enclose(Grid grid, int from, int to, long stamp, int[] box) {
        int count = 0;
        for (int i = from; i < to; i++) {
            slots[count] = Grid.slotOf(grid.entry(i));
            count += paths.holds(slots[count]) ? 1 : 0;
        }
        int headSeen = (int) (stamp & ((1 << HEAD_BITS) - 1));
        // Unless each load since brought a new tick, the newest point that the box has seen may have been amended.
        if (paths.loads() - (stamp >>> HEAD_BITS) != index.head() - headSeen) {
            headSeen = Math.max(0, headSeen - 1);
        }
        for (int i = headSeen - index.head(); i < (stamp == 0 ? index.tail() : 0); i++) {
            long words = 0;
            if (i == -1) {
                paths.latest(slots, count, points);
            } else {
                for (int n = 0; n < count; n++) {
                    points[n] = paths.point(slots[n], Math.floorMod(i, window));
                }
            }
            for (int n = 0; n < count; n++) {
                words += landmarks.touch(points[n]);
            }
            prefetch.keep(words);
            landmarks.sum(points, count, 1, lanes);
            for (int n = 0; n < count; n++) {
                widen(box, lanes, n * LANES, n * LANES);
            }
        }
    }

    static void widen(int[] box, int[] lanes, int lowest, int highest) {
        for (int lane = 0; lane < LANES; lane++) {
            box[lane] = Math.min(box[lane], lanes[lowest + lane]);
            box[LANES + lane] = Math.max(box[LANES + lane], lanes[highest + lane]);
        }
    }
}
