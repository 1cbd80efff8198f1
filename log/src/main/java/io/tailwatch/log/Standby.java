package io.tailwatch.log;

import io.tailwatch.paths.PositionTable;
import io.tailwatch.runtime.Loop;
import io.tailwatch.runtime.Platform;
import io.tailwatch.runtime.Priority;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Keeps followers ready to be read, in a cluster with more servers than shards. Some servers there lead nothing, and
 * would take a shard over with no keys, in code that they have never run: a second's work on two cores. In a smaller
 * cluster that code is hot everywhere, and each server follows too many shards to key them all. On the log's loop.
 */
final class Standby {
    private final Shards shards;
    private final LocalReplicas replicas;
    private final TickClock clock;
    private final Platform platform;
    private final Loop loop;
    private long practised = -1;
    private boolean busy;

    Standby(Shards shards, LocalReplicas replicas, TickClock clock, Platform platform, Loop loop) {
        this.shards = shards;
        this.replicas = replicas;
        this.clock = clock;
        this.platform = platform;
        this.loop = loop;
    }

    /** Every few milliseconds. */
    void tend() {
        long tick = clock.closed();
        if (busy || tick == practised || !isNeeded()) {
            return;
        }
        practised = tick;
        busy = true;
        // Keying takes cores from any search, and by then none is left.
        loop.after(Duration.ofMillis(clock.schedule().tickMillis() * 3 / 4), () -> {
            List<ShardMachine> followers = followersAt(tick);
            if (followers.isEmpty()) {
                busy = false;
                return;
            }
            platform.workers(Priority.BACKGROUND).execute(() -> {
                try {
                    followers.forEach(machine -> practise(machine, tick));
                } finally {
                    loop.execute(() -> busy = false);
                }
            });
        });
    }

    private boolean isNeeded() {
        return !clock.manual() && shards.liveness().members().size() > shards.count();
    }

    /** One that is behind has better things to do, and one whose leader is missing is about to be read. */
    private List<ShardMachine> followersAt(long tick) {
        return IntStream.range(0, shards.count())
                .filter(shard -> shards.leader(shard) != Shards.NOBODY
                        && !shards.groups().leads(Shards.group(shard)))
                .mapToObj(replicas::get)
                .filter(machine -> machine != null && machine.table().sealed() >= tick)
                .toList();
    }

    private static void practise(ShardMachine machine, long tick) {
        try {
            machine.paths().standBy(tick);
        } catch (PositionTable.ExpiredException closedOrJustRestored) {
            // No region could read this tick here either.
        }
    }
}
