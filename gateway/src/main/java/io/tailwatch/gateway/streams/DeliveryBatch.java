package io.tailwatch.gateway.streams;

import io.tailwatch.model.FeedEvent;
import io.tailwatch.model.Schedule;
import io.tailwatch.model.wire.PackedEvent;
import io.tailwatch.region.results.TickResults;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.LongStream;

/**
 * Takes streams that need the same tick from there to their writes: order, collect, encode. Each subject's events leave
 * as soon as its own results are in. On the loop.
 */
final class DeliveryBatch {
    /** Says whether a batch may go on with its order. If not, the batch ends, and its streams are the caller's again. */
    interface Admission {
        boolean admits(Order order);
    }

    private final Streams.Parts parts;
    private final Outbox outbox;
    private final long fromTick;
    private final Executor workers;
    private final Runnable onEnd;
    private final List<Order.Share> pending = new ArrayList<>();
    private List<TickResults> ticks = List.of();

    /** Steps under way: one for collecting, and one for each group of writes that have not all begun. */
    private int steps = 1;

    /** @param onEnd is run when all of the batch's writes have begun */
    DeliveryBatch(Streams.Parts parts, Outbox outbox, Executor workers, long fromTick, Runnable onEnd) {
        this.workers = workers;
        this.parts = parts;
        this.outbox = outbox;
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
            }
            release();
        });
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
            compute(() -> group.stream().map(this::encode).toList(), encoded -> {
                group.forEach(DeliveryBatch::tellStreams);
                outbox.write(encoded, this::stepEnded);
            });
        }
    }

    /** On a worker. */
    private EncodedEvents encode(Order.Share share) {
        Schedule schedule = parts.schedule();
        List<PackedEvent> events = new ArrayList<>(share.lines().size());
        for (Order.Line line : share.lines()) {
            long deadline = schedule.manual() ? FeedEvent.NO_DEADLINE : schedule.deadlineMillis(line.tick());
            TickResults results = resultsOf(line);
            PackedEvent event = results.pack(line.places(), deadline, line.started());
            boolean isFeed = share.kind().subject() instanceof Subject.Feed;
            events.add(isFeed ? event.ofFeed(line.partial(), results.positions()) : event);
        }
        EncodedEvents encoded = new EncodedEvents(events, share.streams());
        encoded.at(parts.liveness().nowMillis());
        return encoded;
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
