package io.tailwatch.log;

import io.tailwatch.runtime.Loop;
import io.tailwatch.transport.Liveness;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;

/**
 * The leaders' side of saving: turns a round's messages into one entry for each shard, and seals each tick on time. A
 * position is in time if its message reached this server before the close. Its state is on one loop.
 */
final class Proposer {
    /** A message, and the newest tick that was closed when it came. */
    private record Arrival(List<SaveRequest.Item> items, long closed) {}

    private final List<ShardLeader> shards;
    private final Liveness liveness;
    private final CloseSource closes;
    private final Loop loop;
    private final Batcher<Arrival, List<Outcomes>> arrivals;
    private Loop.Timer nextLook = () -> {};
    private volatile boolean stopped;

    Proposer(List<ShardLeader> shards, Liveness liveness, CloseSource closes, Loop loop, LongSupplier nanos) {
        this.shards = shards;
        this.liveness = liveness;
        this.closes = closes;
        this.loop = loop;
        arrivals = new Batcher<>(loop, nanos, this::propose);
    }

    void start() {
        closes.onUnscheduledClose(() -> loop.execute(this::watchCloses));
        loop.execute(this::watchCloses);
    }

    void close() {
        stopped = true;
    }

    /** From any thread. */
    CompletableFuture<byte[]> serve(byte[] message) {
        SaveRequest request = SaveRequest.read(message);
        closes.hearOfClose(request.toldClosed());
        // The time is read first: if the majority holds after that, the reading was the majority's.
        var arrival = new Arrival(request.items(), closes.closed());
        if (!liveness.hasMajority()) {
            return CompletableFuture.completedFuture(
                    Outcomes.writeAll(Collections.nCopies(request.items().size(), Outcomes.NOT_PROPOSED)));
        }
        boolean needsEntry =
                request.items().stream().anyMatch(item -> item.batch().tick() > arrival.closed());
        return Futures.on(loop, () -> needsEntry ? arrivals.add(arrival, Rounds.GATHERING) : lookUp(arrival))
                .thenApply(Outcomes::writeAll);
    }

    /** Commits an entry, after which this replica holds every position acknowledged before the call. From any thread. */
    CompletableFuture<byte[]> barrier(int shard, long toldClosed) {
        closes.hearOfClose(toldClosed);
        return Futures.on(loop, () -> {
            arrivals.flush();
            return shards.get(shard).commit(closes.closed(), List.of());
        });
    }

    /** Runs at each close, and then often until every replica here is sealed, as it may come to lead meanwhile. */
    private void watchCloses() {
        if (stopped) {
            return;
        }
        long closed = closes.closed();
        boolean waiting = shards.stream().anyMatch(shard -> shard.awaitsSeal(closed));
        long pause = (waiting ? Rounds.POLL : Rounds.IDLE_POLL).toMillis();
        nextLook.cancel();
        nextLook = loop.after(
                Duration.ofMillis(Math.clamp(closes.millisUntilCloseOf(closed + 1), 0, pause)), this::watchCloses);
        // Queued behind the messages that came before the close.
        loop.execute(() -> seal(closed));
    }

    /** What came before the close goes first. Seals get entries of their own, which commit soonest. */
    private void seal(long closed) {
        if (shards.stream().anyMatch(shard -> shard.owesEntry(closed))) {
            arrivals.flush();
            shards.forEach(shard -> shard.sealIfOwed(closed));
        }
    }

    private CompletableFuture<List<Outcomes>> lookUp(Arrival arrival) {
        seal(arrival.closed());
        return propose(List.of(arrival)).thenApply(List::getFirst);
    }

    private CompletableFuture<List<List<Outcomes>>> propose(List<Arrival> batch) {
        List<List<CompletableFuture<Outcomes>>> verdicts;
        try {
            verdicts = batch.stream().map(this::offer).toList();
        } finally {
            shards.forEach(ShardLeader::proposeEntry);
        }
        var decided =
                CompletableFuture.allOf(verdicts.stream().flatMap(List::stream).toArray(CompletableFuture<?>[]::new));
        Loop.Timer patience = loop.after(Rounds.LEADER_ANSWERS_WITHIN, () -> decided.complete(null));
        return decided.thenApply(_ -> {
            patience.cancel();
            return verdicts.stream()
                    .map(ofArrival -> ofArrival.stream()
                            .map(verdict -> verdict.getNow(Outcomes.HIDDEN))
                            .toList())
                    .toList();
        });
    }

    private List<CompletableFuture<Outcomes>> offer(Arrival arrival) {
        return arrival.items().stream()
                .map(item -> shards.get(item.shard()).offer(item.batch(), arrival.closed()))
                .toList();
    }
}
