package io.tailwatch.engine.prediction;

import static io.tailwatch.engine.prediction.HotspotTick.LONGEST;
import static io.tailwatch.engine.prediction.HotspotTick.OFFSET_BITS;
import static io.tailwatch.roads.distance.Landmarks.LANDMARKS;

import io.tailwatch.engine.store.PathStore;
import io.tailwatch.roads.distance.Distances;
import io.tailwatch.roads.distance.Landmarks;
import java.util.Arrays;

/**
 * Lower bounds for the distances from a point to all members of a {@link Hotspot} in one tick, which are exact nearby. One thread at a
 * time.
 *
 * <p>A way to a member comes through an end of its stretch, unless it stays on that stretch. So its distance is the least of three sums,
 * and lower bounds for the distances to the ends give a lower bound for it. Those are the readings' lower bounds, and the distances
 * themselves where the readings' are short. They depend only on the two points and on what counts as short, so taking a tick off
 * undoes adding it.
 */
final class HotspotTerms {
    /** The near table has nearly all distances whose lower bounds are under this. */
    private static final int NEAR_DM = 7000;

    /** Between so few ends, all riders need the same far distances, and those are remembered. */
    private static final int FEW_ENDS = 600;

    /** With a stretch's length, this fits 16 bits. */
    private static final int FARTHEST_DM = Character.MAX_VALUE - LONGEST;

    private static final int TOGETHER = 1024;

    private final PathStore paths;
    private final Landmarks landmarks;
    private final Distances distances;
    private final long[] source = new long[1];
    private final int[] own = new int[LANDMARKS];

    // By end: the lower bound. Then the ends that are measured: their numbers, points and distances.
    private int[] lowerBounds = {};
    private int[] near = {};
    private long[] nearPoints = {};
    private long[] nearWays = {};

    /** By stretch: the way to its last point plus its length, above the way to its first. */
    private int[] ways = {};

    // For some members. The compiler makes vector code of a loop only if all its arrays have the same index.
    private final int[] places = new int[TOGETHER];
    private final int[] terms = new int[TOGETHER];
    private final int[] someSums = new int[TOGETHER];

    HotspotTerms(Indexes indexes, Distances distances) {
        this.distances = distances;
        paths = indexes.paths;
        landmarks = indexes.roads.landmarks();
    }

    /** The lower bound under which it is worth measuring the distance to an end. */
    static int measuredDm(HotspotTick tick) {
        return tick.ends.size() > FEW_ENDS ? NEAR_DM : 3 * NEAR_DM;
    }

    /** Adds some members' terms, times a sign, to their sums. */
    void add(long point, HotspotTick tick, int measuredDm, int from, int to, int sign, int[] sums) {
        findWays(point, tick, measuredDm);
        for (int first = from; first < to; first += TOGETHER) {
            int count = Math.min(TOGETHER, to - first);
            tick.places.getElements(first, places, 0, count);
            System.arraycopy(sums, first, someSums, 0, count);
            lookUp(count);
            addTerms(count, tick.stretchOf(point), HotspotTick.offsetOf(point), sign);
            System.arraycopy(someSums, 0, sums, first, count);
        }
    }

    private void lookUp(int count) {
        int[] byStretch = ways;
        for (int i = 0; i < count; i++) {
            terms[i] = byStretch[places[i] >>> OFFSET_BITS];
        }
    }

    private void addTerms(int count, int ownStretch, int ownOffset, int sign) {
        for (int i = 0; i < count; i++) {
            int offset = places[i] & LONGEST;
            terms[i] = Math.min((terms[i] & Character.MAX_VALUE) + offset, (terms[i] >>> Character.SIZE) - offset);
        }
        for (int i = 0; ownStretch != Hotspot.NONE && i < count; i++) {
            int elsewhere = Math.min(1, (places[i] >>> OFFSET_BITS) ^ ownStretch) << Character.SIZE;
            terms[i] = Math.min(terms[i], Math.abs((places[i] & LONGEST) - ownOffset) | elsewhere);
        }
        for (int i = 0; i < count; i++) {
            someSums[i] += sign * terms[i];
        }
    }

    private void raiseLowerBounds(int[] readings, int reading, int count) {
        int[] raised = lowerBounds;
        for (int end = 0; end < count; end++) {
            raised[end] = Math.max(raised[end], Math.min(Math.abs(readings[end] - reading), FARTHEST_DM));
        }
    }

    private void findWays(long point, HotspotTick tick, int measuredDm) {
        int count = tick.ends.size();
        long[] ends = tick.ends.elements();
        if (count > lowerBounds.length) {
            lowerBounds = new int[2 * count];
            near = new int[2 * count];
            nearPoints = new long[2 * count];
            nearWays = new long[2 * count];
            ways = new int[count];
        }
        source[0] = point;
        landmarks.read(source, 1, 0, own);
        Arrays.fill(lowerBounds, 0, count, 0);
        for (int landmark = 0; landmark < LANDMARKS; landmark++) {
            raiseLowerBounds(tick.readings.get(landmark).elements(), own[landmark], count);
        }
        int measured = 0;
        for (int end = 0; end < count; end++) {
            near[measured] = end;
            measured += (lowerBounds[end] - measuredDm) >>> 31;
        }
        for (int i = 0; i < measured; i++) {
            nearPoints[i] = ends[near[i]];
        }
        distances.between(point, nearPoints, measured, nearWays);
        paths.lookups.add(measured);
        for (int i = 0; i < measured; i++) {
            lowerBounds[near[i]] = (int) Math.min(nearWays[i], FARTHEST_DM);
        }
        for (int end = 0; end < count; end += 2) {
            ways[end / 2] =
                    (lowerBounds[end + 1] + (int) (ends[end + 1] - ends[end])) << Character.SIZE | lowerBounds[end];
        }
    }
}
