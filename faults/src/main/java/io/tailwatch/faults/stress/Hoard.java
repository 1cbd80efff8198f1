package io.tailwatch.faults.stress;

import io.tailwatch.model.wire.Json;
import java.time.Duration;
import java.util.Map;
import java.util.stream.LongStream;

/**
 * Starts queries at a rate, whatever the answers, and never ends them.
 *
 * @param riders how many of a {@link Flood}'s vehicles take turns as their riders
 */
public record Hoard(int perSecond, int k, int riders) {
    private static final int A_REQUEST = 500;
    private static final int MOST_AT_ONCE = 200;

    public void run(Caller caller, Duration duration) {
        long firstId = System.currentTimeMillis() << 20;
        long leftOut = Pacer.run((double) perSecond / A_REQUEST, duration, MOST_AT_ONCE, number -> {
            byte[] body = Json.write(LongStream.range(number * A_REQUEST, (number + 1) * A_REQUEST)
                    .mapToObj(i -> Map.of(
                            "query",
                            firstId + i,
                            "rider",
                            Flood.FIRST_VEHICLE + i % riders,
                            "k",
                            k,
                            "feed",
                            "stress-hoard"))
                    .toList());
            boolean started =
                    caller.call("POST", "/v1/queries", "application/json", body).isPresent();
            caller.count(started ? "queries started" : "queries not started", A_REQUEST);
        });
        caller.count("queries not sent, because too many requests were open", leftOut * A_REQUEST);
    }
}
