package io.tailwatch.transport.detector;

import static io.tailwatch.transport.detector.DetectorTimes.ASKING;
import static io.tailwatch.transport.detector.DetectorTimes.LEASE;
import static io.tailwatch.transport.detector.DetectorTimes.MEMORY;
import static io.tailwatch.transport.detector.DetectorTimes.PATIENCE;
import static io.tailwatch.transport.detector.DetectorTimes.SILENCE;

import io.tailwatch.transport.Liveness.Verdict;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Every transition between {@link Verdict}s, and the one that a server passes on itself. Times are awake times. */
final class Verdicts {
    /** Far longer than it takes everyone to notice a crash. */
    private static final long GIVING_WAY = 2 * LEASE;

    /** Where cuts overlap, each of two ends may count itself the larger. After this long the ids alone decide. */
    private static final long TANGLED = 3 * GIVING_WAY;

    private final int self;
    private final NoteLinks links;
    private int plannedLosses = 1;
    private long troubleAwake = -MEMORY;
    private long wholeAwake;
    private long lowestAwake;
    private boolean aside;

    Verdicts(int self, NoteLinks links) {
        this.self = self;
        this.links = links;
    }

    /** The cluster admits only as much as it can hold without so many servers. */
    void planFor(int losses) {
        plannedLosses = losses;
    }

    /** This server has stalled, which is a sign of overload too. */
    void stalled(long awake) {
        troubleAwake = awake;
    }

    Verdict next(PeerWatch peer, List<PeerWatch> peers, boolean hasMajority, long awake) {
        peer.ended = links.refuses(peer.id);
        boolean detoured = peer.verdict == Verdict.UP && peer.isFading(awake) && links.tryDetour(peer.id);
        if (peer.isCutOff(awake)) {
            links.redial(peer.id);
            detoured = false;
        }
        if (peer.ended) {
            // Overload never closes a port.
            return Verdict.LOST;
        }
        // One that was lost with its zone may still be within the silence that it had asked for.
        boolean back = peer.verdict != Verdict.LOST || peer.unansweredFor(awake) < ASKING;
        if (peer.report.hasMajority() && (detoured || (back && !peer.isSilent(awake)))) {
            peer.upAwake = awake;
            peer.wasUp = true;
            return Verdict.UP;
        }
        if (peer.verdict == Verdict.LOST) {
            return Verdict.LOST;
        }
        if (!hasMajority) {
            peer.upAwake = awake;
            peer.wasUp = false;
            return Verdict.SUSPECTED;
        }
        if (peer.wasUp && !isPlanned(peer, peers, other -> other.wasUp && other.verdict == Verdict.SUSPECTED)) {
            troubleAwake = awake;
        }
        if (awake - peer.upAwake > PATIENCE || seemsDead(peer, peers, awake)) {
            peer.lostAwake = peer.wasUp ? awake : peer.lostAwake;
            return Verdict.LOST;
        }
        return Verdict.SUSPECTED;
    }

    /**
     * A strained server, or more silent ones within a short time than the cluster plans for, are more likely overloaded than dead, and heaping
     * their work on the rest would silence those too. One that nobody else misses is more likely behind a stalled link.
     */
    private boolean seemsDead(PeerWatch peer, List<PeerWatch> peers, long awake) {
        return peer.wasUp
                && peer.report.allowedSilence() < 2 * SILENCE
                && awake - Math.max(troubleAwake, peer.lostAwake) >= MEMORY
                && isPlanned(
                        peer,
                        peers,
                        other -> awake - other.lostAwake < MEMORY
                                || (other.verdict != Verdict.LOST && other.isFading(awake)))
                && peers.stream()
                        .anyMatch(other -> other.verdict == Verdict.UP
                                && other.report.missed().get(peer.id));
    }

    /** Whether the cluster can do without the peer and all those others. */
    private boolean isPlanned(PeerWatch peer, List<PeerWatch> peers, Predicate<PeerWatch> isMissing) {
        return peers.stream()
                        .filter(other -> other.id != peer.id)
                        .filter(isMissing)
                        .count()
                < plannedLosses;
    }

    /**
     * Every server needs every other for each tick. So of two sets that cannot reach each other while both have a majority, one gives
     * way: the smaller, or else the one without the lowest id. The others then miss its servers too, and the
     * set that stays has nothing to give way to. A server returns only once it reaches all who serve.
     */
    boolean mustStandAside(List<PeerWatch> peers, long awake) {
        if (areAllUp(peers)) {
            wholeAwake = awake;
            lowestAwake = awake;
            aside = false;
            return false;
        }
        // Two majorities share a server, which vouches for the far end: only a server with a majority counts as up.
        List<PeerWatch> farEnd = peers.stream()
                .filter(peer ->
                        peer.verdict != Verdict.UP && peers.stream().anyMatch(other -> vouches(other, peer, awake)))
                .toList();
        // Those that have given way still count for their end, or one bad host would beat the others one at a time.
        IntSummaryStatistics far = peers.stream()
                .filter(peer -> farEnd.contains(peer) || (peer.standsAside && peer.bridge.isPresent()))
                .mapToInt(peer -> peer.id)
                .summaryStatistics();
        if (farEnd.stream().noneMatch(peer -> givesWay(nearEnd(peer, peers, awake), far))) {
            wholeAwake = awake;
        }
        boolean lowest = farEnd.stream().allMatch(peer -> peer.id > self);
        lowestAwake = lowest ? awake : lowestAwake;
        // The far end may be cut within itself too. All ends would then go together, and return together.
        long wait = GIVING_WAY + (lowest && far.getCount() > 1 ? LEASE / 2 : 0);
        aside = !farEnd.isEmpty() && (aside || awake - wholeAwake > wait || awake - lowestAwake > TANGLED);
        return aside;
    }

    private static boolean areAllUp(List<PeerWatch> peers) {
        for (PeerWatch peer : peers) {
            if (peer.verdict != Verdict.UP) {
                return false;
            }
        }
        return true;
    }

    private static boolean vouches(PeerWatch witness, PeerWatch peer, long awake) {
        return witness.id != peer.id
                && isHeard(witness, awake)
                && !witness.report.missed().get(peer.id);
    }

    private static boolean isHeard(PeerWatch peer, long awake) {
        return peer.verdict == Verdict.UP || peer.answersFromAside(awake);
    }

    /** This server's own end is all who miss that peer. */
    private IntSummaryStatistics nearEnd(PeerWatch unreached, List<PeerWatch> peers, long awake) {
        IntStream missers = peers.stream()
                .filter(other -> isHeard(other, awake) && other.report.missed().get(unreached.id))
                .mapToInt(other -> other.id);
        return IntStream.concat(IntStream.of(self), missers).summaryStatistics();
    }

    private static boolean givesWay(IntSummaryStatistics near, IntSummaryStatistics far) {
        return near.getCount() < far.getCount() || (near.getCount() == far.getCount() && near.getMin() > far.getMin());
    }
}
