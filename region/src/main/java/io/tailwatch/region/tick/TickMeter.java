package io.tailwatch.region.tick;

import io.tailwatch.engine.partition.Cadence;
import io.tailwatch.engine.partition.CostProfile;
import io.tailwatch.paths.RegionView;
import io.tailwatch.region.Region;
import io.tailwatch.runtime.Priority;
import java.lang.ref.WeakReference;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;

/** Measures each tick, and reports the region's cost every few ticks. Thread-safe. */
final class TickMeter {
    private static final int KEPT_TICKS = 120;
    private static final double NANOS_PER_MILLI = 1e6;

    private record Totals(long lookups, long migrated, long matchNanos, long readNanos, long processNanos) {}

    private final TickParts parts;
    private final Consumer<CostProfile> reports;
    private final ArrayDeque<TickStats> recent = new ArrayDeque<>();
    private Totals last;
    private long lastTick = Long.MIN_VALUE;
    private WeakReference<Region> counted = new WeakReference<>(null);
    private volatile Timeline timeline = new Timeline(0, 0, false);

    /** Of the tick that is measured next: see {@link TickStats}. */
    record Timeline(long loadedMs, long searchedMs, boolean overloaded) {}

    TickMeter(TickParts parts, Consumer<CostProfile> reports) {
        this.parts = parts;
        this.reports = reports;
        last = totals(0, 0);
    }

    void searched(Timeline times) {
        timeline = times;
    }

    /** For a worker that has the region to itself. */
    void measure(Region region) {
        RegionView held = Objects.requireNonNull(region.held());
        Timeline times = timeline;
        Totals now = totals(region.lookups(), region.migrated());
        // A rebuilt region counts from zero again.
        boolean rebuilt = !counted.refersTo(region);
        counted = new WeakReference<>(region);
        keep(new TickStats(
                held.tick(),
                held.map().number(),
                region.pathCount(),
                now.lookups() - (rebuilt ? 0 : last.lookups()),
                now.migrated() - (rebuilt ? 0 : last.migrated()),
                (now.matchNanos() - last.matchNanos()) / NANOS_PER_MILLI,
                (now.readNanos() - last.readNanos()) / NANOS_PER_MILLI,
                (now.processNanos() - last.processNanos()) / NANOS_PER_MILLI,
                times.loadedMs(),
                times.searchedMs()));
        last = now;
        // A region that skips ticks needs a better map more than any.
        boolean skipped = held.tick() > lastTick + 1 && !rebuilt;
        lastTick = held.tick();
        if (Cadence.reportsAfter(held.tick()) || skipped) {
            // Lateness depends on the time that a share takes, so a server with twice the threads is twice as fast.
            // A tick that was cut short says nothing of its speed.
            long nanos =
                    times.overloaded() ? 0 : nanosPerTick() / parts.platform().width(Priority.MATCHING);
            reports.accept(region.profile(nanos, parts.config().partition().equals("count")));
        }
    }

    synchronized List<TickStats> recent() {
        return List.copyOf(recent);
    }

    private synchronized void keep(TickStats stats) {
        recent.removeIf(old -> old.tick() >= stats.tick());
        recent.add(stats);
        if (recent.size() > KEPT_TICKS) {
            recent.remove();
        }
    }

    private Totals totals(long lookups, long migrated) {
        return new Totals(
                lookups,
                migrated,
                parts.platform().cpuNanos(Priority.MATCHING),
                parts.log().readCpuNanos(),
                TickStats.processCpuNanos());
    }

    /** The mean over an epoch, since planning falls on one tick of it. */
    private long nanosPerTick() {
        return (long) (NANOS_PER_MILLI
                * recent().reversed().stream()
                        .limit(parts.window().period())
                        .mapToDouble(TickStats::matchCpuMs)
                        .average()
                        .orElse(0));
    }
}
