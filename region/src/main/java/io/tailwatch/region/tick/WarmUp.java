package io.tailwatch.region.tick;

import io.tailwatch.control.QuerySet;
import io.tailwatch.engine.search.PredictingEngine;
import io.tailwatch.model.Query;
import io.tailwatch.paths.Window;
import io.tailwatch.paths.Workers;
import io.tailwatch.paths.handoff.PathServer;
import io.tailwatch.paths.map.PathKeys;
import io.tailwatch.paths.map.RegionMap;
import io.tailwatch.paths.map.RegionView;
import io.tailwatch.paths.store.PositionTable;
import io.tailwatch.region.DirectSearch;
import io.tailwatch.region.Region;
import io.tailwatch.roads.distance.RoadIndex;
import io.tailwatch.runtime.Platform;
import io.tailwatch.runtime.Priority;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Matches made-up traffic while a server starts, since vector code is many times slower until it has been compiled. It shares
 * nothing with the real region but the read-only index.
 */
public final class WarmUp {
    /** A small graph carries little traffic, and its server should start at once. */
    private static final int NODES_PER_VEHICLE = 25;

    private static final int MOST_VEHICLES = 20_000;
    private static final int VEHICLES_PER_QUERY = 40;
    private static final int SERVERS = 3;

    /** A longer window runs the same code, and would only take more memory and time. */
    private static final int LONGEST_WINDOW = 60;

    /** It runs beside the replicas, and perhaps a region's first load, so it takes only this part of the heap. */
    private static final int HEAP_DIVISOR = 8;

    /** A vehicle is in the table, and its path stays in each region that it has passed through. */
    private static final int PATHS_PER_VEHICLE = SERVERS + 1;

    /** The server has no region meanwhile, and the others carry its share. */
    static final Duration LONGEST = Duration.ofSeconds(25);

    /** The first round is short and this much smaller, so that the vector loops meet the compiler before its queue has grown long. */
    private static final int FIRST_ROUND_DIVISOR = 10;

    /** Each starts from nothing, so that a first load is compiled too. */
    private static final int FULL_ROUNDS = 2;

    private final Window window;
    private final Workers workers = Workers.INLINE;
    private final RandomTraffic traffic;
    private final PositionTable table;
    private final PathServer shard;
    private final List<Region> regions;
    private final QuerySet queries;
    private final long[] startKeys;

    private WarmUp(RoadIndex roads, Window window, int vehicles, int seed) {
        this.window = window;
        traffic = new RandomTraffic(roads.graph(), vehicles, seed);
        PathKeys keys = new PathKeys(window, roads.plane());
        startKeys = IntStream.range(0, vehicles)
                .mapToLong(vehicle -> keys.key(roads.plane().locate(traffic.point(vehicle))))
                .sorted()
                .toArray();
        table = new PositionTable(window);
        shard = new PathServer(table, window, roads.plane());
        regions = IntStream.range(0, SERVERS)
                .mapToObj(server -> new Region(roads, window, 1, server))
                .toList();
        queries = new QuerySet(LongStream.range(0, vehicles / VEHICLES_PER_QUERY)
                .mapToObj(id -> Query.of(id, id, Query.DEFAULT_K))
                .toList());
    }

    /**
     * Gives how many results it computed. It ends early once there is real work, which warms the code better, or its time is up.
     *
     * @param coresAreFree it waits for this
     */
    public static CompletableFuture<Long> start(
            RoadIndex roads,
            Window realWindow,
            Platform platform,
            CompletableFuture<?> coresAreFree,
            BooleanSupplier realWork) {
        Window window = new Window(Math.min(LONGEST_WINDOW, realWindow.size()));
        long room = platform.heapBytes()
                / HEAP_DIVISOR
                / PATHS_PER_VEHICLE
                / PredictingEngine.mostBytesPerPath(window.size());
        int vehicles =
                (int) Math.min(room, Math.min(MOST_VEHICLES, roads.graph().nodeCount() / NODES_PER_VEHICLE));
        return coresAreFree.thenApplyAsync(
                _ -> {
                    long endNanos = platform.nanos() + LONGEST.toNanos();
                    return playRounds(
                            roads, window, vehicles, () -> realWork.getAsBoolean() || platform.nanos() - endNanos >= 0);
                },
                platform.workers(Priority.WARM_UP));
    }

    private static long playRounds(RoadIndex roads, Window window, int vehicles, BooleanSupplier isOver) {
        IntToLongFunction round = number -> {
            int count = number == 0 ? vehicles / FIRST_ROUND_DIVISOR : vehicles;
            int ticks = 2 * window.period() + (number == 0 ? 0 : window.size());
            return count < VEHICLES_PER_QUERY || isOver.getAsBoolean()
                    ? 0
                    : new WarmUp(roads, window, count, number).play(ticks, isOver);
        };
        return IntStream.rangeClosed(0, FULL_ROUNDS).mapToLong(round).sum();
    }

    private long play(int ticks, BooleanSupplier isOver) {
        long results = 0;
        RegionMap map = dividing(1, SERVERS);
        for (long tick = 0; tick < ticks && !isOver.getAsBoolean(); tick++) {
            traffic.report(tick, table);
            table.seal(tick);
            results += search(tick, map);
            if (tick % (window.period() + 1) == window.period() / 2) {
                map = dividing(map.number() + 1, map.servers().length == SERVERS ? SERVERS - 1 : SERVERS);
                results += search(tick, map);
            }
            long handover = window.epochOf(tick) + window.period();
            if (handover - tick <= window.fetchTicks()) {
                fetch(new RegionView(handover, handover, map));
            }
            regions.forEach(region -> region.prepare(queries, workers, () -> false));
        }
        return results;
    }

    /** Cuts the curve among the vehicles, which fill only a little of it. */
    private RegionMap dividing(long number, int servers) {
        long[] keys = new long[servers];
        Arrays.setAll(keys, i -> i == 0 ? 0 : startKeys[i * startKeys.length / servers] + i);
        int[] owners = IntStream.range(0, servers).toArray();
        return new RegionMap(number, owners, keys, new long[servers], owners);
    }

    private void load(RegionView want) {
        regions.forEach(region -> region.load(want, new byte[][] {shard.answer(region.request(0, want))}, workers));
    }

    private void fetch(RegionView later) {
        for (Region region : regions) {
            Map<Integer, byte[]> replies = region.fetchRequests(later);
            replies.replaceAll((_, request) -> shard.answer(request));
            region.fetch(later, replies, workers);
        }
    }

    private int search(long tick, RegionMap map) {
        load(new RegionView(tick, window.epochOf(tick), map));
        return regions.stream()
                .mapToInt(region ->
                        DirectSearch.of(region, regions::get, queries, workers).size())
                .sum();
    }
}
