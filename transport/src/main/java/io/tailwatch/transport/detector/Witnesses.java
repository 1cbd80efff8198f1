package io.tailwatch.transport.detector;

import static io.tailwatch.transport.detector.MajorityClock.DISPUTED_NANOS;
import static io.tailwatch.transport.detector.MajorityClock.TOLERANCE_NANOS;

import java.util.List;
import java.util.function.Predicate;

/**
 * Counts the peers that bear this server's time out. One that has restarted keeps no time, but its wall clock, even a wrong
 * one, has measured how much has passed.
 *
 * @param afterGap whether the time may have leapt, perhaps just as far as a peer's wall clock has stepped
 */
record Witnesses(List<PeerWatch> heard, long ownWall, long offset, boolean afterGap) {
    /** A slow round trip disputes nothing. */
    long possible() {
        return count(wall -> wall.distanceTo(offset) <= TOLERANCE_NANOS);
    }

    long certain() {
        return count(wall -> offset - wall.low() <= TOLERANCE_NANOS && wall.high() - offset <= TOLERANCE_NANOS);
    }

    private long count(Predicate<Span> showsThisTime) {
        return heard.stream().filter(peer -> bearsOut(peer, showsThisTime)).count();
    }

    private boolean bearsOut(PeerWatch peer, Predicate<Span> showsThisTime) {
        if (peer.keepsTime()) {
            return peer.agreedOffset()
                    .filter(time -> time.distanceTo(offset) <= DISPUTED_NANOS)
                    .isPresent();
        }
        return peer.hasKeptPaceWith(ownWall, offset)
                || (!afterGap && peer.wallOffset().filter(showsThisTime).isPresent());
    }
}
