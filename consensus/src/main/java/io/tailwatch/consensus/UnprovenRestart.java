package io.tailwatch.consensus;

import org.apache.ratis.server.protocol.TermIndex;

/**
 * A place where a group resumed without proof that its log was whole: the first entry of a term that leapt. The leap
 * keeps clear of any term that a rolled-back disk has forgotten, in which two logs could differ unnoticed.
 */
record UnprovenRestart(long term, long index) {
    static final int TERM_LEAP = 1_000;

    /** Terms never fall along a log, so no later term can begin at or before a committed entry. */
    boolean undid(TermIndex committed) {
        return committed.getIndex() > 0 && term > committed.getTerm() && index <= committed.getIndex();
    }
}
