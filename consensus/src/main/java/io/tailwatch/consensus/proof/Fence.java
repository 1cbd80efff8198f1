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
     * what follows. A dropped voter has no files, so with one disk that was rolled back it can hide later voters. Unless
     * the answers would do without that disk, every server must show that it holds no later log.
     */
    static Optional<Fence> from(int self, List<Integer> members, Map<Integer, ReplicaStatus> statuses) {
        ReplicaStatus newest = newest(statuses.values());
        List<Integer> alone = List.of(self);
        boolean sole = newest.voters().equals(alone);
        boolean allServers = statuses.keySet().containsAll(members);
        if (newest.voters().isEmpty() || (sole && !allServers)) {
            return Optional.empty();
        }
        // A log that has the change away from a sole voter has all that it committed.
        boolean proven = newest.voterSets().stream()
                .filter(voters -> sole || !voters.equals(alone))
                .map(voters -> new Witnesses(self, voters, statuses))
                .allMatch(witnesses -> witnesses.prove() && (allServers || witnesses.outlastARollback()));
        long term =
                statuses.values().stream().mapToLong(ReplicaStatus::term).max().orElseThrow();
        return proven ? Optional.of(new Fence(term, newest.last())) : Optional.empty();
    }

    /** What one set of voters has answered. */
    private record Witnesses(int self, List<Integer> voters, Map<Integer, ReplicaStatus> statuses) {
        /**
         * Any (n + 1)/2 of n voters include one of every majority. This replica's own word counts only when all have
         * answered. So does that of a copy or a torn log, as after a move or a power cut, unless some copy is outdated.
         * Until then one such doubt is borne, if the answers are enough without it and enough without this replica.
         */
        boolean prove() {
            Doubt worst = count(voter -> doubtOf(voter) == Doubt.OLD_COPY) == 0 ? Doubt.UNPROVEN : Doubt.NONE;
            Predicate<Integer> mayBeWhole = voter -> doubtOf(voter).compareTo(worst) <= 0;
            if (statuses.keySet().containsAll(voters)) {
                return count(mayBeWhole) >= enough();
            }
            return count(voter -> doubtOf(voter) == Doubt.NONE) >= enough()
                    && count(mayBeWhole.and(voter -> voter != self)) >= enough();
        }

        /** A disk that has gone back stays short until its replica has caught up, even once that has a fence. */
        boolean outlastARollback() {
            Predicate<Integer> hasFiles = voter -> doubtOf(voter) != Doubt.LOST;
            return count(hasFiles) > enough()
                    || count(hasFiles.and(voter -> statusOf(voter).caughtUp())) >= enough();
        }

        private int enough() {
            return (voters.size() + 1) / 2;
        }

        private long count(Predicate<Integer> test) {
            return voters.stream().filter(test).count();
        }

        private Doubt doubtOf(int voter) {
            return statusOf(voter).doubt();
        }

        private ReplicaStatus statusOf(int voter) {
            return statuses.getOrDefault(voter, ReplicaStatus.ABSENT);
        }
    }

    Fence bumped(long heardTerm, long nowMillis) {
        return new Fence(UnprovenRestart.bump(Math.max(term, heardTerm), nowMillis), last);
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
