package io.tailwatch.gateway.http;

import io.netty.channel.EventLoop;
import io.vertx.core.Context;
import io.vertx.core.internal.ContextInternal;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Runs the writes of one event loop's streams, in order, in turns with its sockets. The loop itself would run all of a
 * tick's thousands before it read another position.
 */
final class WriteTurns implements Executor {
    private static final long SHORTEST_TURN_NANOS = TimeUnit.MILLISECONDS.toNanos(2);
    private static final long LONGEST_TURN_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    private final ContextInternal context;
    private final EventLoop loop;
    private final Queue<Runnable> writes = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean due = new AtomicBoolean();

    WriteTurns(Context eventLoop) {
        context = (ContextInternal) eventLoop;
        loop = context.nettyEventLoop();
    }

    @Override
    public void execute(Runnable write) {
        writes.add(write);
        if (!due.getAndSet(true)) {
            loop.execute(() -> turn(SHORTEST_TURN_NANOS));
        }
    }

    /** A turn is as long as the sockets' was before it, so neither can starve the other. */
    private void turn(long nanos) {
        long start = System.nanoTime();
        for (Runnable write = writes.poll(); write != null; write = writes.poll()) {
            context.dispatch(write);
            long now = System.nanoTime();
            if (now - start > nanos) {
                // Unlike a plain task, a scheduled one waits for the loop's next look at its sockets.
                var _ = loop.schedule(
                        () -> turn(Math.clamp(System.nanoTime() - now, SHORTEST_TURN_NANOS, LONGEST_TURN_NANOS)),
                        0,
                        TimeUnit.NANOSECONDS);
                return;
            }
        }
        due.set(false);
        if (!writes.isEmpty() && !due.getAndSet(true)) {
            loop.execute(() -> turn(SHORTEST_TURN_NANOS));
        }
    }
}
