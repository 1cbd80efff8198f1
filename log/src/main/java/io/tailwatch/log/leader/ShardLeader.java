package io.tailwatch.log.leader;

import io.tailwatch.consensus.Groups;
import io.tailwatch.log.Layout;
import io.tailwatch.log.Overload;
import io.tailwatch.log.PositionLog;
import io.tailwatch.log.VehicleRoom;
import io.tailwatch.log.batch.Entry;
import io.tailwatch.log.batch.Outcomes;
import io.tailwatch.log.batch.PackedPositions;
import io.tailwatch.log.batch.PendingEntry;
import io.tailwatch.log.batch.Save;
import io.tailwatch.log.batch.SaveRequest;
import io.tailwatch.log.lease.Lease;
import io.tailwatch.log.lease.TickClock;
import io.tailwatch.log.replica.ShardMachine;
import io.tailwatch.log.shards.Gathering;
import io.tailwatch.log.shards.LogParts;
import io.tailwatch.log.shards.Rounds;
import io.tailwatch.model.Outcome;
import io.tailwatch.paths.store.PositionTable;
import io.tailwatch.runtime.Futures;
import io.tailwatch.runtime.TickTrace.Step;
import io.tailwatch.transport.Failures;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * What this server has under way for one generation of a shard while it leads it. On its loop only, unless a method says otherwise.
 *
 * <p>Positions for an open tick go into an entry. Those for a closed tick do only if they bring a name: they are looked up once the seal is
 * applied, on another thread and from a budget of their own. So however many are sent again after a fault, they take
 * nothing from the disks, the followers or the open ticks.
 *
 * <p>On the wall clock it accepts and seals only what its {@link Lease} lets it.
 *
 * <p>A seal is put off for a moment if positions that came in time may still be on their way: after an election or a stall, and while
 * some {@link AwaitedGateways gateway is awaited}.
 */
public final class ShardLeader {
    /** @param timely whether it reached its gateway before its tick closed */
    private record Offer(
            long sender,
            PackedPositions batch,
            boolean timely,
            long sinceNanos,
            CompletableFuture<Outcomes> outcomes) {}

    /** What becomes of an offer. */
    private enum Verdict {
        /** Its tick is open, so it goes into an entry as far as there is room. */
        STORE,
        /** Its tick is closed, so it only learns what is saved. */
        LOOK_UP,
        /** Its fixes' times must be compared with those of earlier ticks, which are still being copied here. */
        AWAIT_COPIES,
        /** Its tick is another generation's, or is not this sender's to fill. */
        NOT_HERE,
        NO_DISK
    }

    /** On the manual clock, publishing alone is worth an entry once it lets this many ticks go. */
    private static final long RELEASE_TICKS = 8;

    /** Numbering, writing and applying so many positions takes a few milliseconds. */
    private static final int BACKLOG_POSITIONS = 20_000;

    /** A gateway waits longer than this for its reply, and holds the request's memory meanwhile. */
    private static final long LONGEST_WAIT_NANOS = Rounds.PATIENCE.toNanos() * 3 / 2;

    private final int group;
    private final LogParts parts;
    private final ShardAdmission admission;
    private final OpenTickLimit openTicks;
    private final DiskWatch disks;
    private final AwaitedGateways gateways;
    private final RepeatCall repeats;
    private final ConflictRation conflicts;
    private final Rounds rounds;
    private final Gathering<Offer> offers;
    private final Gathering<CompletableFuture<ShardMachine>> readers;
    private final BytesInFlight entries;
    private final BytesInFlight lookups;
    private PendingEntry pending = new PendingEntry();

    private boolean leading;

    /** The wall clock's tick when this lead began. */
    private long ledSinceTick = TickClock.NEVER;

    /** While its layout is being filled: the newest tick that this server has saved all of. */
    private long copied = -1;

    private long noticedClose = -1;
    private long noticedCloseNanos;
    private long sealFromNanos;
    private boolean sealIsPutOff;

    // What has been proposed. Forgotten when a proposal fails.
    private long sealed = -1;
    private long published = -1;
    private CompletableFuture<?> newestSeal = CompletableFuture.completedFuture(null);

    public ShardLeader(
            int group,
            LogParts parts,
            VehicleRoom room,
            long secondsKept,
            DiskWatch disks,
            AwaitedGateways gateways,
            BytesInFlight entries,
            BytesInFlight lookups) {
        this.entries = entries;
        this.lookups = lookups;
        openTicks = new OpenTickLimit(room, parts.clock());
        this.disks = disks;
        this.gateways = gateways;
        this.group = group;
        this.parts = parts;
        admission = new ShardAdmission(room, secondsKept, !parts.clock().manual(), parts::nanos);
        conflicts = new ConflictRation(parts::nanos, this::isInLog, () -> leading ? room.rations() : 0);
        sealFromNanos = parts.nanos();
        rounds = parts.rounds();
        repeats = new RepeatCall(group, parts, this::decide);
        offers = new Gathering<>(parts.loop(), this::decide);
        readers = new Gathering<>(parts.loop(), this::prove);
    }

    /** The outcomes of each batch. From any thread. */
    public CompletableFuture<List<Outcomes>> offer(SaveRequest request) {
        parts.clock().hearOfClose(request.toldClosed());
        if (!leads()) {
            return CompletableFuture.completedFuture(request.all(Outcomes.NOT_PROPOSED));
        }
        long now = parts.liveness().nowMillis();
        var outcomes = new ArrayList<CompletableFuture<Outcomes>>();
        for (PackedPositions batch : request.batches()) {
            outcomes.add(new CompletableFuture<>());
            offers.add(
                    new Offer(request.sender(), batch, request.timely(), parts.nanos(), outcomes.getLast()),
                    rounds.proposeByMillis(batch.tick(), now),
                    now);
        }
        return Futures.all(outcomes);
    }

    /** Proposes a seal if one is owed, and says whether the replica here still lacks it. */
    public boolean tendSeal(long closedByTheClock) {
        Lease lease = parts.clock().lease();
        long closed = whole(sealable(closedByTheClock, lease), lease);
        if (owesSeal(closed)) {
            decide();
        }
        conflicts.sweep();
        // A replica that is further behind is catching up, or has long had no leader.
        if (awaitsSeal(closed)
                && !awaitsSeal(closed - 1)
                && rounds.isSealOverdue(parts.clock().millisSinceClose(closed))) {
            parts.shards().groups().hurry(group);
        }
        return awaitsSeal(closed);
    }

    /**
     * The replica here, once an entry has shown that it holds every position acknowledged before the call. Callers share
     * entries, so a flood of them cannot crowd out the saves. From any thread.
     */
    public CompletableFuture<ShardMachine> provenReplica() {
        var proven = new CompletableFuture<ShardMachine>();
        long now = parts.liveness().nowMillis();
        readers.add(proven, now + rounds.gathering().toMillis(), now);
        return proven;
    }

    private void prove() {
        List<CompletableFuture<ShardMachine>> waiting = readers.take();
        decide();
        ShardMachine machine = parts.replicas().get(group);
        Futures.when(
                commit(new Entry(sealed, false, parts.clock().released(), List.of())),
                (_, failure) -> waiting.forEach(reader -> {
                    if (failure == null && machine != null) {
                        reader.complete(machine);
                    } else {
                        reader.completeExceptionally(
                                new IllegalStateException(Groups.name(group) + " cannot be read here now"));
                    }
                }));
    }

    /** Makes an entry of what has been offered, with the seal if that is owed. */
    private void decide() {
        Lease lease = parts.clock().lease();
        // The time is read first: if the majority holds after that, the reading was the majority's.
        long closed = sealable(parts.clock().closed(), lease);
        long sealThrough = whole(closed, lease);
        boolean sealing = owesSeal(sealThrough);
        List<Offer> offered = takeOffers(sealThrough, sealing);
        ShardMachine machine = parts.replicas().get(group);
        if (machine == null || !leading) {
            offered.forEach(offer -> offer.outcomes.complete(Outcomes.NOT_PROPOSED));
            return;
        }
        PositionTable table = machine.table();
        boolean noDisk = disks.mustRefuse(group);
        var tooLate = new ArrayList<Offer>();
        var waiting = new ArrayList<Offer>();
        for (Offer offer : offered) {
            switch (judge(offer, lease, closed, table.sealed(), noDisk)) {
                case STORE ->
                    spend(entries, offer, () -> disclosed(offer, table, admit(offer.sender, offer.batch, table)));
                case LOOK_UP -> tooLate.add(offer);
                case AWAIT_COPIES -> waiting.add(offer);
                case NOT_HERE -> offer.outcomes.complete(Outcomes.NOT_PROPOSED);
                case NO_DISK -> offer.outcomes.complete(Outcomes.all(Overload.NO_DISK.code()));
            }
        }
        if (!waiting.isEmpty()) {
            long now = parts.liveness().nowMillis();
            offers.putBack(waiting, now + Rounds.POLL.toMillis(), now);
        }
        if (sealing) {
            seal(sealThrough, lease, table);
        } else if (!pending.isEmpty()) {
            propose(sealed, table);
        }
        // After the seal is proposed, since these wait for it.
        tooLate.forEach(offer -> lookUp(offer, table));
    }

    /** It changes nothing. */
    private Verdict judge(Offer offer, Lease lease, long closed, long appliedSeal, boolean noDisk) {
        long tick = offer.batch.tick();
        boolean leased = !parts.clock().manual();
        if (leased && !parts.clock().isLeased(lease, group, tick)) {
            return Verdict.NOT_HERE;
        }
        if (tick <= Math.max(sealed, appliedSeal) || (!offer.timely && tick <= closed)) {
            return Verdict.LOOK_UP;
        }
        if (leased && lease.tenure().owns(tick) == (offer.sender == PositionLog.COPIER)) {
            return Verdict.NOT_HERE;
        }
        if (leased && offer.batch.hasStamps() && offer.sender != PositionLog.COPIER && awaitsCopies(lease)) {
            return parts.nanos() - offer.sinceNanos < LONGEST_WAIT_NANOS ? Verdict.AWAIT_COPIES : Verdict.NOT_HERE;
        }
        return noDisk ? Verdict.NO_DISK : Verdict.STORE;
    }

    /** From the layout or the cluster before. Until then none of the shard's own ticks is sealed. */
    private boolean awaitsCopies(Lease lease) {
        return lease.tenure().copies() || whole(Long.MAX_VALUE, lease) < Long.MAX_VALUE;
    }

    /** The entry takes what is pending along. */
    private void seal(long closed, Lease lease, PositionTable table) {
        if (lease.tenure().copy() != null) {
            sealHeldTicks(closed, lease.tenure().firstTick(), table);
        }
        propose(closed, table);
    }

    /** A seal that is due goes ahead of what a stall has left for the open ticks. */
    private List<Offer> takeOffers(long closed, boolean sealing) {
        List<Offer> all = offers.take();
        boolean sealIsNear = sealing || (leading && sealed < closed && sealIsPutOff);
        if (!sealIsNear || parts.clock().manual()) {
            return all;
        }
        List<Offer> open =
                all.stream().filter(offer -> offer.batch.tick() > closed).toList();
        if (open.stream().mapToLong(offer -> offer.batch.count()).sum() < BACKLOG_POSITIONS) {
            return all;
        }
        long now = parts.liveness().nowMillis();
        offers.putBack(open, now + rounds.gathering().toMillis() + 1, now);
        return all.stream().filter(offer -> offer.batch.tick() <= closed).toList();
    }

    /**
     * A successor's first ticks close together, once the last copy is in. One seal for them all would say that the shard
     * had not been running, and an archive could not tell that from a rollback.
     */
    private void sealHeldTicks(long closed, long firstTick, PositionTable table) {
        if (ledSinceTick <= firstTick
                && Math.max(sealed, table.sealed()) < firstTick
                && closed - firstTick <= Lease.TICKS) {
            for (long tick = Math.max(sealed + 1, firstTick - 1); tick < closed; tick++) {
                propose(tick, table);
            }
        }
    }

    /** A seal past the lease would show a region an empty tick, whose positions a successor may have. */
    private long sealable(long closed, Lease lease) {
        if (parts.clock().manual()) {
            return closed;
        }
        // Until the first tick is fixed, the lease reaches only the first ticks of 1970.
        return lease.fixedThrough() < 0 ? -1 : Math.min(closed, parts.clock().lastLeased(lease, group));
    }

    /** A new layout's shard seals no tick before it has all the copies up to that one. */
    private long whole(long closed, Lease lease) {
        return lease.generations()
                .copyingInto(group)
                .filter(layout -> copiedThrough(layout) < layout.firstTick() - 1)
                .map(layout -> Math.min(closed, copiedThrough(layout)))
                .orElse(closed);
    }

    /** For a shard of that layout, while that is being filled. */
    public long copiedThrough(Layout layout) {
        ShardMachine machine = parts.replicas().get(group);
        return Math.max(
                Math.max(copied, layout.copiedFrom() - 1),
                machine == null ? -1 : machine.table().sealed());
    }

    /** Saves all of the tick after {@link #copiedThrough}, and says whether that worked. The old layout has admitted its vehicles. */
    public CompletableFuture<Boolean> copy(long tick, List<PackedPositions> batches) {
        ShardMachine machine = parts.replicas().get(group);
        if (machine == null || !leading) {
            return CompletableFuture.completedFuture(false);
        }
        var outcomes = Futures.all(
                batches.stream().map(batch -> add(batch, machine.table())).toList());
        if (!pending.isEmpty()) {
            propose(sealed, machine.table());
        }
        return outcomes.thenApply(all -> {
            boolean isWhole = all.stream()
                    .noneMatch(each ->
                            each.any(code -> code != Outcome.ACCEPTED.code() && code != PositionTable.REPEATED));
            copied = isWhole ? Math.max(copied, tick) : copied;
            return isWhole;
        });
    }

    /** Past the budget, senders keep the rest and try again. */
    private void spend(BytesInFlight budget, Offer offer, Supplier<CompletableFuture<Outcomes>> work) {
        if (!budget.take(group, offer.batch.bytes())) {
            offer.outcomes.complete(Outcomes.all(Overload.BUSY.code()));
            return;
        }
        Futures.when(work.get(), (decided, failure) -> {
            budget.giveBack(group, offer.batch.bytes());
            boolean refused = failure != null && Failures.cause(failure) instanceof Groups.NotProposedException;
            offer.outcomes.complete(failure == null ? decided : refused ? Outcomes.NOT_PROPOSED : Outcomes.HIDDEN);
        });
    }

    private CompletableFuture<Outcomes> disclosed(Offer offer, PositionTable table, CompletableFuture<Outcomes> found) {
        return found.thenCompose(outcomes -> withRepeats(offer.batch, table, outcomes))
                .thenApply(outcomes -> conflicts.disclose(offer.sender, offer.batch, outcomes));
    }

    /**
     * A position with no time is another fix than one with. But 0.7.0 kept no times, so in its ticks it may be the fix itself. And a fix
     * that came without a tick, and was refused for this one, may be saved in another.
     */
    private CompletableFuture<Outcomes> withRepeats(PackedPositions batch, PositionTable table, Outcomes found) {
        boolean mayLoseTimes =
                batch.hasStamps() && found.any(code -> code == PositionTable.REPEATED) && hasEveryTime(batch.tick());
        if (!mayLoseTimes && (!batch.mayBeInAnotherTick() || found.isAllAccepted())) {
            return CompletableFuture.completedFuture(found);
        }
        CompletableFuture<Outcomes> searched = CompletableFuture.supplyAsync(
                () -> {
                    Save fixes = Save.unpack(batch);
                    byte[] codes = found.forEachOf(batch.count());
                    if (mayLoseTimes) {
                        table.refuseRepeatsOfUntimed(fixes.tick(), fixes.vehicles(), fixes.stamps(), codes);
                    }
                    if (batch.mayBeInAnotherTick()) {
                        table.findRepeats(fixes.vehicles(), fixes.points(), fixes.stamps(), codes);
                    }
                    return Outcomes.decided(codes, codes.length);
                },
                parts.lookups());
        return Futures.after(searched, parts.loop(), (_, _) -> {});
    }

    private boolean hasEveryTime(long tick) {
        ShardMachine machine = parts.replicas().get(group);
        return machine != null
                && tick
                        >= Math.max(
                                machine.timedFrom(),
                                parts.clock().lease().tenure().firstTick());
    }

    private CompletableFuture<Outcomes> admit(long sender, PackedPositions batch, PositionTable table) {
        // The predecessor has acknowledged these, and no tick closes here until they are in.
        if (sender == PositionLog.COPIER && parts.clock().lease().tenure().awaitsLastTicks()) {
            return add(batch, table);
        }
        return openTicks.admit(
                batch, table, () -> admission.admit(sender, batch, false, table, admitted -> add(admitted, table)));
    }

    private CompletableFuture<Outcomes> add(PackedPositions batch, PositionTable table) {
        if (!pending.hasRoomFor(batch)) {
            propose(sealed, table);
        }
        return pending.add(batch);
    }

    private void propose(long sealThrough, PositionTable table) {
        pending.commit(sealThrough, parts.clock().released(), table, this::commit);
        pending = new PendingEntry();
    }

    /** Completes on the loop. */
    private CompletableFuture<byte[]> commit(Entry entry) {
        if (!leading) {
            return CompletableFuture.failedFuture(new Groups.NotProposedException("not the leader, or no majority"));
        }
        boolean seals = entry.sealThrough() > sealed && awaitsSeal(entry.sealThrough());
        Groups groups = parts.shards().groups();
        CompletableFuture<byte[]> applied =
                seals ? groups.proposeAwaited(group, entry.write()) : groups.propose(group, entry.write());
        if (seals) {
            Futures.ifSucceeds(applied, _ -> parts.platform().trace().mark(Step.SEAL, entry.sealThrough()));
        }
        CompletableFuture<byte[]> reply = Futures.after(applied, parts.loop(), (_, failure) -> {
            if (failure != null) {
                sealed = -1;
                published = -1;
            }
        });
        if (entry.sealThrough() > sealed) {
            sealed = entry.sealThrough();
            newestSeal = reply.exceptionally(_ -> null);
        }
        published = entry.published();
        return reply;
    }

    private void lookUp(Offer offer, PositionTable table) {
        spend(
                lookups,
                offer,
                () -> disclosed(
                        offer,
                        table,
                        admission
                                .admit(offer.sender, offer.batch, true, table, few -> lookUp(few, table))
                                .thenCompose(found -> withNames(offer, table, found))));
    }

    /** A position that was saved by number may come again under its name. Only an entry can save that. */
    private CompletableFuture<Outcomes> withNames(Offer offer, PositionTable table, Outcomes found) {
        if (!offer.batch.hasNames() || !found.any(code -> code == PositionTable.REPEATED)) {
            return CompletableFuture.completedFuture(found);
        }
        Save repeats = Save.unpack(offer.batch);
        int[] unnamed = table.unsavedNames(repeats.tick(), repeats.vehicles(), repeats.names()).stream()
                .filter(i -> found.outcome(i) == PositionTable.REPEATED)
                .toArray();
        if (unnamed.length == 0) {
            return CompletableFuture.completedFuture(found);
        }
        CompletableFuture<Outcomes> named = disks.mustRefuse(group)
                ? CompletableFuture.completedFuture(Outcomes.all(Overload.NO_DISK.code()))
                : admission.admit(offer.sender, repeats.pack(unnamed), false, table, few -> add(few, table));
        if (!pending.isEmpty()) {
            propose(sealed, table);
        }
        return named.thenApply(own -> own.spread(unnamed, found.forEachOf(repeats.count())));
    }

    /** A sealed tick never changes, so storing in it only finds the outcomes. */
    private CompletableFuture<Outcomes> lookUp(PackedPositions batch, PositionTable table) {
        CompletableFuture<?> seal = awaitsSeal(batch.tick()) ? newestSeal : CompletableFuture.completedFuture(null);
        return Futures.after(
                seal.thenApplyAsync(
                        _ -> batch.tick() <= table.sealed() ? batch.storeIn(table) : Outcomes.NOT_PROPOSED,
                        parts.lookups()),
                parts.loop(),
                (_, _) -> {});
    }

    private boolean isInLog(long vehicle) {
        ShardMachine machine = parts.replicas().get(group);
        return machine == null || machine.table().holds(vehicle);
    }

    private boolean awaitsSeal(long closed) {
        ShardMachine machine = parts.replicas().get(group);
        return machine != null && machine.table().sealed() < closed;
    }

    /** Also notes whether this server leads. */
    private boolean owesSeal(long closed) {
        if (!leading) {
            repeats.awaitLead();
            ledSinceTick = parts.clock().schedule().tickAt(parts.liveness().nowMillis());
        } else if (closed > noticedClose
                && parts.clock().millisSinceClose(closed) > rounds.gathering().toMillis()) {
            putOffSeal(rounds.gathering());
        }
        if (closed > noticedClose) {
            noticedClose = closed;
            noticedCloseNanos = parts.nanos();
        }
        sealIsPutOff = parts.nanos() - sealFromNanos < 0
                || gateways.anyFor(closed, (parts.nanos() - noticedCloseNanos) / 1_000_000);
        leading = leads();
        sealIsPutOff |= leading && awaitsSeal(closed) && sealed < closed && repeats.holdsUp(closed);
        return leading
                && !parts.liveness().mayBeAhead()
                && !sealIsPutOff
                && ((awaitsSeal(closed) && sealed < closed) || owesRelease());
    }

    /** On the wall clock a group ages by its entries, so one that seals no more still makes one for each tick. */
    private boolean owesRelease() {
        return parts.clock().released() - (parts.clock().manual() ? RELEASE_TICKS : 1) >= published;
    }

    private void putOffSeal(Duration wait) {
        long until = parts.nanos() + wait.toNanos();
        sealFromNanos = until - sealFromNanos > 0 ? until : sealFromNanos;
    }

    private boolean leads() {
        return parts.liveness().hasMajority() && parts.shards().groups().leads(group);
    }
}
