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

    /** A region's speed is the median of at least so many searches under one map. The first is cold, and any may meet a pause. */
    private static final int LEAST_TIMED = 3;

    private static final int MOST_TIMED = 7;
    private static final double NANOS_PER_MILLI = 1e6;

    private record Totals(long lookups, long migrated, long matchNanos, long readNanos, long processNanos) {}

    private final TickParts parts;
    private final Consumer<CostProfile> reports;
    private final ArrayDeque<TickStats> recent = new ArrayDeque<>();
    private final ArrayDeque<Long> searchNanos = new ArrayDeque<>();
    private long timedMap;
    private Totals last;
    private long lastTick = Long.MIN_VALUE;
    private WeakReference<Region> counted = new WeakReference<>(null);
    private volatile Timeline timeline = new Timeline(0, 0, 0);

    /** Of the tick that is measured next: see {@link TickStats}. */
    record Timeline(long loadedMs, long searchedMs, long busyNanos) {}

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
        time(held.map().number(), times.busyNanos());
        if (Cadence.reportsAfter(held.tick()) || skipped) {
            reports.accept(
                    region.profile(usualNanos(), parts.config().partition().equals("count")));
        }
    }

    private void time(long map, long nanos) {
        if (map != timedMap) {
            searchNanos.clear();
        } else if (nanos > 0) {
            searchNanos.add(nanos);
        }
        timedMap = map;
        if (searchNanos.size() > MOST_TIMED) {
            searchNanos.remove();
        }
    }

    private long usualNanos() {
        int count = searchNanos.size();
        return count < LEAST_TIMED ? 0 : searchNanos.stream().sorted().toList().get(count / 2);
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
}
