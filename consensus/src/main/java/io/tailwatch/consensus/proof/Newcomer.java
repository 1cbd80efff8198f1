package io.tailwatch.consensus.proof;

import java.util.Collection;

/**
 * A replica that has just started has its log to apply and cold code, and would be long in beginning to lead. So for a while
 * it leaves elections to those that were running. It is given the time, and any thread may ask.
 */
final class Newcomer {
    /** Two of Ratis's longest election timeouts. */
    private static final int DEFERS_MILLIS = 3_000;

    private volatile long defersUntil = Long.MIN_VALUE;

    /** As it gets a fence. It defers only to a replica that runs well, and has a log that this one could vote for. */
    void arrive(ReplicaStatus own, Collection<ReplicaStatus> all, long now) {
        if (!own.fenced()
                && all.stream()
                        .anyMatch(other -> other.caughtUp()
                                && other.delay() == ReplicaStatus.Delay.NONE
                                && other.last().compareTo(own.last()) >= 0)) {
            defersUntil = now + DEFERS_MILLIS;
        }
    }

    boolean defers(long now) {
        return now < defersUntil;
    }
}
