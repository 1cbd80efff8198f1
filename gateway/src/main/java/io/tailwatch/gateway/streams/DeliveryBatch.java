package io.tailwatch.gateway.streams;

import io.tailwatch.model.FeedEvent;
import io.tailwatch.model.Result;
import io.tailwatch.region.results.TickResults;
import io.tailwatch.runtime.Priority;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.LongStream;

/**
 * Takes streams that need the same tick from there to their writes: order, collect, encode. Each subject's events leave
 * as soon as its own results are in. On the loop.
 */
final class DeliveryBatch {
    private final Streams.Parts parts;
    private final Outbox outbox;
    private final long fromTick;
    private final Runnable onEnd;
    private final List<Order.Share> pending = new ArrayList<>();
    private List<TickResults> ticks = List.of();

    /** Steps under way: one for collecting, and one for each group of writes that have not all begun. */
    private int steps = 1;

    /** @param onEnd runs when all of the batch's writes have begun */
    DeliveryBatch(Streams.Parts parts, Outbox outbox, long fromTick, Runnable onEnd) {
        this.parts = parts;
        this.outbox = outbox;
        this.fromTick = fromTick;
        this.onEnd = onEnd;
    }

    void start(List<Subscriber> streams, int mostTicks) {
        compute(() -> Order.of(parts.book(), streams, fromTick, mostTicks), order -> {
            pending.addAll(order.shares());
            ticks = LongStream.range(fromTick, fromTick + order.ticks())
                    .mapToObj(tick -> new TickResults(tick, order.queries()))
                    .toList();
            if (order.queries().length > 0) {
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
            weight += pack(share, group);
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
        for (int i = 0; i < share.lines().size(); i++) {
            for (int place : share.lines().get(i).places()) {
                if (!ticks.get(i).isFinal(place)) {
                    return false;
                }
            }
        }
        return true;
    }

    /** Adds the share's events to the group, once for each format, and returns their weight. */
    private long pack(Order.Share share, List<EncodedEvents> group) {
        List<Supplier<FeedEvent>> events = new ArrayList<>(share.lines().size());
        long weight = 0;
        for (Order.Line line : share.lines()) {
            long tick = fromTick + events.size();
            long deadline = parts.schedule().manual()
                    ? FeedEvent.NO_DEADLINE
                    : parts.schedule().deadlineMillis(tick);
            Supplier<List<Result>> results = ticks.get(events.size()).results(line.places());
            List<Long> started = line.started();
            events.add(() -> new FeedEvent(tick, deadline, results.get(), started));
            share.streams().forEach(stream -> stream.weight = line.weight());
            weight += line.weight();
        }
        int first = group.size();
        for (Subscriber stream : share.streams()) {
            int at = first;
            while (at < group.size() && group.get(at).format != stream.subscription.format()) {
                at++;
            }
            if (at == group.size()) {
                group.add(new EncodedEvents(events, stream.subscription.format()));
            }
            group.get(at).streams.add(stream);
        }
        return weight;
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
        parts.platform().workers(Priority.LIVE).execute(() -> {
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
