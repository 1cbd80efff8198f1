package io.tailwatch.client;

import io.tailwatch.model.FeedEvent;

/** When a subscription's next event is overdue, and how long one may take to arrive. Not thread-safe. */
final class Pace {
    /** By default a second. A link that needs longer for each event cannot keep up. */
    private static final int KEEP_ALIVES_FOR_AN_EVENT = 5;

    private static final int LOOKS_FOR_A_KEEP_ALIVE = 8;
    private static final long LONGEST_BETWEEN_LOOKS = 25;

    private final long keepAliveMillis;
    private long longestArrivalMillis;
    private long lastDeadlineMillis = FeedEvent.NO_DEADLINE;
    private long tickMillis;
    private long overdueAtMillis = Long.MAX_VALUE;
    private long excusedUntilMillis = Long.MIN_VALUE;

    Pace(long keepAliveMillis) {
        this.keepAliveMillis = keepAliveMillis;
        expectQuickArrivals();
    }

    /** Takes in a feed's event, and says whether the next can become overdue. */
    boolean received(FeedEvent event, long receivedMillis) {
        long deadline = event.deadlineMillis();
        boolean isTimely = lastDeadlineMillis != FeedEvent.NO_DEADLINE && receivedMillis <= deadline;
        overdueAtMillis = Long.MAX_VALUE;
        if (isTimely) {
            // The next tick closes at this deadline. Half a tick later there is still time to ask elsewhere.
            // But a cluster that was as slow in this tick is busy, and a second stream would only add to that.
            tickMillis = deadline - lastDeadlineMillis;
            overdueAtMillis = Math.max(deadline + tickMillis / 2, receivedMillis + tickMillis + tickMillis / 8);
        }
        lastDeadlineMillis = deadline;
        return isTimely;
    }

    /** A server that sends a part of the event is not cut off, and a second stream would only add to a slow tick's work. */
    void progressed(long nowMillis) {
        excusedUntilMillis = nowMillis + tickMillis / 2;
    }

    /** A part excuses an overdue event only until a keep-alive is missed. A server that dies between two parts leaves little time. */
    long rivalDueMillis(long heardMillis) {
        return Math.max(overdueAtMillis, Math.min(excusedUntilMillis, heardMillis + keepAliveMillis * 5 / 4));
    }

    void lookAgainSoon(long nowMillis) {
        overdueAtMillis = nowMillis + Math.min(LONGEST_BETWEEN_LOOKS, 1 + keepAliveMillis / LOOKS_FOR_A_KEEP_ALIVE);
    }

    /** An event gets one rival for being overdue. */
    void askedElsewhere() {
        overdueAtMillis = Long.MAX_VALUE;
    }

    boolean isCrawl(long arrivalMillis) {
        return arrivalMillis > longestArrivalMillis;
    }

    /** The slow link may be this machine's own, which every rival would share. */
    void allowSlowerArrivals() {
        longestArrivalMillis *= 2;
    }

    void expectQuickArrivals() {
        longestArrivalMillis = KEEP_ALIVES_FOR_AN_EVENT * keepAliveMillis;
    }
}
