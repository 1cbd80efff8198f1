package io.tailwatch.gateway.streams;

import io.tailwatch.gateway.streams.StreamMeters.Ending;
import io.tailwatch.gateway.streams.Subscriber.State;
import io.tailwatch.model.FeedEvent;
import io.tailwatch.model.Result;
import io.tailwatch.region.results.ResultSource;
import io.tailwatch.region.results.TickResults;
import io.tailwatch.region.results.TickResults.Prospect;
import io.tailwatch.runtime.Priority;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Takes streams that need the same tick from there to their writes: order, collect, encode. On the loop. */
final class DeliveryBatch {
    private static final Logger LOG = LoggerFactory.getLogger(DeliveryBatch.class);

    enum Kind {
        /** One tick, before its cutoff. Each subject's event leaves as soon as its own results are in. */
        LIVE(Priority.LIVE),
        /** What the regions have kept of ticks that are only just past. It must not queue behind a backfill's work. */
        RECENT(Priority.LIVE),
        /** The same for older ticks. Neither waits for anything to be computed again. */
        CATCH_UP(Priority.CATCHING_UP),
        /** Ticks too old for results. */
        HISTORY(Priority.CATCHING_UP);

        private final Priority priority;

        Kind(Priority priority) {
            this.priority = priority;
        }
    }

    /** A share whose event has not left yet, and how many of its queries are known to be answered. */
    private static final class Pending {
        final Order.Share share;
        int answered;

        Pending(Order.Share share) {
            this.share = share;
        }
    }

    private final Delivery delivery;
    private final Delivery.Parts parts;
    private final Kind kind;
    private final long fromTick;
    private final List<Subscriber> streams;
    private final Runnable onEnd;
    private final List<Pending> pending = new ArrayList<>();
    private List<TickResults> gatherings = List.of();
    private List<EncodedEvents> unencoded = new ArrayList<>();
    private long unencodedWeight;

    /** Steps under way: jobs of workers, writes that have not begun, and one for collecting. */
    private int steps = 1;

    /** @param onEnd runs when all of the round's writes have begun */
    DeliveryBatch(Delivery delivery, Kind kind, long fromTick, List<Subscriber> streams, Runnable onEnd) {
        this.delivery = delivery;
        this.kind = kind;
        this.fromTick = fromTick;
        this.streams = streams;
        this.onEnd = onEnd;
        parts = delivery.parts();
    }

    void start(int mostTicks) {
        streams.forEach(stream -> stream.become(State.COLLECTING));
        compute(() -> Order.of(parts.book(), streams, fromTick, mostTicks), this::collect, () -> {
            fail(streams);
            stepEnded();
        });
    }

    private void collect(Order order) {
        order.shares().forEach(share -> pending.add(new Pending(share)));
        gatherings = LongStream.range(fromTick, fromTick + order.ticks())
                .mapToObj(tick -> new TickResults(tick, order.queries()))
                .toList();
        if (kind == Kind.HISTORY || order.queries().length == 0) {
            gatherings.forEach(gathering -> gathering.end(Prospect.NONE));
            release();
        } else if (kind == Kind.LIVE) {
            parts.source().follow(gatherings.getFirst(), parts.timetable().cutoffMillis(fromTick), this::release);
        } else {
            parts.source().fetch(gatherings, this::release);
        }
    }

    private void release() {
        if (pending.isEmpty()) {
            return;
        }
        long now = parts.liveness().nowMillis();
        long untilClose = parts.timetable().closeMillis(fromTick) - now;
        if (untilClose > 0) {
            parts.loop()
                    .after(
                            Duration.ofMillis(
                                    Math.min(untilClose, parts.durations().leadMillis())),
                            this::release);
            return;
        }
        pending.removeIf(next -> {
            boolean answered = isAnswered(next);
            if (answered) {
                pack(next.share, now);
            }
            return answered;
        });
        encode();
        if (pending.isEmpty()) {
            stepEnded();
        }
    }

    private boolean isAnswered(Pending next) {
        TickResults gathering = gatherings.getFirst();
        if (gathering.hasEnded() || next.share.lines().isEmpty()) {
            return true;
        }
        int[] places = next.share.lines().getFirst().places();
        while (next.answered < places.length && gathering.isAnswered(places[next.answered])) {
            next.answered++;
        }
        return next.answered == places.length;
    }

    /** Gives each stream the events before the first that it would rather wait for. */
    private void pack(Order.Share share, long now) {
        List<Order.Line> lines = share.lines();
        int whole = 0;
        while (whole < lines.size() && prospect(lines, whole) == Prospect.NONE) {
            whole++;
        }
        List<EncodedEvents> parcels = new ArrayList<>(1);
        for (Subscriber stream : share.streams()) {
            if (!stream.is(State.COLLECTING)) {
                continue;
            }
            int ticks = whole < lines.size() && waits(stream, fromTick + whole, now) ? whole : lines.size();
            if (lines.isEmpty()) {
                delivery.end(stream, Ending.FINISHED);
            } else if (ticks == 0) {
                delivery.lookAgainLater(stream, prospect(lines, 0) == Prospect.RECOMPUTE);
            } else {
                stream.weight = lines.get(ticks - 1).weight();
                parcel(parcels, lines.subList(0, ticks), stream.subscription.format())
                        .streams
                        .add(stream);
            }
        }
        unencoded.addAll(parcels);
        if (unencodedWeight >= Order.WRITE_WEIGHT && kind == Kind.LIVE) {
            encode();
        }
    }

    private boolean waits(Subscriber stream, long tick, long now) {
        return parts.timetable().cutoffMillis(tick) == ResultSource.NEVER || stream.waitsFor(tick, now);
    }

    private Prospect prospect(List<Order.Line> lines, int index) {
        for (int place : lines.get(index).places()) {
            Prospect prospect = gatherings.get(index).prospect(place);
            if (prospect != Prospect.NONE) {
                return prospect;
            }
        }
        return Prospect.NONE;
    }

    private EncodedEvents parcel(List<EncodedEvents> known, List<Order.Line> lines, Format format) {
        for (EncodedEvents parcel : known) {
            if (parcel.ticks() == lines.size() && parcel.format() == format) {
                return parcel;
            }
        }
        List<Supplier<FeedEvent>> events = new ArrayList<>(lines.size());
        for (Order.Line line : lines) {
            long tick = fromTick + events.size();
            long deadline = parts.timetable().deadlineMillis(tick);
            Supplier<List<Result>> results = gatherings.get(events.size()).results(line.places());
            List<Long> started = line.started();
            events.add(() -> new FeedEvent(tick, deadline, results.get(), started));
            unencodedWeight += line.weight();
        }
        known.add(new EncodedEvents(events, format));
        return known.getLast();
    }

    private void encode() {
        List<EncodedEvents> parcels = unencoded;
        if (parcels.isEmpty()) {
            return;
        }
        unencoded = new ArrayList<>();
        unencodedWeight = 0;
        compute(
                () -> {
                    parcels.forEach(parcel -> parcel.at(parts.liveness().nowMillis()));
                    return parcels;
                },
                encoded -> {
                    steps++;
                    delivery.outbox().write(encoded, this::stepEnded);
                },
                () -> parcels.forEach(parcel -> fail(parcel.streams)));
    }

    private <T> void compute(Supplier<T> job, Consumer<T> next, Runnable onFailure) {
        steps++;
        parts.platform().workers(kind.priority).execute(() -> {
            Runnable then = onFailure;
            try {
                T value = job.get();
                then = () -> next.accept(value);
            } catch (RuntimeException failure) {
                LOG.error("Could not prepare tick {}; its streams end", fromTick, failure);
            } finally {
                parts.loop().execute(then);
                parts.loop().execute(this::stepEnded);
            }
        });
    }

    private void fail(List<Subscriber> failed) {
        failed.forEach(stream -> delivery.end(stream, Ending.FAILED));
    }

    private void stepEnded() {
        if (--steps == 0) {
            onEnd.run();
        }
    }
}
