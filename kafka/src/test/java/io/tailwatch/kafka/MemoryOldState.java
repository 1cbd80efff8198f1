package io.tailwatch.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tailwatch.model.wire.Json;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.ObjLongConsumer;

/** A state topic that 0.6.0 has left, if it has any keys. Thread-safe. */
final class MemoryOldState implements OldState {
    private final List<String> keys = new CopyOnWriteArrayList<>();
    final AtomicInteger reads = new AtomicInteger();

    void add(String json) {
        keys.add(("{'format':1," + json + "}").replace('\'', '"'));
    }

    @Override
    public boolean read(long sinceMillis, ObjLongConsumer<Entry> reader) {
        reads.incrementAndGet();
        keys.forEach(key -> reader.accept(Json.read(key.getBytes(UTF_8), Entry.class), System.currentTimeMillis()));
        return !keys.isEmpty();
    }
}
