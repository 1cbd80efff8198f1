package io.tailwatch.engine.forest;

import static io.tailwatch.roads.distance.Landmarks.LANDMARKS;

import io.tailwatch.engine.store.PathStore;
import io.tailwatch.engine.store.Prefetch;
import io.tailwatch.roads.distance.ChainBounds;
import io.tailwatch.roads.distance.Landmarks;
import io.tailwatch.roads.distance.RoadIndex;

/**
 * Lower bounds for the distances from a rider, tick by tick. They need no slack, and take one cache line for each edge. One thread at
 * a time.
 */
final class TickLowerBounds {
    /** A rider this far from a junction is on a long road, which the landmarks may not tell apart from other long roads. */
    static final long DEEP_DM = 20_000;

    private final PathStore paths;
    private final ChainBounds chains;
    private final Landmarks landmarks;
    private final Effort effort;
    private final Prefetch prefetch = new Prefetch();
    private final int window;

    // The rider's, by tick. A depth is 0 unless it is on a long road.
    private final int[] ownReadings;
    private final long[] ownChains;
    private final long[] depths;

    private boolean deep;

    private final long[] points;
    private final int[] readings;
    private final int[] someLowerBounds;

    TickLowerBounds(RoadIndex roads, PathStore paths, Effort effort) {
        this.paths = paths;
        this.effort = effort;
        chains = roads.chains();
        landmarks = roads.landmarks();
        window = paths.window();
        ownReadings = new int[window * LANDMARKS];
        ownChains = new long[window];
        depths = new long[window];
        points = new long[window];
        readings = new int[Math.max(window, Worksheet.RUN) * LANDMARKS];
        someLowerBounds = new int[window];
    }

    void centreOn(long[] rider) {
        landmarks.read(rider, window, 0, ownReadings);
        deep = false;
        for (int tick = 0; tick < window; tick++) {
            long depth = chains.depth(rider[tick]);
            depths[tick] = depth > DEEP_DM ? depth : 0;
            ownChains[tick] = chains.chainOf(rider[tick]);
            deep |= depth > DEEP_DM;
        }
    }

    /** See {@link Prefetch}. */
    void touch(long[] others, int first, int count) {
        prefetch.readings(landmarks, others, first, count);
    }

    /** From one tick of the rider to at most a {@link Worksheet#RUN} of points. */
    void fromTick(int tick, long[] others, int count, int[] lowerBounds) {
        long words = 0;
        for (int i = 0; i < count; i++) {
            words += landmarks.touch(others[i]);
        }
        prefetch.keep(words);
        landmarks.read(others, count, 0, readings);
        DwellGaps.BEST.gaps(readings, 0, count, ownReadings, tick, 0, lowerBounds);
        for (int i = 0; depths[tick] > 0 && i < count; i++) {
            lowerBounds[i] = Math.max(lowerBounds[i], byDepths(tick, others[i]));
        }
        effort.spend((long) count * Effort.LOWER_BOUND);
    }

    /** For the window that starts at this point. Each lower bound is the one that {@link #fromTick} gives. Returns the sum. */
    long fromEachTick(long[] others, int first, int[] lowerBounds) {
        System.arraycopy(others, first, points, 0, window);
        landmarks.read(points, window, 0, readings);
        long sum = DwellGaps.BEST.gaps(readings, 0, window, ownReadings, 0, 1, lowerBounds);
        for (int tick = 0; deep && tick < window; tick++) {
            int gain = depths[tick] == 0 ? 0 : Math.max(0, byDepths(tick, points[tick]) - lowerBounds[tick]);
            lowerBounds[tick] += gain;
            sum += gain;
        }
        effort.spend((long) window * Effort.BOUNDED_TICK);
        return sum;
    }

    /** A lower bound for a path's score. */
    long of(int slot) {
        paths.copy(slot, 0, window, points, 0);
        return fromEachTick(points, 0, someLowerBounds);
    }

    private int byDepths(int tick, long point) {
        return ownChains[tick] == chains.chainOf(point)
                ? 0
                : (int) Math.min(depths[tick] + chains.depth(point), Integer.MAX_VALUE - 1);
    }
}
