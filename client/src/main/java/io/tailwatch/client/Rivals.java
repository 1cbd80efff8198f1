package io.tailwatch.client;

/**
 * How many of the feeds that are overdue at one server may ask another. If the tick is slow for all, each would add to its work. So a
 * few try, and each that is served sooner elsewhere lets more follow. See journal/second-streams.md. Thread-safe.
 */
final class Rivals {
    static final int AT_FIRST = 2;

    private static final int FOR_EACH_WIN = 4;

    private long tick = Long.MIN_VALUE;
    private int left;

    synchronized boolean admit(long overdueTick) {
        if (overdueTick != tick) {
            tick = overdueTick;
            left = AT_FIRST;
        }
        boolean isAdmitted = left > 0;
        left -= isAdmitted ? 1 : 0;
        return isAdmitted;
    }

    synchronized void won(long overdueTick) {
        left += overdueTick == tick ? FOR_EACH_WIN : 0;
    }
}
