package io.tailwatch.benchmarks.matching;

import io.tailwatch.benchmarks.baselines.CachedRoutes;
import io.tailwatch.benchmarks.baselines.FilteringEngine;
import io.tailwatch.benchmarks.baselines.HopperRoutes;
import io.tailwatch.benchmarks.baselines.SpeedLimitEngine;
import io.tailwatch.benchmarks.rig.Demand;
import io.tailwatch.benchmarks.rig.ShardSet;
import io.tailwatch.engine.Engine;
import io.tailwatch.engine.search.PredictingEngine;
import io.tailwatch.model.Query;
import io.tailwatch.paths.Window;
import io.tailwatch.roads.distance.RoadIndex;
import io.tailwatch.roads.distance.RoadIndexes;
import io.tailwatch.simulator.Scenario;
import io.tailwatch.simulator.Traffic;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Steps our engine and a baseline through one recording, turn about, and compares their CPU and every answer. */
@Command(name = "baselines", mixinStandardHelpOptions = true, showDefaultValues = true)
public final class BaselineBenchmark implements Callable<Integer> {
    private static final Window WINDOW = new Window(60);
    private static final int FIRST_TICK = 69;

    enum Baseline {
        GRAPHHOPPER,
        SPEED_LIMIT
    }

    @Option(names = "--graph", required = true)
    private Path graph;

    @Option(names = "--baseline")
    private Baseline baseline = Baseline.GRAPHHOPPER;

    @Option(names = "--scenario")
    private Scenario scenario = Scenario.STEADY;

    @Option(names = "--vehicles")
    private int vehicles = 2_000_000;

    @Option(names = "--queries")
    private int queries = 50_000;

    @Option(names = "--seeds", split = ",", description = "One run for each, from nothing.")
    private List<Long> seeds = List.of(1L);

    @Option(names = "--ticks", description = "Ticks after the first, which is reported alone.")
    private int ticks = 60;

    @Option(names = "--span", description = "Ticks a line. Our engine plans once in 10, so give a multiple of that.")
    private int span = 20;

    @Option(names = "--limit-dm", description = "The speed limit a tick. Generated traffic reaches 317.")
    private int limitDm = 320;

    @Option(names = "--threads")
    private int threads = 4;

    public static void main(String[] args) {
        System.exit(new CommandLine(new BaselineBenchmark())
                .setCaseInsensitiveEnumValuesAllowed(true)
                .execute(args));
    }

    /** Fails if the exact baseline gave another answer. The speed limit's wrong answers are a finding. */
    @Override
    public Integer call() throws IOException {
        RoadIndex roads = RoadIndexes.open(graph);
        // A vehicle that has ended its trip stays live for a window, beside the one that replaced it.
        int capacity = vehicles + vehicles / 2;
        if (baseline == Baseline.SPEED_LIMIT) {
            for (long seed : seeds) {
                run(roads, seed, new SpeedLimitEngine(roads, WINDOW, capacity, limitDm), null);
            }
            return 0;
        }
        HopperRoutes routes = new HopperRoutes(roads.graph());
        long differences = 0;
        for (long seed : seeds) {
            CachedRoutes cache = new CachedRoutes(roads.graph(), routes);
            differences += run(roads, seed, new FilteringEngine(roads.plane(), cache, WINDOW, capacity), cache);
        }
        return differences == 0 ? 0 : 1;
    }

    private long run(RoadIndex roads, long seed, Engine rival, @Nullable CachedRoutes cache) {
        Traffic traffic = new Traffic(roads.graph(), scenario, vehicles, queries, seed);
        ShardSet shards = new ShardSet(roads, WINDOW, TimedLoad.SHARDS);
        List<Engine> engines = List.of(new PredictingEngine(roads, WINDOW), rival);
        List<Contestant> both = IntStream.range(0, 2)
                .mapToObj(id -> new Contestant(id, engines.get(id), roads.plane(), WINDOW, threads))
                .toList();
        Demand demand = Demand.of(traffic, FIRST_TICK + ticks + 1, Query.DEFAULT_K);
        Totals ours = Totals.of(both.getFirst(), null);
        Totals theirs = Totals.of(both.getLast(), cache);
        long differences = 0;
        long differencesReported = 0;
        long firstsMissed = 0;
        for (int tick = 0; tick <= FIRST_TICK + ticks; tick++) {
            shards.close(traffic.next(tick));
            if (tick < FIRST_TICK) {
                continue;
            }
            // Each goes first in half of the ticks, and in half of those that end an epoch.
            for (Contestant contestant : (tick + tick / WINDOW.period()) % 2 == 0 ? both : both.reversed()) {
                contestant.step(shards, tick, demand.at(tick));
            }
            differences += both.getLast().differences(both.getFirst());
            firstsMissed += both.getLast().firstsMissed(both.getFirst());
            if ((tick - FIRST_TICK) % span == 0) {
                int count = tick == FIRST_TICK ? 1 : span;
                Totals oursNow = Totals.of(both.getFirst(), null);
                Totals theirsNow = Totals.of(both.getLast(), cache);
                System.out.printf(
                        "seed %d ticks %d-%d: %s; %d of %d results differ, %d lack the first match%n",
                        seed,
                        tick - count + 1,
                        tick,
                        compare(oursNow.perTickSince(ours, count), theirsNow.perTickSince(theirs, count)),
                        differences - differencesReported,
                        (long) count * queries,
                        firstsMissed);
                ours = oursNow;
                theirs = theirsNow;
                differencesReported = differences;
                firstsMissed = 0;
            }
        }
        return differences;
    }

    private static String compare(Totals ours, Totals theirs) {
        String line = "ours %s; baseline %s; ratio %.1f"
                .formatted(ours.describe(), theirs.describe(), theirs.cpuMs() / ours.cpuMs());
        if (theirs.routed == 0) {
            return line;
        }
        double withoutMisses = (theirs.cpuMs() - theirs.routingMs) / ours.cpuMs();
        return line
                + "; %.0f routes took %.1f ms, ratio without them %.1f"
                        .formatted(theirs.routed, theirs.routingMs, withoutMisses);
    }

    private record Totals(double loadMs, double queryMs, double lookups, double routed, double routingMs) {
        static Totals of(Contestant contestant, @Nullable CachedRoutes cache) {
            return new Totals(
                    contestant.loadNanos / 1e6,
                    (contestant.searchNanos + contestant.planNanos) / 1e6,
                    (double) contestant.engine.lookups(),
                    cache == null ? 0 : (double) cache.routed(),
                    cache == null ? 0 : cache.routingNanos() / 1e6);
        }

        Totals perTickSince(Totals earlier, int count) {
            return new Totals(
                    (loadMs - earlier.loadMs) / count,
                    (queryMs - earlier.queryMs) / count,
                    (lookups - earlier.lookups) / count,
                    (routed - earlier.routed) / count,
                    (routingMs - earlier.routingMs) / count);
        }

        double cpuMs() {
            return loadMs + queryMs;
        }

        String describe() {
            return "%.1f ms (load %.1f), %.0f lookups".formatted(cpuMs(), loadMs, lookups);
        }
    }
}
