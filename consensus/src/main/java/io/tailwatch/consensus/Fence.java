package io.tailwatch.consensus;

import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import org.apache.ratis.server.protocol.TermIndex;

/**
 * A bound on all that a replica can have promised before it started: it acknowledged no entry past {@code last}, and
 * voted in no term past {@code term}. A replica that honours the fence breaks no promise, whatever its disk forgot.
 *
 * @param leeway what it rests on in place of proof
 */
record Fence(long term, TermIndex last, Leeway leeway) {
    /** What may stand in for proof. A disk's own word never does, since a volume snapshot shows no fault. */
    enum Leeway {
        NONE("it has proof"),
        /** Every voter answers, from copies of the files: the cluster has been moved or restored. Any other leeway allows this. */
        COPIES("every voter has answered, from copies of its files"),
        /** All that a disk can have forgotten has expired. */
        EXPIRED("all that is in doubt has expired"),
        /** The operator accepts that entries may be lost. */
        ACCEPT_LOSS("the loss was accepted");

        private final String reason;

        Leeway(String reason) {
            this.reason = reason;
        }

        String reason() {
            return reason;
        }
    }

    /**
     * The fence that these replicas' statuses give, if they give one.
     *
     * <p>The voters are those of the longest log: had a later set been committed, a majority of this one would hold it.
     * During a change each set counts apart, since the old alone committed what came before and the new alone commits
     * what follows. A sole voter has no witness, so every server must show that it holds no later log.
     */
    static Optional<Fence> from(int self, List<Integer> members, Map<Integer, ReplicaStatus> statuses, Leeway allowed) {
        ReplicaStatus newest = newest(statuses.values());
        if (newest.voters().isEmpty()) {
            return Optional.empty();
        }
        List<Integer> alone = List.of(self);
        boolean sole = newest.voters().equals(alone);
        // A log that has the change away from a sole voter has all that it committed.
        List<Witnesses> sets = newest.voterSets().stream()
                .filter(voters -> sole || !voters.equals(alone))
                .map(voters -> new Witnesses(self, voters, statuses))
                .toList();
        boolean complete = !sole || statuses.keySet().containsAll(members);
        boolean couldElect = sets.stream().allMatch(Witnesses::areAMajority);

        Leeway used;
        if (complete && sets.stream().allMatch(Witnesses::prove)) {
            used = Leeway.NONE;
        } else if (allowed != Leeway.NONE && complete && sets.stream().allMatch(set -> set.wereRestored(members))) {
            used = Leeway.COPIES;
        } else if (couldElect && (allowed == Leeway.ACCEPT_LOSS || (allowed == Leeway.EXPIRED && complete))) {
            used = allowed;
        } else {
            return Optional.empty();
        }
        long term =
                statuses.values().stream().mapToLong(ReplicaStatus::term).max().orElseThrow();
        return Optional.of(new Fence(term, newest.last(), used));
    }

    /** What one set of voters has answered. */
    private record Witnesses(int self, List<Integer> voters, Map<Integer, ReplicaStatus> statuses) {
        /** Any (n + 1)/2 of n voters include one of every majority. This replica counts only when all have answered. */
        boolean prove() {
            return count(voter -> doubtOf(voter) == Doubt.NONE && (voter != self || allAnswer())) >= enough();
        }

        /**
         * Copies that were taken one after another outdate each other. The newest stands only if every server is a voter,
         * since another's copy may be later still, and this group would then lack what the other groups remember.
         */
        boolean wereRestored(List<Integer> members) {
            long outdated = count(voter -> doubtOf(voter) == Doubt.OLD_COPY);
            long copies = outdated + count(voter -> doubtOf(voter) == Doubt.UNPROVEN);
            if (copies == voters.size()) {
                return outdated == 0 || voters.containsAll(members);
            }
            return allAnswer() && copies - outdated + count(voter -> doubtOf(voter) == Doubt.NONE) >= enough();
        }

        boolean areAMajority() {
            return count(statuses::containsKey) > voters.size() / 2;
        }

        private boolean allAnswer() {
            return statuses.keySet().containsAll(voters);
        }

        private int enough() {
            return (voters.size() + 1) / 2;
        }

        private long count(Predicate<Integer> test) {
            return voters.stream().filter(test).count();
        }

        private Doubt doubtOf(int voter) {
            return statuses.getOrDefault(voter, ReplicaStatus.ABSENT).doubt();
        }
    }

    boolean proven() {
        return leeway == Leeway.NONE;
    }

    Fence leapt(long heardTerm, long nowMillis) {
        long highest = Math.max(term, heardTerm);
        return new Fence(
                proven()
                        ? UnprovenRestart.leapVouchedFor(highest, nowMillis)
                        : UnprovenRestart.leap(highest, nowMillis, leeway == Leeway.EXPIRED),
                last,
                leeway);
    }

    static ReplicaStatus newest(Collection<ReplicaStatus> statuses) {
        return Collections.max(statuses, Comparator.comparing(ReplicaStatus::last));
    }

    boolean reachedBy(TermIndex lastEntry) {
        return lastEntry.compareTo(last) >= 0;
    }

    boolean admitsLeader(long leaderTerm) {
        return leaderTerm >= term;
    }

    /** A pre-vote promises nothing, and carries the term before the one that the candidate will ask for. */
    boolean admitsCandidate(long candidateTerm, TermIndex candidateLast, boolean preVote) {
        return reachedBy(candidateLast) && (preVote || candidateTerm > term);
    }
}
