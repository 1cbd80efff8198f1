package io.tailwatch.log;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A thread that hands on items in few, large lots. Under load, a lot waits to fill. An item that has the way to
 * itself goes at once, so an idle cluster, or a client that waits for each reply, never waits for company.
 */
final class Coalescer<T> {
    /** Sending and tending happen on the coalescer's thread. */
    interface Work<T> {
        /** How long a lot that starts now waits for company. Must be quick. */
        long holdNanos(long sinceLastLotNanos);

        /** Whether an item should wait even though it seems to have the way to itself. */
        default boolean expectsCompany() {
            return false;
        }

        /** The future completes when the lot has been answered. */
        CompletableFuture<?> send(List<T> lot);

        /** Sending the lot has thrown, so whatever of it has no outcome must be given one. */
        void fail(List<T> lot);

        /** Does whatever depends on time, and says in how many milliseconds to be called again. */
        long tend();
    }

    private static final Logger LOG = LoggerFactory.getLogger(Coalescer.class);

    private static final long RECOVERY_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    private final Work<T> work;
    private final Thread thread;
    private final ReentrantLock lock = new ReentrantLock();
    private final Condition changed = lock.newCondition();
    private List<T> waiting = new ArrayList<>();
    private long lastLotAt = System.nanoTime();
    private long nextLotAt = lastLotAt;
    private int lotsUnanswered;
    private volatile boolean crowded;
    private boolean hurry;
    private boolean nudged;
    private volatile boolean closed;

    Coalescer(String name, Work<T> work) {
        this.work = work;
        thread = Thread.ofPlatform().name(name).daemon().unstarted(this::run);
    }

    void start() {
        thread.start();
    }

    /** False once closed. The caller bounds how much it adds. */
    boolean add(T item, boolean urgent) {
        lock.lock();
        try {
            if (closed) {
                return false;
            }
            if (waiting.isEmpty()) {
                long now = System.nanoTime();
                nextLotAt = now + work.holdNanos(now - lastLotAt);
            }
            waiting.add(item);
            hurry |= urgent;
            if (urgent || waiting.size() == 1) {
                changed.signal();
            }
            return true;
        } finally {
            lock.unlock();
        }
    }

    /** Whether the last lot had several items, or overlapped the one before. */
    boolean crowded() {
        return crowded;
    }

    /** Has {@link Work#tend} called soon. */
    void nudge() {
        locked(() -> {
            nudged = true;
            changed.signal();
        });
    }

    /** Ends the thread and gives back what it had not sent. */
    List<T> close() {
        locked(() -> {
            closed = true;
            changed.signal();
        });
        try {
            thread.join();
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
        return List.copyOf(waiting);
    }

    private void run() {
        long tendAt = System.nanoTime();
        while (!closed) {
            try {
                List<T> lot = awaitLot(tendAt);
                if (lot.isEmpty()) {
                    tendAt = System.nanoTime() + RECOVERY_NANOS; // Stands if tending throws.
                    long millis = work.tend();
                    tendAt = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(millis);
                } else {
                    send(lot);
                }
            } catch (InterruptedException _) {
                return;
            } catch (RuntimeException e) {
                LOG.error("Unexpected failure in {}", thread.getName(), e);
            }
        }
    }

    private void send(List<T> lot) {
        try {
            var _ = work.send(lot).whenComplete((_, _) -> locked(this::answered));
        } catch (RuntimeException e) {
            locked(this::answered);
            work.fail(lot);
            throw e;
        }
    }

    /** Empty when it is time to tend. */
    private List<T> awaitLot(long tendAt) throws InterruptedException {
        lock.lock();
        try {
            for (long now = System.nanoTime(); !closed && !nudged && now - tendAt < 0; now = System.nanoTime()) {
                boolean alone = waiting.size() == 1 && lotsUnanswered == 0 && !crowded && !work.expectsCompany();
                if (!waiting.isEmpty() && (alone || hurry || now - nextLotAt >= 0)) {
                    List<T> lot = waiting;
                    waiting = new ArrayList<>();
                    crowded = lot.size() > 1 || lotsUnanswered > 0;
                    lotsUnanswered++;
                    hurry = false;
                    lastLotAt = now;
                    return lot;
                }
                var _ = changed.awaitNanos(waiting.isEmpty() ? tendAt - now : Math.min(tendAt - now, nextLotAt - now));
            }
            nudged = false;
            return List.of();
        } finally {
            lock.unlock();
        }
    }

    private void answered() {
        lotsUnanswered--;
        if (lotsUnanswered == 0 && waiting.size() == 1 && !crowded) {
            changed.signal();
        }
    }

    private void locked(Runnable action) {
        lock.lock();
        try {
            action.run();
        } finally {
            lock.unlock();
        }
    }
}
