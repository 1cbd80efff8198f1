package io.tailwatch.region;

import io.tailwatch.model.wire.ByteReader;
import io.tailwatch.paths.Workers;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Probes that want no answer. In the tick before a move, a costly query sends one to each region that it will need and did not
 * need before. That region searches between the ticks, because a first search costs several times a later one. Thread-safe.
 */
final class Notices {
    private record Batch(long tick, byte[] probes) {}

    private final Queue<Batch> received = new ConcurrentLinkedQueue<>();

    void add(long tick, byte[] probes) {
        received.add(new Batch(tick, probes));
    }

    /** Gives out those for this tick, cheapest first, and drops the rest. */
    void take(long tick, Workers workers, BooleanSupplier hurry, Consumer<Probe> then) {
        List<Probe> probes = new ArrayList<>();
        for (Batch batch = received.poll(); batch != null; batch = received.poll()) {
            for (ByteReader in = new ByteReader(batch.probes); batch.tick == tick && in.hasMore(); ) {
                probes.add(Probe.read(new ByteReader(in.block())));
            }
        }
        probes.sort(Comparator.comparingLong(Probe::extraNanos));
        workers.forEach(probes, probe -> {
            if (!hurry.getAsBoolean()) {
                then.accept(probe);
            }
        });
    }
}
