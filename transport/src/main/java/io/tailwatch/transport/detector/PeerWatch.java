package io.tailwatch.transport.detector;

import static io.tailwatch.transport.detector.DetectorTimes.ASKING;
import static io.tailwatch.transport.detector.DetectorTimes.LEASE;
import static io.tailwatch.transport.detector.DetectorTimes.PATIENCE;
import static io.tailwatch.transport.detector.DetectorTimes.SILENCE;

import io.tailwatch.transport.Liveness.Verdict;
import java.util.Optional;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;

/**
 * What is known of one peer. Times are this server's monotonic nanoseconds; "awake" times leave out its own pauses. A
 * peer's silence counts against it only while it is being asked.
 */
final class PeerWatch {
    final int id;
    final Breaks breaks = new Breaks();
    volatile Verdict verdict = Verdict.SUSPECTED;
    volatile boolean ended;
    volatile boolean quiet;
    volatile long awayMillis = Long.MAX_VALUE;
    volatile boolean standsAside;
    volatile OptionalInt bridge = OptionalInt.empty();
    SelfReport report = SelfReport.NONE;
    boolean neighbour;
    volatile String zone = "";

    /** The awake time at which it was last up, if it ever was. */
    long upAwake;

    boolean wasUp;
    /** The awake time at which it was last found lost, having been up. */
    long lostAwake = -DetectorTimes.MEMORY;

    /** The latest that no stall of this server's own has lengthened, without the time that the peer held it. */
    volatile long roundTrip;

    private byte[] reportBytes = {};
    private @Nullable Beat latest;
    private PeerClock clock = new PeerClock(0);

    /** From when the time was last confirmed. It outlasts the peer's run, as its wall clock does. */
    private @Nullable ClockReading whenRight;

    private long received;
    private long newsCount;
    private long membersVersion;
    private boolean echoed;
    private long roundTripStart;
    private long relayedAt;
    private boolean asking;
    private boolean doubted;
    private long accusedAwake = Long.MAX_VALUE;
    private long presentAwake;
    private long askedAwake;
    private long heardAwake;
    private long echoedAwake;
    private long roundTripAwake;

    PeerWatch(int id, long now) {
        this.id = id;
        relayedAt = now - LEASE;
    }

    @SuppressWarnings("ReferenceEquality")
    void takeReport(byte[] announced) {
        if (announced != reportBytes) {
            reportBytes = announced;
            report = announced.length == 0 ? SelfReport.NONE : SelfReport.read(announced);
        }
    }

    boolean isOfRun(long run) {
        return latest != null && latest.run() == run;
    }

    /** Ignores a beat that a newer one has overtaken. Says whether the beat must be answered out of turn. */
    boolean hear(Beat beat, long ownRun, long now, long awake) {
        Beat before = isOfRun(beat.run()) ? latest : null;
        if (before == null) {
            clock = new PeerClock(now);
            echoed = false;
            newsCount = 0;
        } else if (beat.sent() - before.sent() < 0) {
            return false;
        }
        latest = beat;
        membersVersion = beat.membersVersion();
        received = now;
        heardAwake = awake;
        // A restart at either end can leave a gap, which the sender fills if it is not confirmed.
        newsCount = beat.newsAfter() <= newsCount ? Math.max(newsCount, beat.newsCount()) : newsCount;
        if (beat.echo().run() == ownRun && (!echoed || beat.echo().sent() - roundTripStart > 0)) {
            echoed = true;
            roundTripStart = beat.echo().sent();
            roundTripAwake = awake;
            doubted = false;
            answered(awake);
            clock.roundTrip(beat.sent(), beat.echo(), now);
        }
        return beat.hurries() || (beat.asks() && (!asking || before == null || !before.asks()));
    }

    /** Times the round trip that the latest beat ended, unless it began before that, and says whether it did. */
    boolean timeRoundTrip(long listeningSince) {
        if (latest != null
                && echoed
                && latest.echo().sent() == roundTripStart
                && roundTripStart - listeningSince >= 0) {
            roundTrip =
                    received - roundTripStart - (latest.sent() - latest.echo().received());
            return true;
        }
        return false;
    }

    /** See {@link PeerClock#takeSlip}. */
    boolean takeClockSlip() {
        return latest != null && clock.takeSlip(latest.sent(), received);
    }

    long roundTripStart() {
        return roundTripStart;
    }

    /** Whether a round trip that began then or later has ended. */
    boolean hasAnsweredSince(long time) {
        return echoed && roundTripStart - time >= 0;
    }

    /** A reply excuses beats that are queued, but not for ever: it comes on this server's connection, and they on the peer's. */
    void answered(long awake) {
        if (!asking || awake - Math.max(askedAwake, roundTripAwake) < PATIENCE) {
            heardAwake = awake;
            echoedAwake = awake;
        }
    }

    /** Has it asked until it echoes a beat. */
    void doubt() {
        doubted = true;
    }

    /** Decides whether it is asked at every turn, and says whether that has just begun. */
    boolean review(boolean accused, long now, long awake) {
        boolean before = asking;
        boolean overdue = now - inTouchAt(now) > LEASE - 2 * ASKING;
        asking = neighbour || accused || doubted || overdue || verdict != Verdict.UP;
        accusedAwake = accused ? Math.min(accusedAwake, awake) : Long.MAX_VALUE;
        if (asking && !before) {
            askedAwake = awake;
        }
        return asking && !before;
    }

    boolean isAsked() {
        return asking;
    }

    /** Early enough that the others have asked too by the time that it is silent. */
    boolean isFading(long awake) {
        return silence(awake) > report.allowedSilence() - ASKING;
    }

    /** An echo waits for a beat in each direction, so one that is heard but does not hear gets longer. */
    boolean isSilent(long awake) {
        long allowed = report.allowedSilence();
        return !echoed || silence(awake) >= allowed || deafness(awake) >= allowed + SILENCE;
    }

    /** Whether it stands aside by its own word, and still answers. */
    boolean answersFromAside(long awake) {
        return report.aside().get(id) && !ended && !isSilent(awake);
    }

    /** For how long it has not answered although asked, whatever silence it has asked to be excused. */
    long unansweredFor(long awake) {
        return asking ? awake - Math.max(heardAwake, Math.min(askedAwake, accusedAwake - (SILENCE - ASKING))) : 0;
    }

    /** Once it has been judged. */
    void timeAbsence(long awake) {
        presentAwake = verdict == Verdict.UP && !quiet ? awake : presentAwake;
        awayMillis = wasUp ? (awake - presentAwake) / DetectorTimes.MILLI : Long.MAX_VALUE;
    }

    /** Longer than a lost packet stalls a connection for. */
    boolean isCutOff(long awake) {
        return deafness(awake) > LEASE + report.allowedSilence() - SILENCE;
    }

    /** An accuser has already waited for all but the last of the allowed silence. */
    private long silence(long awake) {
        long since = Math.min(askedAwake, accusedAwake - (report.allowedSilence() - ASKING));
        return asking ? awake - Math.max(heardAwake, since) : 0;
    }

    private long deafness(long awake) {
        return asking ? awake - Math.max(echoedAwake, askedAwake) : 0;
    }

    /** When it was last known to be in touch with this server: directly or, while it is up, by way of others. */
    long inTouchAt(long now) {
        long direct = echoed ? roundTripStart : now - LEASE;
        return verdict == Verdict.UP && relayedAt - direct > 0 ? relayedAt : direct;
    }

    /** That peer's word that this one was in touch at a time on its clock. Old beats read after a pause give old times. */
    void relayed(PeerWatch by, long itsTime) {
        if (by.clock.isKnown()) {
            long at =
                    by.roundTripStart + Math.min(0, itsTime - by.clock.bounds().high() - by.roundTripStart);
            relayedAt = at - relayedAt > 0 ? at : relayedAt;
        }
    }

    Beat.Echo echo() {
        return latest == null ? Beat.Echo.NONE : new Beat.Echo(latest.run(), latest.sent(), received, newsCount);
    }

    long confirmedNews(long ownRun) {
        return latest != null && latest.echo().run() == ownRun ? latest.echo().newsCount() : 0;
    }

    /** One that is not up may be back with an empty disk, and then answers nobody that it does not know. */
    boolean hasMembers(long version) {
        return version == 0 || (verdict == Verdict.UP && membersVersion >= version);
    }

    /** Until its next beat. */
    void forgetMembers() {
        membersVersion = 0;
        doubt();
    }

    /** The peer's wall clock minus our monotonic clock. */
    Optional<Span> wallOffset() {
        return latest != null && clock.isKnown()
                ? Optional.of(clock.bounds().plus(latest.wallOffset()))
                : Optional.empty();
    }

    void noteRightTime(long ownWall, long agreed) {
        wallOffset().ifPresent(wall -> whenRight = new ClockReading(wall, ownWall, agreed));
    }

    /** Whether its wall clock stands to these offsets as it did when the time was last right. */
    boolean hasKeptPaceWith(long ownWall, long agreed) {
        ClockReading earlier = whenRight;
        return earlier != null
                && wallOffset()
                        .filter(wall -> new ClockReading(wall, ownWall, agreed).keptPaceWith(earlier))
                        .isPresent();
    }

    boolean teaches() {
        return latest != null && latest.teaches();
    }

    boolean keepsTime() {
        return latest != null && latest.agreedOffset().isPresent();
    }

    /** Like {@link #wallOffset}, for the majority's time as the peer knows it. */
    Optional<Span> agreedOffset() {
        return latest != null && clock.isKnown() && latest.agreedOffset().isPresent()
                ? Optional.of(clock.bounds().plus(latest.agreedOffset().getAsLong()))
                : Optional.empty();
    }
}
