package io.tailwatch.gateway.http.positions;

import io.tailwatch.gateway.http.request.Body;
import io.tailwatch.gateway.http.request.Numbers;
import io.tailwatch.model.Metres;
import io.tailwatch.model.PositionBatch;
import io.tailwatch.model.wire.PositionBatchCodec;
import io.tailwatch.roads.Point;
import io.tailwatch.roads.RoadGraph;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongConsumer;

/**
 * A request's positions placed on the graph.
 *
 * @param details why each position that has no point is invalid, by its index
 */
@SuppressWarnings("ArrayRecordComponent")
record CheckedPositions(long tick, long[] vehicles, long[] points, Map<Integer, String> details) {
    /** A body is read in parts of so many positions, which stay in the cache. */
    private static final int PART = 512;

    private static final ThreadLocal<byte[]> PART_BYTES =
            ThreadLocal.withInitial(() -> new byte[PART * PositionBatchCodec.RECORD_BYTES]);
    private static final ThreadLocal<PositionBatch> PARTS =
            ThreadLocal.withInitial(() -> new PositionBatch(0, new long[PART], new int[PART], new int[PART]));

    /** Reads one batch of {@code positions.bin}. It tells the tick first. */
    static CheckedPositions ofBinary(Body body, RoadGraph graph, LongConsumer onTick) {
        long tick = checked(
                PositionBatchCodec.checkHeader(body.readNBytes(PositionBatchCodec.HEADER_BYTES), body.available()));
        onTick.accept(tick);
        int size = body.available() / PositionBatchCodec.RECORD_BYTES;
        var all = new CheckedPositions(tick, new long[size], new long[size], new HashMap<>());
        byte[] bytes = PART_BYTES.get();
        PositionBatch part = PARTS.get();
        for (int at = 0; at < size; at += PART) {
            int count = body.read(bytes, 0, bytes.length) / PositionBatchCodec.RECORD_BYTES;
            PositionBatchCodec.readRecords(bytes, 0, count, part);
            System.arraycopy(part.vehicles(), 0, all.vehicles, at, count);
            graph.placeAll(part.edgeIds(), part.offsetsDm(), count, all.points, at);
            all.noteFaults(part, count, at, graph);
        }
        return all;
    }

    /** Takes over the batch's array of vehicles and the points, and adds to the faults that have been found already. */
    static CheckedPositions of(PositionBatch batch, long[] points, Map<Integer, String> details, RoadGraph graph) {
        var all = new CheckedPositions(checked(batch.tick()), batch.vehicles(), points, details);
        details.keySet().forEach(index -> points[index] = Point.NONE);
        all.noteFaults(batch, batch.size(), 0, graph);
        return all;
    }

    private static long checked(long tick) {
        return Numbers.tick("tick", Long.toString(tick));
    }

    /** For the positions from index {@code at} on, which were sent as the first of this part. */
    private void noteFaults(PositionBatch part, int count, int at, RoadGraph graph) {
        for (int i = 0; i < count; i++) {
            if ((vehicles[at + i] | points[at + i]) < 0 && !details.containsKey(at + i)) {
                points[at + i] = Point.NONE;
                details.put(
                        at + i,
                        vehicles[at + i] < 0
                                ? "vehicle " + Long.toUnsignedString(vehicles[at + i]) + " is above 2^63-1"
                                : whyOff(
                                        graph,
                                        Integer.toUnsignedLong(part.edgeIds()[i]),
                                        Integer.toUnsignedLong(part.offsetsDm()[i])));
            }
        }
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
