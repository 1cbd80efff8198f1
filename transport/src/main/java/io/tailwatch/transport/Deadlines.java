package io.tailwatch.transport;

import java.time.Duration;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BooleanSupplier;

/**
 * Time limits that are nearly always met. A timer for each would wake a thread or the kernel twice, so they are looked
 * through by a thread that wakes often anyway, and may run over by its period. Thread-safe.
 */
public final class Deadlines implements AutoCloseable {
    private record Limit(BooleanSupplier done, long nanoTime, Runnable giveUp) {}

    private final ConcurrentLinkedQueue<Limit> limits = new ConcurrentLinkedQueue<>();
    private volatile boolean closed;

    /** Giving up must be harmless if the work has just been done, or has been given up already. */
    public void add(BooleanSupplier done, Duration timeout, Runnable giveUp) {
        limits.add(new Limit(done, System.nanoTime() + timeout.toNanos(), giveUp));
        if (closed) {
            check();
        }
    }

    public void check() {
        long now = System.nanoTime();
        for (var each = limits.iterator(); each.hasNext(); ) {
            Limit limit = each.next();
            if (limit.done.getAsBoolean()) {
                each.remove();
            } else if (closed || now - limit.nanoTime >= 0) {
                each.remove();
                limit.giveUp.run();
            }
        }
    }

    /** Gives up all that is unfinished, now and later. */
    @Override
    public void close() {
        closed = true;
        check();
    }
}
