package io.tailwatch.benchmarks.matching;

import io.tailwatch.benchmarks.matching.RiderCosts.Kind;
import io.tailwatch.benchmarks.rig.Cpu;
import io.tailwatch.benchmarks.rig.ShardSet;
import io.tailwatch.engine.Engine;
import io.tailwatch.engine.Matches;
import io.tailwatch.engine.Watch;
import io.tailwatch.model.Query;
import io.tailwatch.paths.Window;
import io.tailwatch.paths.handoff.PathRoster;
import io.tailwatch.paths.map.PathKeys;
import io.tailwatch.paths.map.RegionMap;
import io.tailwatch.paths.map.RegionView;
import io.tailwatch.roads.distance.Plane;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;

/** An engine and its queries, stepped as a region steps it, and the CPU time that has taken so far. */
final class Contestant {
    private static final int QUERIES_PER_TASK = 64;

    private final class Asked {
        final Query query;
        final Watch watch;
        Matches result = Matches.NONE;
        Kind kind = Kind.ORDINARY;
        int slot;
        long place;
        long tick;

        Asked(Query query) {
            this.query = query;
            watch = engine.watch(query.k(), new long[] {query.rider()});
        }
    }

    final Engine engine;
    final RiderCosts riderCosts = new RiderCosts();
    long loadNanos;
    long searchNanos;
    long planNanos;
    long slowestSearchNanos;

    private final Plane plane;
    private final Window window;
    private final PathKeys keys;
    private final PathRoster roster;
    private final Cpu meter;
    private final Map<Long, Asked> byId = new LinkedHashMap<>();

    /** Contestants that read the same shards need different ids. */
    Contestant(int id, Engine engine, Plane plane, Window window, int threads) {
        this.engine = engine;
        this.plane = plane;
        this.window = window;
        keys = new PathKeys(window, plane);
        roster = new PathRoster(window, TimedLoad.SHARDS, 0);
        meter = new Cpu(threads);
    }

    void step(ShardSet shards, long tick, List<Query> queries) {
        RegionView want = new RegionView(tick, window.epochOf(tick), RegionMap.even(1, new int[] {0}));
        loadNanos += TimedLoad.run(engine, roster, want, shards, meter);
        List<Asked> live = enlist(queries, tick);
        long nanos = search(live);
        searchNanos += nanos;
        slowestSearchNanos = Math.max(slowestSearchNanos, nanos);
        planNanos += meter.total(() -> engine.plan(meter, () -> false));
    }

    /** Opens and closes watches, and returns those with a live rider in order of place. */
    private List<Asked> enlist(List<Query> queries, long tick) {
        queries.forEach(query -> byId.computeIfAbsent(query.id(), _ -> new Asked(query)).tick = tick);
        byId.values().stream().filter(each -> each.tick != tick).forEach(each -> each.watch.close());
        byId.values().removeIf(each -> each.tick != tick);
        for (Asked each : byId.values()) {
            each.slot = engine.slotOf(each.query.rider());
            if (each.slot != Engine.ABSENT) {
                long[] points = engine.path(each.slot).points();
                each.place = keys.key(keys.centre(points, tick, window.epochOf(tick)));
                each.kind = RiderCosts.kindOf(plane, points, each.result);
            }
            each.result = Matches.NONE;
        }
        return byId.values().stream()
                .filter(each -> each.slot != Engine.ABSENT)
                .sorted(Comparator.<Asked, Boolean>comparing(each -> each.watch.extraNanos() > 0)
                        .thenComparingLong(each -> each.place))
                .toList();
    }

    private long search(List<Asked> all) {
        return meter.total(() -> meter.run(Math.ceilDiv(all.size(), QUERIES_PER_TASK), task -> {
            List<Asked> run = all.subList(task * QUERIES_PER_TASK, Math.min(all.size(), (task + 1) * QUERIES_PER_TASK));
            engine.expect(run.stream().map(each -> each.watch).toList());
            for (Asked each : run) {
                if (each.kind == Kind.ORDINARY) {
                    each.result = each.watch.search(each.slot, Watch.NO_LIMIT);
                } else {
                    long nanos = Cpu.nanos(() -> each.result = each.watch.search(each.slot, Watch.NO_LIMIT));
                    riderCosts.add(each.kind, nanos, each.watch.extraNanos());
                }
            }
        }));
    }

    Matches result(Query query) {
        return Objects.requireNonNull(byId.get(query.id())).result;
    }

    /** Up to this many of the latest tick's queries of each kind, spread evenly. */
    List<Query> samples(int eachKind) {
        return Arrays.stream(Kind.values())
                .flatMap(kind -> {
                    List<Asked> all = byId.values().stream()
                            .filter(each -> each.kind == kind)
                            .toList();
                    int count = Math.min(eachKind, all.size());
                    return IntStream.range(0, count).mapToObj(i -> all.get(i * all.size() / count).query);
                })
                .toList();
    }

    boolean answered(Query query, long[] vehicles, long[] scoresDm) {
        return Arrays.equals(result(query).vehicles(), vehicles)
                && Arrays.equals(result(query).scoresDm(), scoresDm);
    }

    /** How many of the latest results differ from the other's. */
    long differences(Contestant other) {
        return other.byId.values().stream()
                .filter(theirs -> !answered(theirs.query, theirs.result.vehicles(), theirs.result.scoresDm()))
                .count();
    }

    /** How many of the latest results lack the other's first match, which is where a follower would be. */
    long firstsMissed(Contestant other) {
        return other.byId.values().stream()
                .filter(theirs -> theirs.result.size() > 0)
                .filter(theirs -> Arrays.stream(result(theirs.query).vehicles())
                        .noneMatch(vehicle -> vehicle == theirs.result.vehicles()[0]))
                .count();
    }
}
