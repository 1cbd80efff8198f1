package io.tailwatch.region.tick;

import io.tailwatch.control.steering.Progress;
import io.tailwatch.control.steering.RegionLoad;
import io.tailwatch.engine.partition.Cadence;
import io.tailwatch.engine.partition.CostProfile;
import io.tailwatch.engine.partition.Pace;
import io.tailwatch.paths.map.RegionView;
import io.tailwatch.region.Region;
import io.tailwatch.runtime.Priority;
import java.lang.ref.WeakReference;
import java.util.ArrayDeque;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Measures each tick, and reports the region's cost every few ticks. Thread-safe. */
final class TickMeter {
    private static final Logger LOG = LoggerFactory.getLogger(TickMeter.class);

    private static final int KEPT_TICKS = 120;

    /** The stretch is the median of so many ticks', since any may meet a pause or a burst of the compiler. */
    private static final int STRETCH_TICKS = 15;

    /** The balancer smooths the reports itself, and must hear of a large change soon. */
    private static final int PACE_TICKS = 5;

    /** Of a region that is loaded too late to search at all. */
    private static final int MOST_LATENESS = 8;

    /** Longer than the usual interval between scrapes. */
    private static final long PROBLEM_MILLIS = 20_000;

    private static final int LEAST_TIMED_TICKS = 3;
    private static final double NANOS_PER_MILLI = 1e6;

    private record Totals(long lookups, long migrated, long matchNanos, long readNanos, long processNanos) {}

    private final TickParts parts;
    private final Consumer<CostProfile> reports;
    private final ArrayDeque<TickStats> recent = new ArrayDeque<>();
    private final ArrayDeque<Double> stretches = new ArrayDeque<>();
    private Totals last;
    private volatile long crowdedUntilMillis;
    private WeakReference<Region> counted = new WeakReference<>(null);

    /** How a search went: see {@link TickStats}. */
    record Timeline(long loadedMs, long searchedMs) {}

    TickMeter(TickParts parts, Consumer<CostProfile> reports) {
        this.parts = parts;
        this.reports = reports;
        last = totals(0, 0);
    }

    /** For a worker that has the region to itself. */
    void measure(Region region, Timeline times) {
        RegionView held = Objects.requireNonNull(region.held());
        Totals now = totals(region.lookups(), region.migrated());
        // A rebuilt region counts from zero again.
        boolean rebuilt = !counted.refersTo(region);
        counted = new WeakReference<>(region);
        keep(new TickStats(
                held.tick(),
                held.map().number(),
                region.positions(),
                region.pathCount(),
                now.lookups() - (rebuilt ? 0 : last.lookups()),
                now.migrated() - (rebuilt ? 0 : last.migrated()),
                (now.matchNanos() - last.matchNanos()) / NANOS_PER_MILLI,
                (now.readNanos() - last.readNanos()) / NANOS_PER_MILLI,
                (now.processNanos() - last.processNanos()) / NANOS_PER_MILLI,
                times.loadedMs(),
                times.searchedMs()));
        last = now;
        LOG.debug("Planned {} ms after the close: {}", parts.clock().millisSinceClose(held.tick()), recent().getLast());
        if (!region.hasAllQueries()) {
            crowdedUntilMillis = parts.liveness().nowMillis() + PROBLEM_MILLIS;
        }
        if (!parts.clock().manual()) {
            announceLoad(region);
        }
    }

    /** A tick that follows skipped ones has their loads in it too, so none counts for more than its length. */
    private void announceLoad(Region region) {
        double tickMillis = (double) parts.config().schedule().tickMillis();
        double percent = recent().reversed().stream()
                .limit(Cadence.TICKS_PER_REPORT)
                .mapToDouble(stats ->
                        100 * Math.min(1, wallMillis(stats.matchCpuMs(), stretchOver(STRETCH_TICKS)) / tickMillis))
                .average()
                .orElseThrow();
        new RegionLoad(
                        (int) percent,
                        region.pathCount() > 0 && parts.control().queryLoad().standing() > 0)
                .announce(parts.liveness());
    }

    /** How long that much matching takes on this server, with all of its threads. */
    private double wallMillis(double cpuMillis, double stretch) {
        return cpuMillis * stretch / parts.platform().width(Priority.MATCHING);
    }

    private double stretchOver(int ticks) {
        return median(stretches.reversed().stream().limit(ticks));
    }

    private static double median(Stream<Double> values) {
        List<Double> sorted = values.sorted().toList();
        return sorted.isEmpty() ? 0 : sorted.get(sorted.size() / 2);
    }

    List<String> problems() {
        return parts.liveness().nowMillis() < crowdedUntilMillis
                ? List.of(
                        "this server has no memory for all the queries of its region, so results are missing: end some of those that share a rider, add servers, or raise their heaps")
                : List.of();
    }

    /**
     * Before the region plans, so that a new map is known by the next pause. For the same worker. See {@link Jobs#takeStretch}.
     *
     * @param isPlanned false if a recovery has replaced its map. The regions' reports would then lack the lost servers' paths.
     */
    void report(Region region, double stretch, boolean isPlanned) {
        RegionView held = Objects.requireNonNull(region.held());
        parts.log().searched(held.tick());
        // A region that skips ticks needs a better map more than any.
        boolean skipped =
                counted.refersTo(region) && held.tick() > recent().getLast().tick() + 1;
        stretches.add(stretch);
        if (stretches.size() > STRETCH_TICKS) {
            stretches.remove();
        }
        if (isPlanned && (Cadence.reportsAfter(held.tick()) || skipped)) {
            Pace pace = pace();
            boolean byCount = parts.config().partition().equals("count");
            CostProfile profile = region.profile(nanosPerTick(held.map().number(), pace.stretch()), byCount);
            reports.accept(byCount ? profile : profile.at(pace));
        }
    }

    private Pace pace() {
        double allowed = (double) parts.config().schedule().searchMillis();
        double loaded = parts.clock().manual()
                ? 0
                : median(recent().reversed().stream().limit(PACE_TICKS).map(stats -> (double) stats.loadedMs()));
        return new Pace(
                stretchOver(PACE_TICKS),
                allowed / Math.clamp(allowed - loaded, allowed / MOST_LATENESS, allowed),
                Progress.of(parts.liveness(), parts.peers().self()).overloaded());
    }

    /** The time that this server needs for a tick of that map, with all of its threads; 0 if it is too early to say. */
    private long nanosPerTick(long map, double stretch) {
        // Some ticks of an epoch are dearer than others, but they are the same ones on every server.
        DoubleSummaryStatistics cpuMs = recent().reversed().stream()
                .limit(Cadence.TICKS_PER_REPORT)
                .filter(stats -> stats.map() == map)
                .mapToDouble(TickStats::matchCpuMs)
                .summaryStatistics();
        return cpuMs.getCount() < LEAST_TIMED_TICKS
                ? 0
                : (long) (wallMillis(cpuMs.getAverage(), stretch) * NANOS_PER_MILLI);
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
