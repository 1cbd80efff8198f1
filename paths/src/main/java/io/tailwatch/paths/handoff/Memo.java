package io.tailwatch.paths.handoff;

import java.util.LinkedHashMap;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Remembers the few most recently used values. */
final class Memo<K, V> {
    private final int capacity;
    private final LinkedHashMap<K, V> values = new LinkedHashMap<>(16, 0.75f, true);

    Memo(int capacity) {
        this.capacity = capacity;
    }

    V get(K key, Supplier<V> compute) {
        return get(key, _ -> true, compute);
    }

    /** The same, but a value that will not do is replaced. */
    V get(K key, Predicate<V> willDo, Supplier<V> compute) {
        V value = values.get(key);
        if (value == null || !willDo.test(value)) {
            values.remove(key);
            if (values.size() == capacity) {
                values.pollFirstEntry();
            }
            value = compute.get();
            values.put(key, value);
        }
        return value;
    }
}
