package io.tailwatch.log.shards;

import io.tailwatch.log.lease.Generations;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntFunction;

/** One part for each group, from its first use until its generation is forgotten. Thread-safe. */
public final class ByGroup<T> {
    private final Map<Integer, T> parts = new ConcurrentHashMap<>();
    private final IntFunction<T> create;

    public ByGroup(IntFunction<T> create) {
        this.create = create;
    }

    public T get(int group) {
        return parts.computeIfAbsent(group, create::apply);
    }

    public void dropForgotten(Generations generations) {
        parts.keySet().removeIf(generations::hasForgotten);
    }
}
