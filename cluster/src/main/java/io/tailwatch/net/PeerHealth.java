package io.tailwatch.net;

import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;

/**
 * What the heartbeats of one run of one peer have shown. Times are this server's monotonic nanoseconds; "awake" times
 * leave out its own pauses.
 */
final class PeerHealth {
    static final long SILENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(350);
    /** A peer that is heard but does not hear. Longer, since an echo waits for a beat in each direction. */
    static final long DEAFNESS_NANOS = TimeUnit.MILLISECONDS.toNanos(600);

    private static final long FADING_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
    private static final long OVERDUE_NANOS = TimeUnit.MILLISECONDS.toNanos(400);
    /** Bounds are kept for one or two of these. Clocks drift apart by well under a millisecond in that time. */
    private static final long BOUNDS_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(2);

    private static final long DRIFT_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

    private Beat latest;
    private long received;
    private long heardAwake;
    private boolean echoed;
    private long echoedSent;
    private long echoedAwake;
    private Span ahead = Span.ANY;
    private Span aheadBefore = Span.ANY;
    private long periodStart;

    PeerHealth(Beat first, long now) {
        latest = first;
        periodStart = now;
    }

    long run() {
        return latest.run();
    }

    /** False for a beat that a newer one overtook on another connection. */
    boolean hear(Beat beat, long ownRun, long now, long awake) {
        if (beat.sent() - latest.sent() < 0) {
            return false;
        }
        latest = beat;
        received = now;
        heardAwake = awake;
        Beat.Echo echo = beat.echo();
        if (echo.run() == ownRun && (!echoed || echo.sent() - echoedSent > 0)) {
            echoed = true;
            echoedSent = echo.sent();
            echoedAwake = awake;
            if (now - periodStart > BOUNDS_PERIOD_NANOS) {
                aheadBefore = ahead;
                ahead = Span.ANY;
                periodStart = now;
            }
            // No message arrives before it leaves. So if the peer's clock is d ahead of ours, its beat shows that
            // sent - d <= now, and its echo that echo.sent <= echo.received - d. Delays only loosen these bounds.
            var shown = new Span(beat.sent() - now, echo.received() - echo.sent());
            ahead = ahead.intersect(shown);
            if (bounds().low() - bounds().high() > DRIFT_NANOS) {
                // A monotonic clock has stood still, as it does in a suspended machine, so older bounds are void.
                ahead = shown;
                aheadBefore = Span.ANY;
            }
        }
        return true;
    }

    Beat.Echo echo() {
        return new Beat.Echo(latest.run(), latest.sent(), received);
    }

    /** When the newest beat that came back was sent. Old beats read after a pause do not move it. */
    OptionalLong roundTripStart() {
        return echoed ? OptionalLong.of(echoedSent) : OptionalLong.empty();
    }

    boolean echoedSince(long awake) {
        return echoed && echoedAwake - awake > 0;
    }

    boolean claimsMajority() {
        return latest.hasMajority();
    }

    boolean isUp(long awake) {
        return claimsMajority() && awake - heardAwake < SILENCE_NANOS && echoedSince(awake - DEAFNESS_NANOS);
    }

    /** Whether an idle beat is late, or an echo. That may wait for an idle beat each way, unless the peer is asking. */
    boolean isOverdue(long awake) {
        return awake - heardAwake > OVERDUE_NANOS || !echoedSince(awake - (latest.asks() ? 1 : 2) * OVERDUE_NANOS);
    }

    /** Early enough that, for a peer that has died, this is known everywhere by the time it is down anywhere. */
    boolean isFading(long awake) {
        return awake - heardAwake > FADING_NANOS;
    }

    /** The peer's wall clock minus our monotonic clock. Needs a round trip. */
    Span wallOffset() {
        return bounds().plus(latest.wallOffset());
    }

    /** The same for the majority's time, as the peer knows it. */
    Optional<Span> agreedOffset() {
        OptionalLong agreed = latest.agreedOffset();
        return agreed.isPresent() ? Optional.of(bounds().plus(agreed.getAsLong())) : Optional.empty();
    }

    private Span bounds() {
        return ahead.intersect(aheadBefore);
    }
}
