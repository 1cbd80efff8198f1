package io.tailwatch.benchmarks.matching;

import io.tailwatch.benchmarks.rig.Demand;
import io.tailwatch.benchmarks.rig.ShardSet;
import io.tailwatch.engine.Engine;
import io.tailwatch.engine.search.ForestOnly;
import io.tailwatch.engine.search.PredictingEngine;
import io.tailwatch.model.PositionBatch;
import io.tailwatch.model.Query;
import io.tailwatch.model.Result;
import io.tailwatch.paths.Window;
import io.tailwatch.roads.distance.RoadIndex;
import io.tailwatch.roads.distance.RoadIndexes;
import io.tailwatch.simulator.Scenario;
import io.tailwatch.simulator.Traffic;
import io.tailwatch.simulator.oracle.Oracle;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs engines side by side on one region's traffic, and prints the CPU that each phase of a tick takes. */
@Command(name = "matching", mixinStandardHelpOptions = true, showDefaultValues = true)
public final class MatchingBenchmark implements Callable<Integer> {
    enum Design {
        PREDICTING,
        FOREST
    }

    @Option(names = "--graph", required = true)
    private Path graph;

    @Option(names = "--designs", split = ",")
    private List<Design> designs = List.of(Design.PREDICTING);

    @Option(names = "--scenario")
    private Scenario scenario = Scenario.STEADY;

    @Option(names = "--vehicles")
    private int vehicles = 2_000_000;

    @Option(names = "--queries")
    private int queries = 50_000;

    @Option(names = "--seed")
    private long seed = 1;

    @Option(names = "--span", description = "Ticks to a line.")
    private int span = 10;

    @Option(names = "--k")
    private int k = 10;

    @Option(names = "--first-tick", description = "The first tick loaded; earlier ones only fill the log.")
    private int firstTick = 69;

    @Option(names = "--ticks")
    private int ticks = 51;

    @Option(
            names = "--samples",
            description = "Results of each kind of rider in the last tick to check against the oracle.")
    private int samples = 1;

    @Option(names = "--threads")
    private int threads = 4;

    public static void main(String[] args) {
        System.exit(new CommandLine(new MatchingBenchmark())
                .setCaseInsensitiveEnumValuesAllowed(true)
                .execute(args));
    }

    @Override
    public Integer call() throws IOException {
        RoadIndex roads = RoadIndexes.open(graph);
        Window window = new Window(60);
        Traffic traffic = new Traffic(roads.graph(), scenario, vehicles, queries, seed);
        Oracle oracle = new Oracle(roads.graph(), window.size());
        ShardSet shards = new ShardSet(roads, window, TimedLoad.SHARDS);
        int lastTick = firstTick + ticks - 1;
        Demand demand = Demand.of(traffic, lastTick + 1, k);
        List<Contestant> runs = IntStream.range(0, designs.size())
                .mapToObj(id ->
                        new Contestant(id, engine(designs.get(id), roads, window), roads.plane(), window, threads))
                .toList();
        long[] lookups = new long[runs.size()];
        CompletableFuture<PositionBatch> next = CompletableFuture.completedFuture(traffic.next(0));
        for (int tick = 0; tick <= lastTick; tick++) {
            PositionBatch batch = next.join();
            next = CompletableFuture.supplyAsync(() -> traffic.next(batch.tick() + 1));
            shards.close(batch);
            next.join();
            if (samples > 0 && tick > lastTick - 2 * window.size()) {
                oracle.add(batch);
            }
            for (int i = 0; tick >= firstTick && i < runs.size(); i++) {
                Contestant run = runs.get(i);
                run.step(shards, tick, demand.at(tick));
                if (run.differences(runs.getFirst()) > 0) {
                    throw new IllegalStateException("The designs disagree at tick " + tick);
                }
                if ((tick - firstTick) % span == 0) {
                    report(designs.get(i), run, tick, run.engine.lookups() - lookups[i]);
                    lookups[i] = run.engine.lookups();
                }
            }
        }
        List<Query> checked = runs.getFirst().samples(samples);
        checked.parallelStream().forEach(query -> {
            Result truth = oracle.answer(query, lastTick);
            if (!runs.getFirst().answered(query, truth.vehicles(), truth.scoresDm())) {
                throw new IllegalStateException("The oracle disagrees: " + truth);
            }
        });
        System.out.println(checked.size() + " samples equal the oracle");
        return 0;
    }

    private static Engine engine(Design design, RoadIndex roads, Window window) {
        return switch (design) {
            case PREDICTING -> new PredictingEngine(roads, window);
            case FOREST -> ForestOnly.engine(roads, window);
        };
    }

    /** Prints the totals since the last call, and starts them again. */
    private void report(Design design, Contestant run, int tick, long lookups) {
        int count = tick == firstTick ? 1 : span;
        double perTickMs = 1e-6 / count;
        System.out.printf(
                "%s to tick %3d, CPU ms a tick: load %6.1f search %6.1f (worst %5.0f) plan %6.1f total %6.1f; %.2fM lookups; %d paths%n",
                design,
                tick,
                run.loadNanos * perTickMs,
                run.searchNanos * perTickMs,
                run.slowestSearchNanos * 1e-6,
                run.planNanos * perTickMs,
                (run.loadNanos + run.searchNanos + run.planNanos) * perTickMs,
                lookups * perTickMs,
                run.engine.pathCount());
        run.riderCosts.report(count);
        run.loadNanos = run.searchNanos = run.planNanos = run.slowestSearchNanos = 0;
    }
}
