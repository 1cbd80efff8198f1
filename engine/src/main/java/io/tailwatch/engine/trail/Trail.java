package io.tailwatch.engine.trail;

import io.tailwatch.roads.Point;
import io.tailwatch.roads.distance.JunctionRuler;
import io.tailwatch.roads.distance.Plane;
import io.tailwatch.roads.distance.RoadIndex;
import java.util.Arrays;

/**
 * Measures paths against a rider's trail. A term is the least of a way along the point's own chain, and of the ways out by either
 * end of that chain and in through any of the {@link Gates}. The paths near a trail keep passing the same few junctions, so each of
 * those gets one <em>row</em> for them all: its own term in each slot. One thread at a time.
 *
 * <p>A way counts twice its length. One that the near table lacks counts twice a lower bound, less one. So if the least is even, it is
 * a real way and no other is shorter. Only if it is odd, and the path is still of interest, are far distances read.
 */
final class Trail {
    private static final int MOST_SLOTS = Long.SIZE;
    private static final int ROADS = 512;
    private static final int MOST_ROWS = 255;
    private static final int ROW_CELLS = MOST_ROWS * MOST_SLOTS;

    /** One slot of the longest window can have 14,400 gates. */
    private static final int DEPTH_CELLS = 1 << 14;

    final SlotLoops loops;

    private final Plane plane;
    private final JunctionRuler ruler;
    private final int window;
    private final Gates gates;
    private final Road[] roads = new Road[ROADS];
    private final KeyNumbering junctions = new KeyNumbering(MOST_ROWS);
    private final int[] rows = new int[ROW_CELLS + SlotLoops.SLACK];
    private final int[] depths = new int[DEPTH_CELLS + SlotLoops.SLACK];
    private final int[] ways;
    private final int[] offsets;
    private final int[] edges = new int[MOST_SLOTS + SlotLoops.SLACK];
    private final int[] terms;
    private int firstSlot;
    private int slots;
    private long rowsTag;

    // For lower bounds: a place on the plane by each gate and the way to it, and the last point that was located.
    private final long[] gatePlaces;
    private final int[] gateWays;
    private boolean gatesAreLocated;
    private long locatedPoint = Point.NONE;
    private long pointPlace;

    /** The distances that it has read from the index. */
    long lookups;

    Trail(RoadIndex index, int window, boolean vectors) {
        plane = index.plane();
        ruler = index.newJunctionRuler();
        this.window = window;
        gates = new Gates(ruler, window);
        loops = vectors ? new VectorSlotLoops(gates, depths, rows) : new SlotLoops(gates, depths, rows);
        Arrays.setAll(roads, _ -> new Road());
        ways = new int[4 * window + SlotLoops.SLACK];
        gatePlaces = new long[ways.length];
        gateWays = new int[ways.length];
        offsets = new int[MOST_SLOTS + SlotLoops.SLACK];
        terms = new int[MOST_SLOTS + SlotLoops.SLACK];
    }

    static long bytesFor(int window) {
        return JunctionRuler.BYTES
                + (long) ROADS * Road.BYTES
                + (long) MOST_ROWS * KeyNumbering.BYTES_PER_KEY
                + 2L * window * Gates.BYTES_PER_PLACE
                + Integer.BYTES * (ROW_CELLS + DEPTH_CELLS + 16L * window);
    }

    /** See {@link Gates#follow}. */
    void follow(long[] places, int fromSlot) {
        gates.follow(places, fromSlot);
        slots = 0;
        gatesAreLocated = false;
    }

    /** Turns to a <em>stretch</em> of slots that starts with this one, and says how many it has. Most windows are one stretch. */
    int turnTo(int slot) {
        if (slots == 0 || slot != firstSlot) {
            firstSlot = slot;
            slots = Math.min(Math.min(window - slot, MOST_SLOTS), DEPTH_CELLS / gates.count());
            for (int gate = 0; gate < gates.count(); gate++) {
                gates.depths(gate, slot, slots, depths, gate * slots);
            }
            forgetRows();
        }
        return slots;
    }

    /**
     * Reads a path's points in the stretch, for {@link #term}. It gives up, and says false, once the terms from that index on are
     * sure to add up to more than so much.
     */
    boolean read(long[] points, int at, int firstCounted, int mostDm) {
        for (int i = 0; i < slots; i++) {
            offsets[i] = Point.offset(points[at + i]);
            edges[i] = Point.edge(points[at + i]);
        }
        // A bit for the last point of each run on one edge.
        long runEnds = slots == 1 ? 1 : 1L << (slots - 1) | loops.changes(edges, slots - 1);
        long doubledSum = 0;
        int summed = firstCounted;
        for (int from = 0; runEnds != 0; runEnds &= runEnds - 1) {
            int to = Long.numberOfTrailingZeros(runEnds) + 1;
            long point = points[at + from];
            Road road = roads[Point.edge(point) & (ROADS - 1)];
            boolean isNew = road.tag != rowsTag + Point.edge(point);
            if (isNew && from > summed) {
                doubledSum += sum(summed, from);
                summed = from;
                if (doubledSum > 2L * mostDm) {
                    return false;
                }
            }
            if (isNew) {
                lookUp(road, point);
            }
            loops.readRun(offsets, from, to, road, firstSlot, terms);
            from = to;
        }
        return doubledSum + sum(summed, slots) <= 2L * mostDm;
    }

    private long sum(int from, int to) {
        long sum = 0;
        for (int i = from; i < to; i++) {
            sum += terms[i];
        }
        return sum;
    }

    /** A term of the path that was read, if it is at most so much. Otherwise one more than that. */
    int term(int index, long point, int mostDm) {
        int doubled = Math.min(terms[index], 2 * (mostDm + 1));
        return (doubled & 1) == 0 ? doubled >> 1 : farTerm(index, point, mostDm + 1);
    }

    private void forgetRows() {
        junctions.clear();
        rowsTag += 1L << 31;
        // Tags come round again after so many, which takes a busy thread a day.
        if (rowsTag < 0) {
            rowsTag = 0;
            Arrays.setAll(roads, _ -> new Road());
        }
    }

    private void lookUp(Road road, long point) {
        if (junctions.size() + 2 > MOST_ROWS) {
            forgetRows();
        }
        long name = ruler.chainOf(point);
        road.tag = rowsTag + Point.edge(point);
        road.start = ruler.startOf(point);
        road.length = ruler.chainLength(point);
        road.latestStand = gates.latestStandOn(name);
        road.firstRow = rowOf(JunctionRuler.firstOf(name), point, ruler.toFirst(point));
        road.lastRow = rowOf(JunctionRuler.lastOf(name), point, road.length - ruler.toFirst(point));
    }

    /** Where the row starts, for a junction that is so far from that point. */
    private int rowOf(int junction, long point, int wayDm) {
        int known = junctions.size();
        int number = junctions.numberOf(junction);
        if (number == known) {
            for (int gate = 0; gate < gates.count(); gate++) {
                ways[gate] = ruler.ifNear(gates.junction(gate), junction);
            }
            for (int gate = 0; gate < gates.count(); gate++) {
                ways[gate] = ways[gate] >= 0 ? 2 * ways[gate] : 2 * lowerBoundTo(gate, point, wayDm) - 1;
            }
            lookups += gates.count();
            loops.fillRow(number * slots, slots, ways);
        }
        return number * slots;
    }

    /** From a junction that is so far from the point. No coordinate changes faster than road distance, and the way between two points by the junction and the gate is a road. */
    private int lowerBoundTo(int gate, long point, int wayDm) {
        if (!gatesAreLocated) {
            gatesAreLocated = true;
            for (int each = 0; each < gates.count(); each++) {
                gatePlaces[each] = plane.locate(gates.placeBy(each));
                gateWays[each] = gates.wayToPlaceBy(each);
            }
        }
        if (point != locatedPoint) {
            locatedPoint = point;
            pointPlace = plane.locate(point);
        }
        long one = pointPlace;
        long other = gatePlaces[gate];
        long gap = Math.max(Math.abs(Plane.x(one) - Plane.x(other)), Math.abs(Plane.y(one) - Plane.y(other)));
        return Math.clamp(gap - wayDm - gateWays[gate], 0, Gates.SHUT);
    }

    private int farTerm(int index, long point, int beyondDm) {
        long name = ruler.chainOf(point);
        int wayDm = ruler.toFirst(point);
        long least = Math.min(beyondDm, gates.along(gates.latestStandOn(name), wayDm, firstSlot + index));
        for (int gate = 0; gate < gates.count(); gate++) {
            least = Math.min(least, through(JunctionRuler.firstOf(name), gate, index, point, wayDm, least));
        }
        for (int gate = 0, restDm = ruler.chainLength(point) - wayDm; gate < gates.count(); gate++) {
            least = Math.min(least, through(JunctionRuler.lastOf(name), gate, index, point, restDm, least));
        }
        return (int) least;
    }

    /** The least way from a point by that junction and gate to a place, if that is at most so much. Otherwise some greater number. */
    private long through(int junction, int gate, int index, long point, int wayDm, long mostDm) {
        long ends = (long) wayDm + depths[gate * slots + index];
        if (ends > mostDm) {
            return ends;
        }
        int near = ruler.ifNear(gates.junction(gate), junction);
        long way = ends + (near >= 0 ? near : lowerBoundTo(gate, point, wayDm));
        lookups++;
        return near >= 0 || way > mostDm ? way : ends + ruler.between(junction, gates.junction(gate));
    }

    /** The ticks since the latest place that gives a newest point its term. */
    int lagOf(long point, int term) {
        if (slots == 0 || firstSlot + slots < window) {
            turnTo(window - 1);
        }
        long name = ruler.chainOf(point);
        int wayDm = ruler.toFirst(point);
        int lag = gates.lagAlong(gates.latestStandOn(name), wayDm, term);
        lag = Math.min(lag, lagBy(JunctionRuler.firstOf(name), point, wayDm, term));
        return Math.min(lag, lagBy(JunctionRuler.lastOf(name), point, ruler.chainLength(point) - wayDm, term));
    }

    private int lagBy(int junction, long point, int wayDm, int term) {
        int index = window - 1 - firstSlot;
        int lag = Integer.MAX_VALUE;
        for (int gate = 0; gate < gates.count() && wayDm <= term; gate++) {
            if (through(junction, gate, index, point, wayDm, term) == term) {
                lag = Math.min(lag, gates.lagAt(gate, depths[gate * slots + index]));
            }
        }
        return lag;
    }
}
