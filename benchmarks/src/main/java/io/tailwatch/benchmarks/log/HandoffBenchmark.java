package io.tailwatch.benchmarks.log;

import io.tailwatch.benchmarks.rig.Cpu;
import io.tailwatch.benchmarks.rig.ShardSet;
import io.tailwatch.log.replica.ScratchFiles;
import io.tailwatch.paths.Window;
import io.tailwatch.paths.Workers;
import io.tailwatch.paths.handoff.PathRoster;
import io.tailwatch.paths.handoff.PathServer;
import io.tailwatch.paths.handoff.PathSink;
import io.tailwatch.paths.map.PathKeys;
import io.tailwatch.paths.map.RegionMap;
import io.tailwatch.paths.map.RegionView;
import io.tailwatch.roads.distance.RoadIndex;
import io.tailwatch.roads.distance.RoadIndexes;
import io.tailwatch.simulator.Scenario;
import io.tailwatch.simulator.Traffic;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * What one shard's leader spends on keys and replies, with no matching, and what a follower needs to take its place. The arguments are a graph
 * folder, a folder for scratch files, a scenario, and the numbers of vehicles and regions.
 */
public final class HandoffBenchmark {
    private static final Window WINDOW = new Window(60);
    private static final int FIRST_LOADED_TICK = 24;
    private static final int FIRST_TIMED_TICK = 72;
    private static final long TICKS = 120;

    private final ShardSet shard;
    private final List<PathRoster> regions;
    private final RegionMap map;
    private long fetchNanos;

    private HandoffBenchmark(RoadIndex roads, Path scratch, int count) {
        shard = new ShardSet(roads, WINDOW, 1, _ -> new ScratchFiles(scratch, _ -> {}));
        regions = IntStream.range(0, count)
                .mapToObj(server -> new PathRoster(WINDOW, 1, server))
                .toList();
        map = RegionMap.sharing(
                1, IntStream.range(0, count).toArray(), new PathKeys(WINDOW, roads.plane()).ofRoads(roads.graph()));
    }

    public static void main(String[] args) {
        RoadIndex roads = RoadIndexes.open(Path.of(args[0]));
        var traffic =
                new Traffic(roads.graph(), Scenario.valueOf(args[2]), Integer.parseInt(args[3]), 1, System.nanoTime());
        new HandoffBenchmark(roads, Path.of(args[1], "scratch"), Integer.parseInt(args[4])).run(traffic);
    }

    private void run(Traffic traffic) {
        for (long tick = 0; tick < TICKS; tick++) {
            shard.close(traffic.next(tick));
            if (tick == FIRST_TIMED_TICK) {
                shard.serveNanos.reset();
                shard.aheadNanos.reset();
                fetchNanos = 0;
            }
            if (tick >= FIRST_LOADED_TICK) {
                load(viewAt(tick));
                fetch(viewAt(WINDOW.epochOf(tick) + WINDOW.period()));
                shard.workAhead(tick);
            }
        }
        double millis = 1e6 * (TICKS - FIRST_TIMED_TICK);
        System.out.printf(
                "ms a tick: steps %.1f, fetches %.1f, keys and other work ahead %.1f%n",
                (shard.serveNanos.sum() - fetchNanos) / millis, fetchNanos / millis, shard.aheadNanos.sum() / millis);
        shard.close(traffic.next(TICKS));
        takeOver(false);
        takeOver(true);
    }

    private RegionView viewAt(long tick) {
        return new RegionView(tick, WINDOW.epochOf(tick), map);
    }

    private void load(RegionView view) {
        byte[][][] replies = shard.answerAll(
                regions.size(), (region, _) -> regions.get(region).request(0, view));
        for (int i = 0; i < regions.size(); i++) {
            regions.get(i).apply(view, replies[i], PathSink.DISCARD, Workers.INLINE);
        }
    }

    private void fetch(RegionView coming) {
        long before = shard.serveNanos.sum();
        List<Map<Integer, byte[]>> replies = shard.answerSome(
                regions.stream().map(region -> region.fetchRequests(coming)).toList());
        fetchNanos += shard.serveNanos.sum() - before;
        for (int i = 0; i < regions.size(); i++) {
            regions.get(i)
                    .applyFetched(
                            coming, replies.get(i), PathSink.DISCARD, (_, changes) -> changes.run(), Workers.INLINE);
        }
    }

    /** The first tick of an epoch is the dearest to begin with, since the regions hold shares of two epochs. */
    private void takeOver(boolean withKeys) {
        PathServer follower = shard.coldReplica(0);
        long adopting = 0;
        for (long epoch = TICKS - WINDOW.period(); withKeys && epoch <= TICKS; epoch += WINDOW.period()) {
            long given = epoch;
            byte[] keys = shard.coldReplica(0).keys(given);
            adopting = Cpu.nanos(() -> follower.adoptKeys(given, keys));
        }
        long serving = Cpu.nanos(() -> regions.forEach(region -> follower.answer(region.request(0, viewAt(TICKS)))));
        System.out.printf(
                "a follower that spends %.1f ms an epoch on keys serves its first tick in %.0f ms%n",
                adopting / 1e6, serving / 1e6);
    }
}
