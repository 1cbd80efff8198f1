package io.tailwatch.engine;

import io.tailwatch.roads.distance.Distances;
import io.tailwatch.roads.distance.Field;
import io.tailwatch.roads.distance.Landmarks;
import io.tailwatch.roads.distance.RoadIndex;
import java.util.Arrays;

/** Compares a few paths at a time with one part of a rider's {@link RiderBounds}, tick by tick. One thread at a time. */
final class Tracer {
    /** Up to this floor, the road index nearly always has a distance in its near table. */
    private static final int NEAR_DM = 6000;

    /** After this many blocks, lanes are given up for the search if they have spared under a third. */
    private static final int TRIAL = 240;

    private final PathStore paths;
    private final Landmarks landmarks;
    private final Distances distances;
    private final Field field;
    private final RiderBounds.Part rider;
    private final Prefetch prefetch = new Prefetch();
    private final int ticks;

    /** The ticks in a block. The ends are taken as one. */
    private final int period;

    private final int[] rows;
    private final long[][] points;
    private final int[][] floors;
    private final long[] terms;
    private boolean bounded;
    private boolean exact;
    private boolean centred;

    // Blocks in this search: those that had to be bounded or measured, and those that were measured.
    private int unknown;
    private int measured;
    private long nanos;
    private long lookups;

    Tracer(RoadIndex roads, PathStore paths, Distances distances, RiderBounds.Part rider, int period, int mostPaths) {
        this.paths = paths;
        this.distances = distances;
        this.rider = rider;
        landmarks = roads.landmarks();
        ticks = rider.points.length;
        field = roads.newField(ticks);
        points = new long[mostPaths][ticks];
        floors = new int[mostPaths][ticks];
        this.period = period;
        rows = new int[mostPaths];
        terms = new long[ticks];
    }

    /**
     * Sets a floor for each path's sum, and reads the points of the blocks that are not known. Their floors are 0 if lanes
     * are optional and do not pay.
     */
    void trace(int[] slots, int count, BlockSums known, long[] sums, boolean optional) {
        bounded = !optional || !centred || unknown < TRIAL || 3 * measured < 2 * unknown;
        int first = ticks;
        for (int i = 0; i < count; i++) {
            rows[i] = known.rowOf(slots[i]);
            for (int at = 0; at < first; at += period) {
                first = known.sum(rows[i], at / period) == BlockSums.UNKNOWN ? at : first;
            }
        }
        for (int at = first; at < ticks; at += 2 * Prefetch.LONGS_PER_LINE) {
            prefetch.keep(paths.touch(
                    slots, count, rider.index(at), rider.index(Math.min(at + Prefetch.LONGS_PER_LINE + 1, ticks - 1))));
        }
        long words = 0;
        for (int i = 0; i < count && first < ticks; i++) {
            paths.copy(slots[i], rider.index(first), ticks - first, points[i], first);
            for (int from = first; bounded && from < ticks; from += period) {
                boolean wanted = known.sum(rows[i], from / period) == BlockSums.UNKNOWN;
                for (int at = from + period - 1; wanted && at >= from; at -= 3) {
                    words += landmarks.touch(points[i][at]);
                }
            }
        }
        prefetch.keep(words);
        for (int i = 0; i < count; i++) {
            sums[i] = 0;
            for (int from = 0; from < ticks; from += period) {
                int sum = known.sum(rows[i], from / period);
                sums[i] += sum == BlockSums.UNKNOWN ? bound(i, from, from + period) : sum;
            }
        }
    }

    private long bound(int path, int from, int to) {
        if (bounded) {
            rider.floors(points[path], from, to, floors[path]);
        }
        unknown++;
        nanos += (long) period * Costs.TRACED_TICK;
        return floor(path, from, to);
    }

    private long floor(int path, int from, int to) {
        long sum = 0;
        for (int tick = from; bounded && tick < to; tick++) {
            sum += floors[path][tick];
        }
        return sum;
    }

    /** The exact sum for one of the paths traced last. */
    long measure(int path) {
        return measure(path, 0, ticks);
    }

    /**
     * Raises the floor of one of the keys traced last, until it is above what is enough or {@link #exact}. The newest
     * blocks are measured first, as they will stay in the key longest.
     */
    long raise(int path, long traced, long enough, int slot, BlockSums known) {
        int row = rows[path];
        long floor = traced;
        int left = 0;
        for (int block = 0; block < ticks / period; block++) {
            left += known.sum(row, block) == BlockSums.UNKNOWN ? 1 : 0;
        }
        for (int block = ticks / period - 1; left > 0 && floor <= enough; block--) {
            if (known.sum(row, block) == BlockSums.UNKNOWN) {
                long sum = measure(path, block * period, (block + 1) * period);
                floor += sum - floor(path, block * period, (block + 1) * period);
                row = row == BlockSums.NO_ROW ? known.add(slot) : row;
                known.set(row, block, sum);
                measured++;
                left--;
            }
        }
        exact = left == 0;
        return floor;
    }

    /** Whether the last floor raised is the sum itself. */
    boolean exact() {
        return exact;
    }

    private long measure(int path, int from, int to) {
        lookups += to - from;
        boolean near = bounded;
        for (int tick = from; near && tick < to; tick++) {
            near = floors[path][tick] <= NEAR_DM;
        }
        if (near) {
            nanos += (long) (to - from) * Costs.NEAR_TERM;
            distances.between(rider.points, from, points[path], from, to - from, terms);
            return Arrays.stream(terms, 0, to - from).sum();
        }
        if (!centred) {
            field.centreOn(rider.points);
            centred = true;
        }
        return field.sum(points[path], from, to);
    }

    /** Ends a search, and returns about how long its work here took. */
    long finish() {
        long taken = nanos + (centred ? (long) field.labelsRead() * Costs.LABEL : 0);
        nanos = 0;
        unknown = 0;
        measured = 0;
        centred = false;
        return taken;
    }

    /** The distances read since the last call. */
    long takeLookups() {
        long read = lookups;
        lookups = 0;
        return read;
    }
}
