package io.tailwatch.log;

import io.tailwatch.paths.PositionTable;
import io.tailwatch.paths.Scratch;
import io.tailwatch.runtime.Priority;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Keeps followers ready to be read, in a cluster with more servers than shards. Some servers there lead nothing, and
 * would take a shard over with no keys, in code that they have never run: a second's work on two cores. In a smaller
 * cluster that code is hot everywhere, and each server follows too many shards to key them all. On the log's loop.
 */
final class Standby {
    private final LogParts parts;
    private long practised = -1;
    private volatile boolean busy;

    Standby(LogParts parts) {
        this.parts = parts;
    }

    /** Every few milliseconds. Keying takes cores from any search, so it waits until none is left. */
    void tend() {
        TickClock clock = parts.clock();
        long tick = clock.closed();
        if (busy
                || tick == practised
                || clock.millisSinceClose(tick) < clock.schedule().searchMillis()
                || !isNeeded()) {
            return;
        }
        practised = tick;
        busy = true;
        List<ShardMachine> followers = followersAt(tick);
        parts.platform().workers(Priority.BACKGROUND).execute(() -> {
            followers.forEach(machine -> practise(machine, tick));
            busy = false;
        });
    }

    private boolean isNeeded() {
        return !parts.clock().manual()
                && parts.liveness().members().size() > parts.shards().count();
    }

    /** One that is behind has better things to do, and one whose leader is missing is about to be read. */
    private List<ShardMachine> followersAt(long tick) {
        Shards shards = parts.shards();
        return IntStream.range(0, shards.count())
                .filter(shard -> shards.leader(shard) != Shards.NOBODY
                        && !shards.groups().leads(Shards.group(shard)))
                .mapToObj(parts.replicas()::get)
                .filter(machine -> machine != null && machine.table().sealed() >= tick)
                .toList();
    }

    private static void practise(ShardMachine machine, long tick) {
        try {
            machine.paths().standBy(tick);
        } catch (PositionTable.ExpiredException | Scratch.DamagedException closedOrJustRestoredOrDamaged) {
            // No region could read this tick here either.
        }
    }
}
