package io.tailwatch.region;

import io.tailwatch.control.QuerySet;
import io.tailwatch.model.PositionBatch;
import io.tailwatch.model.Query;
import io.tailwatch.model.Result;
import io.tailwatch.model.Status;
import io.tailwatch.paths.Window;
import io.tailwatch.paths.handoff.PathRoster;
import io.tailwatch.paths.handoff.PathServer;
import io.tailwatch.paths.map.Cut;
import io.tailwatch.paths.map.PathKeys;
import io.tailwatch.paths.map.RegionMap;
import io.tailwatch.paths.map.RegionView;
import io.tailwatch.paths.store.PositionTable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** Calls shards and regions as a server does, under maps that are cut through the crowds, with ticks that run short of time. */
final class FuzzedRegions {
    private static final int SHARDS = 3;

    private final FuzzRun fuzz;
    private final FuzzedFleet fleet;
    private final Window window;
    private final PathKeys keys;
    // Two replicas of each shard, whose slots differ.
    private final PositionTable[] tables = new PositionTable[2 * SHARDS];
    private final PathServer[] replicas = new PathServer[2 * SHARDS];
    private final int strays;
    private final Map<Integer, Region> regions = new TreeMap<>();
    private final Query[] queries;
    private final int servers;
    private final int skips;
    private final int maps;
    private final int hurries;
    private final int stops;
    private final int changes;
    private QuerySet set = QuerySet.EMPTY;
    private long mapNumber;

    FuzzedRegions(FuzzRun fuzz) {
        this.fuzz = fuzz;
        fleet = fuzz.fleet;
        window = new Window(fleet.window);
        keys = new PathKeys(window, fleet.roads.index.plane());
        Arrays.setAll(tables, _ -> new PositionTable(window));
        Arrays.setAll(replicas, i -> new PathServer(tables[i], window, keys.plane(), fuzz.workers));
        strays = fuzz.choose("strays", 0, 20, 2);
        queries = new Query[2 * fleet.riders];
        servers = fuzz.choose("servers", 1, 2, 3, 5);
        skips = fuzz.choose("skips", 0, 0, 30, 6);
        maps = fuzz.choose("maps", 0, 30, 4);
        hurries = fuzz.choose("hurries", 0, 0, 10, 2, 1);
        stops = fuzz.choose("stops", 0, 0, 5);
        changes = fuzz.choose("changes", 0, 200, 20);
    }

    void run() {
        RegionMap map = null;
        RegionView planned = null;
        for (int count = 0, behind = 0; count < fuzz.ticks; count++) {
            fuzz.step();
            long tick = fleet.tick;
            store(fleet.batch());
            if (behind-- > 0) {
                continue;
            }
            behind = fuzz.oneIn(skips) ? fuzz.random.nextInt(fleet.pick(2, 5, PathRoster.MOST_STEPS)) : 0;
            if (planned != null && planned.tick() <= tick) {
                map = planned.map();
                planned = null;
            }
            map = map == null ? cut() : map;
            load(new RegionView(tick, window.epochOf(tick), map));
            replaceSome();
            search();
            if (fuzz.oneIn(10 * maps)) {
                planned = null;
                map = cut();
                load(new RegionView(tick, window.epochOf(tick), map));
                search();
            }
            warmReplicas(tick);
            long later = window.epochOf(tick) + window.period();
            if (planned == null && later - tick <= window.fetchTicks()) {
                planned = new RegionView(later, later, fuzz.oneIn(Math.ceilDiv(maps, window.period())) ? cut() : map);
            }
            if (planned != null && !fuzz.oneIn(hurries * 2)) {
                fetch(planned);
            }
            replaceSome();
            for (Region region : regions.values()) {
                int[] patience = {fuzz.oneIn(hurries) ? fuzz.random.nextInt(12) : Integer.MAX_VALUE};
                region.prepare(set, fuzz.workers, () -> patience[0]-- <= 0);
            }
        }
    }

    private static int shardOf(long vehicle) {
        return (int) (vehicle % SHARDS);
    }

    private void store(PositionBatch batch) {
        for (int n = 0; n < 2 * batch.size(); n++) {
            int i = n < batch.size() ? n : 2 * batch.size() - 1 - n;
            long[] point = {fleet.roads.graph.point(batch.edgeIds()[i], batch.offsetsDm()[i])};
            tables[shardOf(batch.vehicles()[i]) + n / batch.size() * SHARDS].store(
                    batch.tick(), new long[] {batch.vehicles()[i]}, point, 1, new byte[1]);
        }
        for (PositionTable table : tables) {
            table.seal(batch.tick());
            table.dropBefore(batch.tick() - 3L * fleet.window - 2 * PathRoster.MOST_STEPS);
        }
    }

    private PathServer replicaOf(int shard) {
        return replicas[fuzz.oneIn(strays) ? shard + SHARDS : shard];
    }

    /** What the replicas do between ticks. */
    private void warmReplicas(long tick) {
        long epoch = window.newestKeyedEpoch(tick);
        for (int shard = 0; shard < SHARDS && !fuzz.oneIn(hurries); shard++) {
            PathServer standby = replicas[shard + SHARDS];
            replicas[shard].workAhead(tick);
            if (window.lag() > 0 && window.lastKeyTick(epoch) >= 0 && !standby.hasKeys(epoch)) {
                standby.adoptKeys(epoch, replicas[shard].keys(epoch));
                standby.learnToKey(epoch);
            }
            standby.warmUp(tick);
            standby.rest(tick);
            replicas[shard].rest(tick);
        }
    }

    private RegionMap cut() {
        NavigableMap<Cut, Integer> ownerFrom = new TreeMap<>(Map.of(Cut.FIRST, 0));
        for (int range = 1, ranges = servers * fuzz.random.nextInt(1, 4); range < ranges; range++) {
            FuzzedFleet.Vehicle vehicle = fleet.vehicles.get(fuzz.random.nextInt(fleet.vehicles.size()));
            if (vehicle.trail != null) {
                long centre = keys.centre(vehicle.path().points(), fleet.tick, window.epochOf(fleet.tick));
                ownerFrom.put(new Cut(keys.key(centre), vehicle.id), range % servers);
            }
        }
        return RegionMap.of(++mapNumber, IntStream.range(0, servers).toArray(), ownerFrom);
    }

    private void load(RegionView view) {
        IntStream.range(0, servers)
                .forEach(server ->
                        regions.computeIfAbsent(server, _ -> new Region(fleet.roads.index, window, SHARDS, server)));
        byte[][][] replies = new byte[servers][SHARDS][];
        for (int shard = 0; shard < SHARDS; shard++) {
            int asked = shard;
            List<byte[]> requests = regions.values().stream()
                    .map(region -> region.request(asked, view))
                    .toList();
            UnaryOperator<byte[]> together = replicaOf(shard).expect(requests);
            for (int server = 0; server < servers; server++) {
                replies[server][shard] = fuzz.oneIn(3)
                        ? replicaOf(shard).answer(requests.get(server))
                        : together.apply(requests.get(server));
            }
        }
        regions.forEach((server, region) -> region.load(view, replies[server], fuzz.workers));
    }

    private void fetch(RegionView later) {
        for (Region region : regions.values()) {
            Map<Integer, byte[]> replies = region.fetchRequests(later);
            replies.replaceAll((shard, request) -> replicaOf(shard).answer(request));
            region.fetch(later, replies, fuzz.workers);
        }
    }

    private void replaceSome() {
        boolean changed = false;
        for (int id = 0; id < queries.length; id++) {
            if (queries[id] == null || fuzz.oneIn(2 * changes)) {
                queries[id] = fuzz.query(id);
                changed = true;
            }
        }
        set = changed ? new QuerySet(List.of(queries)) : set;
    }

    private void search() {
        Map<Long, Result> results = new HashMap<>();
        for (Region region : regions.values()) {
            for (Result result : search(region)) {
                fuzz.expect(queries[(int) result.query()], true, results.put(result.query(), result) == null);
            }
        }
        for (Query query : queries) {
            FuzzedFleet.Vehicle rider = fleet.byId.get(query.rider());
            Result result = results.get(query.id());
            if (rider.trail == null || result == null) {
                fuzz.expect(query, rider.trail == null, result == null);
            } else if (result.status() == Status.EXACT || stops == 0) {
                fuzz.expect(
                        query,
                        List.of(rider.silent, fuzz.truth(query)),
                        List.of(
                                result.riderSilentTicks(),
                                FuzzedFleet.matches(
                                        result.vehicles(),
                                        result.scoresDm(),
                                        result.silentTicks(),
                                        result.lagTicks())));
            }
        }
    }

    private List<Result> search(Region region) {
        WorkQueue queue = new WorkQueue();
        TickSearch search = region.search(set, List.of(), queue, fuzz.workers);
        for (TrailRequest asked : search.takeTrailRequests(FuzzedRegions::shardOf)) {
            search.acceptTrails(asked, replicaOf(asked.shard()).trails(fleet.tick, asked.request()));
        }
        int steps = fuzz.oneIn(stops) ? fuzz.random.nextInt(6) : Integer.MAX_VALUE;
        for (; steps > 0 && (queue.size() > 0 || search.hasWork()); steps--) {
            for (ProbeBatch batch : search.takeProbes()) {
                var _ = regions.get(batch.server())
                        .answer(batch.request(), queue)
                        .reply
                        .thenAccept(answer -> search.accept(batch, answer));
            }
            if (steps > 6) {
                queue.finish(fuzz.workers);
            } else {
                queue.work(() -> true, () -> true);
            }
        }
        if (!search.complete()) {
            region.noteShortOfTime();
        }
        search.takeNotices().forEach((other, notices) -> regions.get(other).notice(fleet.tick, notices));
        List<Result> results = new ArrayList<>(search.giveUp());
        search.noteMissed();
        results.addAll(search.results());
        return results;
    }
}
