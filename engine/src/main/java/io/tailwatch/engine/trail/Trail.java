package io.tailwatch.engine.trail;

import io.tailwatch.model.Measure;
import io.tailwatch.roads.Point;
import io.tailwatch.roads.distance.Distances;
import io.tailwatch.roads.distance.Plane;
import io.tailwatch.roads.distance.RoadIndex;
import java.util.Arrays;

/**
 * A rider's places in the last 2W ticks, and the distances to them. The window's slot s is compared with places s to s + W.
 * A <em>run</em> is consecutive places on one edge. One thread at a time.
 */
final class Trail {
    /** Each remembers the last two roads that it measured between, and a vehicle is measured against the same few runs. */
    private static final int RULERS = 8;

    /** Nearly all of it is in the rulers. */
    static final long BYTES = RULERS * 200_000L;

    private final Plane plane;
    private final int window;
    private final int beyondDm;
    private final Distances[] rulers = new Distances[RULERS];
    private final long[] located;
    private final int[] runOf;

    // By run: its first place, its box, and its places with the lowest and the highest offset.
    private final int[] starts;
    private final int[] wests;
    private final int[] easts;
    private final int[] souths;
    private final int[] norths;
    private final int[] lowest;
    private final int[] highest;
    private final int[] gaps;

    private long[] points = {};

    /** The distances that it has read from the index. */
    long lookups;

    Trail(RoadIndex roads, int window) {
        plane = roads.plane();
        this.window = window;
        beyondDm = Math.toIntExact(Measure.trailLimitDm(window) + 1);
        Arrays.setAll(rulers, _ -> roads.newDistances());
        located = new long[2 * window];
        runOf = new int[2 * window];
        starts = new int[2 * window + 1];
        wests = new int[2 * window];
        easts = new int[2 * window];
        souths = new int[2 * window];
        norths = new int[2 * window];
        lowest = new int[2 * window];
        highest = new int[2 * window];
        gaps = new int[2 * window];
    }

    /** The array must not change while it is in use. */
    void follow(long[] places) {
        points = places;
        plane.locate(places, places.length, located);
        int run = -1;
        for (int u = 0; u < places.length; u++) {
            int x = Plane.x(located[u]);
            int y = Plane.y(located[u]);
            boolean begins = u == 0 || Point.edge(places[u]) != Point.edge(places[u - 1]);
            if (begins) {
                starts[++run] = u;
            }
            runOf[u] = run;
            wests[run] = begins ? x : Math.min(wests[run], x);
            easts[run] = begins ? x : Math.max(easts[run], x);
            souths[run] = begins ? y : Math.min(souths[run], y);
            norths[run] = begins ? y : Math.max(norths[run], y);
            lowest[run] = begins || places[u] < places[lowest[run]] ? u : lowest[run];
            highest[run] = begins || places[u] > places[highest[run]] ? u : highest[run];
        }
        starts[run + 1] = places.length;
    }

    /** A box for each run, which together hold every place that these slots of the window are compared with. */
    Box[] boxesFor(int firstSlot, int slots) {
        int from = firstSlot;
        int to = firstSlot + slots - 1 + window;
        Box[] boxes = new Box[runOf[to] - runOf[from] + 1];
        for (int run = runOf[from]; run <= runOf[to]; run++) {
            Box box = new Box(wests[run], easts[run], souths[run], norths[run]);
            if (isCut(run, from, to)) {
                box = boxOf(Math.max(from, starts[run]));
                for (int u = Math.max(from, starts[run]); u <= to && runOf[u] == run; u++) {
                    box = box.with(boxOf(u));
                }
            }
            boxes[run - runOf[from]] = box;
        }
        return boxes;
    }

    private Box boxOf(int u) {
        return Box.of(Plane.x(located[u]), Plane.y(located[u]));
    }

    private boolean isCut(int run, int from, int to) {
        return starts[run] < from || starts[run + 1] > to + 1;
    }

    /**
     * The term of a path that has this point in that slot. It is exact up to the limit of a whole score, and otherwise one
     * more. No coordinate changes faster than road distance, so a run whose box is no nearer than the best so far is passed over.
     */
    int term(int slot, long point) {
        int to = slot + window;
        long place = plane.locate(point);
        int x = Plane.x(place);
        int y = Plane.y(place);
        int nearest = runOf[slot];
        for (int run = nearest; run <= runOf[to]; run++) {
            gaps[run] = Math.max(
                    0, Math.max(Math.max(wests[run] - x, x - easts[run]), Math.max(souths[run] - y, y - norths[run])));
            nearest = gaps[run] < gaps[nearest] ? run : nearest;
        }
        long best = gaps[nearest] < beyondDm ? Math.min(beyondDm, toRun(point, nearest, slot, to)) : beyondDm;
        for (int run = runOf[slot]; run <= runOf[to]; run++) {
            if (gaps[run] < best && run != nearest) {
                best = Math.min(best, toRun(point, run, slot, to));
            }
        }
        return (int) best;
    }

    /**
     * A way to a place either stays on its edge or enters that by an end. One that enters by an end passes the run's place
     * nearest to that end. So only the two outermost places need the index.
     */
    private long toRun(long point, int run, int from, int to) {
        int first = Math.max(from, starts[run]);
        int last = Math.min(to, starts[run + 1] - 1);
        long low = points[lowest[run]];
        long high = points[highest[run]];
        if (isCut(run, from, to)) {
            low = points[first];
            high = low;
            for (int u = first + 1; u <= last; u++) {
                low = Math.min(low, points[u]);
                high = Math.max(high, points[u]);
            }
        }
        long best = Long.MAX_VALUE;
        if (Point.edge(point) == Point.edge(low)) {
            for (int u = first; u <= last; u++) {
                best = Math.min(best, Math.abs(points[u] - point));
            }
            // Any way out of the edge from between the two passes one of them.
            if (low <= point && point <= high) {
                return best;
            }
        }
        best = Math.min(best, between(point, low, run));
        return low == high ? best : Math.min(best, between(point, high, run));
    }

    private long between(long point, long place, int run) {
        lookups++;
        return rulers[run % RULERS].between(point, place);
    }

    /** The ticks since the latest place that is as near to a match's newest point as any. */
    int lagOf(long point) {
        int term = term(window - 1, point);
        long place = plane.locate(point);
        for (int lag = 0; lag <= window; lag++) {
            int u = points.length - 1 - lag;
            int gap = Math.max(
                    Math.abs(Plane.x(located[u]) - Plane.x(place)), Math.abs(Plane.y(located[u]) - Plane.y(place)));
            boolean repeats = lag > 0 && points[u] == points[u + 1];
            if (gap <= term && !repeats && between(point, points[u], runOf[u]) == term) {
                return lag;
            }
        }
        throw new IllegalStateException("no place of the trail gives a match's term");
    }
}
