package io.tailwatch.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tailwatch.model.wire.Json;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.ObjLongConsumer;
import org.apache.kafka.common.errors.InterruptException;

/** A state topic that 0.6.0 has left, if it has any keys. Thread-safe. */
final class MemoryOldState implements OldState {
    private final List<String> keys = new CopyOnWriteArrayList<>();
    private final List<Long> times = new CopyOnWriteArrayList<>();
    final AtomicInteger reads = new AtomicInteger();

    /** Of the entries that are added from now on. */
    long writtenMillis = System.currentTimeMillis();

    /** The brokers answer once this is open. */
    volatile CountDownLatch brokers = new CountDownLatch(0);

    void add(String json) {
        times.add(writtenMillis);
        keys.add(("{'format':1," + json + "}").replace('\'', '"'));
    }

    @Override
    public boolean read(long sinceMillis, ObjLongConsumer<Entry> reader) {
        reads.incrementAndGet();
        try {
            brokers.await();
        } catch (InterruptedException e) {
            throw new InterruptException(e);
        }
        for (int i = 0; i < keys.size(); i++) {
            reader.accept(Json.read(keys.get(i).getBytes(UTF_8), Entry.class), times.get(i));
        }
        return !keys.isEmpty();
    }
}
