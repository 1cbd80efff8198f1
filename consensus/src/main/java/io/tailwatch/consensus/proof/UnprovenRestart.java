package io.tailwatch.consensus.proof;

import io.tailwatch.consensus.LogPlace;

/**
 * A place where a group resumed on the word of restarted replicas only, which may all be from one past moment: the first
 * entry of a term that was bumped. The bump keeps clear of any term that the disks have forgotten, in which two logs could
 * differ unnoticed. Those may have been bumped too, so it goes by the time. From the top, such a term holds Unix milliseconds
 * and room for the elections that follow.
 */
public record UnprovenRestart(long term, long index) {
    /** Releases up to 0.3.0 bumped the term by just this. */
    public static final int LEAST_BUMP = 1_000;

    private static final int ELECTION_BITS = 20;

    public static long bump(long highestKnownTerm, long nowMillis) {
        return Math.max(nowMillis, millisOf(highestKnownTerm) + 2) << ELECTION_BITS;
    }

    /** When the group last bumped its term, as of that term, or 0. */
    public static long millisOf(long term) {
        return term >> ELECTION_BITS;
    }

    /** Terms never fall along a log, so no later term can begin at or before a committed entry. */
    public boolean undid(LogPlace committed) {
        return committed.index() > 0 && term > committed.term() && index <= committed.index();
    }
}
