package io.tailwatch.log;

import io.tailwatch.consensus.Groups;
import io.tailwatch.net.Deadlines;
import io.tailwatch.net.Failures;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/** The leader's side of saving: turns many gateways' batches into few Raft entries, and seals each tick on time. */
final class Proposer implements Coalescer.Work<List<Proposer.Offer>> {
    record Offer(int shard, PackedPositions batch, CompletableFuture<Verdict> verdict) {}

    /** The longest wait for the rest of the messages that the gateways sent at the same moment. */
    private static final long GATHER_NANOS = TimeUnit.MILLISECONDS.toNanos(8);
    /** On the manual clock a client waits for its replies, so every wait slows it. */
    private static final long MANUAL_GATHER_NANOS = TimeUnit.MILLISECONDS.toNanos(2);
    /** A relay's message is all that a slot brings. Only those that come directly need spacing out. */
    private static final long RELAYED_SPACING_NANOS = TimeUnit.MILLISECONDS.toNanos(4);
    /** Bounds what stragglers can cost: an entry takes far more CPU than its bytes do. */
    private static final long SPACING_NANOS = TimeUnit.MILLISECONDS.toNanos(14);
    /** How soon a new leader seals what is overdue. */
    private static final long TEND_MILLIS = 15;
    /** A larger batch has an entry to itself. */
    private static final int ENTRY_BYTES = 512 << 10;
    /** A seal queues behind this much at worst, so a flood is refused before it makes a tick late. */
    private static final long MAX_WAITING_BYTES = 4 << 20;
    /** On the manual clock, publishing alone is worth an entry once it lets this many ticks go. */
    private static final long RELEASE_TICKS = 8;

    private final Shards shards;
    private final Closings closings;
    private final LocalReplicas replicas;
    private final Room room;
    private final Executor lookups;
    private final Deadlines deadlines;
    private final Coalescer<List<Offer>> coalescer;
    private final List<Progress> progress;
    private final List<FloodGate> gates;
    private final RollCall rollCall = new RollCall(System.nanoTime());
    private final AtomicLong toldClosed = new AtomicLong(-1);

    /** What this server has proposed to one shard. Forgotten when a proposal fails. */
    private static final class Progress {
        final AtomicLong waitingBytes = new AtomicLong();
        volatile long sealed = -1;
        volatile long published = -1;
    }

    Proposer(
            Shards shards,
            Closings closings,
            LocalReplicas replicas,
            Room room,
            Executor lookups,
            Deadlines deadlines) {
        this.shards = shards;
        this.closings = closings;
        this.replicas = replicas;
        this.room = room;
        this.lookups = lookups;
        this.deadlines = deadlines;
        coalescer = new Coalescer<>("log-propose", this);
        progress = Stream.generate(Progress::new).limit(shards.count()).toList();
        gates = Stream.generate(
                        () -> FloodGate.forCluster(shards.liveness().members().size(), shards.count()))
                .limit(shards.count())
                .toList();
    }

    void start() {
        closings.manual().onChange(() -> {
            if (closings.schedule().manual()) {
                coalescer.nudge();
            }
        });
        coalescer.start();
    }

    void close() {
        coalescer.close().forEach(offers -> offers.forEach(offer -> offer.verdict.complete(Verdict.NOT_PROPOSED)));
    }

    CompletableFuture<byte[]> serve(int gateway, byte[] bytes) {
        SaveRequest request = SaveRequest.read(bytes);
        toldClosed.accumulateAndGet(request.toldClosed(), Math::max);
        var verdicts = new ArrayList<CompletableFuture<Verdict>>();
        var queued = new ArrayList<Offer>();
        boolean urgent = false;
        for (SaveRequest.Item item : request.items()) {
            var offer = new Offer(item.shard(), item.batch(), new CompletableFuture<>());
            verdicts.add(offer.verdict);
            if (admit(offer)) {
                queued.add(offer);
                urgent |= closings.isClosing(item.batch().tick());
            }
        }
        boolean relays = Slots.hasRelays(shards.liveness());
        boolean last = !relays
                && !closings.schedule().manual()
                && !queued.isEmpty()
                && rollCall.completedBy(gateway, System.nanoTime());
        if (!queued.isEmpty() && !coalescer.add(queued, urgent || last)) {
            queued.forEach(offer -> offer.verdict.complete(Verdict.NOT_PROPOSED));
        }
        var decided = CompletableFuture.allOf(verdicts.toArray(CompletableFuture<?>[]::new));
        // One shard that cannot commit must not hide what the others have decided.
        deadlines.add(decided::isDone, Save.PATIENCE, () -> decided.complete(null));
        boolean merged = relays && request.isMerged();
        return decided.thenApply(_ -> new SaveRequest.Reply(
                        merged || coalescer.crowded(),
                        verdicts.stream()
                                .map(verdict -> verdict.getNow(Verdict.HIDDEN))
                                .toList())
                .write());
    }

    /** Commits an entry, after which this replica holds every position acknowledged before the call. */
    CompletableFuture<byte[]> barrier(int shard, long closed) {
        toldClosed.accumulateAndGet(closed, Math::max);
        return commit(shard, List.of());
    }

    @Override
    public CompletableFuture<?> send(List<List<Offer>> lot) {
        rollCall.restart(System.nanoTime());
        sealWhatIsDue();
        var byShard = new TreeMap<Integer, List<Offer>>();
        lot.forEach(offers -> offers.stream()
                .flatMap(offer -> throughGate(offer).stream())
                .forEach(offer -> byShard.computeIfAbsent(offer.shard, _ -> new ArrayList<>())
                        .add(offer)));
        var proposals = new ArrayList<CompletableFuture<?>>();
        byShard.forEach((shard, offers) -> {
            for (int from = 0, to = 0; from < offers.size(); from = to) {
                int bytes = offers.get(to++).batch.bytes();
                while (to < offers.size() && bytes + offers.get(to).batch.bytes() <= ENTRY_BYTES) {
                    bytes += offers.get(to++).batch.bytes();
                }
                proposals.add(propose(shard, offers.subList(from, to)));
            }
        });
        return CompletableFuture.allOf(proposals.toArray(CompletableFuture<?>[]::new));
    }

    @Override
    public void fail(List<List<Offer>> lot) {
        lot.forEach(offers -> offers.forEach(offer -> offer.verdict.complete(Verdict.HIDDEN)));
    }

    @Override
    public long holdNanos(long sinceLastLotNanos) {
        if (closings.schedule().manual()) {
            return MANUAL_GATHER_NANOS;
        }
        return Slots.hasRelays(shards.liveness())
                ? RELAYED_SPACING_NANOS - sinceLastLotNanos
                : Math.max(GATHER_NANOS, SPACING_NANOS - sinceLastLotNanos);
    }

    @Override
    public long tend() {
        long closed = sealWhatIsDue();
        return Math.clamp(closings.millisUntilCloseOf(closed + 1), 0, TEND_MILLIS);
    }

    /** Seals get entries of their own, as an empty entry commits soonest. */
    private long sealWhatIsDue() {
        long closed = closed();
        long published = closings.published(closed);
        for (int shard = 0; shard < shards.count(); shard++) {
            ShardMachine machine = replicas.get(shard);
            Progress proposed = progress.get(shard);
            if (machine != null
                    && (closed > Math.max(proposed.sealed, machine.table().sealed())
                            || (closings.schedule().manual() && published - RELEASE_TICKS >= proposed.published))
                    && mayPropose(shard)
                    && proposed.waitingBytes.get() < 2 * MAX_WAITING_BYTES) {
                var _ = commit(shard, List.of());
            }
        }
        return closed;
    }

    /** True if the offer needs an entry. Otherwise its verdict is on its way. */
    private boolean admit(Offer offer) {
        ShardMachine machine = replicas.get(offer.shard);
        if (machine == null || !mayPropose(offer.shard)) {
            offer.verdict.complete(Verdict.NOT_PROPOSED);
            return false;
        }
        AtomicLong waiting = progress.get(offer.shard).waitingBytes;
        if (waiting.get() >= MAX_WAITING_BYTES) {
            offer.verdict.complete(Verdict.BUSY);
            return false;
        }
        int bytes = offer.batch.bytes();
        waiting.addAndGet(bytes);
        var _ = offer.verdict.whenComplete((_, _) -> waiting.addAndGet(-bytes));
        if (offer.batch.tick() <= machine.table().sealed()) {
            // A sealed tick never changes, so late positions and repeats need no entry and cannot fill the disk.
            if (closings.schedule().manual()
                    || gates.get(offer.shard).admitsRepeats(offer.batch.count(), machine.table())) {
                var _ = offer.verdict.completeAsync(() -> offer.batch.storeIn(machine.table()), lookups);
            } else {
                offer.verdict.complete(Verdict.TOO_MANY_REPEATS);
            }
            return false;
        }
        if (room.isShort(offer.shard)) {
            offer.verdict.complete(Verdict.FULL);
            return false;
        }
        return true;
    }

    /** Asked here and not on the network's thread, since it waits for the table's lock. Only deadlines need it. */
    private Optional<Offer> throughGate(Offer offer) {
        ShardMachine machine = replicas.get(offer.shard);
        return machine == null || closings.schedule().manual()
                ? Optional.of(offer)
                : gates.get(offer.shard).admit(offer, machine.table());
    }

    private CompletableFuture<?> propose(int shard, List<Offer> offers) {
        return commit(shard, offers.stream().map(Offer::batch).toList())
                .thenAccept(reply -> {
                    List<Verdict> verdicts = Verdict.readAll(reply);
                    for (int i = 0; i < offers.size(); i++) {
                        offers.get(i).verdict.complete(verdicts.get(i));
                    }
                })
                .exceptionally(failure -> {
                    boolean notProposed = Failures.cause(failure) instanceof Groups.NotProposedException;
                    offers.forEach(
                            offer -> offer.verdict.complete(notProposed ? Verdict.NOT_PROPOSED : Verdict.HIDDEN));
                    return null;
                });
    }

    private CompletableFuture<byte[]> commit(int shard, List<PackedPositions> batches) {
        // The time is read first: if the majority holds after that, the reading was the majority's.
        long closed = closed();
        if (!mayPropose(shard)) {
            return CompletableFuture.failedFuture(new Groups.NotProposedException("not the leader, or no majority"));
        }
        var entry = new Entry(closed, closings.published(closed), batches);
        Progress proposed = progress.get(shard);
        proposed.sealed = entry.sealThrough();
        proposed.published = entry.published();
        return shards.groups().propose(Shards.group(shard), entry.write()).whenComplete((_, failure) -> {
            if (failure != null) {
                proposed.sealed = -1;
                proposed.published = -1;
            }
        });
    }

    private long closed() {
        return Math.max(closings.closed(), toldClosed.get());
    }

    private boolean mayPropose(int shard) {
        return shards.liveness().hasMajority() && shards.groups().leads(Shards.group(shard));
    }
}
