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
import java.util.function.Supplier;
import java.util.stream.LongStream;

/**
 * Takes streams that need the same tick from there to their writes: order, collect, name, encode. Each subject's events leave
 * as soon as its own results are in. On the loop.
 */
final class DeliveryBatch {
    /** Says whether a batch may go on with its order. If not, the batch ends, and its streams are the caller's again. */
    interface Admission {
        boolean admits(Order order);
    }

    /** An event that is late anyway waits so long for names, unless their shard is away. */
    private static final long PATIENCE_MILLIS = 2000;

    private final Streams.Parts parts;
    private final StreamOutbox outbox;
    private final EventRoom room;
    private final NameLookups names;
    private final long startMillis;
    private final Map<Long, TickNames> tickNames = new ConcurrentHashMap<>();
    private final long fromTick;
    private final Executor workers;
    private final Runnable onEnd;
    private final List<Order.Share> pending = new ArrayList<>();
    private List<TickResults> ticks = List.of();
    private Loop.Timer earlyLookUp = () -> {};

    /** Steps under way: one for collecting, and one for each group of writes that have not all begun. */
    private int steps = 1;

    /** @param onEnd is run when all of the batch's writes have begun */
    DeliveryBatch(
            Streams.Parts parts,
            StreamOutbox outbox,
            EventRoom room,
            NameLookups names,
            Executor workers,
            long fromTick,
            Runnable onEnd) {
        this.workers = workers;
        this.parts = parts;
        this.outbox = outbox;
        this.room = room;
        this.names = names;
        startMillis = parts.liveness().nowMillis();
        this.fromTick = fromTick;
        this.onEnd = onEnd;
    }

    /** @param lost whether no server has any result for these ticks, so that none is asked */
    void start(List<Subscriber> streams, int mostTicks, boolean lost, Admission admission) {
        compute(() -> Order.of(parts.book(), streams, fromTick, mostTicks, lost), order -> {
            if (!admission.admits(order)) {
                order.shares().forEach(DeliveryBatch::tellStreams);
                stepEnded();
                return;
            }
            pending.addAll(order.shares());
            ticks = LongStream.range(fromTick, fromTick + order.ticks())
                    .mapToObj(tick -> new TickResults(tick, order.queries()))
                    .toList();
            if (lost) {
                ticks.forEach(TickResults::end);
            } else if (order.queries().size() > 0) {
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
                List<Supplier<EventDraft>> drafts = new ArrayList<>();
                pending.forEach(share -> share.lines().forEach(line -> {
                    // Only the loop may pack results that are not final.
                    PackedEvent soFar = pack(share, line);
                    drafts.add(() -> draft(soFar, share, line));
                }));
                workers.execute(() ->
                        names.fill(drafts.stream().map(Supplier::get).toList(), namesUntilMillis(), workers, () -> {}));
            }
        });
    }

    /** A batch that began in good time is held to its deadline. Any other may be a resume, which is owed what others have had. */
    private long namesUntilMillis() {
        Schedule schedule = parts.schedule();
        if (schedule.manual()) {
            return NameLookups.NO_LIMIT;
        }
        long now = parts.liveness().nowMillis();
        long deadline = schedule.deadlineMillis(fromTick);
        boolean isPunctual = startMillis <= deadline - schedule.tickMillis() / 2 && now <= deadline;
        return isPunctual ? deadline - schedule.tickMillis() / 20 : now + PATIENCE_MILLIS;
    }

    /** A worker gets about one write's weight at a time, so that a tick's encoding uses every core. */
    private void release() {
        if (pending.isEmpty()) {
            return;
        }
        List<Order.Share> group = new ArrayList<>();
        long weight = 0;
        int left = 0;
        for (Order.Share share : pending) {
            if (!isFinal(share)) {
                pending.set(left++, share);
                continue;
            }
            group.add(share);
            for (Order.Line line : share.lines()) {
                weight += line.weight();
            }
            if (weight >= Order.WRITE_WEIGHT) {
                send(group);
                group = new ArrayList<>();
                weight = 0;
            }
        }
        pending.subList(left, pending.size()).clear();
        send(group);
        if (ticks.getFirst().isPutOff()) {
            pending.forEach(share -> share.streams().forEach(outbox::putOff));
            pending.clear();
        }
        if (pending.isEmpty()) {
            earlyLookUp.cancel();
            stepEnded();
        }
    }

    private boolean isFinal(Order.Share share) {
        for (Order.Line line : share.lines()) {
            if (!resultsOf(line).areFinal(line.places())) {
                return false;
            }
        }
        return true;
    }

    private TickResults resultsOf(Order.Line line) {
        return ticks.get((int) (line.tick() - fromTick));
    }

    private void send(List<Order.Share> group) {
        if (!group.isEmpty()) {
            steps++;
            workers.execute(() -> {
                List<EventDraft> drafts = new ArrayList<>(group.size());
                group.forEach(share ->
                        share.lines().forEach(line -> drafts.add(draft(pack(share, line), share, line))));
                names.fill(drafts, namesUntilMillis(), workers, () -> encode(group, drafts));
            });
        }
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
        return new EventDraft(event, line.named().get(), tick, share.kind().namesVehicles());
    }

    /** On a worker. The drafts are those of each share's lines in turn. */
    private void encode(List<Order.Share> group, List<EventDraft> drafts) {
        List<EncodedEvents> encoded = new ArrayList<>(group.size());
        int from = 0;
        for (Order.Share share : group) {
            List<PackedEvent> events =
                    finish(drafts.subList(from, from + share.lines().size()));
            from += share.lines().size();
            if (!events.isEmpty() || share.lines().isEmpty()) {
                encoded.add(new EncodedEvents(events, share.streams()));
                encoded.getLast().at(parts.liveness().nowMillis());
            } else {
                parts.loop().execute(() -> {
                    room.noteTooLarge(share.kind(), fromTick);
                    share.streams().forEach(outbox::refuseAsTooLarge);
                });
            }
        }
        parts.loop().execute(() -> {
            group.forEach(DeliveryBatch::tellStreams);
            outbox.write(encoded, this::stepEnded);
        });
    }

    /** Ends before an event whose names alone would not fit. No order can know their lengths. */
    private List<PackedEvent> finish(List<EventDraft> drafts) {
        List<PackedEvent> events = new ArrayList<>(drafts.size());
        long left = room.mostEventBytes();
        for (EventDraft draft : drafts) {
            long nameBytes = draft.nameBytes();
            PackedEvent event = nameBytes > left ? null : draft.finish();
            if (event == null || event.names().mayExceed(left)) {
                break;
            }
            left -= nameBytes;
            events.add(event);
        }
        return events;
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

    private void stepEnded() {
        if (--steps == 0) {
            onEnd.run();
        }
    }
}
