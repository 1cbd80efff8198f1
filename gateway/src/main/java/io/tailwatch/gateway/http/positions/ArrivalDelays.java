package io.tailwatch.gateway.http.positions;

import io.prometheus.metrics.model.registry.Collector;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot.HistogramDataPointSnapshot;

/** How long after the end of their tick positions arrive. Micrometer's histograms cannot count a whole batch at once. */
final class ArrivalDelays implements Collector {
    private static final String NAME = "tailwatch_position_delay_seconds";

    /** A quantile never exceeds the last finite bound, and phones upload their fixes minutes later. */
    private static final double[] BOUNDS = {
        0,
        0.1,
        0.2,
        0.3,
        0.4,
        0.5,
        0.75,
        1,
        1.5,
        2,
        3,
        4,
        5,
        7.5,
        10,
        15,
        20,
        30,
        45,
        60,
        90,
        120,
        300,
        900,
        3600,
        Double.POSITIVE_INFINITY
    };

    private final long[] counts = new long[BOUNDS.length];
    private double sumSeconds;

    /** Positions that come before the end of their tick have no delay. */
    synchronized void record(long millisAfterTick, int positions) {
        double seconds = Math.max(0, millisAfterTick) / 1000.0;
        int bucket = 0;
        while (seconds > BOUNDS[bucket]) {
            bucket++;
        }
        counts[bucket] += positions;
        sumSeconds += seconds * positions;
    }

    @Override
    public synchronized HistogramSnapshot collect() {
        return HistogramSnapshot.builder()
                .name(NAME)
                .help("From the end of a position's tick until it arrives, repeats included")
                .dataPoint(HistogramDataPointSnapshot.builder()
                        .classicHistogramBuckets(ClassicHistogramBuckets.of(BOUNDS, counts))
                        .sum(sumSeconds)
                        .build())
                .build();
    }
}
