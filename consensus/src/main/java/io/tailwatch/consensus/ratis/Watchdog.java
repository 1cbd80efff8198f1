package io.tailwatch.consensus.ratis;

import java.io.IOException;
import org.apache.ratis.server.DivisionInfo;

/**
 * Finds a replica that stands still, by its state and not by the cause. Ratis can be left a candidate with no election,
 * or a leader whose handover never ends, and only opening the replica again cures those. On the group's thread.
 */
final class Watchdog {
    /** It says nothing against the replica's files. */
    static final class StuckException extends IOException {
        StuckException(String message) {
            super(message);
        }
    }

    /** Each round of an election takes 1.5 s at most, and a handover 0.3 s. */
    private static final int STUCK_MILLIS = 3_000;

    private static final int STALLED_MILLIS = 5_000;

    /** Time in which this process did not run says nothing of the replica. */
    private static final int LONGEST_STEP_MILLIS = 400;

    private long reviewedAt = LocalServer.millis();
    private long votesAsked;
    private long committed;
    private long candidateMillis;
    private long handoverMillis;
    private volatile long uncommittedMillis;

    void review(Replica replica, long votesAskedNow) throws IOException {
        long now = LocalServer.millis();
        long step = Math.min(now - reviewedAt, LONGEST_STEP_MILLIS);
        reviewedAt = now;
        DivisionInfo info = replica.info();
        candidateMillis = info.isCandidate() && votesAskedNow == votesAsked ? candidateMillis + step : 0;
        votesAsked = votesAskedNow;
        handoverMillis = RatisInternals.isHandingOver(replica.division()) ? handoverMillis + step : 0;
        long committedNow = replica.log().getLastCommittedIndex();
        boolean waiting = info.isLeader() && committedNow < replica.last().getIndex();
        uncommittedMillis = waiting && committedNow == committed ? uncommittedMillis + step : 0;
        committed = committedNow;
        if (candidateMillis >= STUCK_MILLIS) {
            replica.machine().fail(new StuckException("its election has ended without a result"));
        } else if (handoverMillis >= STUCK_MILLIS) {
            replica.machine().fail(new StuckException("a handover of its lead did not end"));
        }
    }

    /** Whether it leads, and has long been unable to commit. From any thread. */
    boolean isStalled() {
        return uncommittedMillis >= STALLED_MILLIS;
    }
}
