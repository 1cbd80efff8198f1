package io.tailwatch.log;

import java.util.Collection;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The shards' machines on this server. Thread-safe. */
final class LocalReplicas {
    private final Map<Integer, ShardMachine> byShard = new ConcurrentHashMap<>();

    void put(int shard, ShardMachine machine) {
        byShard.put(shard, machine);
    }

    /** Null if this server holds no replica of the shard. */
    @Nullable
    ShardMachine get(int shard) {
        ShardMachine machine = byShard.get(shard);
        return machine == null || machine.isClosed() ? null : machine;
    }

    /** Also lets go of the machines that have been closed. */
    Collection<ShardMachine> open() {
        byShard.values().removeIf(ShardMachine::isClosed);
        return byShard.values();
    }
}
