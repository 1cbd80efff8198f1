package io.tailwatch.server.drain;

import io.tailwatch.transport.Liveness;

/**
 * How often a loop that only sleeps is woken late. The scheduler favours such a thread, so this shows time that a host or a quota takes from
 * the whole process. A stall or a collection is only one late wake.
 */
final class LateWakes {
    private static final String SUBJECT = "wakes";
    private static final int KEPT = 40;

    /** More than the turn of a thread that has the core. */
    private static final long LATE_NANOS = 5_000_000;

    private final Liveness liveness;

    /** A bit for each, the newest lowest. */
    private long late;

    LateWakes(Liveness liveness) {
        this.liveness = liveness;
    }

    void add(long lateNanos) {
        late = (late << 1 | (lateNanos > LATE_NANOS ? 1 : 0)) & ((1L << KEPT) - 1);
        liveness.gossip(SUBJECT, new byte[] {(byte) Math.max(1, Math.ceilDiv(10 * Long.bitCount(late), KEPT))});
    }

    /** Rounded down. */
    int ownTenths() {
        return 10 * Long.bitCount(late) / KEPT;
    }

    /** Rounded up, and at least one; 0 if that server has not told. */
    int tenthsOf(int server) {
        return liveness.announced(server, SUBJECT).map(told -> (int) told[0]).orElse(0);
    }
}
