package io.tailwatch.benchmarks.regions;

import io.tailwatch.benchmarks.rig.Cpu;
import io.tailwatch.benchmarks.rig.Demand;
import io.tailwatch.benchmarks.rig.ShardSet;
import io.tailwatch.engine.Engine;
import io.tailwatch.engine.Matches;
import io.tailwatch.engine.Watch;
import io.tailwatch.engine.search.PredictingEngine;
import io.tailwatch.model.Query;
import io.tailwatch.paths.Window;
import io.tailwatch.paths.Workers;
import io.tailwatch.paths.handoff.PathRoster;
import io.tailwatch.paths.map.PathKeys;
import io.tailwatch.paths.map.RegionMap;
import io.tailwatch.paths.map.RegionView;
import io.tailwatch.roads.distance.RoadIndex;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The design that lost: each server matches its own shard's paths against every query. It is given every advantage that
 * the product has. Servers get a limit a little above the query's last k-th score, so they need not each find a top k.
 * Only a rider's newest point is counted as sent, and the merge is not charged to anyone.
 */
final class ByHash implements Design {
    private static final RegionMap EVERYTHING = RegionMap.even(1, new int[] {0});
    private static final long RISE_DM = 1000;

    /** The rider's point and the limit; and a vehicle and its score. */
    private static final int PROBE_BYTES = 5;

    private static final int MATCH_BYTES = 6;

    private static final class SpreadQuery {
        final Query query;
        final Watch[] watches;
        final Matches[] found;
        long[] rider = {};
        long limitDm = Watch.NO_LIMIT;
        long key;

        SpreadQuery(Query query, Engine[] engines) {
            this.query = query;
            watches = Stream.of(engines)
                    .map(engine -> engine.watch(query.k(), new long[] {query.rider()}))
                    .toArray(Watch[]::new);
            found = new Matches[engines.length];
        }
    }

    private record Match(long scoreDm, long vehicle) {}

    private final Window window;
    private final PathKeys keys;
    private final ShardSet shards;
    private final Demand demand;
    private final Engine[] engines;
    private final PathRoster[] rosters;
    private final Map<Long, SpreadQuery> byQuery = new HashMap<>();

    /** There is one server for each shard. */
    ByHash(RoadIndex roads, Window window, ShardSet shards, Demand demand) {
        this.demand = demand;
        this.window = window;
        this.shards = shards;
        keys = new PathKeys(window, roads.plane());
        engines = new Engine[shards.count()];
        rosters = new PathRoster[shards.count()];
        Arrays.setAll(engines, _ -> new PredictingEngine(roads, window));
        Arrays.setAll(rosters, _ -> new PathRoster(window, 1, 0));
    }

    @Override
    public void step(long tick, Tally tally) {
        RegionView want = new RegionView(tick, window.epochOf(tick), EVERYTHING);
        byte[][] replies = IntStream.range(0, engines.length)
                .parallel()
                .mapToObj(shard -> shards.answer(shard, rosters[shard].request(0, want)))
                .toArray(byte[][]::new);
        Cpu.charge(tally.urgentNanos, server -> {
            engines[server].beginLoad(tick, Workers.INLINE);
            rosters[server].apply(want, new byte[][] {replies[server]}, engines[server], Workers.INLINE);
            engines[server].endLoad(Workers.INLINE);
        });
        List<SpreadQuery> unsettled = inCurveOrder(demand.at(tick), want);
        while (!unsettled.isEmpty()) {
            List<SpreadQuery> asked = unsettled;
            Cpu.charge(tally.urgentNanos, server -> {
                for (SpreadQuery spread : asked) {
                    spread.found[server] = spread.watches[server].search(spread.rider, spread.limitDm);
                }
            });
            unsettled = asked.parallelStream()
                    .filter(spread -> !merge(spread, tally))
                    .toList();
        }
        Cpu.charge(tally.leisureNanos, server -> engines[server].plan(Workers.INLINE, () -> false));
    }

    private List<SpreadQuery> inCurveOrder(List<Query> queries, RegionView held) {
        List<SpreadQuery> live = new ArrayList<>();
        for (Query query : queries) {
            Engine holder = engines[shards.shardOf(query.rider())];
            int slot = holder.slotOf(query.rider());
            if (slot != Engine.ABSENT) {
                SpreadQuery spread = byQuery.computeIfAbsent(query.id(), _ -> new SpreadQuery(query, engines));
                spread.rider = holder.path(slot).points();
                spread.key = keys.key(keys.centre(spread.rider, held.tick(), held.epoch()));
                live.add(spread);
            }
        }
        live.sort(Comparator.comparingLong(spread -> spread.key));
        return live;
    }

    /** Says whether the limit was high enough. If not, it is doubled for another try. */
    private static boolean merge(SpreadQuery spread, Tally tally) {
        List<Match> all = new ArrayList<>();
        for (Matches matches : spread.found) {
            for (int i = 0; i < matches.size(); i++) {
                all.add(new Match(matches.scoresDm()[i], matches.vehicles()[i]));
            }
        }
        tally.queryBytes.add((long) PROBE_BYTES * spread.found.length + (long) MATCH_BYTES * all.size());
        int k = spread.query.k();
        if (all.size() < k && spread.limitDm != Watch.NO_LIMIT) {
            spread.limitDm = spread.limitDm > Watch.NO_LIMIT / 2 ? Watch.NO_LIMIT : 2 * spread.limitDm;
            return false;
        }
        all.sort(Comparator.comparingLong(Match::scoreDm).thenComparingLong(Match::vehicle));
        List<Match> best = all.subList(0, Math.min(k, all.size()));
        tally.result(
                spread.query.id(),
                best.stream().mapToLong(Match::vehicle).toArray(),
                best.stream().mapToLong(Match::scoreDm).toArray());
        if (best.size() == k) {
            spread.limitDm = best.getLast().scoreDm + best.getLast().scoreDm / 8 + RISE_DM;
        }
        return true;
    }
}
