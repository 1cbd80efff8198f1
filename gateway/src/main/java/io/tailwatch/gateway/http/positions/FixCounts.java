package io.tailwatch.gateway.http.positions;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import io.micrometer.core.instrument.search.Search;
import io.tailwatch.model.Outcome;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Sums that say how many fixes count, and how old they are in their first result. They add up over time and servers.
 *
 * @param withMaxAge those received in batches that are not strict
 * @param timed the accepted fixes that stated their time
 * @param toCloseMs from those times until their ticks closed
 * @param deliveryMs from the close until each of the events was written
 */
public record FixCounts(
        long received, long accepted, long withMaxAge, long timed, long toCloseMs, long events, long deliveryMs) {
    public static final FixCounts ZERO = new FixCounts(0, 0, 0, 0, 0, 0, 0);

    static final String POSITIONS = "tailwatch.positions";
    static final String WITH_MAX_AGE = "tailwatch.fixes.with.max.age";
    static final String TIMED = "tailwatch.timed.fixes";
    static final String TO_CLOSE = "tailwatch.fix.to.close.seconds";

    /** The time to a result is the mean. It is null if no fix stated its time, or no result was written. */
    public record Summary(
            long received,
            long accepted,
            long withMaxAge,
            @Nullable Long toResultMs,
            boolean partial) {}

    /** Since the server started. */
    public static FixCounts of(MeterRegistry meters) {
        Timer delivery = meters.get("tailwatch.delivery").timer();
        return new FixCounts(
                (long) sum(meters.find(POSITIONS)),
                (long) sum(meters.find(POSITIONS).tag("outcome", Outcome.ACCEPTED.reason())),
                (long) sum(meters.find(WITH_MAX_AGE)),
                (long) sum(meters.find(TIMED)),
                (long) (1000 * sum(meters.find(TO_CLOSE))),
                delivery.count(),
                (long) delivery.totalTime(TimeUnit.MILLISECONDS));
    }

    private static double sum(Search counters) {
        return counters.counters().stream().mapToDouble(Counter::count).sum();
    }

    public FixCounts plus(FixCounts other) {
        return plus(other, 1);
    }

    public FixCounts minus(FixCounts other) {
        return plus(other, -1);
    }

    private FixCounts plus(FixCounts other, int sign) {
        return new FixCounts(
                received + sign * other.received,
                accepted + sign * other.accepted,
                withMaxAge + sign * other.withMaxAge,
                timed + sign * other.timed,
                toCloseMs + sign * other.toCloseMs,
                events + sign * other.events,
                deliveryMs + sign * other.deliveryMs);
    }

    public Summary summary(boolean partial) {
        return new Summary(
                received,
                accepted,
                withMaxAge,
                timed == 0 || events == 0 ? null : toCloseMs / timed + deliveryMs / events,
                partial);
    }
}
