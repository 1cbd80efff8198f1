package io.tailwatch.matching;

import io.tailwatch.roads.distance.Distances;
import io.tailwatch.roads.distance.Field;
import io.tailwatch.roads.distance.Landmarks;
import io.tailwatch.roads.distance.RoadIndex;
import java.util.Arrays;

/** Compares a few paths at a time with one part of a rider's {@link Outline}, tick by tick. One thread at a time. */
final class Tracer {
    /** Up to this floor, the road index nearly always has a distance in its near table. */
    private static final int NEAR_DM = 6000;

    /** After this many paths, lanes are given up for the search if they have ruled out under a third. */
    private static final int TRIAL = 48;

    private final PathStore paths;
    private final Landmarks landmarks;
    private final Distances distances;
    private final Field field;
    private final Outline.Part rider;
    private final Prefetch prefetch = new Prefetch();
    private final int ticks;
    private final long[][] points;
    private final int[] floors;
    private final int[] highest;
    private final long[] terms;
    private boolean centred;
    private int traced;
    private int measured;
    private long nanos;
    private long lookups;

    Tracer(RoadIndex roads, PathStore paths, Distances distances, Outline.Part rider, int mostPaths) {
        this.paths = paths;
        this.distances = distances;
        this.rider = rider;
        landmarks = roads.landmarks();
        ticks = rider.points.length;
        field = roads.newField(ticks);
        points = new long[mostPaths][ticks];
        floors = new int[ticks];
        highest = new int[mostPaths];
        terms = new long[ticks];
    }

    /** Reads these paths' points, and sets a floor for each one's sum; 0 if that is optional and does not pay. */
    void trace(int[] slots, int count, long[] sums, boolean optional) {
        boolean bounded = !optional || !centred || traced < TRIAL || 3 * measured < 2 * traced;
        traced += count;
        for (int at = 0; at < ticks; at += 2 * Prefetch.LONGS_PER_LINE) {
            prefetch.keep(paths.touch(
                    slots, count, rider.index(at), rider.index(Math.min(at + Prefetch.LONGS_PER_LINE + 1, ticks - 1))));
        }
        long words = 0;
        for (int i = 0; i < count && ticks > 0; i++) {
            paths.copy(slots[i], rider.index(0), ticks, points[i], 0);
            for (int at = ticks - 1; bounded && at >= 0; at -= 3) {
                words += landmarks.touch(points[i][at]);
            }
        }
        prefetch.keep(words);
        for (int i = 0; i < count; i++) {
            long sum = 0;
            highest[i] = bounded ? 0 : Integer.MAX_VALUE;
            if (bounded) {
                rider.floors(points[i], floors);
                for (int floor : floors) {
                    sum += floor;
                    highest[i] = Math.max(highest[i], floor);
                }
            }
            sums[i] = sum;
        }
        nanos += (long) count * ticks * Costs.TRACED_TICK;
    }

    /** The exact sum for one of the paths traced last. */
    long measure(int path) {
        lookups += ticks;
        measured++;
        if (highest[path] <= NEAR_DM) {
            nanos += (long) ticks * Costs.NEAR_TERM;
            distances.between(rider.points, 0, points[path], 0, ticks, terms);
            return Arrays.stream(terms).sum();
        }
        if (!centred) {
            field.centreOn(rider.points);
            centred = true;
        }
        return field.sum(points[path], 0, ticks);
    }

    /** Ends a search, and returns about how long its work here took. */
    long finish() {
        long taken = nanos + (centred ? (long) field.labelsRead() * Costs.LABEL : 0);
        nanos = 0;
        traced = 0;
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
