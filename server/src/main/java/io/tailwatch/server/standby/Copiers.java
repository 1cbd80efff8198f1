package io.tailwatch.server.standby;

import io.tailwatch.consensus.Groups;
import io.tailwatch.model.wire.Json;
import io.tailwatch.roads.Point;
import io.tailwatch.runtime.Loop;
import io.tailwatch.transport.Topic;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;

/**
 * This server's share of the other cluster's shards. Each server works that out from who is up and reaches that cluster, so
 * for a moment a shard may have two copiers or none. On its loop.
 */
final class Copiers {
    /** Reports are repeated, so one that is lost needs no handling. */
    private static final Duration REPEAT = Duration.ofMillis(100);

    private final Follower.Parts parts;
    private final Loop loop;
    private final Supplier<SourceCluster> source;
    private final LongAdder offTheMap = new LongAdder();
    private final LongAdder positions = new LongAdder();
    private final Map<Integer, ShardCopier> byShard = new TreeMap<>();
    private long reportedNanos;

    Copiers(Follower.Parts parts, Loop loop, Supplier<SourceCluster> source) {
        this.parts = parts;
        this.loop = loop;
        this.source = source;
    }

    /** How many positions were on roads that this cluster's graph lacks. For any thread. */
    long offTheMap() {
        return offTheMap.sum();
    }

    /** Rounded up. For any thread. */
    long offMapPercent() {
        return Math.ceilDiv(100 * offTheMap.sum(), Math.max(1, positions.sum()));
    }

    /** On a worker. */
    private void count(long[] points) {
        positions.add(points.length);
        offTheMap.add(Arrays.stream(points).filter(point -> point == Point.NONE).count());
    }

    void review(long copiedThrough, List<Integer> withoutRoute) {
        List<Integer> able = Reach.serversUp(parts.liveness()).stream()
                .filter(server -> !withoutRoute.contains(server))
                .toList();
        int place = able.indexOf(parts.peers().self());
        for (int shard = 0; shard < source.get().description().shards(); shard++) {
            boolean own = place >= 0 && shard % able.size() == place;
            ShardCopier copier = byShard.get(shard);
            if (copier != null && (!own || copier.progress().through() < copiedThrough)) {
                copier.close();
                byShard.remove(shard);
            }
            if (own && !byShard.containsKey(shard)) {
                byShard.put(
                        shard,
                        new ShardCopier(parts, loop, source, shard, copiedThrough + 1, this::report, this::count));
            }
        }
        if (parts.platform().nanos() - reportedNanos > REPEAT.toNanos()) {
            report();
        }
    }

    void stop() {
        byShard.values().forEach(ShardCopier::close);
        byShard.clear();
    }

    private void report() {
        reportedNanos = parts.platform().nanos();
        byte[] report =
                Json.write(byShard.values().stream().map(ShardCopier::progress).toList());
        parts.groups().leader(Groups.CONTROL).ifPresent(leader -> {
            var _ = parts.peers().call(leader, Topic.COPY_REPORT, report, REPEAT.multipliedBy(10));
        });
    }
}
