package io.tailwatch.client;

/**
 * A guess at the ticks that one cluster owns, from what its servers have taken and refused. Around a switch two clusters
 * are at work at once, each on its own ticks. A wrong guess costs a request. Thread-safe.
 */
final class OwnedTicks {
    /** Stands for the tick of a request that only the present owner can take, such as a change of queries. */
    static final long PRESENT = Long.MAX_VALUE;

    private volatile long first = Long.MIN_VALUE;
    private volatile long last = PRESENT;

    boolean mayInclude(long tick) {
        return first <= tick && tick <= last;
    }

    synchronized void refused(long tick) {
        if (mayInclude(tick)) {
            last = tick - 1;
        }
    }

    synchronized void took(long tick) {
        if (tick > last) {
            first = tick == PRESENT ? first : tick;
            last = PRESENT;
        }
        first = Math.min(first, tick);
    }
}
