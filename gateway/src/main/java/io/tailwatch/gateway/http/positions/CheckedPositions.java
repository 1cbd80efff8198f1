package io.tailwatch.gateway.http.positions;

import io.tailwatch.gateway.http.request.Numbers;
import io.tailwatch.model.Metres;
import io.tailwatch.model.PositionBatch;
import io.tailwatch.roads.Point;
import io.tailwatch.roads.RoadGraph;
import java.util.HashMap;
import java.util.Map;

/**
 * A request's positions placed on the graph.
 *
 * @param details why each position that has no point is invalid, by its index
 */
@SuppressWarnings("ArrayRecordComponent")
record CheckedPositions(long tick, long[] vehicles, long[] points, Map<Integer, String> details) {
    static CheckedPositions of(PositionBatch batch, RoadGraph graph) {
        return of(batch, graph.points(batch.edgeIds(), batch.offsetsDm()), new HashMap<>(), graph);
    }

    /** Takes over the batch's array of vehicles and the points, and adds to the faults that have been found already. */
    static CheckedPositions of(PositionBatch batch, long[] points, Map<Integer, String> details, RoadGraph graph) {
        long tick = Numbers.tick("tick", Long.toString(batch.tick()));
        for (int i = 0; i < points.length; i++) {
            long vehicle = batch.vehicles()[i];
            if (vehicle < 0) {
                details.putIfAbsent(i, "vehicle " + Long.toUnsignedString(vehicle) + " is above 2^63-1");
            } else if (points[i] == Point.NONE && !details.containsKey(i)) {
                long edgeId = Integer.toUnsignedLong(batch.edgeIds()[i]);
                details.putIfAbsent(i, whyOff(graph, edgeId, Integer.toUnsignedLong(batch.offsetsDm()[i])));
            }
        }
        details.keySet().forEach(index -> points[index] = Point.NONE);
        return new CheckedPositions(tick, batch.vehicles(), points, details);
    }

    static String whyOff(RoadGraph graph, long edgeId, long offsetDm) {
        int edge = edgeId == (int) edgeId ? graph.edgeIndex((int) edgeId) : -1;
        return edge < 0
                ? "unknown edge " + edgeId
                : "offset " + Metres.format(offsetDm) + " m is off edge " + edgeId + ", which is "
                        + Metres.format(graph.lengthDm(edge)) + " m long";
    }

    int size() {
        return points.length;
    }
}
