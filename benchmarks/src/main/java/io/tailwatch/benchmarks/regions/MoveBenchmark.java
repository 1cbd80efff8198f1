package io.tailwatch.benchmarks.regions;

import io.tailwatch.benchmarks.rig.Cpu;
import io.tailwatch.benchmarks.rig.Demand;
import io.tailwatch.benchmarks.rig.ShardSet;
import io.tailwatch.control.QuerySet;
import io.tailwatch.engine.partition.Balancer;
import io.tailwatch.engine.partition.CostProfile;
import io.tailwatch.log.replica.ScratchFiles;
import io.tailwatch.model.PositionBatch;
import io.tailwatch.model.Query;
import io.tailwatch.paths.Window;
import io.tailwatch.paths.Workers;
import io.tailwatch.paths.handoff.PathRoster;
import io.tailwatch.paths.handoff.PathSink;
import io.tailwatch.paths.map.PathKeys;
import io.tailwatch.paths.map.RegionMap;
import io.tailwatch.paths.map.RegionView;
import io.tailwatch.region.DirectSearch;
import io.tailwatch.region.Region;
import io.tailwatch.roads.distance.RoadIndex;
import io.tailwatch.roads.distance.RoadIndexes;
import io.tailwatch.simulator.Scenario;
import io.tailwatch.simulator.Traffic;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntConsumer;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * What it costs to bring paths to regions: in a usual tick, at a handover, and when a server is lost and returns. The
 * arguments are a graph folder, a folder for scratch files, and the numbers of vehicles, queries, regions and shards.
 */
public final class MoveBenchmark {
    private static final Window WINDOW = new Window(60);
    private static final int FIRST_LOADED_TICK = 64;
    private static final int FIRST_TIMED_TICK = 80;
    private static final int LAST_TICK = 120;
    private static final int LOSSES = 3;

    private final RoadIndex roads;
    private final ShardSet shards;
    private final Region[] regions;

    /** Each takes its region's replies too, and keeps nothing, which tells decoding from the engine's part. */
    private final PathRoster[] decoders;

    private final Map<String, LongAdder> totals = new LinkedHashMap<>();

    private MoveBenchmark(RoadIndex roads, ShardSet shards, int servers) {
        this.roads = roads;
        this.shards = shards;
        regions = new Region[servers];
        decoders = new PathRoster[servers];
        IntStream.range(0, servers).forEach(this::restart);
    }

    public static void main(String[] args) {
        RoadIndex roads = RoadIndexes.open(Path.of(args[0]));
        int vehicles = Integer.parseInt(args[2]);
        Traffic traffic =
                new Traffic(roads.graph(), Scenario.EVERYDAY, vehicles, Integer.parseInt(args[3]), System.nanoTime());
        ShardSet shards = new ShardSet(
                roads,
                WINDOW,
                Integer.parseInt(args[5]),
                shard -> new ScratchFiles(Path.of(args[1], "scratch-" + shard), _ -> {}));
        new MoveBenchmark(roads, shards, Integer.parseInt(args[4])).run(traffic, vehicles);
    }

    private void restart(int server) {
        regions[server] = new Region(roads, WINDOW, shards.count(), server);
        decoders[server] = new PathRoster(WINDOW, shards.count(), server);
    }

    private void run(Traffic traffic, int vehicles) {
        LongFunction<QuerySet> queriesAt = QuerySet.byTick(
                Demand.of(traffic, LAST_TICK + 1, Query.DEFAULT_K).queries());
        PositionBatch batch = traffic.next(0);
        RegionMap map = RegionMap.sharing(
                1,
                IntStream.range(0, regions.length).toArray(),
                new PathKeys(WINDOW, roads.plane()).ofRoads(roads.graph()));
        QuerySet queries = QuerySet.EMPTY;
        for (long tick = 0; tick < LAST_TICK; tick++) {
            long next = tick + 1L;
            CompletableFuture<PositionBatch> coming = CompletableFuture.supplyAsync(() -> traffic.next(next));
            shards.close(batch);
            if (tick == FIRST_TIMED_TICK) {
                totals.clear();
            }
            if (tick >= FIRST_LOADED_TICK) {
                queries = queriesAt.apply(tick);
                load("tick", new RegionView(tick, WINDOW.epochOf(tick), map));
                search(map, queries);
                long handover = WINDOW.epochOf(tick) + WINDOW.period();
                if (handover - tick <= WINDOW.fetchTicks()) {
                    fetch(new RegionView(handover, handover, map));
                }
                shards.workAhead(tick);
                total("between ticks: serve, ns").add(shards.aheadNanos.sumThenReset());
                QuerySet upcoming = queriesAt.apply(next);
                forEach(map, "plan", server -> regions[server].prepare(upcoming, Workers.INLINE, () -> false));
            }
            batch = coming.join();
        }
        shards.close(batch);
        load("tick", lastTick(map));
        report("vehicle and tick", (double) vehicles * (LAST_TICK - FIRST_TIMED_TICK));
        for (int loss = 0; loss < LOSSES; loss++) {
            map = loseAndRegain(map, loss, queries, vehicles);
        }
    }

    /** Every shard gets a new leader, which is far more than one server's loss brings. */
    private RegionMap loseAndRegain(RegionMap map, int lost, QuerySet queries, int vehicles) {
        shards.forgetCaches();
        load("new leaders", lastTick(map));
        report("vehicle", vehicles);
        Map<Integer, CostProfile> profiles = new TreeMap<>();
        IntStream.of(map.servers()).forEach(server -> profiles.put(server, regions[server].profile(0, true)));
        int[] survivors =
                IntStream.of(map.servers()).filter(server -> server != lost).toArray();
        RegionMap recovery =
                new Balancer().next(map, profiles, survivors, Double.MAX_VALUE).orElseThrow();
        int moved = regions[lost].pathCount();
        RegionMap whole = map.renumbered(recovery.number() + 1);
        load("loss", lastTick(recovery));
        search(recovery, queries);
        restart(lost);
        load("return", lastTick(whole));
        report("moved path", moved);
        search(whole, queries);
        totals.clear();
        return whole;
    }

    private static RegionView lastTick(RegionMap map) {
        return new RegionView(LAST_TICK, WINDOW.epochOf(LAST_TICK), map);
    }

    private void load(String what, RegionView want) {
        int[] servers = want.map().servers();
        byte[][][] replies = shards.answerAll(servers.length, (i, shard) -> regions[servers[i]].request(shard, want));
        countServing(what);
        forEach(
                want.map(),
                what + ": decode alone",
                server -> decoders[server].apply(
                        want, replies[Arrays.binarySearch(servers, server)], PathSink.DISCARD, Workers.INLINE));
        forEach(
                want.map(),
                what + ": load",
                server -> regions[server].load(want, replies[Arrays.binarySearch(servers, server)], Workers.INLINE));
    }

    private void fetch(RegionView later) {
        List<Map<Integer, byte[]>> replies = shards.answerSome(
                Stream.of(regions).map(region -> region.fetchRequests(later)).toList());
        countServing("handover");
        forEach(
                later.map(),
                "handover: decode alone",
                server -> decoders[server].applyFetched(
                        later, replies.get(server), PathSink.DISCARD, (_, changes) -> changes.run(), Workers.INLINE));
        forEach(
                later.map(),
                "handover: load",
                server -> regions[server].fetch(later, replies.get(server), Workers.INLINE));
    }

    private void countServing(String what) {
        total(what + ": serve, ns").add(shards.serveNanos.sumThenReset());
        total(what + ": bytes").add(shards.bytes.sumThenReset());
    }

    private void search(RegionMap map, QuerySet queries) {
        forEach(map, "search", server -> DirectSearch.of(regions[server], i -> regions[i], queries, Workers.INLINE));
    }

    private void forEach(RegionMap map, String what, IntConsumer job) {
        LongAdder nanos = total(what + ", ns");
        IntStream.of(map.servers()).parallel().forEach(server -> nanos.add(Cpu.nanos(() -> job.accept(server))));
    }

    private LongAdder total(String what) {
        return totals.computeIfAbsent(what, _ -> new LongAdder());
    }

    private void report(String unit, double units) {
        System.out.println("For each " + unit + ":");
        totals.forEach((what, total) -> System.out.printf("  %-32s %9.1f%n", what, total.sum() / units));
        totals.clear();
    }
}
