package io.tailwatch.gateway.streams;

import io.tailwatch.model.FeedEvent;
import io.tailwatch.model.Schedule;
import io.tailwatch.region.results.TickResults;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Takes streams that need the same tick from there to their writes: order, collect, encode. Each subject's events leave
 * as soon as its own results are in. On the loop.
 */
final class DeliveryBatch {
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
    void start(List<Subscriber> streams, int mostTicks, boolean lost) {
        compute(() -> Order.of(parts.book(), streams, fromTick, mostTicks, lost), order -> {
            pending.addAll(order.shares());
            ticks = LongStream.range(fromTick, fromTick + order.ticks())
                    .mapToObj(tick -> new TickResults(tick, order.queries()))
                    .toList();
            if (lost) {
                ticks.forEach(TickResults::end);
            } else if (order.queries().length > 0) {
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
        List<Order.Share> ready = new ArrayList<>();
        pending.removeIf(share -> isFinal(share) && ready.add(share));
        List<EncodedEvents> group = new ArrayList<>();
        long weight = 0;
        for (Order.Share share : ready) {
            group.add(new EncodedEvents(share.lines().stream().map(this::event).toList(), share.streams()));
            for (Order.Line line : share.lines()) {
                for (Subscriber stream : share.streams()) {
                    stream.weight = line.weight();
                    stream.results = line.places().length;
                }
                weight += line.weight();
            }
            if (weight >= Order.WRITE_WEIGHT) {
                send(group);
                group = new ArrayList<>();
                weight = 0;
            }
        }
        send(group);
        if (pending.isEmpty()) {
            stepEnded();
        }
    }

    private boolean isFinal(Order.Share share) {
        return share.lines().stream().allMatch(line -> resultsOf(line).areFinal(line.places()));
    }

    private EncodedEvents.Event event(Order.Line line) {
        Schedule schedule = parts.schedule();
        long deadline = schedule.manual() ? FeedEvent.NO_DEADLINE : schedule.deadlineMillis(line.tick());
        List<byte[]> records =
                IntStream.of(line.places()).mapToObj(resultsOf(line)::record).toList();
        return new EncodedEvents.Event(line.tick(), deadline, records, line.started());
    }

    private TickResults resultsOf(Order.Line line) {
        return ticks.get((int) (line.tick() - fromTick));
    }

    private void send(List<EncodedEvents> group) {
        if (!group.isEmpty()) {
            steps++;
            compute(
                    () -> {
                        group.forEach(events -> events.at(parts.liveness().nowMillis()));
                        return group;
                    },
                    encoded -> outbox.write(encoded, this::stepEnded));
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
