package io.tailwatch.client;

import java.time.Duration;
import java.util.Comparator;
import java.util.Objects;
import java.util.TreeSet;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;

/**
 * Lets a fixed number in at a time: the highest rank first, and of equals the newest. In order of arrival, a backlog would make every new batch wait until
 * its tick had closed, and nothing would be saved until the whole backlog had been refused.
 */
final class PrioritySemaphore {
    private record Waiter(long rank, long number, CountDownLatch turn) {}

    private final TreeSet<Waiter> waiting =
            new TreeSet<>(Comparator.comparingLong(Waiter::rank).thenComparingLong(Waiter::number));
    private long arrivals;
    private int free;

    PrioritySemaphore(int places) {
        free = places;
    }

    boolean enter(Duration timeout) throws InterruptedException {
        return enter(0, timeout);
    }

    /** False if no place came in time. Otherwise the caller must {@link #leave}. */
    boolean enter(long rank, Duration timeout) throws InterruptedException {
        Waiter waiter;
        synchronized (this) {
            if (free > 0) {
                free--;
                return true;
            }
            waiter = new Waiter(rank, arrivals++, new CountDownLatch(1));
            waiting.add(waiter);
        }
        try {
            return waiter.turn.await(timeout.toNanos(), TimeUnit.NANOSECONDS) || !withdraw(waiter);
        } catch (InterruptedException stopped) {
            if (!withdraw(waiter)) {
                leave();
            }
            throw stopped;
        }
    }

    /** Enters at once, even if all places are taken, unless so many have done that already. */
    synchronized boolean overdraw(int most) {
        boolean allowed = free > -most;
        free -= allowed ? 1 : 0;
        return allowed;
    }

    synchronized int free() {
        return free;
    }

    synchronized void leave() {
        if (waiting.isEmpty() || free < 0) {
            free++;
        } else {
            Objects.requireNonNull(waiting.pollLast()).turn.countDown();
        }
    }

    /** False if it has just been given a place. */
    private synchronized boolean withdraw(Waiter waiter) {
        return waiting.remove(waiter);
    }
}
