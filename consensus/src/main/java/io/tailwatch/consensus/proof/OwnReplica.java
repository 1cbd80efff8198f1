package io.tailwatch.consensus.proof;

import io.tailwatch.consensus.LogPlace;
import java.util.List;
import java.util.Optional;

/** What a {@link Proof} may read of this server's replica. */
public interface OwnReplica {
    boolean isOpen();

    /** It has no files. */
    boolean isEmpty();

    /** Its files keep failing on a disk that works. */
    boolean isDamaged();

    boolean hasFence();

    /** The last entry that its disk knows to be committed. */
    LogPlace committed();

    /** Where the newest change of voters stood in its log. If it has never been open, that may be anywhere. */
    long votersIndex();

    /** Empty while its files are being opened. */
    Optional<ReplicaStatus> status();

    /** Whether its log has reached its fence. This and the rest are asked only while it is open. */
    boolean caughtUp();

    boolean isLeader();

    /** Since it last heard from a leader, or gave a vote. */
    long silentMillis();

    long term();

    List<Integer> voters();
}
