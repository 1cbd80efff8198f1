package io.tailwatch.benchmarks.delivery;

import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;

/** How long after the regions finished each part, reply and event passed a step. Thread-safe. */
final class StepTimes {
    enum Step {
        PACKED,
        COPIED,
        COLLECTED,
        RECEIVED
    }

    private final Map<Step, Histogram> micros = new EnumMap<>(Step.class);
    private volatile long finishedNanos = System.nanoTime();

    StepTimes() {
        for (Step step : Step.values()) {
            micros.put(step, new ConcurrentHistogram(3));
        }
    }

    void beginTick() {
        finishedNanos = System.nanoTime();
    }

    void passed(Step step) {
        Objects.requireNonNull(micros.get(step)).recordValue((System.nanoTime() - finishedNanos) / 1000);
    }

    void clear() {
        micros.values().forEach(Histogram::reset);
    }

    void print() {
        micros.forEach((step, times) -> System.out.printf(
                "%-10s p10 %6.1f  p50 %6.1f  p99 %6.1f ms, %d times%n",
                step.name().toLowerCase(Locale.ROOT),
                times.getValueAtPercentile(10) / 1e3,
                times.getValueAtPercentile(50) / 1e3,
                times.getValueAtPercentile(99) / 1e3,
                times.getTotalCount()));
    }
}
