package io.tailwatch.benchmarks.matching;

import io.tailwatch.benchmarks.matching.TapePlayer.Times;
import io.tailwatch.engine.Engine;
import io.tailwatch.engine.search.PredictingEngine;
import io.tailwatch.roads.distance.RoadIndex;
import io.tailwatch.roads.distance.RoadIndexes;
import io.tailwatch.simulator.Scenario;
import io.tailwatch.simulator.Traffic;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.ToLongFunction;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Plays a {@link Tape} to the engine, and prints the CPU of each tick. It records the tape first if there is none. */
@Command(name = "tape", mixinStandardHelpOptions = true, showDefaultValues = true)
public final class TapeBenchmark implements Callable<Integer> {
    /** The first ticks start every query and compile the code, and are left out of the means. */
    private static final int WARM_UP_TICKS = 21;

    @Option(names = "--graph", required = true)
    private Path graph;

    @Option(names = "--tape", required = true, description = "A folder. The city takes 1 GB, and 33 MB a tick.")
    private Path folder;

    @Option(names = "--scenario")
    private Scenario scenario = Scenario.STEADY;

    @Option(names = "--vehicles")
    private int vehicles = 2_000_000;

    @Option(names = "--queries")
    private int queries = 50_000;

    @Option(names = "--seed")
    private long seed = 1;

    @Option(names = "--first-tick", description = "The first tick recorded; earlier ones only fill the log.")
    private int firstTick = 119;

    @Option(names = "--ticks")
    private int ticks = 61;

    @Option(names = "--threads")
    private int threads = 4;

    @Option(names = "--restart-tick", description = "In this tick every query is searched for the first time again.")
    private int restartTick = -1;

    public static void main(String[] args) {
        System.exit(new CommandLine(new TapeBenchmark())
                .setCaseInsensitiveEnumValuesAllowed(true)
                .execute(args));
    }

    @Override
    public Integer call() throws IOException {
        RoadIndex roads = RoadIndexes.open(graph);
        Tape tape = new Tape(folder);
        if (!Files.exists(folder)) {
            Traffic traffic = new Traffic(roads.graph(), scenario, vehicles, queries, seed);
            tape.record(roads, traffic, firstTick, firstTick + ticks - 1);
        }
        Engine engine = new PredictingEngine(roads, Tape.WINDOW);
        // One engine stands for a whole cluster's.
        engine.keepAtMost(Runtime.getRuntime().maxMemory() / 4);
        TapePlayer player = new TapePlayer(tape, engine, roads.plane(), threads);
        List<Times> all = new ArrayList<>();
        for (int tick = tape.ticks()[0]; tick <= tape.ticks()[1]; tick++) {
            if (tick == restartTick) {
                player.closeAll();
            }
            all.add(all.size() < WARM_UP_TICKS ? player.play(tick) : playSteady(player, tick));
            print("tick " + tick, List.of(all.getLast()));
        }
        List<Times> steady = all.subList(Math.min(WARM_UP_TICKS, all.size() - 1), all.size());
        print("mean", steady);
        System.out.printf(
                "The dearest tick took %.2f times the mean; %d answers equal the first play's%n",
                steady.stream().mapToLong(Times::total).max().orElseThrow() / 1e6 / millis(steady, Times::total),
                player.compared());
        return 0;
    }

    /** A frame by which a profile can leave out the first ticks. */
    private static Times playSteady(TapePlayer player, int tick) throws IOException {
        return player.play(tick);
    }

    private static void print(String label, List<Times> some) {
        System.out.printf(
                "%-8s CPU ms: load %4.0f ordinary %4.0f costly %4.0f | after the close %4.0f | plan %4.0f new queries %4.0f | all %4.0f%n",
                label,
                millis(some, Times::load),
                millis(some, Times::ordinary),
                millis(some, Times::costly),
                millis(some, Times::afterClose),
                millis(some, Times::plan),
                millis(some, Times::warmUp),
                millis(some, Times::total));
    }

    private static double millis(List<Times> some, ToLongFunction<Times> part) {
        return some.stream().mapToLong(part).average().orElseThrow() / 1e6;
    }
}
