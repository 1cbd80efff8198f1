package io.tailwatch.gateway.streams;

import io.micrometer.core.instrument.MeterRegistry;
import io.tailwatch.control.QueryBook;
import io.tailwatch.gateway.streams.StreamMeters.Ending;
import io.tailwatch.model.Schedule;
import io.tailwatch.model.Status;
import io.tailwatch.region.results.ResultSource;
import io.tailwatch.runtime.Loop;
import io.tailwatch.runtime.Platform;
import io.tailwatch.transport.Liveness;
import java.util.Optional;
import java.util.OptionalLong;

/** All the result streams of one server. Any thread may call. */
public final class Streams {
    /** An open stream. */
    public interface Handle {
        /** The subscriber has gone. */
        void left();
    }

    private final Delivery.Parts parts;
    private final Delivery delivery;

    /** @param loop the one that the source works on */
    public Streams(
            Platform platform,
            Loop loop,
            Schedule schedule,
            Liveness liveness,
            QueryBook book,
            ResultSource source,
            MeterRegistry registry) {
        StreamMeters meters = new StreamMeters(registry, schedule, this::unsentBytes);
        parts = new Delivery.Parts(
                platform,
                loop,
                Timetable.of(schedule, liveness, book),
                new Durations(schedule.tickMillis()),
                liveness,
                book,
                source,
                meters);
        delivery = new Delivery(parts);
    }

    /** Empty if no tick is left to send. The sink is then not used. */
    public Optional<Handle> open(Subscription subscription, Sink sink) {
        Subject subject = subscription.subject();
        OptionalLong wanted = subscription.fromTick().isPresent()
                ? subscription.fromTick()
                : parts.timetable().nextTick();
        long firstTick = Math.max(wanted.orElse(0), subject.firstTick());
        if (firstTick > subject.lastTick(parts.book())) {
            return Optional.empty();
        }
        Subscriber stream = new Subscriber(
                subscription,
                sink,
                wanted.isPresent() ? firstTick : Subscriber.BEFORE_ANY_TICK,
                parts.timetable().newestClosed(),
                parts.liveness().nowMillis());
        parts.meters().opened();
        parts.loop().execute(() -> delivery.add(stream));
        return Optional.of(() -> parts.loop().execute(() -> delivery.end(stream, Ending.LEFT)));
    }

    public int openCount() {
        return parts.meters().openCount();
    }

    /** The memory held by events that subscribers have not taken yet. */
    public long unsentBytes() {
        return delivery.outbox().bytes();
    }

    /** How many results with this status have been written since the start. */
    public long delivered(Status status) {
        return parts.meters().total(status);
    }
}
