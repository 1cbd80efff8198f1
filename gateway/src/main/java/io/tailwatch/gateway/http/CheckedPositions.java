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
        long[] edgeEnds = graph.farEnds(batch.edgeIds());
        // Each result is written over the place that it was read from.
        CheckedPositions checked = new CheckedPositions(graph, batch.vehicles(), edgeEnds, edgeEnds.length);
        for (int i = 0; i < edgeEnds.length; i++) {
            long vehicle = batch.vehicles()[i];
            long offsetDm = Integer.toUnsignedLong(batch.offsetsDm()[i]);
            if (vehicle < 0) {
                checked.invalidate(i, "vehicle " + Long.toUnsignedString(vehicle) + " is above 2^63-1");
            } else if (isOn(edgeEnds[i], offsetDm)) {
                edgeEnds[i] = Point.of(Point.edge(edgeEnds[i]), (int) offsetDm);
            } else {
                checked.invalidate(i, whyOff(edgeEnds[i], Integer.toUnsignedLong(batch.edgeIds()[i]), offsetDm));
            }
        }
        return checked;
    }

    /** Adds positions given as vehicle, edge id and offset in turn. Together, their cache misses overlap. */
    void addOnEdges(long[] triples, int count) {
        int[] edgeIds = new int[count];
        Arrays.setAll(edgeIds, i -> triples[3 * i + 1] > Integer.MAX_VALUE ? -1 : (int) triples[3 * i + 1]);
        long[] edgeEnds = graph.farEnds(edgeIds);
        for (int i = 0; i < count; i++) {
            addBefore(edgeEnds[i], triples[3 * i], triples[3 * i + 1], triples[3 * i + 2]);
        }
    }

    private void addBefore(long end, long vehicle, long edgeId, long offsetDm) {
        if (isOn(end, offsetDm)) {
            add(vehicle, Point.of(Point.edge(end), (int) offsetDm));
        } else {
            addInvalid(whyOff(end, edgeId, offsetDm));
        }
    }

    private static boolean isOn(long end, long offsetDm) {
        return end != Point.NONE && offsetDm >= 0 && offsetDm <= Point.offset(end);
    }

    private static String whyOff(long end, long edgeId, long offsetDm) {
        return end == Point.NONE
                ? "unknown edge " + edgeId
                : "offset " + Metres.format(offsetDm) + " m is off edge " + edgeId + ", which is "
                        + Metres.format(Point.offset(end)) + " m long";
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
