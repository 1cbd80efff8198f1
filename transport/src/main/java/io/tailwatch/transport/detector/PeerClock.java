package io.tailwatch.transport.detector;

import static io.tailwatch.transport.detector.DetectorTimes.MILLI;

/** Bounds on how far one run of a peer's monotonic clock is ahead of this server's. */
final class PeerClock {
    /** Bounds are kept for one or two of these. Clocks drift apart by well under a millisecond in that time. */
    private static final long PERIOD = 2_000 * MILLI;

    private static final long DRIFT = 5 * MILLI;

    private Span ahead = Span.ANY;
    private Span aheadBefore = Span.ANY;
    private long periodStart;

    /** The tightest bounds since the clocks last slipped. */
    private Span settled = Span.ANY;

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

    /** Whether the clocks have moved against each other since this last said so. The beat need not have ended a round trip. */
    boolean takeSlip(long sent, long now) {
        settled = settled.intersect(bounds()).intersect(new Span(sent - now, Long.MAX_VALUE));
        boolean slipped = settled.high() != Long.MAX_VALUE && settled.low() - settled.high() > DetectorTimes.CLOCK_SLIP;
        if (slipped) {
            settled = Span.ANY;
            ahead = Span.ANY;
            aheadBefore = Span.ANY;
        }
        return slipped;
    }

    /** Whether there has been a round trip since the last slip. */
    boolean isKnown() {
        return !bounds().equals(Span.ANY);
    }

    Span bounds() {
        return ahead.intersect(aheadBefore);
    }
}
