package io.tailwatch.tools.bench;

import io.tailwatch.client.LatestFixes.Placed;
import io.tailwatch.client.TickChooser;
import io.tailwatch.model.Outcome;
import io.tailwatch.model.Schedule;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongToDoubleFunction;
import org.HdrHistogram.Histogram;

/** How many of the phones' uploads counted, and how old each was in its first result. Thread-safe. */
final class UploadCounts {
    private static final int SIGNIFICANT_DIGITS = 2;

    private final Schedule schedule;
    private final Map<Long, Histogram> millisToCloseByTick = new HashMap<>();
    private long arrived;
    private long keptBack;
    private long counted;

    UploadCounts(Schedule schedule) {
        this.schedule = schedule;
    }

    synchronized void add(List<PhoneLoad.Arrived> uploads, List<Placed> outcomes) {
        arrived += uploads.size();
        for (int i = 0; i < uploads.size(); i++) {
            Placed placed = outcomes.get(i);
            keptBack += placed.tick() == TickChooser.NONE ? 1 : 0;
            if (placed.outcome() == Outcome.ACCEPTED) {
                counted++;
                millisToCloseByTick
                        .computeIfAbsent(placed.tick(), _ -> new Histogram(SIGNIFICANT_DIGITS))
                        .recordValue(schedule.closeMillis(placed.tick())
                                - uploads.get(i).fix().timeMillis());
            }
        }
    }

    /** @param receiptMillis the median time from a tick's close to its results, or NaN if it had none */
    synchronized List<String> lines(LongToDoubleFunction receiptMillis) {
        Histogram toResult = new Histogram(SIGNIFICANT_DIGITS);
        millisToCloseByTick.forEach((tick, toClose) -> {
            double receipt = receiptMillis.applyAsDouble(tick);
            if (!Double.isNaN(receipt)) {
                toClose.recordedValues()
                        .forEach(value -> toResult.recordValueWithCount(
                                value.getValueIteratedTo() + Math.round(receipt), value.getCountAtValueIteratedTo()));
            }
        });
        return List.of(
                BenchReport.line(
                        "Uploads counted",
                        "%s of %,d; %,d kept back for a newer fix, %,d refused",
                        BenchReport.percent(counted, arrived),
                        arrived,
                        keptBack,
                        arrived - counted - keptBack),
                BenchReport.line(
                        "Fix to result",
                        "p50 %,d ms, p99 %,d ms",
                        toResult.getValueAtPercentile(50),
                        toResult.getValueAtPercentile(99)));
    }
}
