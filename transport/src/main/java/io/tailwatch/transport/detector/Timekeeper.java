package io.tailwatch.transport.detector;

import static io.tailwatch.transport.detector.DetectorTimes.CLOCK_SLIP;
import static io.tailwatch.transport.detector.DetectorTimes.LEASE;
import static io.tailwatch.transport.detector.DetectorTimes.MILLI;

import io.tailwatch.transport.Liveness;
import io.tailwatch.transport.MajorityTime;
import io.tailwatch.transport.MemberList;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the {@link MajorityClock}, and knows when it cannot be relied on. It runs on this server's monotonic clock, which
 * stops while the machine is suspended, and can drift or leap on a virtual one. When that clock has slipped against the wall
 * clock or against a peer's, the time is in doubt until round trips with a majority have set it again. A leap ahead also
 * looks like a silence of all peers, and one round trip then shows whether the clock has slipped.
 *
 * <p>No flag can guard a reading, since a leap can come between the two. So the time itself leaves out any gap between two
 * steps that is longer than a lease, until round trips with a majority have shown how much of it was real.
 *
 * <p>The questions about the time are for any thread, and all else for the detector's loop.
 */
final class Timekeeper {
    /** The time in Unix nanoseconds at a step, and whether it leaves out a gap. */
    private record Mark(long at, long time, boolean omitsGap) {
        boolean hasGapUntil(long now) {
            return now - at >= LEASE || isAfter(now);
        }

        boolean isAfter(long now) {
            return at - now > CLOCK_SLIP;
        }
    }

    private record Run(int server, long run) {
        static Run of(PeerWatch peer) {
            return new Run(peer.id, peer.echo().run());
        }
    }

    private final LongSupplier nanos;
    private final MajorityClock clock;

    /** Null until the majority's time is known. It must be read before the monotonic clock. */
    private volatile @Nullable Mark mark;

    /** Those that were heard at the last update, if it confirmed the time. */
    private final Set<Run> confirmedAmong = new HashSet<>();

    private volatile boolean alone;
    private volatile long heardAt;
    private long silenceEndedAt;
    private volatile boolean unchecked;

    /** Round trips that began before the last doubt say nothing of the present. */
    private long doubtedAt;

    private volatile boolean doubtful;
    private long sureAt;
    private boolean mustAsk;

    /** When the latest round trip that has ended began. */
    private volatile long checkedFrom;

    /** What this server adds to its monotonic clock to get its wall clock: now, and when the time was last certain. */
    private long wallOffset;

    private volatile long sureWallOffset;

    Timekeeper(LongSupplier nanos, InstantSource wall) {
        this.nanos = nanos;
        clock = new MajorityClock(nanos, wall);
        heardAt = nanos.getAsLong();
        doubtedAt = heardAt;
        sureAt = heardAt;
        checkedFrom = heardAt - 1;
        wallOffset = clock.ownOffset();
        sureWallOffset = wallOffset;
    }

    long nowMillis() {
        Mark last = mark;
        return last == null ? clock.nowMillis() : Math.floorDiv(timeAt(nanos.getAsLong(), last), MILLI);
    }

    /** A cluster of one has no lease to lose in a gap, and only its wall clock to ask. */
    private long timeAt(long now, Mark last) {
        if (!last.hasGapUntil(now)) {
            return last.time + (now - last.at);
        }
        return alone ? now + clock.ownOffset() : last.time;
    }

    /** See {@link MajorityTime#latestMillis}. */
    long latestMillis() {
        long slip = clock.ownOffset() - sureWallOffset;
        return Math.max(nowMillis(), clock.nowMillis() + (slip > CLOCK_SLIP ? slip / MILLI : 0));
    }

    /** Each flag is read after the sign that it stands for, since it is set before that sign is cleared. */
    boolean mayBeAhead() {
        return (!alone && (hasMissedBeats(nanos.getAsLong()) || unchecked)) || isInDoubt();
    }

    boolean isCertain() {
        return mark != null && !clock.isDisputed() && !mayBeAhead();
    }

    boolean isInDoubt() {
        Mark last = mark;
        return (last != null && (last.omitsGap || last.hasGapUntil(nanos.getAsLong())))
                || Math.abs(clock.ownOffset() - sureWallOffset) > CLOCK_SLIP
                || doubtful;
    }

    /** A monotonic clock that has gone back would stretch the lease, and put off the step that could end it. */
    boolean hasGoneBack() {
        Mark last = mark;
        return last != null && last.isAfter(nanos.getAsLong());
    }

    /** See {@link MajorityTime#checkTime}. */
    BooleanSupplier check() {
        long now = nanos.getAsLong();
        return () -> (alone || checkedFrom - now > 0) && !isInDoubt() && !clock.isDisputed();
    }

    /** Whether this server knows the majority's time, or did a moment ago and has had its majority since. */
    boolean isKnown(long now, boolean hadMajority) {
        return mark != null
                && !omitsGap()
                && !clock.isDisputed()
                && (!doubtful || (hadMajority && now - sureAt < LEASE));
    }

    long wallOffset() {
        return wallOffset;
    }

    OptionalLong agreedOffset() {
        return clock.agreedOffset();
    }

    /** A peer with no time of its own would adopt a wrong one, and then seem to confirm it. */
    boolean mayTeach(PeerWatch peer) {
        return !omitsGap() && confirmedAmong.contains(Run.of(peer));
    }

    /** Whether the peer's next beat is awaited, to end a doubt. */
    boolean awaits(PeerWatch peer) {
        return doubtful && !peer.hasAnsweredSince(doubtedAt);
    }

    void hear(PeerWatch peer, long now) {
        if (peer.takeClockSlip()) {
            doubt(now);
        }
        if (hasMissedBeats(now)) {
            unchecked = true;
            silenceEndedAt = now;
            mustAsk = true;
        } else if (unchecked && peer.verdict == Liveness.Verdict.UP && peer.hasAnsweredSince(silenceEndedAt)) {
            unchecked = false;
        }
        // After any doubt that this beat has raised.
        if (peer.verdict == Liveness.Verdict.UP && peer.hasAnsweredSince(checkedFrom)) {
            checkedFrom = peer.roundTripStart();
        }
        heardAt = now;
    }

    /** Says whether all peers must be asked at once. */
    boolean step(long now, boolean hasCountedPeers) {
        alone = !hasCountedPeers;
        Mark last = mark;
        if (last != null) {
            boolean gap = last.hasGapUntil(now);
            if (gap) {
                doubt(last.isAfter(now) ? last.at + 1 : now);
            }
            mark = new Mark(now, timeAt(now, last), gap || last.omitsGap);
        }
        long before = wallOffset;
        wallOffset = clock.ownOffset();
        if (Math.abs(wallOffset - (doubtful ? before : sureWallOffset)) > CLOCK_SLIP) {
            doubt(now);
        }
        sureAt = doubtful ? sureAt : now;
        boolean ask = mustAsk;
        mustAsk = false;
        return ask;
    }

    /** Sets the time, if a majority's clocks are known. Unless it is in doubt, that is needed only now and then. */
    void update(long now, List<PeerWatch> peers, MemberList members, boolean due) {
        if (!due && !doubtful) {
            return;
        }
        List<PeerWatch> heard = new ArrayList<>();
        List<Span> clocks = new ArrayList<>(List.of(new Span(wallOffset, wallOffset)));
        List<Span> agreed = new ArrayList<>();
        for (PeerWatch peer : peers) {
            if (now - peer.inTouchAt(now) < LEASE && peer.hasAnsweredSince(doubtedAt)) {
                heard.add(peer);
                peer.wallOffset().ifPresent(clocks::add);
                if (peer.teaches() || clock.agreedOffset().isPresent()) {
                    peer.agreedOffset().ifPresent(agreed::add);
                }
            }
        }
        if (clocks.size() < members.majority()) {
            return;
        }
        long own = clock.agreedOffset().orElse(wallOffset);
        List<Span> all = MajorityClock.withUnheard(clocks, members.minority());
        clock.update(wallOffset, all, agreed.stream().min(Comparator.comparingLong(span -> span.distanceTo(own))));

        var witnesses = new Witnesses(heard, wallOffset, clock.agreedOffset().orElse(wallOffset), omitsGap());
        // With this server, they are more than may be wrong.
        int needed = MajorityClock.areDecisive(all) ? 0 : Math.max(1, members.minority());
        boolean borneOut = witnesses.possible() >= needed;
        if (!borneOut && witnesses.possible() > 0 && awaitsAnyInTouch(peers, now)) {
            // A wrong clock was among the first to answer.
            return;
        }
        clock.judge(wallOffset, all, borneOut);
        confirmedAmong.clear();
        clock.agreedOffset().ifPresent(offset -> {
            boolean confirmed = witnesses.certain() >= needed;
            if (confirmed) {
                for (PeerWatch peer : heard) {
                    peer.noteRightTime(wallOffset, offset);
                    confirmedAmong.add(Run.of(peer));
                }
            }
            if (confirmed || !omitsGap()) {
                mark = new Mark(now, now + offset, false);
            }
        });
        sureWallOffset = doubtful ? wallOffset : sureWallOffset;
        sureAt = now;
        doubtful = false;
    }

    private boolean awaitsAnyInTouch(List<PeerWatch> peers, long now) {
        return peers.stream().anyMatch(peer -> awaits(peer) && now - peer.inTouchAt(now) < LEASE);
    }

    private boolean omitsGap() {
        Mark last = mark;
        return last != null && last.omitsGap;
    }

    private boolean hasMissedBeats(long now) {
        return now - heardAt > MajorityClock.TOLERANCE_NANOS;
    }

    private void doubt(long now) {
        doubtful = true;
        doubtedAt = now - doubtedAt > 0 ? now : doubtedAt;
        mustAsk = true;
    }
}
