package io.tailwatch.consensus.proof;

import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Only an open replica purges its log, so one that stays closed would keep its positions for ever. This decides when the log
 * can go instead. The time says only when to look: what makes it safe is that the group has gone on without it.
 */
final class ClosedLog {
    /** @param fence bounds all that the replica acknowledged before it closed */
    private record Bound(Fence fence, long foundAt) {}

    private final int self;
    private final long keptMillis;
    private @Nullable Bound bound;

    ClosedLog(int self, long keptMillis) {
        this.self = self;
        this.keptMillis = keptMillis;
    }

    /** The replica has been open, and may have promised more. */
    void forget() {
        bound = null;
    }

    /** Takes each survey of the closed replica. Gives the fence that stands in for its log, if that is to go now. */
    Optional<Fence> review(Optional<Fence> proven, Map<Integer, ReplicaStatus> statuses, long now) {
        if (bound == null) {
            bound = proven.map(fence -> new Bound(fence, now)).orElse(null);
            return Optional.empty();
        }
        Fence fence = bound.fence;
        if (now - bound.foundAt < keptMillis || !goesOnPast(fence, statuses)) {
            return Optional.empty();
        }
        forget();
        return Optional.of(fence);
    }

    private boolean goesOnPast(Fence fence, Map<Integer, ReplicaStatus> statuses) {
        return statuses.values().stream()
                .filter(ReplicaStatus::settledLeader)
                .map(ReplicaStatus::voters)
                .anyMatch(voters -> voters.stream()
                                .filter(voter -> voter != self)
                                .map(voter -> statuses.getOrDefault(voter, ReplicaStatus.ABSENT))
                                .filter(other -> other.doubt() == Doubt.NONE
                                        && !other.slow()
                                        && other.last().compareTo(fence.last()) > 0)
                                .count()
                        > voters.size() / 2);
    }
}
