package io.tailwatch.consensus.proof;

import io.tailwatch.consensus.LogPlace;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * A bound on all that a replica can have promised before it started: it acknowledged no entry past {@code last}, and
 * voted in no term past {@code term}. A replica that honours the fence breaks no promise, whatever its disk forgot.
 */
public record Fence(long term, LogPlace last) {
    /**
     * The fence that these replicas' statuses give, if they give one.
     *
     * <p>The voters are those of the longest log: had a later set been committed, a majority of this one would hold it.
     * During a change each set counts apart, since the old alone committed what came before and the new alone commits
     * what follows. A disk with no witness may be from before other voters came, so every server must show that it
     * holds no later log.
     */
    static Optional<Fence> from(int self, List<Integer> members, Map<Integer, ReplicaStatus> statuses) {
        ReplicaStatus newest = newest(statuses.values());
        List<Integer> alone = List.of(self);
        boolean sole = newest.voters().equals(alone);
        boolean unwitnessed = sole || restsOnOneOfTwo(newest.voters(), statuses);
        if (newest.voters().isEmpty() || (unwitnessed && !statuses.keySet().containsAll(members))) {
            return Optional.empty();
        }
        // A log that has the change away from a sole voter has all that it committed.
        boolean proven = newest.voterSets().stream()
                .filter(voters -> sole || !voters.equals(alone))
                .allMatch(voters -> new Witnesses(self, voters, statuses).prove());
        long term =
                statuses.values().stream().mapToLong(ReplicaStatus::term).max().orElseThrow();
        return proven ? Optional.of(new Fence(term, newest.last())) : Optional.empty();
    }

    /** One has no files, and the other has restarted. */
    private static boolean restsOnOneOfTwo(List<Integer> voters, Map<Integer, ReplicaStatus> statuses) {
        List<ReplicaStatus> told = voters.stream()
                .map(voter -> statuses.getOrDefault(voter, ReplicaStatus.ABSENT))
                .toList();
        return told.size() == 2
                && told.stream().noneMatch(ReplicaStatus::fenced)
                && told.stream().anyMatch(status -> status.doubt() == Doubt.LOST);
    }

    /** What one set of voters has answered. */
    private record Witnesses(int self, List<Integer> voters, Map<Integer, ReplicaStatus> statuses) {
        /**
         * Any (n + 1)/2 of n voters include one of every majority. This replica's own word counts only when all have
         * answered. So does that of a copy or a torn log, as after a move or a power cut, unless some copy is outdated.
         */
        boolean prove() {
            int enough = (voters.size() + 1) / 2;
            if (!statuses.keySet().containsAll(voters)) {
                return count(voter -> voter != self && doubtOf(voter) == Doubt.NONE) >= enough;
            }
            Doubt worst = count(voter -> doubtOf(voter) == Doubt.OLD_COPY) == 0 ? Doubt.UNPROVEN : Doubt.NONE;
            return count(voter -> doubtOf(voter).compareTo(worst) <= 0) >= enough;
        }

        private long count(Predicate<Integer> test) {
            return voters.stream().filter(test).count();
        }

        private Doubt doubtOf(int voter) {
            return statuses.getOrDefault(voter, ReplicaStatus.ABSENT).doubt();
        }
    }

    Fence leapt(long heardTerm, long nowMillis) {
        return new Fence(UnprovenRestart.leap(Math.max(term, heardTerm), nowMillis), last);
    }

    public static ReplicaStatus newest(Collection<ReplicaStatus> statuses) {
        return Collections.max(statuses, Comparator.comparing(ReplicaStatus::last));
    }

    public boolean reachedBy(LogPlace lastEntry) {
        return lastEntry.compareTo(last) >= 0;
    }

    public boolean admitsLeader(long leaderTerm) {
        return leaderTerm >= term;
    }

    /** A pre-vote promises nothing, and carries the term before the one that the candidate will ask for. */
    public boolean admitsCandidate(long candidateTerm, LogPlace candidateLast, boolean preVote) {
        return reachedBy(candidateLast) && (preVote || candidateTerm > term);
    }
}
