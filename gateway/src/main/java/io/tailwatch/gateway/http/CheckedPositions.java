package io.tailwatch.gateway.http;

import io.tailwatch.model.Metres;
import io.tailwatch.model.PositionBatch;
import io.tailwatch.roads.Point;
import io.tailwatch.roads.RoadGraph;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A request's positions placed on the graph, each either a point or the reason why it is invalid. */
final class CheckedPositions {
    private final RoadGraph graph;
    private final LongArrayList vehicles;
    private final LongArrayList points;
    private final Map<Integer, String> details = new HashMap<>();

    CheckedPositions(RoadGraph graph, int expected) {
        this(graph, new long[expected], new long[expected], 0);
    }

    private CheckedPositions(RoadGraph graph, long[] roomForVehicles, long[] roomForPoints, int size) {
        this.graph = graph;
        vehicles = LongArrayList.wrap(roomForVehicles, size);
        points = LongArrayList.wrap(roomForPoints, size);
    }

    /** Takes over the batch's array of vehicles. */
    static CheckedPositions of(PositionBatch batch, RoadGraph graph) {
        long[] points = graph.points(batch.edgeIds(), batch.offsetsDm());
        CheckedPositions checked = new CheckedPositions(graph, batch.vehicles(), points, points.length);
        for (int i = 0; i < points.length; i++) {
            long vehicle = batch.vehicles()[i];
            if (vehicle < 0) {
                checked.invalidate(i, "vehicle " + Long.toUnsignedString(vehicle) + " is above 2^63-1");
            } else if (points[i] == Point.NONE) {
                long edgeId = Integer.toUnsignedLong(batch.edgeIds()[i]);
                checked.invalidate(i, checked.whyOff(edgeId, Integer.toUnsignedLong(batch.offsetsDm()[i])));
            }
        }
        return checked;
    }

    /** Adds positions given as vehicle, edge id and offset in turn. Together, their cache misses overlap. */
    void addOnEdges(long[] triples, int count) {
        int[] edgeIds = new int[count];
        int[] offsetsDm = new int[count];
        Arrays.setAll(edgeIds, i -> asInt(triples[3 * i + 1]));
        Arrays.setAll(offsetsDm, i -> asInt(triples[3 * i + 2]));
        long[] placed = graph.points(edgeIds, offsetsDm);
        for (int i = 0; i < count; i++) {
            if (placed[i] == Point.NONE) {
                addInvalid(whyOff(triples[3 * i + 1], triples[3 * i + 2]));
            } else {
                add(triples[3 * i], placed[i]);
            }
        }
    }

    /** What does not fit is no edge's id and no offset, and nor is -1. */
    private static int asInt(long value) {
        return value == (int) value ? (int) value : -1;
    }

    private String whyOff(long edgeId, long offsetDm) {
        int edge = graph.edgeIndex(asInt(edgeId));
        return edge < 0
                ? "unknown edge " + edgeId
                : "offset " + Metres.format(offsetDm) + " m is off edge " + edgeId + ", which is "
                        + Metres.format(graph.lengthDm(edge)) + " m long";
    }

    void addInvalid(String detail) {
        details.put(size(), detail);
        add(0, Point.NONE);
    }

    void invalidate(int index, String detail) {
        details.putIfAbsent(index, detail);
        points.set(index, Point.NONE);
    }

    void add(long vehicle, long point) {
        vehicles.add(vehicle);
        points.add(point);
    }

    int size() {
        return points.size();
    }

    int invalidCount() {
        return details.size();
    }

    long[] vehicles() {
        return whole(vehicles);
    }

    long[] points() {
        return whole(points);
    }

    /** Why the position is invalid, or null if it is valid. */
    @Nullable
    String detail(int index) {
        return details.get(index);
    }

    private static long[] whole(LongArrayList list) {
        return list.size() == list.elements().length ? list.elements() : list.toLongArray();
    }
}
