package io.tailwatch.gateway.http.results;

import io.netty.channel.EventLoop;
import io.tailwatch.gateway.streams.Sink.Urgency;
import io.vertx.core.Context;
import io.vertx.core.internal.ContextInternal;
import java.util.Deque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs the writes and openings of one event loop's streams, the most urgent first, in turns with its sockets. The loop
 * itself would run all of a tick's thousands before it read another position.
 */
final class StreamTurns {
    private static final long SHORTEST_TURN_NANOS = TimeUnit.MILLISECONDS.toNanos(2);
    private static final long LONGEST_TURN_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    /** What is late already gets only this part of a turn, since a sender may be among the connections that wait. */
    private static final int LATE_SHARE = 8;

    private final ContextInternal context;
    private final EventLoop loop;
    private final List<Deque<Runnable>> byUrgency = Stream.of(Urgency.values())
            .<Deque<Runnable>>map(_ -> new ConcurrentLinkedDeque<>())
            .toList();
    private final AtomicBoolean due = new AtomicBoolean();

    StreamTurns(Context eventLoop) {
        context = (ContextInternal) eventLoop;
        loop = context.nettyEventLoop();
    }

    @SuppressWarnings("EnumOrdinal")
    void execute(Urgency urgency, Runnable write) {
        byUrgency.get(urgency.ordinal()).add(write);
        wake();
    }

    /** For the next slice of an event. Those that are on time go one after another, since in turns all would end late together. */
    @SuppressWarnings("EnumOrdinal")
    void resume(Urgency urgency, Runnable write) {
        if (urgency == Urgency.LATE) {
            execute(urgency, write);
        } else {
            byUrgency.get(urgency.ordinal()).addFirst(write);
            wake();
        }
    }

    void after(long millis, Urgency urgency, Runnable write) {
        context.setTimer(millis, _ -> resume(urgency, write));
    }

    private void wake() {
        if (!due.getAndSet(true)) {
            try {
                loop.execute(() -> turn(SHORTEST_TURN_NANOS));
            } catch (RejectedExecutionException _) {
                // The gateway has closed, and its connections with it.
            }
        }
    }

    /** A turn is as long as the sockets' was before it, so neither can starve the other. */
    private void turn(long nanos) {
        long start = System.nanoTime();
        for (Runnable write = next(); write != null; write = next()) {
            context.dispatch(write);
            long now = System.nanoTime();
            if (now - start > (isAnyOnTime() ? nanos : nanos / LATE_SHARE)) {
                // Unlike a plain task, a scheduled one waits for the loop's next look at its sockets.
                var _ = loop.schedule(
                        () -> turn(Math.clamp(System.nanoTime() - now, SHORTEST_TURN_NANOS, LONGEST_TURN_NANOS)),
                        0,
                        TimeUnit.NANOSECONDS);
                return;
            }
        }
        due.set(false);
        if (!byUrgency.stream().allMatch(Queue::isEmpty) && !due.getAndSet(true)) {
            loop.execute(() -> turn(SHORTEST_TURN_NANOS));
        }
    }

    @SuppressWarnings("EnumOrdinal")
    private boolean isAnyOnTime() {
        return !byUrgency.get(Urgency.MANY_ON_TIME.ordinal()).isEmpty()
                || !byUrgency.get(Urgency.ONE_ON_TIME.ordinal()).isEmpty();
    }

    private @Nullable Runnable next() {
        for (Queue<Runnable> writes : byUrgency) {
            if (!writes.isEmpty()) {
                return writes.poll();
            }
        }
        return null;
    }
}
