package io.tailwatch.benchmarks.matching;

import io.tailwatch.benchmarks.rig.Cpu;
import io.tailwatch.benchmarks.rig.ShardSet;
import io.tailwatch.matching.Engine;
import io.tailwatch.matching.Matches;
import io.tailwatch.matching.Watch;
import io.tailwatch.paths.Holding;
import io.tailwatch.paths.PathRoster;
import io.tailwatch.paths.RegionMap;
import io.tailwatch.paths.Window;
import java.util.Arrays;
import java.util.stream.IntStream;

/** An engine with one query for each rider, stepped as a region steps it. */
final class Contestant {
    private static final int QUERIES_PER_TASK = 64;

    final Engine engine;

    private final Window window;
    private final PathRoster roster;
    private final Cpu meter;
    private final long[] riders;
    private final Watch[] watches;
    private final Matches[] results;
    private long loadNanos;
    private long queryNanos;

    /** Contestants that read the same shards need different ids. */
    Contestant(int id, Engine engine, Window window, long[] riders, int k, int threads) {
        this.engine = engine;
        this.window = window;
        this.riders = riders;
        roster = new PathRoster(window, TimedLoad.SHARDS, 0, id);
        meter = new Cpu(threads);
        results = new Matches[riders.length];
        watches = new Watch[riders.length];
        Arrays.setAll(watches, query -> engine.watch(k, new long[] {riders[query]}));
    }

    void step(ShardSet shards, long tick) {
        Holding want = new Holding(tick, window.epochOf(tick), RegionMap.even(1, new int[] {0}));
        loadNanos += TimedLoad.run(engine, roster, want, shards, meter, new Stragglers(0));
        int[] slots = Arrays.stream(riders).mapToInt(engine::slotOf).toArray();
        long[] order = new long[riders.length];
        Arrays.setAll(order, query -> (slots[query] < 0 ? 0 : engine.placeOf(slots[query])) << 31 | query);
        Arrays.sort(order);
        queryNanos += meter.total(() -> meter.run(Math.ceilDiv(order.length, QUERIES_PER_TASK), task -> {
            int end = Math.min(order.length, (task + 1) * QUERIES_PER_TASK);
            engine.expect(Arrays.stream(order, task * QUERIES_PER_TASK, end)
                    .mapToObj(place -> watches[(int) place & Integer.MAX_VALUE])
                    .toList());
            for (int i = task * QUERIES_PER_TASK; i < end; i++) {
                int query = (int) order[i] & Integer.MAX_VALUE;
                results[query] = slots[query] < 0 ? Matches.NONE : watches[query].search(slots[query], Watch.NO_LIMIT);
            }
        }));
        queryNanos += meter.total(() -> engine.plan(meter, () -> false));
    }

    boolean answered(int query, long[] vehicles, long[] scoresDm) {
        return Arrays.equals(results[query].vehicles(), vehicles) && Arrays.equals(results[query].scoresDm(), scoresDm);
    }

    /** How many of the latest results differ from the other's. */
    long differences(Contestant other) {
        return IntStream.range(0, results.length)
                .filter(query -> !answered(query, other.results[query].vehicles(), other.results[query].scoresDm()))
                .count();
    }

    /** How many of the latest results lack the other's first match, which is where a follower would be. */
    long firstsMissed(Contestant other) {
        return IntStream.range(0, results.length)
                .filter(query -> other.results[query].size() > 0)
                .filter(query -> Arrays.stream(results[query].vehicles())
                        .noneMatch(vehicle -> vehicle == other.results[query].vehicles()[0]))
                .count();
    }

    /** CPU time so far on appending positions and indexing them. */
    long loadNanos() {
        return loadNanos;
    }

    /** CPU time so far on searching and planning. */
    long queryNanos() {
        return queryNanos;
    }
}
