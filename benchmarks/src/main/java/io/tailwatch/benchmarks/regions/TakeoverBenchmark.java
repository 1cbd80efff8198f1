package io.tailwatch.benchmarks.regions;

import io.tailwatch.benchmarks.regions.Design.Tally;
import io.tailwatch.benchmarks.rig.Demand;
import io.tailwatch.benchmarks.rig.ShardSet;
import io.tailwatch.model.Query;
import io.tailwatch.paths.Window;
import io.tailwatch.roads.distance.RoadIndex;
import io.tailwatch.roads.distance.RoadIndexes;
import io.tailwatch.simulator.Followers;
import io.tailwatch.simulator.Scenario;
import io.tailwatch.simulator.Traffic;
import io.tailwatch.simulator.WrongPlace;
import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Steps a cluster's matching in one process, while one zone after another is lost and returns, and prints each tick's CPU time by
 * phase. The arguments are a graph folder, a scenario, and the numbers of servers, vehicles, queries and losses. {@code -Dseed} is as in {@code bench}.
 */
public final class TakeoverBenchmark {
    private static final Window WINDOW = new Window(60);
    private static final int ZONES = 3;
    private static final int FIRST_LOSS = 65;
    private static final int TICKS_A_LOSS = 32;

    /** A planned map starts with an epoch. */
    private static final int TICKS_AWAY = 15;

    private final int servers;
    private final Traffic traffic;
    private final ShardSet shards;
    private final ByPlace regions;
    final int ticks;

    TakeoverBenchmark(String[] args) throws IOException {
        RoadIndex roads = RoadIndexes.open(Path.of(args[0]));
        long seed = Long.getLong("seed", 1);
        servers = Integer.parseInt(args[2]);
        traffic = new Traffic(
                roads.graph(),
                Scenario.valueOf(args[1]),
                Integer.parseInt(args[3]),
                Integer.parseInt(args[4]),
                seed,
                Followers.DEFAULT,
                0,
                WrongPlace.of(seed));
        ticks = FIRST_LOSS + TICKS_A_LOSS * (Integer.parseInt(args[5]) - 1) + TICKS_AWAY + WINDOW.period();
        shards = new ShardSet(roads, WINDOW, servers);
        Demand demand = Demand.of(traffic, ticks + 1, Query.DEFAULT_K);
        regions = new ByPlace(roads, WINDOW, shards, demand, servers, ByPlace.Cutting.BY_COST);
    }

    public static void main(String[] args) throws IOException {
        TakeoverBenchmark benchmark = new TakeoverBenchmark(args);
        for (int tick = 0; tick < benchmark.ticks; tick++) {
            benchmark.close(tick);
            benchmark.step(tick);
        }
    }

    /** Negative before the first loss. */
    static int sinceLoss(int tick) {
        return (tick - FIRST_LOSS) % TICKS_A_LOSS;
    }

    void close(int tick) {
        shards.close(traffic.next(tick));
    }

    void step(int tick) {
        if (tick >= FIRST_LOSS && sinceLoss(tick) == 0) {
            int zone = (tick - FIRST_LOSS) / TICKS_A_LOSS % ZONES;
            regions.lose(
                    tick,
                    IntStream.range(0, servers).filter(id -> id % ZONES == zone).toArray());
        } else if (sinceLoss(tick) == TICKS_AWAY - WINDOW.fetchTicks()) {
            regions.restore(tick + WINDOW.fetchTicks());
        }
        Tally tally = new Tally(servers);
        regions.step(tick, tally);
        shards.workAhead(tick);
        long serveNanos = shards.serveNanos.sumThenReset() + shards.aheadNanos.sumThenReset();
        long bytes = shards.bytes.sumThenReset();
        if (tick >= FIRST_LOSS - WINDOW.period()) {
            System.out.printf(
                    "%+3d serve %4d ms, %5.1f MB | load %4d | search %5d, with probes %4d | pause %5d | moved %7d, probes %6d, lookups %5.1fM | results %016x%n",
                    sinceLoss(tick),
                    serveNanos / 1_000_000,
                    bytes / 1e6,
                    tally.loadNanos / 1_000_000,
                    (LongStream.of(tally.urgentNanos).sum() - tally.loadNanos) / 1_000_000,
                    tally.probeNanos.sum() / 1_000_000,
                    LongStream.of(tally.leisureNanos).sum() / 1_000_000,
                    tally.migrated,
                    tally.probes.sum(),
                    tally.lookups / 1e6,
                    tally.resultDigest.sum());
        }
    }
}
