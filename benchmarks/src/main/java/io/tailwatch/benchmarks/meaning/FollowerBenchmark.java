package io.tailwatch.benchmarks.meaning;

import io.tailwatch.engine.Engine;
import io.tailwatch.engine.Watch;
import io.tailwatch.engine.search.PredictingEngine;
import io.tailwatch.model.PositionBatch;
import io.tailwatch.model.Query;
import io.tailwatch.paths.Window;
import io.tailwatch.paths.Workers;
import io.tailwatch.paths.handoff.PathRoster;
import io.tailwatch.paths.handoff.PathServer;
import io.tailwatch.paths.map.RegionMap;
import io.tailwatch.paths.map.RegionView;
import io.tailwatch.paths.store.PositionTable;
import io.tailwatch.roads.distance.RoadIndex;
import io.tailwatch.roads.distance.RoadIndexes;
import io.tailwatch.simulator.Followers;
import io.tailwatch.simulator.Scenario;
import io.tailwatch.simulator.Traffic;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Prints how often a planted follower is in its rider's top k, by lag and k, downtown and elsewhere. The arguments
 * are a graph folder and the numbers of vehicles, riders and runs. Each run has its own seed and is sampled once.
 */
public final class FollowerBenchmark {
    private static final Window WINDOW = new Window(60);
    private static final Followers FOLLOWERS = new Followers(2, 1, 45);
    private static final int[] KS = {1, 3, 10, 30, 100};

    /** @param rank counted from 0, or -1 beyond the largest k */
    private record Sighting(boolean downtown, int lagTicks, int rank) {}

    private FollowerBenchmark() {}

    public static void main(String[] args) {
        if (args.length != 4) {
            System.err.println("usage: FollowerBenchmark GRAPH_FOLDER VEHICLES RIDERS RUNS");
            System.exit(2);
        }
        RoadIndex index = RoadIndexes.open(Path.of(args[0]));
        List<Sighting> sightings = new ArrayList<>();
        for (int seed = 1; seed <= Integer.parseInt(args[3]); seed++) {
            Traffic traffic = new Traffic(
                    index.graph(),
                    Scenario.STEADY,
                    Integer.parseInt(args[1]),
                    Integer.parseInt(args[2]),
                    seed,
                    FOLLOWERS);
            sightings.addAll(rankFollowers(traffic, loadOneWindow(index, traffic)));
        }
        printTable("Downtown", sightings.stream().filter(Sighting::downtown).toList());
        printTable(
                "Elsewhere",
                sightings.stream().filter(sighting -> !sighting.downtown()).toList());
    }

    private static Engine loadOneWindow(RoadIndex index, Traffic traffic) {
        PositionTable table = new PositionTable(WINDOW);
        long last = WINDOW.size() - 1L;
        for (long tick = 0; tick <= last; tick++) {
            PositionBatch batch = traffic.next(tick);
            long[] points = new long[batch.size()];
            Arrays.setAll(points, i -> index.graph().point(batch.edgeIds()[i], batch.offsetsDm()[i]));
            table.store(tick, batch.vehicles(), points, points.length, new byte[points.length]);
            table.seal(tick);
        }
        RegionView everything = new RegionView(last, WINDOW.epochOf(last), RegionMap.even(1, new int[] {0}));
        PathRoster roster = new PathRoster(WINDOW, 1, 0);
        byte[] reply = new PathServer(table, WINDOW, index.plane()).answer(roster.request(0, everything));
        Engine engine = new PredictingEngine(index, WINDOW);
        engine.beginLoad(last, Workers.INLINE);
        roster.apply(everything, new byte[][] {reply}, engine, Workers.INLINE);
        engine.endLoad(Workers.INLINE);
        return engine;
    }

    private static List<Sighting> rankFollowers(Traffic traffic, Engine engine) {
        long[] riders = traffic.riders();
        return IntStream.range(0, riders.length)
                .parallel()
                .filter(i -> traffic.followerOf(i) != Traffic.NO_FOLLOWER)
                .mapToObj(i -> {
                    Watch watch = engine.watch(Query.MAX_K, new long[] {riders[i]});
                    long[] matches = watch.search(engine.slotOf(riders[i]), Watch.NO_LIMIT)
                            .vehicles();
                    watch.close();
                    int rank = LongArrayList.wrap(matches).indexOf(traffic.followerOf(i));
                    return new Sighting(traffic.startsDowntown(i), traffic.followerLagTicks(i), rank);
                })
                .toList();
    }

    private static void printTable(String place, List<Sighting> sightings) {
        System.out.printf("%n### %s%n%n| Lag | Followers |", place);
        Arrays.stream(KS).forEach(k -> System.out.printf(" Top %d |", k));
        System.out.printf("%n|%s%n", " ---: |".repeat(2 + KS.length));
        sightings.stream()
                .collect(Collectors.groupingBy(Sighting::lagTicks, TreeMap::new, Collectors.toList()))
                .forEach((lag, group) -> {
                    System.out.printf("| %d s | %d |", lag, group.size());
                    for (int k : KS) {
                        long listed = group.stream()
                                .filter(s -> s.rank() >= 0 && s.rank() < k)
                                .count();
                        System.out.printf(" %.1f%% |", 100.0 * listed / group.size());
                    }
                    System.out.println();
                });
    }
}
