package io.tailwatch.gateway.http.positions;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.DoubleSummaryStatistics;

/** Counts what fixes say of their own times, for {@link FixCounts} and Prometheus. */
final class FixMeters {
    private final Counter withMaxAge;
    private final Counter timed;
    private final Counter secondsToClose;

    FixMeters(MeterRegistry registry) {
        withMaxAge = Counter.builder(FixCounts.WITH_MAX_AGE)
                .description("Positions that came in batches with max_age_ms")
                .register(registry);
        timed = Counter.builder(FixCounts.TIMED)
                .description("Accepted positions that stated their own time")
                .register(registry);
        secondsToClose = Counter.builder(FixCounts.TO_CLOSE)
                .description("From the times of those positions until their ticks closed")
                .register(registry);
    }

    void count(FixTimes times, byte[] outcomes) {
        DoubleSummaryStatistics toClose = times.millisToClose(outcomes);
        withMaxAge.increment(times.isStrict() ? 0 : outcomes.length);
        timed.increment((double) toClose.getCount());
        secondsToClose.increment(toClose.getSum() / 1000);
    }
}
