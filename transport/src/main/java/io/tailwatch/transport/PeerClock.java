package io.tailwatch.transport;

import static io.tailwatch.transport.DetectorTimes.MILLI;

/** Bounds on how far one run of a peer's monotonic clock is ahead of this server's. */
final class PeerClock {
    /** Bounds are kept for one or two of these. Clocks drift apart by well under a millisecond in that time. */
    private static final long PERIOD = 2_000 * MILLI;

    private static final long DRIFT = 5 * MILLI;

    private Span ahead = Span.ANY;
    private Span aheadBefore = Span.ANY;
    private long periodStart;

    PeerClock(long now) {
        periodStart = now;
    }

    /**
     * No message arrives before it leaves. So if the peer's clock is d ahead of ours, its beat shows that sent - d <=
     * now, and its echo that echo.sent <= echo.received - d. Delays only loosen these bounds.
     */
    void roundTrip(long sent, Beat.Echo echo, long now) {
        if (now - periodStart > PERIOD) {
            aheadBefore = ahead;
            ahead = Span.ANY;
            periodStart = now;
        }
        var shown = new Span(sent - now, echo.received() - echo.sent());
        ahead = ahead.intersect(shown);
        if (bounds().low() - bounds().high() > DRIFT) {
            // A monotonic clock has stood still, as it does in a suspended machine, so older bounds are void.
            ahead = shown;
            aheadBefore = Span.ANY;
        }
    }

    Span bounds() {
        return ahead.intersect(aheadBefore);
    }
}
