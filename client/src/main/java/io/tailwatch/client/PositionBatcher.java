package io.tailwatch.client;

import io.tailwatch.model.Names;
import io.tailwatch.model.Outcome;
import io.tailwatch.model.PositionBatch;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/** Gathers positions that arrive one at a time into batches. Thread-safe. */
public final class PositionBatcher implements AutoCloseable {
    private static final int BATCH_SIZE = 2000;
    private static final Duration LINGER = Duration.ofMillis(20);

    private record Pending(
            PositionBatch.Builder positions, List<Future<?>> outcomes, CompletableFuture<Receipt> receipt) {}

    private final TailwatchClient client;
    private final Map<Long, Pending> byTick = new HashMap<>();

    public PositionBatcher(TailwatchClient client) {
        this.client = client;
    }

    /** Sends the position within 20 ms. */
    public CompletableFuture<Outcome> add(long tick, long vehicle, int edge, int offsetDm) {
        return add(tick, vehicle, null, edge, offsetDm);
    }

    /** The same for a vehicle's id as text: a {@link Names name} or a plain number. */
    public CompletableFuture<Outcome> add(long tick, String vehicle, int edge, int offsetDm) {
        return add(tick, Names.number(vehicle), Names.nameOf(vehicle), edge, offsetDm);
    }

    private synchronized CompletableFuture<Outcome> add(
            long tick, long vehicle, @Nullable String name, int edge, int offsetDm) {
        Pending pending = byTick.computeIfAbsent(tick, this::begin);
        int index = pending.positions().size();
        pending.positions().add(vehicle, name, edge, offsetDm);
        CompletableFuture<Outcome> outcome = pending.receipt().thenApply(receipt -> receipt.outcome(index));
        pending.outcomes().add(outcome);
        if (index + 1 == BATCH_SIZE) {
            send(tick, pending);
        }
        return outcome;
    }

    private Pending begin(long tick) {
        Pending pending = new Pending(new PositionBatch.Builder(tick), new ArrayList<>(), new CompletableFuture<>());
        var unused = Background.after(LINGER, () -> send(tick, pending));
        return pending;
    }

    private synchronized void send(long tick, Pending pending) {
        if (byTick.remove(tick, pending)) {
            CompletableFuture<Receipt> receipt;
            try {
                receipt = client.dispatch(
                        Payload.OnEdges.copyOf(pending.positions().build()),
                        soFar -> {},
                        index -> pending.outcomes().get(index).isCancelled());
            } catch (RuntimeException | Error e) {
                receipt = CompletableFuture.failedFuture(e);
            }
            Background.pass(receipt, pending.receipt());
        }
    }

    /** Sends what is waiting. Join the positions' futures before closing the client. */
    @Override
    public synchronized void close() {
        Map.copyOf(byTick).forEach(this::send);
    }
}
