package io.tailwatch.engine.forest;

import io.tailwatch.engine.store.PathStore;
import io.tailwatch.engine.store.Prefetch;
import io.tailwatch.roads.Point;
import io.tailwatch.roads.distance.Distances;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.function.Consumer;

/**
 * The members of the {@link Bunches}, bunch after bunch. A member's slack is at least the sum of its distances to its
 * centre over every tick that has been in the window since the planting, with the newest counted twice.
 * So it also holds for the next window if the member stays where it is. Those are measured, so no speed is assumed.
 */
final class Slacks {
    /** The slack of a member that has been removed or has strayed. */
    static final int GONE = -1;

    // A member strays when its mean distance may be over 300 m and this much a tick, as at 120 km/h.
    private static final int LEAST_STRAY_DM = 3000;
    private static final int STRAY_DM_PER_TICK = 85;

    private static final int RUN = 256;

    private final PathStore paths;
    private final int window;
    private final int most;
    private int[] slots = {};
    private int[] slacks = {};
    private long[] centres = {};

    /** The slacks with the newest tick counted once. */
    private int[] sums = {};

    /** A point on the edge that the member was on last, and the length of a way from there to its centre. */
    private long[] marks = {};

    private int[] ways = {};

    Slacks(PathStore paths) {
        this.paths = paths;
        window = paths.window();
        // Twice this fits an int.
        most = Math.min(Integer.MAX_VALUE / 2, (LEAST_STRAY_DM + STRAY_DM_PER_TICK * window) * window);
    }

    void reserve(int count) {
        if (count > slots.length) {
            slots = new int[count + count / 16];
            slacks = new int[slots.length];
            sums = new int[slots.length];
            centres = new long[slots.length];
            marks = new long[slots.length];
            ways = new int[slots.length];
        }
    }

    void enter(int first, int[] entering, int from, int to, long centre) {
        System.arraycopy(entering, from, slots, first, to - from);
        Arrays.fill(centres, first, first + to - from, centre);
        Arrays.fill(sums, first, first + to - from, 0);
    }

    int slot(int member) {
        return slots[member];
    }

    int of(int member) {
        return slacks[member];
    }

    int most(int from, int to) {
        int found = GONE;
        for (int member = from; member < to; member++) {
            found = Math.max(found, slacks[member]);
        }
        return found;
    }

    /** Measures a run of members, one tick at a time. Only a member that has changed its edge needs the road index. */
    final class Meter {
        final Distances distances;
        private final Prefetch prefetch = new Prefetch();
        private final IntArrayList strayed = new IntArrayList();
        private final int[] runSlots = new int[RUN];
        private final long[] points = new long[RUN];
        private int first;
        private int size;

        // Those that have changed their edge.
        private final int[] turned = new int[RUN];
        private final long[] starts = new long[RUN];
        private final long[] ends = new long[RUN];
        private final long[] lengths = new long[RUN];

        Meter(Distances distances) {
            this.distances = distances;
        }

        void forEachRun(int from, int to, Consumer<Meter> step, IntArrayList strays) {
            for (first = from; first < to; first += RUN) {
                size = Math.min(RUN, to - first);
                System.arraycopy(slots, first, runSlots, 0, size);
                step.accept(this);
            }
            synchronized (strays) {
                strays.addAll(strayed);
            }
            strayed.clear();
        }

        /** Goes outwards from the middle, where paths are nearest to their centres. */
        void measureWindow(int middle) {
            prefetch.keep(paths.touchWhole(runSlots, size));
            measureTicks(middle - 1, -1);
            measureTicks(middle, 1);
        }

        private void measureTicks(int from, int step) {
            System.arraycopy(centres, first, marks, first, size);
            Arrays.fill(ways, first, first + size, 0);
            for (int index = from; index >= 0 && index < window; index += step) {
                paths.points(runSlots, size, index, points);
                addPoints();
            }
        }

        void measureNewest() {
            paths.latest(runSlots, size, points);
            for (int i = 0; i < size; i++) {
                if (points[i] == Point.NONE) {
                    sums[first + i] = GONE;
                }
            }
            addPoints();
        }

        private void addPoints() {
            int count = 0;
            for (int i = 0; i < size; i++) {
                turned[count] = i;
                count += (-((points[i] ^ marks[first + i]) >>> Integer.SIZE) & ~sums[first + i]) < 0 ? 1 : 0;
            }
            moveMarks(count);
            for (int i = 0, member = first; i < size; i++, member++) {
                long term = ways[member] + Math.abs(points[i] - marks[member]);
                if (sums[member] != GONE) {
                    sums[member] = sums[member] + term > most ? stray(member) : (int) (sums[member] + term);
                }
                slacks[member] = (sums[member] + (int) term) | sums[member] >> 31;
            }
        }

        private int stray(int member) {
            strayed.add(slots[member]);
            return GONE;
        }

        /** A point that is too far from the centre for a quick answer may still be near the mark before. */
        private void moveMarks(int count) {
            for (int n = 0; n < count; n++) {
                starts[n] = centres[first + turned[n]];
                ends[n] = points[turned[n]];
            }
            distances.nearWays(starts, ends, count, lengths);
            int far = 0;
            for (int n = 0; n < count; n++) {
                int member = first + turned[n];
                if (lengths[n] > most) {
                    starts[far] = marks[member];
                    ends[far] = ends[n];
                    turned[far++] = turned[n];
                } else {
                    ways[member] = (int) lengths[n];
                }
                marks[member] = ends[n];
            }
            distances.nearWays(starts, ends, far, lengths);
            for (int n = 0; n < far; n++) {
                ways[first + turned[n]] = (int) Math.min(most + 1L, ways[first + turned[n]] + lengths[n]);
            }
        }
    }
}
