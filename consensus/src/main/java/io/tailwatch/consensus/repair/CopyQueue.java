package io.tailwatch.consensus.repair;

import io.tailwatch.consensus.placement.LeaderDirectory;
import io.tailwatch.consensus.placement.TargetPlacement;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Which shards may copy a replica now. A server sends one copy and takes one at a time, so a disk that has room for one more
 * never gets two. Leaders announce the copies that they want, and each works out the same order from those. Thread-safe.
 */
public final class CopyQueue {
    /** One that a leader waits to begin, or has begun. */
    record Copy(int group, int sender, List<Integer> receivers, List<Integer> voters, boolean hasBegun) {}

    private final LeaderDirectory directory;
    private final TargetPlacement placement;
    private final Duration notice;

    /** Leaders hear of each other's wishes within {@code notice}. */
    public CopyQueue(LeaderDirectory directory, TargetPlacement placement, Duration notice) {
        this.directory = directory;
        this.placement = placement;
        this.notice = notice;
    }

    boolean mayBegin(Copy own, long waitedMillis) {
        return waitedMillis >= notice.toMillis() && hasTurn(own);
    }

    /** One that has begun loses its turn only to a shard at more risk, or to one that began unheard. */
    boolean hasTurn(Copy own) {
        Stream<Copy> others = directory.claims().stream()
                .filter(claim ->
                        claim.group() != own.group && !claim.copyingTo().isEmpty())
                .map(claim -> new Copy(
                        claim.group(),
                        claim.leader(),
                        claim.copyingTo(),
                        claim.voters(),
                        !claim.joining().isEmpty()));
        Set<Integer> senders = new HashSet<>();
        Set<Integer> receivers = new HashSet<>();
        for (Copy copy : Stream.concat(Stream.of(own), others).sorted(order()).toList()) {
            boolean isFree = !senders.contains(copy.sender) && Collections.disjoint(receivers, copy.receivers);
            if (copy.group == own.group) {
                return isFree;
            }
            if (isFree) {
                senders.add(copy.sender);
                receivers.addAll(copy.receivers);
            }
        }
        throw new AssertionError(own);
    }

    /** A voter that is only behind still counts, or a slow moment would end a long copy. */
    private Comparator<Copy> order() {
        return Comparator.<Copy, Boolean>comparing(copy -> directory.kept().isSucceeded(copy.group))
                .thenComparingLong(copy -> copy.voters.stream()
                        .filter(voter -> !placement.isDead(voter))
                        .count())
                .thenComparing(copy -> !copy.hasBegun)
                .thenComparingInt(Copy::group);
    }
}
