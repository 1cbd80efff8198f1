package io.tailwatch.consensus;

import java.util.List;
import java.util.Map;

/**
 * Compares the replicas that take part in a group with a starting one. Terms leap by the clock, so a history that a restore
 * has given up can have the later term.
 *
 * @param committedTerm of an entry that the starting replica has seen committed
 */
record WorkingReplicas(Map<Integer, ReplicaStatus> statuses, long committedTerm) {
    /** One alone may just have been cut off. */
    boolean includeOneBehind() {
        return statuses.values().stream().anyMatch(this::isBehind);
    }

    /**
     * In one history every majority has a voter that took part in the committed term's election, or knows of later voters. So a
     * majority that works in earlier terms has another history. It stays, unless the starting replica's own is at work too.
     */
    boolean haveAnotherHistory() {
        List<ReplicaStatus> working =
                statuses.values().stream().filter(ReplicaStatus::fenced).toList();
        if (working.isEmpty() || !working.stream().allMatch(this::isBehind)) {
            return false;
        }
        return Fence.newest(working).voterSets().stream()
                .allMatch(
                        voters -> voters.stream().filter(this::isWholeAndBehind).count() > voters.size() / 2);
    }

    private boolean isWholeAndBehind(int voter) {
        ReplicaStatus status = statuses.getOrDefault(voter, ReplicaStatus.ABSENT);
        return isBehind(status) && status.doubt() == Doubt.NONE;
    }

    private boolean isBehind(ReplicaStatus status) {
        return status.fenced() && status.term() < committedTerm;
    }
}
