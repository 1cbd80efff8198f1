package io.tailwatch.consensus.ratis;

import io.tailwatch.transport.Liveness;
import java.util.List;

/**
 * A follower that has suspected its leader sees the election through. One that has only stalled may wake between the choice of a successor and
 * the vote. Its entries would then make the election fail, and the failed election would still depose it. Thread-safe.
 */
final class Resolve {
    /** Enough for an election on busy servers. It is not renewed, since a leader that stands aside may be needed to pass on its log. */
    static final int MILLIS = 250;

    private final Liveness liveness;
    private long term = -1;
    private long since;

    Resolve(Liveness liveness) {
        this.liveness = liveness;
    }

    synchronized void review(int leader, long leaderTerm, List<Integer> voters, long now) {
        if (liveness.isUp(leader)) {
            term = holdsAgainst(leaderTerm, now) ? term : -1;
        } else {
            against(leader, leaderTerm, voters, now);
        }
    }

    /** Only where the other voters are enough to elect one of themselves. */
    synchronized void against(int leader, long leaderTerm, List<Integer> voters, long now) {
        if (term != leaderTerm
                && voters.stream()
                                .filter(voter -> voter != leader && liveness.isUp(voter))
                                .count()
                        > voters.size() / 2) {
            term = leaderTerm;
            since = now;
        }
    }

    synchronized boolean holdsAgainst(long leaderTerm, long now) {
        return leaderTerm == term && now - since < MILLIS;
    }
}
