package io.tailwatch.consensus;

import org.apache.ratis.server.protocol.TermIndex;

/**
 * A place where a group resumed without proof that its log was whole: the first entry of a term that leapt. The leap
 * keeps clear of any term that a disk has forgotten, in which two logs could differ unnoticed. Those may have leapt too,
 * so it goes by the time. From the top, such a term holds Unix milliseconds, one bit for {@link #followsExpiry}, and room
 * for the elections that follow.
 */
record UnprovenRestart(long term, long index) {
    /** Releases up to 0.3.0 leapt by just this. */
    static final int LEAST_LEAP = 1_000;

    private static final int ELECTION_BITS = 19;

    static long leap(long highestKnownTerm, long nowMillis, boolean followsExpiry) {
        long millis = Math.max(nowMillis, millisOf(highestKnownTerm) + 2);
        return (2 * millis + (followsExpiry ? 1 : 0)) << ELECTION_BITS;
    }

    /** When the group last leapt, as of that term, or 0. */
    static long millisOf(long term) {
        return term >> (ELECTION_BITS + 1);
    }

    /** The group waited until all that it may have forgotten had expired, so nothing is lost that it would still keep. */
    boolean followsExpiry() {
        return millisOf(term) > 0 && (term >> ELECTION_BITS) % 2 == 1;
    }

    /** Terms never fall along a log, so no later term can begin at or before a committed entry. */
    boolean undid(TermIndex committed) {
        return committed.getIndex() > 0 && term > committed.getTerm() && index <= committed.getIndex();
    }
}
