package io.tailwatch.faults.stress;

import io.tailwatch.model.Schedule;
import io.tailwatch.model.wire.Json;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;

/** Starts queries with one PUT each and ends each with a DELETE a little later, checking the ticks that they are given. */
public record Churn(int perSecond) {
    private static final Duration LIFE = Duration.ofSeconds(5);
    private static final int MOST_AT_ONCE = 20_000;

    private record Ticks(long firstTick, long lastTick) {}

    public void run(Caller caller, Schedule schedule, Duration duration) {
        long firstId = System.currentTimeMillis() << 20;
        long leftOut = Pacer.run(perSecond, duration, MOST_AT_ONCE, number -> {
            String path = "/v1/queries/" + (firstId + number);
            byte[] body = Json.write(Map.of("rider", number, "feed", "stress-churn"));
            long before = schedule.tickAt(System.currentTimeMillis());
            Optional<Ticks> added =
                    caller.call("PUT", path, "application/json", body).map(Churn::ticks);
            long latest = schedule.tickAt(System.currentTimeMillis()) + 2;
            Thread.sleep(LIFE);
            Optional<Ticks> ended =
                    caller.call("DELETE", path, "application/json", new byte[0]).map(Churn::ticks);
            if (added.isPresent() && ended.isPresent()) {
                long first = added.get().firstTick();
                boolean right = first >= before
                        && first <= latest
                        && ended.get().firstTick() == first
                        && ended.get().lastTick() >= first;
                caller.count(right ? "queries with the right ticks" : "queries with WRONG ticks", 1);
            }
        });
        caller.count("queries not sent, because too many were open", leftOut);
    }

    private static Ticks ticks(String reply) {
        return Json.read(reply.getBytes(StandardCharsets.UTF_8), Ticks.class);
    }
}
