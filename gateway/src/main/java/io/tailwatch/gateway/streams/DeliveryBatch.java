package io.tailwatch.gateway.streams;

import io.tailwatch.model.FeedEvent;
import io.tailwatch.model.Schedule;
import io.tailwatch.model.wire.PackedEvent;
import io.tailwatch.region.results.TickResults;
import io.tailwatch.runtime.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Takes streams that need the same tick from there to their writes: order, collect, name, encode. Each subject's events leave
 * as soon as its own results are in, and a large one in pieces before that. On the loop.
 */
final class DeliveryBatch implements EventMaker.Batch {
    /** Says whether a batch may go on with its order. If not, the batch ends, and its streams are the caller's again. */
    interface Admission {
        boolean admits(Order order);
    }

    /** An event that is late anyway waits so long for names, unless their shard is away. */
    private static final long PATIENCE_MILLIS = 2000;

    private final Streams.Parts parts;
    private final StreamOutbox outbox;
    private final EventRoom room;
    private final EventMaker maker;
    private final boolean lost;
    private final NameLookups names;
    private final long startMillis;
    private final Map<Long, TickNames> tickNames = new ConcurrentHashMap<>();
    private final long fromTick;
    private final Executor workers;
    private final Runnable onEnd;
    private final List<Parcel> pending = new ArrayList<>();
    private List<TickResults> ticks = List.of();
    private Loop.Timer earlyLookUp = () -> {};
    private Loop.Timer lastRounds = () -> {};

    /** When it stops waiting, if it is held to its deadline. */
    private long lastMomentMillis = Long.MAX_VALUE;

    private boolean isLastMomentNear;

    /** Whether its streams were open at the close, and there is still time to serve them by the deadline. */
    private boolean isFollowed;

    /** How many results were in when pieces were last cut. */
    private int cutAt;

    private long releasedMillis;

    /** Steps under way: one for collecting, and one for each load whose writes have not all begun. */
    private int steps = 1;

    /**
     * @param lost whether no server has any result for these ticks, so that none is asked
     * @param onEnd is run when all of the batch's writes have begun
     */
    DeliveryBatch(
            Streams.Parts parts,
            StreamOutbox outbox,
            EventRoom room,
            NameLookups names,
            Executor workers,
            long fromTick,
            boolean lost,
            Runnable onEnd) {
        this.workers = workers;
        this.parts = parts;
        this.outbox = outbox;
        this.room = room;
        this.names = names;
        startMillis = parts.liveness().nowMillis();
        this.fromTick = fromTick;
        this.lost = lost;
        this.onEnd = onEnd;
        maker = new EventMaker(parts, outbox.room, room.mostEventBytes(), names, workers, lost, this);
    }

    void start(List<Subscriber> streams, int mostTicks, Admission admission) {
        Schedule schedule = parts.schedule();
        long close = schedule.closeMillis(fromTick);
        isFollowed = !schedule.manual()
                && startMillis <= outbox.lastWrites.lastMomentMillis(fromTick) - schedule.tickMillis() / 10
                && streams.stream().allMatch(stream -> stream.openedMillis <= close);
        compute(() -> Order.of(parts.book(), streams, fromTick, mostTicks, lost), order -> {
            if (!admission.admits(order)) {
                order.shares().forEach(DeliveryBatch::tellStreams);
                stepsEnded(1);
                return;
            }
            order.shares().forEach(share -> pending.add(new Parcel(share)));
            ticks = LongStream.range(fromTick, fromTick + order.ticks())
                    .mapToObj(tick -> new TickResults(tick, order.queries()))
                    .toList();
            if (lost) {
                ticks.forEach(TickResults::end);
            } else if (order.queries().size() > 0) {
                if (isPunctual()) {
                    stopWaitingInTime();
                }
                parts.source().collect(ticks, this::release);
                lookUpNamesEarly();
            }
            release();
        });
    }

    /** An event that waits for its slowest query until the cutoff would have no time left for the names of all the others. */
    private void lookUpNamesEarly() {
        Schedule schedule = parts.schedule();
        long wait = schedule.deadlineMillis(fromTick)
                - schedule.tickMillis() / 3
                - parts.liveness().nowMillis();
        if (schedule.manual() || wait <= 0 || pending.isEmpty()) {
            return;
        }
        earlyLookUp = parts.loop().after(Duration.ofMillis(wait), () -> {
            if (ticks.getFirst().hasNames()) {
                lookUpNamesSoFar();
            }
        });
    }

    /** It only saves time, so it goes as far as there is room. */
    private void lookUpNamesSoFar() {
        long bytes = EventDraft.MOST_BYTES_PER_MATCH
                * pending.stream()
                        .flatMap(parcel -> parcel.lines.stream())
                        .mapToLong(Order.Line::weight)
                        .sum();
        EncodingRoom.Grant grant = outbox.room.emptyGrant();
        LongPredicate mayHold =
                answers -> bytes + answers <= outbox.room.mostBytes() / 2 && grant.growTo(bytes + answers);
        if (!mayHold.test(0)) {
            return;
        }
        List<Supplier<EventDraft>> drafts = new ArrayList<>();
        pending.forEach(parcel -> parcel.lines.forEach(line -> {
            // Only the loop may pack results that are not final.
            PackedEvent soFar = pack(parcel.share, line);
            drafts.add(() -> draft(soFar, parcel.share, line));
        }));
        Runnable done = () -> parts.loop().execute(() -> {
            grant.release();
            outbox.room.review();
        });
        workers.execute(() ->
                names.fill(drafts.stream().map(Supplier::get).toList(), namesUntilMillis(), workers, mayHold, done));
    }

    private void stopWaitingInTime() {
        lastMomentMillis = outbox.lastWrites.lastMomentMillis(fromTick);
        ticks.getFirst().wantBy(lastMomentMillis, isFollowed);
        long wait = lastMomentMillis
                - parts.schedule().tickMillis() / 4
                - parts.liveness().nowMillis();
        lastRounds = parts.loop().after(Duration.ofMillis(Math.max(0, wait)), () -> {
            isLastMomentNear = true;
            release();
        });
    }

    /** A batch that began in good time, or whose streams have only slipped, is held to its deadline. Any other may be a resume, which is owed what others have had. */
    private boolean isPunctual() {
        Schedule schedule = parts.schedule();
        return isFollowed
                || (!schedule.manual() && startMillis <= schedule.deadlineMillis(fromTick) - schedule.tickMillis() / 2);
    }

    @Override
    public long namesUntilMillis() {
        Schedule schedule = parts.schedule();
        if (schedule.manual()) {
            return NameLookups.NO_LIMIT;
        }
        long now = parts.liveness().nowMillis();
        long deadline = schedule.deadlineMillis(fromTick);
        return isPunctual() && now <= deadline ? deadline - schedule.tickMillis() / 20 : now + PATIENCE_MILLIS;
    }

    private void release() {
        if (pending.isEmpty()) {
            return;
        }
        TickResults first = ticks.getFirst();
        // Each round of pieces takes half of what was left, so a few leave little for the last. Under overload half may
        // never come.
        int round = Math.min(
                first.openCount(),
                isLastMomentNear ? (first.answeredCount() + first.openCount()) / 8 : Integer.MAX_VALUE);
        boolean cuts = isPunctual() && ticks.size() == 1 && first.answeredCount() - cutAt >= Math.max(1, round);
        cutAt = cuts ? first.answeredCount() : cutAt;
        List<Load> loads = new ArrayList<>();
        int left = 0;
        for (Parcel parcel : pending) {
            Load load = loadOf(parcel, cuts);
            if (load == null || load.isEarly()) {
                pending.set(left++, parcel);
            }
            if (load != null) {
                loads.add(load);
            }
        }
        pending.subList(left, pending.size()).clear();
        steps += loads.size();
        maker.make(loads);
        if (first.isPutOff()) {
            pending.forEach(parcel -> parcel.share.streams().forEach(outbox::putOff));
            pending.clear();
        }
        if (pending.isEmpty()) {
            releasedMillis = parts.liveness().nowMillis();
            earlyLookUp.cancel();
            lastRounds.cancel();
            stepsEnded(1);
        }
    }

    private @Nullable Load loadOf(Parcel parcel, boolean mayBeEarly) {
        if (isFinal(parcel)) {
            return parcel.busy ? null : new Load(parcel, parcel.lines, false);
        }
        Order.Line piece = mayBeEarly ? parcel.cutPiece(ticks.getFirst()) : null;
        return piece == null ? null : new Load(parcel, List.of(piece), true);
    }

    private boolean isFinal(Parcel parcel) {
        for (Order.Line line : parcel.lines) {
            if (!resultsOf(line).areFinal(line.places())) {
                return false;
            }
        }
        return true;
    }

    private TickResults resultsOf(Order.Line line) {
        return ticks.get((int) (line.tick() - fromTick));
    }

    @Override
    public EventDraft draft(Load load, Order.Line line) {
        return draft(pack(load.share(), line), load.share(), line);
    }

    private PackedEvent pack(Order.Share share, Order.Line line) {
        Schedule schedule = parts.schedule();
        long deadline = schedule.manual() ? FeedEvent.NO_DEADLINE : schedule.deadlineMillis(line.tick());
        TickResults results = resultsOf(line);
        PackedEvent event = results.pack(line.places(), deadline, line.started());
        return share.kind().subject() instanceof Subject.Feed
                ? event.ofFeed(line.partial(), results.positions())
                : event;
    }

    private EventDraft draft(PackedEvent event, Order.Share share, Order.Line line) {
        TickNames tick = resultsOf(line).hasNames() ? tickNames.computeIfAbsent(line.tick(), names::at) : null;
        return new EventDraft(event, line.named(), tick, share.kind().namesVehicles());
    }

    @Override
    public void deliver(List<Load> loads, List<EncodedEvents> events) {
        boolean heldBack = false;
        for (Load load : loads) {
            tellStreams(load.share());
            load.parcel().busy = false;
            heldBack |= load.isEarly() && isFinal(load.parcel());
        }
        int count = loads.size();
        outbox.write(events, () -> stepsEnded(count));
        if (heldBack) {
            release();
        }
    }

    @Override
    public void refuse(Load load) {
        room.noteTooLarge(load.share().kind(), fromTick);
        load.share().streams().forEach(outbox::refuseAsTooLarge);
        deliver(List.of(load), List.of());
    }

    private static void tellStreams(Order.Share share) {
        if (!share.lines().isEmpty()) {
            Order.Line last = share.lines().getLast();
            for (Subscriber stream : share.streams()) {
                stream.lastTick = share.lastTick();
                stream.weight = last.weight();
                stream.results = last.places().length;
            }
        }
    }

    private <T> void compute(Supplier<T> job, Consumer<T> next) {
        workers.execute(() -> {
            T value = job.get();
            parts.loop().execute(() -> next.accept(value));
        });
    }

    private void stepsEnded(int count) {
        steps -= count;
        if (steps == 0) {
            if (isPunctual() && !ticks.isEmpty()) {
                // On busy cores the last moment itself comes late.
                long took = parts.liveness().nowMillis() - Math.min(releasedMillis, lastMomentMillis);
                TickResults first = ticks.getFirst();
                outbox.lastWrites.note(fromTick, took, first.answeredCount() + first.openCount(), first.missingCount());
            }
            onEnd.run();
        }
    }
}
