package io.tailwatch.engine.prediction;

import static io.tailwatch.engine.prediction.HotspotRoads.ELSEWHERE;
import static io.tailwatch.engine.prediction.HotspotRoads.LONGEST;
import static io.tailwatch.engine.prediction.HotspotRoads.OFFSET_BITS;
import static io.tailwatch.roads.distance.Landmarks.LANDMARKS;

import io.tailwatch.roads.distance.Distances;
import io.tailwatch.roads.distance.Landmarks;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;

/**
 * The distances from a point to all members of a {@link Hotspot} in one tick, or for strays the readings' lower bounds. Neither depends on
 * when it is worked out, so taking a tick off undoes adding it. One thread at a time.
 *
 * <p>A way to a member leaves the point's stretch by one of its ends and enters the member's by one, unless those are the same stretch.
 * The compiler makes vector code of each loop here but the two that look numbers up, as long as all its arrays have the same index.
 */
final class HotspotTerms {
    /** A detour is at most twice a stretch's length. */
    private static final int DETOUR_BITS = OFFSET_BITS + 1;

    /** So many terms stay in the nearest cache. */
    private static final int TOGETHER = 2048;

    private final Landmarks landmarks;
    private final Distances distances;
    private final long[] source = new long[1];
    private final int[] own = new int[LANDMARKS];

    /** By stretch: the distance to its first point, above the <em>detour</em> of going there through its last. */
    private final int[] ways = new int[HotspotRoads.MOST_STRETCHES];

    private final int[] toLast = new int[ways.length];
    private int[] terms = {};

    HotspotTerms(Indexes indexes, Distances distances) {
        this.distances = distances;
        landmarks = indexes.roads.landmarks();
    }

    /** Adds some members' terms, times a sign, to their sums. */
    void add(long point, HotspotRoads roads, HotspotTick tick, int from, int to, int sign, int[] sums) {
        terms = IntArrays.grow(terms, to, 0);
        int firstStray = tick.straysBefore(from);
        int endStray = tick.straysBefore(to);
        if (endStray - firstStray < to - from) {
            addOnRoads(point, roads, tick.places.elements(), from, to, sign, sums);
        }
        if (endStray > firstStray) {
            addStrays(point, tick, firstStray, endStray, roads.farthestDm, sign, sums);
        }
    }

    private void addOnRoads(long point, HotspotRoads roads, int[] places, int from, int to, int sign, int[] sums) {
        findWays(point, roads);
        int ownStretch = roads.stretchOf(point);
        int ownPlace =
                (ownStretch == ELSEWHERE ? ways.length : ownStretch) << OFFSET_BITS | HotspotRoads.offsetOf(point);
        for (int first = from; first < to; first += TOGETHER) {
            int end = Math.min(to, first + TOGETHER);
            lookUp(places, first, end);
            goThroughEnds(places, first, end);
            goAlong(ownPlace, places, first, end);
            addTerms(first, end, sign, sums);
        }
    }

    private void findWays(long point, HotspotRoads roads) {
        HotspotRoads.Row row = roads.rowOf(point, distances);
        int back = HotspotRoads.offsetOf(point);
        int on = (int) (roads.lastOf(point) - point);
        takeShorter(row.first().toFirst(), back, row.last().toFirst(), on, roads.farthestDm, ways);
        takeShorter(row.first().toLast(), back, row.last().toLast(), on, roads.farthestDm, toLast);
        int[] lengths = roads.lengths.elements();
        for (int stretch = 0, count = roads.size(); stretch < count; stretch++) {
            ways[stretch] = ways[stretch] << DETOUR_BITS | (toLast[stretch] + lengths[stretch] - ways[stretch]);
        }
        ways[ELSEWHERE] = 0;
    }

    private static void takeShorter(int[] some, int before, int[] others, int beforeOthers, int most, int[] shorter) {
        for (int i = 0; i < some.length; i++) {
            shorter[i] = Math.min(most, Math.min(some[i] + before, others[i] + beforeOthers));
        }
    }

    private void lookUp(int[] places, int from, int to) {
        int[] byStretch = ways;
        for (int i = from; i < to; i++) {
            // The mask spares a check of the index.
            terms[i] = byStretch[(places[i] >>> OFFSET_BITS) & (byStretch.length - 1)];
        }
    }

    private void goThroughEnds(int[] places, int from, int to) {
        for (int i = from; i < to; i++) {
            int offset = places[i] & LONGEST;
            terms[i] = (terms[i] >>> DETOUR_BITS) + Math.min(offset, (terms[i] & ((1 << DETOUR_BITS) - 1)) - offset);
        }
    }

    private void goAlong(int ownPlace, int[] places, int from, int to) {
        for (int i = from; i < to; i++) {
            int apart = (LONGEST - (places[i] ^ ownPlace)) >> 31 >>> 1;
            terms[i] = Math.min(terms[i], Math.abs(places[i] - ownPlace) | apart);
        }
    }

    private void addTerms(int from, int to, int sign, int[] sums) {
        for (int i = from; i < to; i++) {
            sums[i] += sign * terms[i];
        }
    }

    private void addStrays(long point, HotspotTick tick, int from, int to, int most, int sign, int[] sums) {
        source[0] = point;
        landmarks.read(source, 1, 0, own);
        int[] members = tick.strays.elements();
        for (int first = from; first < to; first += TOGETHER) {
            int end = Math.min(to, first + TOGETHER);
            Arrays.fill(terms, first, end, 0);
            for (int landmark = 0; landmark < LANDMARKS; landmark++) {
                raise(tick.readings.get(landmark).elements(), own[landmark], first, end, most);
            }
            if (members[end - 1] == end - 1) {
                addTerms(first, end, sign, sums);
            } else {
                for (int stray = first; stray < end; stray++) {
                    sums[members[stray]] += sign * terms[stray];
                }
            }
        }
    }

    private void raise(int[] readings, int reading, int from, int to, int most) {
        for (int i = from; i < to; i++) {
            terms[i] = Math.max(terms[i], Math.min(Math.abs(readings[i] - reading), most));
        }
    }
}
