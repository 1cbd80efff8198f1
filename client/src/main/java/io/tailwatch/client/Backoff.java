package io.tailwatch.client;

import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;

/** Pauses between attempts: short while a tick could still be saved, longer as the trouble lasts. */
final class Backoff {
    private static final long MIN_MILLIS = 10;
    private static final long MAX_MILLIS = 400;
    private static final Duration LONGEST_ONLY_ATTEMPT = Duration.ofSeconds(30);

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

    /** A limit of zero means one attempt, which gets the time that it needs. */
    Duration leftForAttempt() {
        return limit.isZero() ? LONGEST_ONLY_ATTEMPT : left();
    }

    /** For a part of the same call. */
    Backoff atMost(Duration most) {
        Duration left = leftForAttempt();
        return new Backoff(left.compareTo(most) < 0 ? (left.isZero() ? Duration.ofNanos(1) : left) : most);
    }

    Backoff younger(Backoff other) {
        return startNanos - other.startNanos > 0 ? this : other;
    }

    boolean canPauseAfter(Reply reply) {
        return canPause(millisAfter(reply));
    }

    /** Sleeps and returns true, or returns false if it is time to give up. */
    boolean pauseAfter(Reply reply) throws InterruptedException {
        return pause(millisAfter(reply));
    }

    boolean pause() throws InterruptedException {
        return pause(usualMillis());
    }

    /** An overloaded server gets the longest pause. */
    private long millisAfter(Reply reply) {
        return reply.isOverload() ? MAX_MILLIS : usualMillis();
    }

    private long usualMillis() {
        return Math.max(MIN_MILLIS, Math.min(spent().toMillis() / 2, MAX_MILLIS));
    }

    /** An attempt that is cut off hides its outcome, so none begins with less time than the pause before it. */
    private boolean canPause(long millis) {
        return left().compareTo(Duration.ofMillis(2 * millis)) >= 0;
    }

    private boolean pause(long millis) throws InterruptedException {
        if (!canPause(millis)) {
            return false;
        }
        Thread.sleep(ThreadLocalRandom.current().nextLong(millis / 2, millis + 1));
        return true;
    }
}
