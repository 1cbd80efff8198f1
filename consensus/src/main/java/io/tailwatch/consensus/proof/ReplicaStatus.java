package io.tailwatch.consensus.proof;

import io.tailwatch.consensus.LogPlace;
import java.util.List;

/**
 * What a server tells of its replica of a group.
 *
 * @param voterSets the voters, and during a change those before it too; empty if it has no replica
 * @param fenced it takes part in its group
 * @param caughtUp its log has reached its fence, and so holds all that it has acknowledged
 * @param settledLeader it leads the group, and its voters are committed
 * @param missesLeader it has no leader that it means to keep, and could vote for another now
 * @param delay why it would be long in beginning to lead
 */
public record ReplicaStatus(
        Doubt doubt,
        long term,
        long lastTerm,
        long lastIndex,
        List<List<Integer>> voterSets,
        long votersIndex,
        boolean fenced,
        boolean caughtUp,
        boolean settledLeader,
        boolean missesLeader,
        Delay delay,
        List<UnprovenRestart> restarts) {
    /** From the shortest to the longest. */
    public enum Delay {
        NONE,
        JUST_STARTED,
        /** It has many committed entries yet to apply. */
        REPLAYING;

        public static Delay of(boolean justStarted, boolean replaying) {
            return replaying ? REPLAYING : justStarted ? JUST_STARTED : NONE;
        }
    }

    public static final ReplicaStatus ABSENT =
            new ReplicaStatus(Doubt.LOST, 0, 0, 0, List.of(), 0, false, false, false, false, Delay.NONE, List.of());

    List<Integer> voters() {
        return voterSets.stream().flatMap(List::stream).distinct().sorted().toList();
    }

    public LogPlace last() {
        return new LogPlace(lastTerm, lastIndex);
    }
}
