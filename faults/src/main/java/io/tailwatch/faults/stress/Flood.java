package io.tailwatch.faults.stress;

import io.tailwatch.model.PositionBatch;
import io.tailwatch.model.Schedule;
import io.tailwatch.model.wire.Json;
import io.tailwatch.model.wire.PositionBatchCodec;
import io.tailwatch.roads.RoadGraph;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;

/**
 * Sends positions at a rate, whatever the answers. Each vehicle stands at a node of its own choosing, and so changes
 * the results of any benchmark beside it unless it is refused.
 *
 * @param fleet how many vehicles take turns; fewer than the rate makes most positions repeats
 * @param growing whether the rate rises evenly from nothing, as vehicles join and then report every second
 * @param coordinates whether to send JSON with lat and lon, instead of binary batches
 */
public record Flood(RoadGraph graph, long perSecond, long fleet, int batchSize, boolean growing, boolean coordinates) {
    static final long FIRST_VEHICLE = 1L << 62;
    private static final int MOST_AT_ONCE = 200;

    private record Rejection(String reason) {}

    private record Answer(long accepted, List<Rejection> rejected) {}

    public void run(Caller caller, Schedule schedule, Duration duration) {
        long leftOut = Pacer.run((double) perSecond / batchSize, duration, MOST_AT_ONCE, number -> {
            long first = number * batchSize;
            if (growing && first % fleet > fleet * (1 + first / perSecond) / duration.toSeconds()) {
                return;
            }
            PositionBatch batch = batch(schedule.tickAt(System.currentTimeMillis()), first);
            Optional<String> reply = coordinates
                    ? caller.call("POST", "/v1/positions", "application/json", json(batch))
                    : caller.call(
                            "POST", "/v1/positions", PositionBatchCodec.MEDIA_TYPE, PositionBatchCodec.encode(batch));
            reply.ifPresent(text -> count(caller, Json.read(text.getBytes(StandardCharsets.UTF_8), Answer.class)));
        });
        caller.count("positions not sent, because too many requests were open", leftOut * batchSize);
    }

    private static void count(Caller caller, Answer answer) {
        caller.count("positions accepted", answer.accepted());
        answer.rejected().stream()
                .collect(Collectors.groupingBy(Rejection::reason, Collectors.counting()))
                .forEach((reason, count) -> caller.count("positions " + reason, count));
    }

    private PositionBatch batch(long tick, long first) {
        PositionBatch.Builder batch = new PositionBatch.Builder(tick);
        for (int i = 0; i < batchSize; i++) {
            long vehicle = (first + i) % fleet;
            batch.add(FIRST_VEHICLE + vehicle, graph.edgeId(edgeOf(vehicle)), 0);
        }
        return batch.build();
    }

    private int edgeOf(long vehicle) {
        return (int) (vehicle * 7919 % graph.edgeCount());
    }

    private byte[] json(PositionBatch batch) {
        StringBuilder json = new StringBuilder("{\"tick\":" + batch.tick() + ",\"positions\":[");
        for (long vehicle : batch.vehicles()) {
            int node = graph.from(edgeOf(vehicle - FIRST_VEHICLE));
            json.append("{\"vehicle\":").append(vehicle);
            json.append(",\"lat\":").append(graph.lat(node));
            json.append(",\"lon\":").append(graph.lon(node)).append("},");
        }
        json.setLength(json.length() - 1);
        return json.append("]}").toString().getBytes(StandardCharsets.UTF_8);
    }
}
