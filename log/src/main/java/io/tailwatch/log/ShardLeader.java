package io.tailwatch.log;

import io.tailwatch.consensus.Groups;
import io.tailwatch.log.Outcomes.Refusal;
import io.tailwatch.runtime.Futures;
import io.tailwatch.runtime.Loop;
import io.tailwatch.transport.Failures;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What this server has under way for one shard while it leads it. On its loop only.
 *
 * <p>Positions for an open tick go into an entry. Those for a closed tick never do: they are looked up once the seal is
 * applied, on another thread and from a budget of their own. So however many are sent again after a fault, they take
 * nothing from the disks, the followers or the open ticks.
 *
 * <p>A leader that has not been listening puts off its seal for a moment. After an election gateways are holding positions
 * that came in time, and after a stall such positions lie in its sockets.
 */
final class ShardLeader {
    /** What the leaders of one server share. */
    record Parts(
            Shards shards,
            TickClock clock,
            LocalReplicas replicas,
            DiskWatch disks,
            Loop loop,
            LongSupplier nanos,
            Executor lookups) {}

    /** An entry that is being filled. */
    private static final class PendingEntry {
        final List<PackedPositions> batches = new ArrayList<>();
        final CompletableFuture<List<Outcomes>> outcomes = new CompletableFuture<>();
        Loop.Timer gathered = () -> {};
        int bytes;
    }

    /** Bytes in flight. Past the limit, senders keep the rest and try again. */
    private static final class Budget {
        /** A seal queues behind this much at worst. */
        private static final long MOST_BYTES = 16 << 20;

        private long bytes;

        CompletableFuture<Outcomes> spend(int more, Supplier<CompletableFuture<Outcomes>> work) {
            if (bytes >= MOST_BYTES) {
                return CompletableFuture.completedFuture(Outcomes.all(Refusal.BUSY.code()));
            }
            CompletableFuture<Outcomes> outcomes = work.get();
            bytes += more;
            return outcomes.handle((decided, failure) -> {
                bytes -= more;
                if (failure == null) {
                    return decided;
                }
                return Failures.cause(failure) instanceof Groups.NotProposedException
                        ? Outcomes.NOT_PROPOSED
                        : Outcomes.HIDDEN;
            });
        }
    }

    /** With the largest batch on top, an entry stays well below the most that a group takes. */
    private static final int FULL_ENTRY_BYTES = 1 << 20;

    /** Publishing alone is worth an entry once it lets this many ticks go. */
    private static final long RELEASE_TICKS = 8;

    private final int shard;
    private final Parts parts;
    private final ShardAdmission admission;
    private final Rounds rounds;
    private final Budget entries = new Budget();
    private final Budget lookups = new Budget();
    private @Nullable PendingEntry pending;

    private boolean leading;
    private long noticedClose = -1;
    private long sealFromNanos;

    // What has been proposed. Forgotten when a proposal fails.
    private long sealed = -1;
    private long published = -1;
    private CompletableFuture<?> newestSeal = CompletableFuture.completedFuture(null);

    ShardLeader(int shard, Parts parts, ShardAdmission admission) {
        this.shard = shard;
        this.parts = parts;
        this.admission = admission;
        sealFromNanos = parts.nanos().getAsLong();
        rounds = new Rounds(parts.clock().schedule());
    }

    boolean awaitsSeal(long closed) {
        ShardMachine machine = parts.replicas().get(shard);
        return machine != null && machine.table().sealed() < closed;
    }

    /** What came before the close goes first. A seal gets an entry of its own, which commits soonest. */
    void sealIfOwed(long closed) {
        if (closed > noticedClose
                && parts.clock().millisSinceClose(closed) > rounds.gathering().toMillis()) {
            putOffSeal(rounds.gathering());
        }
        noticedClose = Math.max(noticedClose, closed);
        if (mayPropose()
                && parts.nanos().getAsLong() - sealFromNanos >= 0
                && ((awaitsSeal(closed) && sealed < closed)
                        || parts.clock().published() - RELEASE_TICKS >= published)) {
            proposeEntry();
            var _ = commit(closed, List.of());
        }
    }

    /** Once this entry is applied, the replica holds every position that was acknowledged before the call. */
    CompletableFuture<byte[]> barrier(long closed) {
        sealIfOwed(closed);
        return commit(sealed, List.of());
    }

    /**
     * @param timely whether it reached its gateway before its tick closed
     * @param closed the newest tick that was closed when it came here. Batches are offered in that order.
     */
    CompletableFuture<Outcomes> offer(PackedPositions batch, boolean timely, long closed) {
        ShardMachine machine = parts.replicas().get(shard);
        if (machine == null || !mayPropose()) {
            return CompletableFuture.completedFuture(Outcomes.NOT_PROPOSED);
        }
        sealIfOwed(closed);
        if (batch.tick() <= Math.max(sealed, machine.table().sealed()) || (!timely && batch.tick() <= closed)) {
            return lookups.spend(
                    batch.bytes(), () -> admission.admitClosed(batch, machine.table(), few -> lookUp(few, machine)));
        }
        if (parts.disks().isShort(shard)) {
            return CompletableFuture.completedFuture(Outcomes.all(Refusal.NO_DISK.code()));
        }
        return entries.spend(
                batch.bytes(),
                () -> admission.admit(batch, machine.table(), admitted -> addToEntry(machine.shorten(admitted))));
    }

    private void proposeEntry() {
        PendingEntry entry = pending;
        pending = null;
        if (entry != null) {
            entry.gathered.cancel();
            Futures.when(commit(sealed, entry.batches), (outcomes, failure) -> {
                if (failure == null) {
                    entry.outcomes.complete(Outcomes.readAll(outcomes));
                } else {
                    entry.outcomes.completeExceptionally(failure);
                }
            });
            entry.batches.clear();
        }
    }

    /** Completes on the loop. */
    private CompletableFuture<byte[]> commit(long closed, List<PackedPositions> batches) {
        long sealedBefore = sealed;
        CompletableFuture<byte[]> reply = Futures.after(
                propose(new Entry(closed, parts.clock().published(), batches)), parts.loop(), (_, failure) -> {
                    if (failure != null) {
                        sealed = -1;
                        published = -1;
                    }
                });
        if (sealed > sealedBefore) {
            newestSeal = reply.exceptionally(_ -> null);
        }
        return reply;
    }

    private CompletableFuture<byte[]> propose(Entry entry) {
        if (!mayPropose()) {
            return CompletableFuture.failedFuture(new Groups.NotProposedException("not the leader, or no majority"));
        }
        sealed = Math.max(sealed, entry.sealThrough());
        published = entry.published();
        return parts.shards().groups().propose(Shards.group(shard), entry.write());
    }

    private CompletableFuture<Outcomes> addToEntry(PackedPositions batch) {
        if (pending != null && pending.bytes >= FULL_ENTRY_BYTES) {
            proposeEntry();
        }
        if (pending == null) {
            pending = new PendingEntry();
            pending.gathered = parts.loop().after(rounds.gathering(), this::proposeEntry);
        }
        PendingEntry entry = pending;
        int index = entry.batches.size();
        entry.batches.add(batch);
        entry.bytes += batch.bytes();
        return entry.outcomes.thenApply(all -> all.get(index));
    }

    /** A sealed tick never changes, so storing in it only finds the outcomes. */
    private CompletableFuture<Outcomes> lookUp(PackedPositions batch, ShardMachine machine) {
        CompletableFuture<?> seal = awaitsSeal(batch.tick()) ? newestSeal : CompletableFuture.completedFuture(null);
        return Futures.after(
                seal.thenApplyAsync(
                        _ -> batch.tick() <= machine.table().sealed()
                                ? batch.storeIn(machine.table())
                                : Outcomes.NOT_PROPOSED,
                        parts.lookups()),
                parts.loop(),
                (_, _) -> {});
    }

    private void putOffSeal(Duration wait) {
        long until = parts.nanos().getAsLong() + wait.toNanos();
        sealFromNanos = until - sealFromNanos > 0 ? until : sealFromNanos;
    }

    private boolean mayPropose() {
        if (!leading) {
            putOffSeal(rounds.grace());
        }
        leading = parts.shards().liveness().hasMajority()
                && parts.shards().groups().leads(Shards.group(shard));
        return leading;
    }
}
