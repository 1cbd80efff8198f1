package io.tailwatch.consensus;

import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.ratis.server.protocol.TermIndex;

/**
 * A bound on all that a replica can have promised before it started: it acknowledged no entry past {@code last}, and
 * voted in no term past {@code term}. A replica that honours the fence breaks no promise, whatever its disk forgot.
 *
 * @param proven false if it rests on some {@link Leeway}
 */
record Fence(long term, TermIndex last, boolean proven) {
    /** What may stand in for proof. */
    enum Leeway {
        NONE,
        /** Proof is slow to come, so a disk that shows no fault is taken at its word, unless an indispensable voter is away. */
        OWN_WORD,
        /** The operator accepts that entries may be lost. */
        ACCEPT_LOSS
    }

    /**
     * The fence that these replicas' statuses prove, if they prove one.
     *
     * <p>Every majority that this replica was part of holds at least n/2 of the n − 1 other voters, so any (n + 1)/2 of
     * them include one that knows the entry or the term. The voters are those of the longest log: had a later set been
     * committed, a majority of this one would hold it, and so would one of those asked.
     */
    static Optional<Fence> from(int self, Map<Integer, ReplicaStatus> statuses, Leeway leeway) {
        ReplicaStatus newest = newest(statuses.values());
        List<ReplicaStatus> voters = newest.voters().stream()
                .filter(statuses::containsKey)
                .map(statuses::get)
                .toList();
        int needed = (newest.voters().size() + 1) / 2;
        long witnesses = newest.voters().stream()
                .filter(voter -> voter != self
                        && statuses.getOrDefault(voter, ReplicaStatus.ABSENT).doubt() == Doubt.NONE)
                .count();
        // Copies that nothing contradicts count once everyone is heard, or a cluster could never be moved or restored.
        boolean allAgree = voters.size() == newest.voters().size()
                && voters.stream().filter(voter -> voter.doubt() != Doubt.LOST).count() >= needed;
        boolean proven = witnesses >= needed || allAgree;
        // With fewer than n/2 of them away, every majority that this replica was lately part of has another here.
        long missed = voters.stream()
                .flatMap(voter -> voter.indispensable().stream())
                .distinct()
                .filter(voter -> newest.voters().contains(voter) && !statuses.containsKey(voter))
                .count();
        boolean ownWord = leeway == Leeway.OWN_WORD
                && statuses.getOrDefault(self, ReplicaStatus.ABSENT).doubt() == Doubt.NONE
                && voters.size() > newest.voters().size() / 2
                && missed < newest.voters().size() / 2;
        if (!proven && !ownWord && leeway != Leeway.ACCEPT_LOSS) {
            return Optional.empty();
        }
        long term =
                statuses.values().stream().mapToLong(ReplicaStatus::term).max().orElseThrow();
        return Optional.of(new Fence(term, newest.last(), proven));
    }

    Fence leapt() {
        return new Fence(term + UnprovenRestart.TERM_LEAP, last, proven);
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
