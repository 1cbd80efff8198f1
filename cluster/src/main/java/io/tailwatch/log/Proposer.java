package io.tailwatch.log;

import io.tailwatch.consensus.Groups;
import io.tailwatch.log.Verdict.Refusal;
import io.tailwatch.net.Failures;
import io.tailwatch.runtime.Loop;
import io.tailwatch.runtime.Platform;
import io.tailwatch.runtime.Priority;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The leader's side of saving: turns a round's messages into one entry for each shard, and seals each tick on time. A
 * position is in time if its message reached this server before the close. Its state is on one loop.
 */
final class Proposer {
    /** A message, and the newest tick that was closed when it came. */
    private record Arrival(List<SaveRequest.Item> items, long closed) {}

    /** With the largest batch on top, an entry stays well below the most that a group takes. */
    private static final int FULL_ENTRY_BYTES = 1 << 20;

    /** A seal queues behind this much at worst. Senders keep the rest, and try again. */
    private static final long MOST_BYTES_IN_FLIGHT = 16 << 20;

    /** Publishing alone is worth an entry once it lets this many ticks go. */
    private static final long RELEASE_TICKS = 8;

    private final Shards shards;
    private final Closings closings;
    private final LocalReplicas replicas;
    private final DiskWatch disks;
    private final Loop loop;
    private final Executor lookups;
    private final Batcher<Arrival, List<Verdict>> arrivals;
    private final List<Shard> all;
    private Loop.Timer nextLook = () -> {};
    private volatile boolean stopped;

    Proposer(
            Shards shards,
            Closings closings,
            LocalReplicas replicas,
            DiskWatch disks,
            LongSupplier shardVehicles,
            Platform platform,
            Loop loop) {
        this.shards = shards;
        this.closings = closings;
        this.replicas = replicas;
        this.disks = disks;
        this.loop = loop;
        lookups = platform.workers(Priority.SAVING);
        arrivals = new Batcher<>(loop, platform::nanos, this::propose);
        all = IntStream.range(0, shards.count())
                .mapToObj(shard -> new Shard(shard, new ShardAdmission(shardVehicles, platform::nanos)))
                .toList();
    }

    void start() {
        closings.onUnscheduledClose(() -> loop.execute(this::watchCloses));
        loop.execute(this::watchCloses);
    }

    void close() {
        stopped = true;
    }

    /** From any thread. */
    CompletableFuture<byte[]> serve(byte[] message) {
        SaveRequest request = SaveRequest.read(message);
        closings.hearOfClose(request.toldClosed());
        // The time is read first: if the majority holds after that, the reading was the majority's.
        var arrival = new Arrival(request.items(), closings.closed());
        if (!shards.liveness().hasMajority()) {
            return CompletableFuture.completedFuture(
                    Verdict.writeAll(Collections.nCopies(request.items().size(), Verdict.NOT_PROPOSED)));
        }
        return Futures.on(loop, () -> arrivals.add(arrival, Rounds.GATHERING)).thenApply(Verdict::writeAll);
    }

    /** Commits an entry, after which this replica holds every position acknowledged before the call. From any thread. */
    CompletableFuture<byte[]> barrier(int shard, long toldClosed) {
        closings.hearOfClose(toldClosed);
        return Futures.on(loop, () -> {
            arrivals.flush();
            return all.get(shard).commit(closings.closed(), List.of());
        });
    }

    /** Runs at each close, and then often until every replica here is sealed, as it may come to lead meanwhile. */
    private void watchCloses() {
        if (stopped) {
            return;
        }
        long closed = closings.closed();
        boolean waiting = all.stream().anyMatch(shard -> shard.awaitsSeal(closed));
        long pause = (waiting ? Rounds.POLL : Rounds.IDLE_POLL).toMillis();
        nextLook.cancel();
        nextLook = loop.after(
                Duration.ofMillis(Math.clamp(closings.millisUntilCloseOf(closed + 1), 0, pause)), this::watchCloses);
        // Behind the messages that came before the close. Seals get entries of their own, which commit soonest.
        loop.execute(() -> all.stream().filter(shard -> shard.owesEntry(closed)).forEach(shard -> {
            arrivals.flush();
            var _ = shard.commit(closed, List.of());
        }));
    }

    private CompletableFuture<List<List<Verdict>>> propose(List<Arrival> batch) {
        var verdicts = new ArrayList<List<CompletableFuture<Verdict>>>();
        try {
            for (Arrival arrival : batch) {
                verdicts.add(arrival.items().stream()
                        .map(item -> all.get(item.shard()).offer(item.batch(), arrival.closed()))
                        .toList());
            }
        } finally {
            all.forEach(Shard::proposeEntry);
        }
        var decided =
                CompletableFuture.allOf(verdicts.stream().flatMap(List::stream).toArray(CompletableFuture<?>[]::new));
        Loop.Timer patience = loop.after(Rounds.LEADER_ANSWERS_WITHIN, () -> decided.complete(null));
        return decided.thenApply(_ -> {
            patience.cancel();
            return verdicts.stream()
                    .map(ofArrival -> ofArrival.stream()
                            .map(verdict -> verdict.getNow(Verdict.HIDDEN))
                            .toList())
                    .toList();
        });
    }

    /** An entry that is being filled. */
    private static final class Draft {
        final long closed;
        final List<PackedPositions> batches = new ArrayList<>();
        final CompletableFuture<List<Verdict>> verdicts = new CompletableFuture<>();
        int bytes;

        Draft(long closed) {
            this.closed = closed;
        }
    }

    /** What this server has under way for one shard. */
    private final class Shard {
        private final int number;
        private final ShardAdmission admission;
        private @Nullable Draft draft;
        private long bytesInFlight;

        // What has been proposed. Forgotten when a proposal fails.
        private long sealed = -1;
        private long published = -1;

        Shard(int number, ShardAdmission admission) {
            this.number = number;
            this.admission = admission;
        }

        boolean awaitsSeal(long closed) {
            ShardMachine machine = replicas.get(number);
            return machine != null && machine.table().sealed() < closed;
        }

        boolean owesEntry(long closed) {
            return ((awaitsSeal(closed) && sealed < closed) || closings.published(closed) - RELEASE_TICKS >= published)
                    && bytesInFlight < 2 * MOST_BYTES_IN_FLIGHT
                    && mayPropose();
        }

        CompletableFuture<Verdict> offer(PackedPositions batch, long closed) {
            ShardMachine machine = replicas.get(number);
            if (machine == null || !mayPropose()) {
                return CompletableFuture.completedFuture(Verdict.NOT_PROPOSED);
            }
            if (bytesInFlight >= MOST_BYTES_IN_FLIGHT) {
                return CompletableFuture.completedFuture(Verdict.all(Refusal.BUSY.code()));
            }
            // A sealed tick never changes, so late positions and repeats need no entry and cannot fill the disk.
            boolean isSealed = batch.tick() <= machine.table().sealed();
            if (!isSealed && disks.isShort(number)) {
                return CompletableFuture.completedFuture(Verdict.all(Refusal.NO_DISK.code()));
            }
            return admission.admit(batch, machine.table(), admitted -> {
                CompletableFuture<Verdict> verdict = isSealed
                        ? CompletableFuture.supplyAsync(() -> admitted.storeIn(machine.table()), lookups)
                                .whenCompleteAsync((_, _) -> {}, loop)
                        : addToEntry(
                                admitted.tick() > Math.max(closed, sealed) ? machine.shorten(admitted) : admitted,
                                closed);
                int bytes = admitted.bytes();
                bytesInFlight += bytes;
                return verdict.handle((decided, failure) -> {
                    bytesInFlight -= bytes;
                    return failure == null
                            ? decided
                            : Failures.cause(failure) instanceof Groups.NotProposedException
                                    ? Verdict.NOT_PROPOSED
                                    : Verdict.HIDDEN;
                });
            });
        }

        private CompletableFuture<Verdict> addToEntry(PackedPositions batch, long closed) {
            if (draft != null && (draft.closed != closed || draft.bytes >= FULL_ENTRY_BYTES)) {
                proposeEntry();
            }
            Draft entry = Objects.requireNonNullElseGet(draft, () -> new Draft(closed));
            draft = entry;
            int index = entry.batches.size();
            entry.batches.add(batch);
            entry.bytes += batch.bytes();
            return entry.verdicts.thenApply(verdicts -> verdicts.get(index));
        }

        void proposeEntry() {
            Draft entry = draft;
            draft = null;
            if (entry != null) {
                var _ = commit(entry.closed, entry.batches)
                        .thenApply(Verdict::readAll)
                        .whenComplete((verdicts, failure) -> {
                            if (failure == null) {
                                entry.verdicts.complete(verdicts);
                            } else {
                                entry.verdicts.completeExceptionally(failure);
                            }
                        });
                entry.batches.clear();
            }
        }

        /** Never throws, and completes on the loop. */
        CompletableFuture<byte[]> commit(long closed, List<PackedPositions> batches) {
            return CompletableFuture.completedFuture(batches)
                    .thenCompose(_ -> {
                        if (!mayPropose()) {
                            throw new Groups.NotProposedException("not the leader, or no majority");
                        }
                        var entry = new Entry(closed, closings.published(closed), batches);
                        sealed = Math.max(sealed, entry.sealThrough());
                        published = entry.published();
                        return shards.groups().propose(Shards.group(number), entry.write());
                    })
                    .whenCompleteAsync(
                            (_, failure) -> {
                                if (failure != null) {
                                    sealed = -1;
                                    published = -1;
                                }
                            },
                            loop);
        }

        private boolean mayPropose() {
            return shards.liveness().hasMajority() && shards.groups().leads(Shards.group(number));
        }
    }
}
