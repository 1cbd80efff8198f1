package io.tailwatch.gateway.http.queries;

import io.tailwatch.gateway.http.request.GatewayParts;
import io.tailwatch.gateway.http.request.Id;
import io.tailwatch.gateway.http.request.Refusal;
import io.tailwatch.model.Query;
import io.tailwatch.model.Schedule;
import java.time.Duration;

/** Refuses a time in place of a tick, which would give a query that never starts or never ends. */
final class QueryTicks {
    private static final long FURTHEST_START_MILLIS = Duration.ofDays(366).toMillis();

    private QueryTicks() {}

    static void requireTicks(GatewayParts parts, Query query) {
        Schedule schedule = parts.config().schedule();
        if (schedule.manual()) {
            return;
        }
        long nowMillis = parts.liveness().nowMillis();
        long now = schedule.tickAt(nowMillis);
        long furthest = schedule.tickAt(nowMillis + FURTHEST_START_MILLIS);
        if (query.fromTick() > furthest) {
            throw notATick(query, "from_tick", query.fromTick(), now);
        }
        // Any other distant end is a way to say "never".
        if (query.untilTick() > furthest && Math.abs(query.untilTick() - nowMillis) < FURTHEST_START_MILLIS) {
            throw notATick(query, "until_tick", query.untilTick(), now);
        }
    }

    private static Refusal notATick(Query query, String name, long value, long now) {
        return new Refusal(
                400,
                "query %s: %s %d is over a year after the current tick, %d; give a tick, not milliseconds"
                        .formatted(Id.of(query), name, value, now));
    }
}
