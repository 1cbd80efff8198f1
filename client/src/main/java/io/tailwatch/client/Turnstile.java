package io.tailwatch.client;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;

/**
 * Lets a fixed number in at a time, newest first. In order of arrival, a backlog would make every new batch wait until
 * its tick had closed, and nothing would be saved until the whole backlog had been refused.
 */
final class Turnstile {
    private final ArrayDeque<CountDownLatch> waiting = new ArrayDeque<>();
    private int free;

    Turnstile(int places) {
        free = places;
    }

    /** False if no place came in time. Otherwise the caller must {@link #leave}. */
    boolean enter(Duration timeout) throws InterruptedException {
        CountDownLatch turn = new CountDownLatch(1);
        synchronized (this) {
            if (free > 0) {
                free--;
                return true;
            }
            waiting.push(turn);
        }
        try {
            return turn.await(timeout.toNanos(), TimeUnit.NANOSECONDS) || !withdraw(turn);
        } catch (InterruptedException stopped) {
            if (!withdraw(turn)) {
                leave();
            }
            throw stopped;
        }
    }

    synchronized void leave() {
        if (waiting.isEmpty()) {
            free++;
        } else {
            waiting.pop().countDown();
        }
    }

    /** False if it has just been given a place. */
    private synchronized boolean withdraw(CountDownLatch turn) {
        return waiting.removeLastOccurrence(turn);
    }
}
