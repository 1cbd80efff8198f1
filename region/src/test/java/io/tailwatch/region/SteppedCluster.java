package io.tailwatch.region;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.control.QuerySet;
import io.tailwatch.model.FeedEvent;
import io.tailwatch.model.PositionBatch;
import io.tailwatch.model.Result;
import io.tailwatch.model.Status;
import io.tailwatch.paths.Window;
import io.tailwatch.paths.Workers;
import io.tailwatch.paths.handoff.PathRoster;
import io.tailwatch.paths.handoff.PathServer;
import io.tailwatch.paths.map.RegionView;
import io.tailwatch.paths.store.PositionTable;
import io.tailwatch.roads.distance.RoadIndex;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Shards and regions in one thread, with messages passed by hand. */
final class SteppedCluster {
    private static final int SHARDS = 3;

    private final RoadIndex roads;
    private final Window window;
    private final List<PositionTable> tables = new ArrayList<>();
    private final List<PathServer> shards = new ArrayList<>();
    private final Map<Integer, Region> regions = new TreeMap<>();
    private int probes;

    /** By server and shard. */
    BiPredicate<Integer, Integer> leavesOut = (_, _) -> false;

    SteppedCluster(RoadIndex roads, Window window) {
        this.roads = roads;
        this.window = window;
        for (int shard = 0; shard < SHARDS; shard++) {
            tables.add(new PositionTable(window));
            shards.add(new PathServer(tables.getLast(), window, roads.plane()));
        }
    }

    static int shardOf(long vehicle) {
        return (int) (vehicle % SHARDS);
    }

    void storeAndSeal(PositionBatch batch) {
        store(batch);
        tables.forEach(table -> table.seal(batch.tick()));
    }

    private void store(PositionBatch batch) {
        for (int i = 0; i < batch.size(); i++) {
            long vehicle = batch.vehicles()[i];
            long point = roads.graph().point(batch.edgeIds()[i], batch.offsetsDm()[i]);
            tables.get(shardOf(vehicle)).store(batch.tick(), new long[] {vehicle}, new long[] {point}, 1, new byte[1]);
        }
    }

    Region region(int server) {
        return regions.get(server);
    }

    void kill(int server) {
        regions.remove(server);
    }

    void load(RegionView want) {
        regions.keySet().retainAll(Arrays.stream(want.map().servers()).boxed().toList());
        for (int server : want.map().servers()) {
            Region region = regions.computeIfAbsent(server, _ -> new Region(roads, window, SHARDS, server));
            byte[][] replies = new byte[SHARDS][];
            Arrays.setAll(
                    replies,
                    shard -> leavesOut.test(server, shard)
                            ? PathRoster.LEFT_OUT
                            : shards.get(shard).answer(region.request(shard, want)));
            region.load(want, replies, Workers.INLINE);
            boolean lacksAShard = Arrays.asList(replies).contains(PathRoster.LEFT_OUT);
            assertThat(region.positions() == FeedEvent.UNCOUNTED).isEqualTo(lacksAShard);
        }
    }

    /** The regions that hold a tick fetch what is due of a later view. */
    void fetch(RegionView later) {
        regions.values().forEach(region -> {
            Map<Integer, byte[]> replies = region.fetchRequests(later);
            replies.replaceAll((shard, request) -> shards.get(shard).answer(request));
            region.fetch(later, replies, Workers.INLINE);
        });
    }

    /** Every region's results, by query. */
    Map<Long, Result> search(QuerySet queries) {
        return search(queries, () -> true);
    }

    /** The same, but each costly step is taken only if there is time for it. */
    Map<Long, Result> search(QuerySet queries, BooleanSupplier timeLeft) {
        Map<Long, Result> results = new HashMap<>();
        for (int server : regions.keySet()) {
            WorkQueue workQueue = new WorkQueue();
            TickSearch search = regions.get(server).search(queries, List.of(), workQueue, Workers.INLINE);
            long heldTick = Objects.requireNonNull(regions.get(server).held()).tick();
            for (TrailRequest asked : search.takeTrailRequests(SteppedCluster::shardOf)) {

                search.acceptTrails(asked, shards.get(asked.shard()).trails(heldTick, asked.request()));
            }
            boolean inTime = true;
            while (inTime && (workQueue.size() > 0 || search.hasWork())) {
                for (ProbeBatch batch : search.takeProbes()) {
                    probes++;
                    var _ = regions.get(batch.server())
                            .answer(batch.request(), workQueue)
                            .reply
                            .thenAccept(answer -> search.accept(batch, answer));
                }
                inTime = !workQueue.nextIsCostly() || timeLeft.getAsBoolean();
                if (inTime) {
                    workQueue.work(() -> true, () -> true);
                }
            }
            assertThat(search.complete()).isEqualTo(inTime);
            if (!inTime) {
                regions.get(server).noteShortOfTime();
            }

            search.takeNotices().forEach((other, notices) -> {
                if (regions.containsKey(other)) {
                    regions.get(other).notice(heldTick, notices);
                }
            });
            Stream.concat(search.giveUp().stream(), search.results().stream())
                    .forEach(result -> results.merge(result.query(), result, this::ofTwoOwners));
            search.noteMissed();
        }
        return results;
    }

    /** Only a region that has left a rider's shard out may answer for it beside another. */
    private Result ofTwoOwners(Result one, Result other) {
        assertThat(regions.values())
                .as("a second owner")
                .anyMatch(region -> IntStream.range(0, SHARDS)
                        .anyMatch(shard -> region.heldTickOf(shard).isEmpty()));
        assertThat(List.of(one.status(), other.status())).contains(Status.INCOMPLETE);
        return one.status() == Status.EXACT ? one : other;
    }

    void prepare(QuerySet next) {
        prepare(next, () -> false);
    }

    void prepare(QuerySet next, BooleanSupplier hurry) {
        regions.values().forEach(region -> region.prepare(next, Workers.INLINE, hurry));
    }

    long lookups() {
        return regions.values().stream().mapToLong(Region::lookups).sum();
    }

    long migrated() {
        return regions.values().stream().mapToLong(Region::migrated).sum();
    }

    int probes() {
        return probes;
    }
}
