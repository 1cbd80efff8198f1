package io.tailwatch.log.replica;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The shards' machines on this server. Thread-safe. */
public final class LocalReplicas {
    private final Map<Integer, ShardMachine> byGroup = new ConcurrentHashMap<>();

    public void put(int group, ShardMachine machine) {
        byGroup.put(group, machine);
    }

    /** Null if this server holds no replica of the group. */
    public @Nullable ShardMachine get(int group) {
        ShardMachine machine = byGroup.get(group);
        return machine == null || machine.isClosed() ? null : machine;
    }

    /** By group. Also lets go of the machines that have been closed. */
    public Map<Integer, ShardMachine> open() {
        byGroup.values().removeIf(ShardMachine::isClosed);
        return byGroup;
    }
}
