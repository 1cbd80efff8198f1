package io.tailwatch.gateway.streams;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.tailwatch.control.QueryBook;
import io.tailwatch.gateway.streams.StreamMeters.Ending;
import io.tailwatch.log.PositionLog;
import io.tailwatch.log.lease.Tenure;
import io.tailwatch.model.Schedule;
import io.tailwatch.model.Status;
import io.tailwatch.region.results.ResultSource;
import io.tailwatch.runtime.Loop;
import io.tailwatch.runtime.Platform;
import io.tailwatch.transport.AwaitedResults;
import io.tailwatch.transport.Liveness;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** All the result streams of one server, from their opening to their end. Any thread may call. */
public final class Streams {
    /** An open stream. */
    public interface Handle {
        /** The subscriber has gone. */
        void left();
    }

    record Parts(
            Platform platform,
            Loop loop,
            Schedule schedule,
            Liveness liveness,
            QueryBook book,
            ResultSource source,
            StreamMeters meters) {}

    private static final Duration SWEEP = Duration.ofMillis(100);

    /** A server that stood still for so long was without a majority, though it may have one again when it looks. */
    private static final Duration LONGEST_PAUSE = Duration.ofSeconds(2);

    /** Subscribers that move come to the other servers as a trickle, which those open at once. */
    private static final int MOVED_A_SWEEP = 250;

    private static final int MOST_SWEEPS_OF_A_MOVE = 40;

    private final Parts parts;
    private final StreamOutbox outbox;
    private final EventRoom room;
    private final NameLookups names;
    private final Dispatcher dispatcher;
    private final List<Subscriber> all = new ArrayList<>();
    private final AtomicInteger places = new AtomicInteger();
    private final StreamRoom streamRoom;
    private final AwaitedResults awaited;
    private Loop.@Nullable Timer sweeps;
    private long sweptNanos;
    private volatile long lastToBeHad = Long.MAX_VALUE;

    /** @param loop the one that the source works on */
    public Streams(
            Platform platform,
            Loop loop,
            Schedule schedule,
            Liveness liveness,
            QueryBook book,
            ResultSource source,
            PositionLog log,
            int shards,
            MeterRegistry registry) {
        StreamMeters meters = new StreamMeters(registry, schedule, platform.trace(), this::unsentBytes);
        parts = new Parts(platform, loop, schedule, liveness, book, source, meters);
        outbox = new StreamOutbox(parts, this);
        room = new EventRoom(parts, outbox);
        names = new NameLookups(parts, log, shards);
        Gauge.builder("tailwatch.name.cache.bytes", this::nameBytes)
                .description("Memory held by the names of vehicles that results have listed")
                .register(registry);
        dispatcher = new Dispatcher(parts, outbox, room, names);
        streamRoom = new StreamRoom(parts, places);
        awaited = new AwaitedResults(liveness);
        Gauge.builder("tailwatch.streams.room", streamRoom::left)
                .description("New streams that the cluster can take, and still hold all after a loss")
                .register(registry);
    }

    /** What a server with that heap may keep of vehicles' names, if all of them take so many bytes in the cluster's log. */
    public static long mostNameBytes(long heapBytes, long loggedBytes) {
        long most = NameCache.boundIn(heapBytes);
        return loggedBytes == 0 ? 0 : Math.min(most, NameCache.emptyBytes(most) + loggedBytes);
    }

    public long nameBytes() {
        return names.cache().bytes();
    }

    public StreamRoom room() {
        return streamRoom;
    }

    /** Whether such a stream has just been ended, because one of its events would not fit this server's heap. */
    public boolean isTooLarge(SubscriptionRequest subscription) {
        return room.isTooLarge(subscription);
    }

    /** Where a stream that names no tick would begin. Empty until the manual clock has a date that cannot change. */
    public OptionalLong nextTick() {
        return parts.schedule().manual()
                ? (parts.book().isDateSettled() ? parts.book().currentTick() : OptionalLong.empty())
                : OptionalLong.of(Math.max(
                        parts.schedule().lastClosedAt(parts.liveness().nowMillis()) + 1,
                        parts.book().tenure().firstTick()));
    }

    /**
     * Says that no later tick can be had here for now, so that a stream which needs one ends and is not left silent.
     *
     * @param tick the greatest of all, once they can again
     */
    public void standStillAfter(long tick) {
        lastToBeHad = tick;
    }

    /** Whether a stream of the subject that begins at the tick would be silent, and not because it is finished. */
    public boolean standsStillAt(long tick, Subject subject) {
        return tick > lastToBeHad && tick <= subject.lastTick(parts.book());
    }

    /** Empty if no tick is left to send. The sink is then not used. */
    public Optional<Handle> open(SubscriptionRequest subscription, Sink sink) {
        long now = parts.liveness().nowMillis();
        OptionalLong wanted = subscription.fromTick().isPresent() ? subscription.fromTick() : nextTick();
        long firstTick = Math.max(wanted.orElse(0), subscription.subject().firstTick());
        if (firstTick > subscription.subject().lastTick(parts.book())) {
            return Optional.empty();
        }
        var stream = new Subscriber(
                subscription,
                sink,
                wanted.isPresent() && subscription.subject().isSettled() ? firstTick : Subscriber.BEFORE_ANY_TICK,
                now);
        places.incrementAndGet();
        parts.meters().opened(sink);
        parts.loop().execute(() -> add(stream));
        return Optional.of(() -> parts.loop().execute(() -> end(stream, Ending.LEFT)));
    }

    /**
     * Ends the streams that are open now, each between two events, so that their subscribers resume on other servers.
     * The heaviest go first. It completes when all have ended, which takes a few seconds at most.
     */
    public CompletableFuture<Void> moveClients() {
        return parts.loop().call(() -> {
            var moved = new CompletableFuture<Void>();
            Queue<Subscriber> left = new ArrayDeque<>(all.stream()
                    .sorted(Comparator.comparingInt(stream -> -stream.weight))
                    .toList());
            move(left, Math.max(MOVED_A_SWEEP, all.size() / MOST_SWEEPS_OF_A_MOVE), 0, moved);
            return moved;
        });
    }

    private void move(Queue<Subscriber> left, int share, int step, CompletableFuture<Void> moved) {
        for (int i = Math.min(share, left.size()); i > 0; i--) {
            Subscriber stream = left.remove();
            if (outbox.isWriting(stream) && step < MOST_SWEEPS_OF_A_MOVE) {
                left.add(stream);
            } else {
                end(stream, Ending.MOVED);
            }
        }
        if (left.isEmpty()) {
            moved.complete(null);
        } else {
            parts.loop().after(SWEEP, () -> move(left, share, step + 1, moved));
        }
    }

    public int openCount() {
        return parts.meters().openCount();
    }

    /** Also by the streams that the meters leave out. */
    public int placesTaken() {
        return places.get();
    }

    /** The memory held by events that subscribers have not taken yet. */
    public long unsentBytes() {
        return outbox.bytes();
    }

    /** How many results with this status have been written since the start. */
    public long delivered(Status status) {
        return parts.meters().total(status);
    }

    /** The same for those that were late before their stream was opened, as after a failover. */
    public long deliveredOverdue() {
        return parts.meters().totalOverdue();
    }

    private void add(Subscriber stream) {
        all.add(stream);
        if (sweeps == null) {
            sweptNanos = parts.platform().nanos();
            sweeps = parts.loop().every(SWEEP, this::sweep);
        }
        dispatcher.add(stream);
    }

    void written(Subscriber stream) {
        if (!parts.book().tenure().streams(stream.nextTick)) {
            end(stream, Ending.MOVED);
            return;
        }
        if (stream.nextTick <= stream.lastTick) {
            dispatcher.add(stream);
            return;
        }
        // Closing a connection costs more than an event, so it waits while other streams need theirs by the deadline.
        Schedule schedule = parts.schedule();
        boolean onTime = !schedule.manual() && stream.lastWriteMillis <= schedule.deadlineMillis(stream.nextTick - 1);
        parts.loop()
                .after(Duration.ofMillis(onTime ? schedule.tickMillis() / 4 : 0), () -> end(stream, Ending.FINISHED));
    }

    void end(Subscriber stream, Ending ending) {
        if (stream.ended) {
            return;
        }
        stream.ended = true;
        dispatcher.remove(stream);
        places.decrementAndGet();
        parts.meters().ended(stream.sink, ending);
        if (outbox.forget(stream)) {
            stream.sink.abort();
        } else {
            stream.sink.end();
        }
    }

    private boolean isFinished(Subscriber stream) {
        return stream.nextTick > stream.subject.lastTick(parts.book());
    }

    /** Does what no event prompts. It also dispatches, since the cluster's clock may have been corrected. */
    private void sweep() {
        long nanos = parts.platform().nanos();
        boolean majority = parts.liveness().hasMajority() && nanos - sweptNanos < LONGEST_PAUSE.toNanos();
        sweptNanos = nanos;
        long now = parts.liveness().nowMillis();
        long fixed = parts.book().fixedThrough();
        Tenure tenure = parts.book().tenure();
        outbox.closeStalled(now);
        for (Subscriber stream : all) {
            if (!majority) {
                end(stream, Ending.NO_MAJORITY);
            } else if (stream.nextTick > fixed && isFinished(stream) && dispatcher.remove(stream)) {
                end(stream, Ending.FINISHED);
            } else if (!tenure.streams(stream.nextTick) && dispatcher.remove(stream)) {
                end(stream, Ending.MOVED);
            } else if (stream.nextTick > lastToBeHad && !outbox.isWriting(stream)) {
                end(stream, Ending.NO_TICKS);
            } else if (now - stream.lastWriteMillis + SWEEP.toMillis() / 2 >= stream.subscription.keepAliveMillis()
                    && !stream.ended
                    && !outbox.isWriting(stream)) {
                stream.lastWriteMillis = now;
                stream.sink.keepAlive(stream.subscription.format().keepAlive());
            }
        }
        all.removeIf(stream -> stream.ended);
        if (parts.schedule().manual()) {
            awaited.tellAwaited(all.stream()
                    .mapToLong(stream -> Math.max(0, stream.nextTick))
                    .min()
                    .orElse(AwaitedResults.NONE));
        }
        if (all.isEmpty() && sweeps != null) {
            sweeps.cancel();
            sweeps = null;
        }
        dispatcher.dispatch();
    }
}
