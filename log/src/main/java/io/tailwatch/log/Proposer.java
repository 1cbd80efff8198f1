package io.tailwatch.log;

import io.tailwatch.runtime.Futures;
import io.tailwatch.runtime.Loop;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The leaders' side of saving: hands each message to its shard, and has each tick sealed on time. On one loop.
 */
final class Proposer {
    /** Only a new replica, or a step of the clock, can bring a seal due unforeseen. */
    private static final Duration IDLE_POLL = Duration.ofMillis(250);

    private final List<ShardLeader> shards;
    private final TickClock clock;
    private final Loop loop;

    private Loop.Timer nextLook = () -> {};
    private volatile boolean stopped;

    Proposer(List<ShardLeader> shards, TickClock clock, Loop loop) {
        this.shards = shards;
        this.clock = clock;
        this.loop = loop;
    }

    void start() {
        clock.onUnscheduledClose(() -> loop.execute(this::watchCloses));
        loop.execute(this::watchCloses);
    }

    void close() {
        stopped = true;
    }

    /** From any thread. */
    CompletableFuture<byte[]> serve(byte[] message) {
        SaveRequest request = SaveRequest.read(message);
        clock.hearOfClose(request.toldClosed());
        ShardLeader shard = shards.get(request.shard());
        return Futures.all(request.batches().stream()
                        .map(batch -> shard.offer(batch, request.timely()))
                        .toList())
                .thenApply(Outcomes::writeAll);
    }

    /** Commits an entry, after which this replica holds every position acknowledged before the call. From any thread. */
    CompletableFuture<byte[]> barrier(int shard, long toldClosed) {
        clock.hearOfClose(toldClosed);
        return loop.call(shards.get(shard)::barrier);
    }

    /** Runs at each close, and then often until every replica here is sealed, as it may come to lead meanwhile. */
    private void watchCloses() {
        if (stopped) {
            return;
        }
        long closed = clock.closed();
        boolean waiting = false;
        for (ShardLeader shard : shards) {
            waiting |= shard.tendSeal(closed);
        }
        long pause = (waiting ? Rounds.POLL : IDLE_POLL).toMillis();
        nextLook.cancel();
        nextLook = loop.after(
                Duration.ofMillis(Math.clamp(clock.millisUntilCloseOf(closed + 1), 0, pause)), this::watchCloses);
    }
}
