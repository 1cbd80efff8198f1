package io.tailwatch.log;

import io.tailwatch.log.Splitter.Part;
import io.tailwatch.runtime.Loop;
import io.tailwatch.transport.Failures;
import io.tailwatch.transport.NotSentException;
import io.tailwatch.transport.Peers;
import io.tailwatch.transport.Topic;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;

/**
 * A gateway's calls to whoever leads one shard. They are repeated through an election, but every request has positions
 * for every shard, so nothing waits for one that is down. On its loop only.
 */
final class LeaderCalls {
    /** A reply this long overdue has the way to its server checked. */
    private static final Duration OVERDUE = Duration.ofMillis(40);

    /** For a leader that is up, with a slow disk. */
    private static final Duration TIMEOUT = Rounds.PATIENCE.multipliedBy(2);

    private final int shard;
    private final Shards shards;
    private final TickClock clock;
    private final Peers peers;
    private final Loop loop;
    private final LongSupplier nanos;

    /** Whether the latest attempt left something unsettled, and when the first of that run of attempts did. */
    private boolean failing;

    private long failingSince;
    private long attemptedAt;

    LeaderCalls(int shard, Shards shards, TickClock clock, Peers peers, Loop loop, LongSupplier nanos) {
        this.shard = shard;
        this.shards = shards;
        this.clock = clock;
        this.peers = peers;
        this.loop = loop;
        this.nanos = nanos;
    }

    /** Ends when the parts hold all that can be learnt of them for now. */
    CompletableFuture<Void> deliver(List<Part> parts, boolean timely) {
        var done = new CompletableFuture<Void>();
        deliver(parts, timely, nanos.getAsLong(), 0, done);
        return done;
    }

    private void deliver(List<Part> parts, boolean timely, long startedAt, int tries, CompletableFuture<Void> done) {
        var request = new SaveRequest(
                shard,
                clock.toldClosed(),
                timely,
                parts.stream().map(part -> part.batch).toList());
        loop.then(new Attempt(request, likelyLeader(tries)).start(), outcomes -> {
            var again = new ArrayList<Part>();
            for (int i = 0; i < parts.size(); i++) {
                parts.get(i).known = parts.get(i).known.then(outcomes.get(i));
                if (outcomes.get(i).isWorthRetrying()) {
                    again.add(parts.get(i));
                }
            }
            long now = nanos.getAsLong();
            // A gateway that has had nothing for the shard in a while knows nothing of it.
            failingSince = failing && startedAt - attemptedAt < Rounds.PATIENCE.toNanos() ? failingSince : now;
            attemptedAt = now;
            failing = !again.isEmpty();
            if (!failing
                    || !shards.canCommit(shard)
                    || Math.max(now - startedAt, now - failingSince) >= Rounds.PATIENCE.toNanos()) {
                done.complete(null);
            } else {
                Duration pause = outcomes.stream().anyMatch(Outcomes::isBusy) ? Rounds.LONGEST : Rounds.POLL;
                loop.after(pause, () -> deliver(again, timely, startedAt, tries + 1, done));
            }
        });
    }

    /** During an election the replicas are tried in turn, which finds the winner sooner than its announcement comes. */
    private int likelyLeader(int tries) {
        int known = shards.leader(shard);
        List<Integer> replicas = known == Shards.NOBODY ? shards.replicas(shard) : List.of(known);
        return replicas.isEmpty() ? Shards.NOBODY : replicas.get(tries % replicas.size());
    }

    /** One call, which ends in outcomes whatever happens. */
    private final class Attempt {
        private final int leader;
        private final SaveRequest request;
        private final CompletableFuture<List<Outcomes>> outcomes = new CompletableFuture<>();
        private Loop.Timer nextCheck = () -> {};
        private volatile boolean copied;

        Attempt(SaveRequest request, int leader) {
            this.leader = leader;
            this.request = request;
        }

        CompletableFuture<List<Outcomes>> start() {
            if (leader == Shards.NOBODY || !shards.canCommit(shard)) {
                return CompletableFuture.completedFuture(all(Outcomes.NOT_PROPOSED));
            }
            nextCheck = loop.after(OVERDUE, this::check);
            CompletableFuture<List<Outcomes>> reply = CompletableFuture.completedFuture(request.write())
                    .thenCompose(bytes ->
                            peers.callRepeatable(leader, Topic.SAVE_POSITIONS, bytes, TIMEOUT, () -> copied = true))
                    .thenApply(Outcomes::readAll)
                    .exceptionally(failure -> all(
                            Failures.cause(failure) instanceof NotSentException
                                    ? Outcomes.NOT_PROPOSED
                                    : Outcomes.HIDDEN));
            loop.then(reply, this::end);
            return outcomes;
        }

        /** A paused or cut-off server breaks no connection, so its silence is the only sign. */
        private void check() {
            nextCheck = loop.after(Rounds.POLL, this::check);
            if (shards.liveness().isUp(leader) && shards.canCommit(shard)) {
                peers.suspect(leader);
            } else {
                end(all(Outcomes.HIDDEN));
            }
        }

        /** A copy that went by a detour is one more attempt, whose outcome is not known. */
        private void end(List<Outcomes> reply) {
            nextCheck.cancel();
            outcomes.complete(copied ? reply.stream().map(Outcomes.HIDDEN::then).toList() : reply);
        }

        private List<Outcomes> all(Outcomes each) {
            return Collections.nCopies(request.batches().size(), each);
        }
    }
}
