package io.tailwatch.transport.links;

import static io.tailwatch.transport.detector.DetectorTimes.MILLI;

/** When a link that is down is dialled again. It is given the time. Network thread only. */
final class Redials {
    private static final long SOON_NANOS = 40 * MILLI;
    private static final long AFTER_OBJECTION_NANOS = 1_000 * MILLI;

    /** A closed port answers at once, so it would be dialled twenty times a second. A process that opens it will call first. */
    private static final long ENDED_NANOS = 500 * MILLI;

    private static final int REFUSALS_OF_AN_ENDED_PROCESS = 10;

    private long nextNanos;
    private int refusals;

    Redials(long now) {
        nextNanos = now;
    }

    boolean isDue(long now) {
        return now - nextNanos >= (refusals >= REFUSALS_OF_AN_ENDED_PROCESS ? ENDED_NANOS : 0);
    }

    void failed(boolean portIsClosed, long now) {
        refusals = portIsClosed ? Math.min(refusals + 1, REFUSALS_OF_AN_ENDED_PROCESS) : 0;
        nextNanos = Math.max(nextNanos, now + SOON_NANOS);
    }

    void objected(long now) {
        nextNanos = now + AFTER_OBJECTION_NANOS;
    }

    /** A process runs there, whether it has answered or called. */
    void heard() {
        refusals = 0;
    }
}
