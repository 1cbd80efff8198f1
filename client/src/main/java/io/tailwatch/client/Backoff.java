package io.tailwatch.client;

import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;

/** Pauses between attempts: short while a tick could still be saved, longer as the trouble lasts. */
final class Backoff {
    private static final long MIN_MILLIS = 10;
    private static final long MAX_MILLIS = 400;

    private final long startNanos = System.nanoTime();
    private final Duration limit;

    Backoff(Duration limit) {
        this.limit = limit;
    }

    Duration spent() {
        return Duration.ofNanos(System.nanoTime() - startNanos);
    }

    Duration left() {
        return limit.minus(spent());
    }

    /** Sleeps and returns true, or returns false if it is time to give up. An overloaded server gets the longest pause. */
    boolean pauseAfter(Reply reply) throws InterruptedException {
        if (left().compareTo(Duration.ZERO) <= 0) {
            return false;
        }
        long millis =
                reply.isOverload() ? MAX_MILLIS : Math.max(MIN_MILLIS, Math.min(spent().toMillis() / 2, MAX_MILLIS));
        Thread.sleep(ThreadLocalRandom.current().nextLong(millis / 2, millis + 1));
        return true;
    }
}
