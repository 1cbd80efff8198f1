package io.tailwatch.log.forward;

import io.tailwatch.log.batch.Outcomes;
import io.tailwatch.log.batch.PackedPositions;
import io.tailwatch.log.batch.SaveRequest;
import io.tailwatch.log.shards.LogParts;
import io.tailwatch.log.shards.Rounds;
import io.tailwatch.log.shards.Shards;
import io.tailwatch.runtime.Futures;
import io.tailwatch.runtime.Loop;
import io.tailwatch.transport.Failures;
import io.tailwatch.transport.NotSentException;
import io.tailwatch.transport.Topic;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;

/**
 * A gateway's calls to whoever leads one group. They are repeated through an election, but every request has positions
 * for every shard, so nothing waits for one that is down. Thread-safe, so that a reply wakes no loop.
 */
public final class LeaderCalls {
    /** A reply this long overdue, beyond its two round trips, has the way to its server checked. */
    private static final Duration OVERDUE = Duration.ofMillis(50);

    /** Every request waits for every shard, so a sender's connections are all taken soon after its leader has been quiet this long. */
    private static final long STALLED_MILLIS = 150;

    /** For a leader that is up, with a slow disk. */
    private static final Duration TIMEOUT = Rounds.PATIENCE.multipliedBy(2);

    private final int group;
    private final Shards shards;
    private final LogParts parts;
    private final Set<Delivery> underWay = new LinkedHashSet<>();

    /** Whether the latest attempt left something unsettled, and when the first of that run of attempts did. */
    private boolean failing;

    private long failingSince;
    private long attemptedAt;

    public LeaderCalls(int group, LogParts parts) {
        this.group = group;
        this.parts = parts;
        shards = parts.shards();
    }

    /** Gives all that can be learnt of each batch for now. */
    CompletableFuture<List<Outcomes>> deliver(long sender, List<PackedPositions> batches, boolean timely) {
        var delivery = new Delivery(sender, batches, timely);
        synchronized (this) {
            underWay.add(delivery);
        }
        delivery.attemptAfter(0);
        return delivery.done;
    }

    /** Repeats the timely positions up to that tick to a new leader, and completes once they have reached it. */
    public CompletableFuture<?> repeatTo(int leader, long tick) {
        List<Delivery> deliveries;
        synchronized (this) {
            deliveries = List.copyOf(underWay);
        }
        deliveries.forEach(delivery -> delivery.repeatTo(leader, tick));
        // Their own replies may wait for the seal. This follows them on their connection, and waits for nothing.
        var empty = new SaveRequest(group, 0, parts.clock().toldClosed(), true, List.of());
        return parts.peers().call(leader, Topic.SAVE_POSITIONS, empty.write(), Rounds.PATIENCE);
    }

    private synchronized void forget(Delivery delivery) {
        underWay.remove(delivery);
    }

    private synchronized boolean shouldRepeat(boolean unsettled, long startedAt) {
        long now = parts.nanos();
        // A gateway that has had nothing for the shard in a while knows nothing of it.
        failingSince = failing && startedAt - attemptedAt < Rounds.PATIENCE.toNanos() ? failingSince : now;
        attemptedAt = now;
        failing = unsettled;
        return unsettled && Math.max(now - startedAt, now - failingSince) < Rounds.PATIENCE.toNanos();
    }

    /**
     * During an election the replicas are tried in turn, which finds the winner sooner than its announcement comes. That is
     * not worth its bytes for what is late already, which after a fault is most.
     */
    private int likelyLeader(int tries, boolean timely) {
        int known = shards.leader(group);
        List<Integer> replicas = known == Shards.NOBODY && timely ? shards.replicas(group) : List.of(known);
        return replicas.isEmpty() ? Shards.NOBODY : replicas.get(tries % replicas.size());
    }

    /** One call, which ends in outcomes whatever happens. */
    private CompletableFuture<List<Outcomes>> call(int leader, SaveRequest request) {
        if (leader == Shards.NOBODY || !shards.canCommit(group)) {
            return CompletableFuture.completedFuture(request.all(Outcomes.NOT_PROPOSED));
        }
        var copied = new AtomicBoolean();
        CompletableFuture<List<Outcomes>> reply = CompletableFuture.completedFuture(request.write())
                .thenCompose(bytes -> parts.peers()
                        .callRepeatable(leader, Topic.SAVE_POSITIONS, bytes, TIMEOUT, () -> copied.set(true)))
                .thenApply(Outcomes::readAll)
                .exceptionally(failure -> request.all(
                        Failures.cause(failure) instanceof NotSentException ? Outcomes.NOT_PROPOSED : Outcomes.HIDDEN));
        checkAfter(OVERDUE.plusMillis(2 * shards.liveness().distanceMillis(leader)), leader, request, reply);
        // A copy that went by a detour is one more attempt, whose outcome is not known.
        return reply.thenApply(
                own -> copied.get() ? own.stream().map(Outcomes.HIDDEN::then).toList() : own);
    }

    /** A paused or cut-off server breaks no connection, so its silence is the only sign. A slow one may have lost the lead. */
    private void checkAfter(Duration pause, int leader, SaveRequest request, CompletableFuture<List<Outcomes>> reply) {
        Loop.Timer check = parts.loop().after(pause, () -> {
            int known = shards.leader(group);
            boolean replaced = known != leader && known != Shards.NOBODY;
            if (shards.liveness().isUp(leader) && shards.canCommit(group) && !replaced) {
                parts.peers().suspect(leader);
                if (shards.liveness().awayMillis(leader) >= STALLED_MILLIS) {
                    shards.groups().hurry(group);
                }
                checkAfter(Rounds.POLL, leader, request, reply);
            } else {
                reply.complete(request.all(Outcomes.HIDDEN));
            }
        });
        Futures.when(reply, (_, _) -> check.cancel());
    }

    /** Batches on their way, and what the attempts so far have shown of them. */
    private final class Delivery {
        private final long sender;
        private final List<PackedPositions> batches;
        private final boolean timely;
        private final List<Outcomes> known;
        private final long startedAt = parts.nanos();
        private final CompletableFuture<List<Outcomes>> done = new CompletableFuture<>();
        private List<Integer> unsettled;

        /** Only the latest attempt's reply counts. */
        private int attempts;

        private boolean awaitsReply;

        Delivery(long sender, List<PackedPositions> batches, boolean timely) {
            this.sender = sender;
            this.batches = batches;
            this.timely = timely;
            known = new ArrayList<>(Collections.nCopies(batches.size(), Outcomes.NOT_PROPOSED));
            unsettled = IntStream.range(0, batches.size()).boxed().toList();
        }

        synchronized void repeatTo(int leader, long tick) {
            if (timely
                    && !done.isDone()
                    && unsettled.stream().anyMatch(i -> batches.get(i).tick() <= tick)) {
                if (awaitsReply) {
                    unsettled.forEach(i -> known.set(i, known.get(i).then(Outcomes.HIDDEN)));
                }
                attempt(leader);
            }
        }

        synchronized void attemptAfter(int attempt) {
            if (attempt == attempts) {
                attempt(likelyLeader(attempts, timely));
            }
        }

        private void attempt(int leader) {
            var request = new SaveRequest(
                    group,
                    sender,
                    parts.clock().toldClosed(),
                    timely,
                    unsettled.stream().map(batches::get).toList());
            int attempt = ++attempts;
            awaitsReply = true;
            Futures.ifSucceeds(call(leader, request), outcomes -> hear(attempt, outcomes));
        }

        private synchronized void hear(int attempt, List<Outcomes> outcomes) {
            if (attempt != attempts) {
                return;
            }
            var again = new ArrayList<Integer>();
            for (int i = 0; i < unsettled.size(); i++) {
                known.set(unsettled.get(i), known.get(unsettled.get(i)).then(outcomes.get(i)));
                if (outcomes.get(i).isWorthRetrying()) {
                    again.add(unsettled.get(i));
                }
            }
            unsettled = again;
            awaitsReply = false;
            if (shouldRepeat(!again.isEmpty(), startedAt) && shards.canCommit(group)) {
                Duration pause = outcomes.stream().anyMatch(Outcomes::isBusy) ? Rounds.LONGEST : Rounds.POLL;
                parts.loop().after(pause, () -> attemptAfter(attempt));
            } else {
                forget(this);
                done.complete(known);
            }
        }
    }
}
