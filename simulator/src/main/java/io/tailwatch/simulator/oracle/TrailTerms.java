package io.tailwatch.simulator.oracle;

import io.tailwatch.model.Measure;
import io.tailwatch.roads.Point;
import io.tailwatch.roads.RoadGraph;
import io.tailwatch.simulator.ShortestPaths;
import java.util.Arrays;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.LongFunction;
import java.util.stream.IntStream;

/** The term at tick s is the least distance to the rider's places r(u), for u from s - W to s. */
final class TrailTerms implements Terms {
    private final RoadGraph graph;
    private final int window;

    /** r(u), for the 2W ticks that end with the result's. */
    private final RiderOrigin[] places;

    /** Each node's distance from the nearest end of an edge that the rider has been on. */
    private final long[] fromEdges;

    /** The excerpt's wanted vehicle is the rider, and must be live. */
    TrailTerms(RoadGraph graph, int window, Recording.Excerpt past, LongFunction<RiderOrigin> origin) {
        this.graph = graph;
        this.window = window;
        NavigableMap<Long, Long> trip = currentTrip(past);
        long first = past.lastTick() - 2L * window + 1;
        long[] points = new long[2 * window];
        Arrays.setAll(points, i -> {
            Map.Entry<Long, Long> latest = trip.floorEntry(first + i);
            return Objects.requireNonNullElse(latest, trip.firstEntry()).getValue();
        });
        places = Arrays.stream(points).mapToObj(origin).toArray(RiderOrigin[]::new);
        int[] ends = Arrays.stream(points)
                .mapToInt(Point::edge)
                .flatMap(edge -> IntStream.of(graph.from(edge), graph.to(edge)))
                .distinct()
                .toArray();
        fromEdges = new ShortestPaths(graph, ends, limitDm() + 1).distancesDm();
    }

    private NavigableMap<Long, Long> currentTrip(Recording.Excerpt past) {
        NavigableMap<Long, Long> trip = new TreeMap<>();
        for (int age = 0; age < past.newestFirst().length; age++) {
            long tick = past.lastTick() - age;
            long point = past.point(tick, past.wantedColumn());
            if (point != Point.NONE && (trip.isEmpty() || trip.firstKey() - tick <= window)) {
                trip.put(tick, point);
            }
        }
        return trip;
    }

    @Override
    public long at(int slot, long point) {
        long least = Long.MAX_VALUE;
        for (int u = slot; u <= slot + window; u++) {
            least = Math.min(least, places[u].distanceTo(point));
        }
        return least;
    }

    /** A way from another edge to one of the rider's passes an end of each. On one of the rider's this is 0. */
    @Override
    public long atLeast(int slot, long point) {
        return Math.min(fromEdges[graph.from(Point.edge(point))], fromEdges[graph.to(Point.edge(point))]);
    }

    @Override
    public long limitDm() {
        return Measure.trailLimitDm(window);
    }

    /** Of a vehicle that is at this point in the result's tick. */
    int lagOf(long point) {
        long term = at(window - 1, point);
        int lag = 0;
        while (places[places.length - 1 - lag].distanceTo(point) != term) {
            lag++;
        }
        return lag;
    }
}
