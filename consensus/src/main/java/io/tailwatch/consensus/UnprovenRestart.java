package io.tailwatch.consensus;

import org.apache.ratis.server.protocol.TermIndex;

/**
 * A place where a group resumed without proof that its log was whole, or on the word of restarted replicas only, which
 * may all be from one past moment: the first entry of a term that leapt. The leap
 * keeps clear of any term that a disk has forgotten, in which two logs could differ unnoticed. Those may have leapt too,
 * so it goes by the time. From the top, such a term holds Unix milliseconds, one bit for {@link #followsExpiry}, one for
 * {@link #wasVouchedFor}, and room for the elections that follow.
 */
record UnprovenRestart(long term, long index) {
    /** Releases up to 0.3.0 leapt by just this. */
    static final int LEAST_LEAP = 1_000;

    private static final int ELECTION_BITS = 19;
    private static final long VOUCHED_FOR = 1L << (ELECTION_BITS - 1);

    static long leapVouchedFor(long highestKnownTerm, long nowMillis) {
        return leap(highestKnownTerm, nowMillis, false) | VOUCHED_FOR;
    }

    static long leap(long highestKnownTerm, long nowMillis, boolean followsExpiry) {
        long millis = Math.max(nowMillis, earliestLeapMillis(highestKnownTerm));
        return (2 * millis + (followsExpiry ? 1 : 0)) << ELECTION_BITS;
    }

    static long earliestLeapMillis(long highestKnownTerm) {
        return millisOf(highestKnownTerm) + 2;
    }

    /** When the group last leapt, as of that term, or 0. */
    static long millisOf(long term) {
        return term >> (ELECTION_BITS + 1);
    }

    /** The group waited until all that it may have forgotten had expired, so nothing is lost that it would still keep. */
    boolean followsExpiry() {
        return millisOf(term) > 0 && (term >> ELECTION_BITS) % 2 == 1;
    }

    /** As after a power cut. Nothing was given up knowingly. */
    boolean wasVouchedFor() {
        return millisOf(term) > 0 && (term & VOUCHED_FOR) != 0;
    }

    /** By a restore of copies, or an accepted loss. */
    boolean wasChosen() {
        return !followsExpiry() && !wasVouchedFor();
    }

    /** Terms never fall along a log, so no later term can begin at or before a committed entry. */
    boolean undid(TermIndex committed) {
        return committed.getIndex() > 0 && term > committed.getTerm() && index <= committed.getIndex();
    }
}
