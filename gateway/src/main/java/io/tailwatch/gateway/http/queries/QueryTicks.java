package io.tailwatch.gateway.http.queries;

import io.tailwatch.gateway.http.request.GatewayParts;
import io.tailwatch.gateway.http.request.Id;
import io.tailwatch.gateway.http.request.Refusal;
import io.tailwatch.model.Change;
import io.tailwatch.model.Query;
import io.tailwatch.model.Schedule;
import io.tailwatch.model.StandingQuery;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Judges a start's ticks against one moment of the wall clock, for every route. */
record QueryTicks(Schedule schedule, long nowMillis) {
    private static final long FURTHEST_START_MILLIS = Duration.ofDays(366).toMillis();
    private static final int JUST_RUN_OUT_TICKS = 120;

    static QueryTicks now(GatewayParts parts) {
        return new QueryTicks(parts.config().schedule(), parts.liveness().nowMillis());
    }

    /**
     * Why the start is refused, or null. One with an {@code as_of} is judged as of then, so that a delay does not matter.
     *
     * @param isAlone as in a PUT
     */
    @Nullable
    Refusal refusalOf(Change start, boolean isAlone) {
        Query query = start.query();
        if (query == null || schedule.manual()) {
            return null;
        }
        long furthest = schedule.tickAt(nowMillis + FURTHEST_START_MILLIS);
        // A time in place of a tick would give a query that never starts or never ends.
        if (query.fromTick() > furthest) {
            return notATick(query, "from_tick", query.fromTick());
        }
        // Any other distant end is a way to say "never".
        if (query.untilTick() > furthest && Math.abs(query.untilTick() - nowMillis) < FURTHEST_START_MILLIS) {
            return notATick(query, "until_tick", query.untilTick());
        }
        long madeMillis = start.asOf() == StandingQuery.NO_TIME
                ? nowMillis
                : Math.min(nowMillis, TimeUnit.NANOSECONDS.toMillis(start.asOf()));
        // One that has only just run out may have been delayed by a fault, or come from a listing.
        int slack = isAlone && query.fromTick() != Query.AT_ONCE ? 0 : JUST_RUN_OUT_TICKS;
        return query.untilTick() < schedule.tickAt(madeMillis) - slack ? passed(query) : null;
    }

    private Refusal notATick(Query query, String name, long value) {
        return new Refusal(
                400,
                "query %s: %s %d is over a year after the current tick, %d; give a tick, not milliseconds"
                        .formatted(Id.of(query), name, value, schedule.tickAt(nowMillis)));
    }

    private Refusal passed(Query query) {
        return new Refusal(
                400,
                "query %s: until_tick %d has passed, as the current tick is %d; for the past, keep an archive or an export, and use incident or replay"
                        .formatted(Id.of(query), query.untilTick(), schedule.tickAt(nowMillis)));
    }
}
