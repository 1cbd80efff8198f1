package io.tailwatch.region;

import io.tailwatch.model.wire.ByteReader;
import io.tailwatch.model.wire.ByteWriter;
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

    /** Gives out those for this tick up to that tier, cheapest first. It keeps the higher tiers, and drops other ticks'. */
    void take(long tick, int highestTier, Workers workers, BooleanSupplier hurry, Consumer<Probe> then) {
        List<Probe> probes = new ArrayList<>();
        ByteWriter kept = new ByteWriter(0);
        for (Batch batch = received.poll(); batch != null; batch = received.poll()) {
            for (ByteReader in = new ByteReader(batch.probes); batch.tick == tick && in.hasMore(); ) {
                byte[] probe = in.block();
                if (Probe.Head.read(new ByteReader(probe)).tier() > highestTier) {
                    kept.block(probe);
                } else {
                    probes.add(Probe.read(new ByteReader(probe)));
                }
            }
        }
        add(tick, kept.toArray());
        probes.sort(Comparator.comparingInt(Probe::tier).thenComparingLong(Probe::extraNanos));
        workers.forEach(probes, probe -> {
            if (!hurry.getAsBoolean()) {
                then.accept(probe);
            }
        });
    }
}
