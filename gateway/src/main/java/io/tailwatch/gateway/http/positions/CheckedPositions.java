package io.tailwatch.gateway.http.positions;

import io.tailwatch.gateway.http.request.Body;
import io.tailwatch.gateway.http.request.Numbers;
import io.tailwatch.gateway.http.request.Refusal;
import io.tailwatch.model.BadInputException;
import io.tailwatch.model.Ids;
import io.tailwatch.model.Metres;
import io.tailwatch.model.Names;
import io.tailwatch.model.PositionBatch;
import io.tailwatch.model.VehicleNames;
import io.tailwatch.model.fix.BatchTime;
import io.tailwatch.model.wire.PositionBatchCodec;
import io.tailwatch.roads.Point;
import io.tailwatch.roads.RoadGraph;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A request's positions placed on the graph.
 *
 * @param details why each position that has no point is invalid, by its index
 * @param times says which points are left out, or not in the order sent
 */
@SuppressWarnings("ArrayRecordComponent")
record CheckedPositions(
        long tick, long[] vehicles, long[] points, VehicleNames names, Map<Integer, String> details, FixTimes times) {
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
        var all = new CheckedPositions(
                tick, new long[size], new long[size], VehicleNames.NONE, new HashMap<>(), FixTimes.NONE);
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

    /** Reads one batch of the named binary form. It tells the tick first. */
    static CheckedPositions ofNamedBinary(Body body, RoadGraph graph, LongConsumer onTick) {
        byte[] bytes = body.readAllBytes();
        onTick.accept(checked(PositionBatchCodec.tickOf(bytes)));
        if (PositionBatchCodec.countOf(bytes) > PositionBatch.MAX_SIZE) {
            throw tooMany();
        }
        PositionBatch batch = PositionBatchCodec.numbersOfNamed(bytes);
        Map<Integer, String> details = new HashMap<>();
        VehicleNames names = checkedNames(batch.vehicles(), PositionBatchCodec.namesOfNamed(bytes), details);
        return of(batch, names, graph.points(batch.edgeIds(), batch.offsetsDm()), details, graph);
    }

    /** Leaves out those that are not their vehicle's, whose faults it notes, and those that are plain numbers. */
    private static VehicleNames checkedNames(long[] vehicles, VehicleNames sent, Map<Integer, String> details) {
        var hasher = new Names.Hasher();
        var kept = new VehicleNames.Builder(vehicles.length + 1, sent.bytes());
        for (int i = 0; i < vehicles.length; i++) {
            long number = hasher.numberOfAscii(sent.array(), sent.start(i), sent.length(i));
            if (number >= 0 && number == vehicles[i] && Ids.isSoundAscii(sent.array(), sent.start(i), sent.length(i))) {
                kept.set(i, sent, i);
            } else if (sent.has(i)) {
                String name = Objects.requireNonNull(sent.name(i));
                String fault = whyNotNamed(vehicles[i], name);
                if (fault == null) {
                    kept.set(i, Names.nameOf(name));
                } else {
                    details.put(i, fault);
                }
            }
        }
        return kept.build();
    }

    private static @Nullable String whyNotNamed(long vehicle, String name) {
        String fault = Ids.fault(name);
        if (fault != null) {
            return "vehicle: " + fault;
        }
        long number = Names.number(name);
        return number == vehicle
                ? null
                : "vehicle is %s, but the number of %s is %d"
                        .formatted(Long.toUnsignedString(vehicle), BadInputException.quote(name), number);
    }

    static Refusal tooMany() {
        return new Refusal(413, "a request takes at most " + PositionBatch.MAX_SIZE + " positions");
    }

    /**
     * Takes over the batch's array of vehicles and the points, and adds to the faults that have been found already. Each
     * name must have its vehicle's number.
     */
    static CheckedPositions of(
            PositionBatch batch, VehicleNames names, long[] points, Map<Integer, String> details, RoadGraph graph) {
        var all = new CheckedPositions(checked(batch.tick()), batch.vehicles(), points, names, details, FixTimes.NONE);
        details.keySet().forEach(index -> points[index] = Point.NONE);
        all.noteFaults(batch, batch.size(), 0, graph);
        return all;
    }

    CheckedPositions withTimes(PositionBatch batch, BatchTime batchTime, double[] shares, boolean namesTick) {
        FixTimes own = FixTimes.arrange(batch, points, batchTime, shares, namesTick);
        return new CheckedPositions(tick, vehicles, points, own.arranged(names), details, own);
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
