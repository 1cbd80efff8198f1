package io.tailwatch.consensus.ratis;

import io.tailwatch.consensus.LogPlace;
import io.tailwatch.consensus.proof.Fence;
import io.tailwatch.consensus.proof.ReplicaStatus;
import io.tailwatch.runtime.Futures;
import io.tailwatch.transport.Drain;
import java.io.IOException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Replaces a leader as soon as its server is suspected, and without a split vote. A follower that misses its leader asks
 * the other voters. If a majority miss it too, all of them pick the same successor, and that one stands.
 */
final class LeaderElection {
    private final LocalServer local;
    private final int group;
    private final ReplicaKeeper keeper;
    private final Executor thread;
    private final RepeatedFailure failures;
    private final Supplier<List<Integer>> preferred;
    private CompletableFuture<?> asking = CompletableFuture.completedFuture(null);
    private Runnable reviewSurvey = () -> {};

    LeaderElection(
            LocalServer local,
            int group,
            ReplicaKeeper keeper,
            Executor thread,
            RepeatedFailure failures,
            Supplier<List<Integer>> preferred) {
        this.local = local;
        this.group = group;
        this.keeper = keeper;
        this.thread = thread;
        this.failures = failures;
        this.preferred = preferred;
    }

    void tend(Replica replica) {
        reviewSurvey.run();
        if (asking.isDone() && keeper.missesLeader(replica) && keeper.gate().mayStand(replica)) {
            int leader = replica.leader().orElse(-1);
            long term = replica.info().getCurrentTerm();
            List<Integer> others = replica.voters().stream()
                    .filter(voter -> voter != leader && local.liveness().isUp(voter))
                    .toList();
            asking = Futures.after(
                    survey(replica, others),
                    thread,
                    (statuses, _) -> failures.watch(() -> standIfChosen(replica, term, statuses)));
        }
    }

    /** A voter that fell silent with the leader is not waited for, once the rest are enough. */
    private CompletableFuture<Map<Integer, ReplicaStatus>> survey(Replica replica, List<Integer> voters) {
        var answers = new ConcurrentHashMap<Integer, ReplicaStatus>();
        var enough = new CompletableFuture<Map<Integer, ReplicaStatus>>();
        Runnable review = () -> {
            if (!enough.isDone()
                    && voters.stream()
                            .allMatch(voter -> answers.containsKey(voter)
                                    || voter == local.self()
                                    || local.liveness().isQuiet(voter))
                    && replica.isMajority(voter -> voter == local.self() || answers.containsKey(voter))) {
                enough.complete(new HashMap<>(answers));
            }
        };
        reviewSurvey = review;
        Futures.ifSucceeds(
                local.messenger().survey(voters, Messenger.Kind.STATUS, group, ReplicaStatus.class, answers, review),
                enough::complete);
        return enough;
    }

    private void standIfChosen(Replica replica, long term, Map<Integer, ReplicaStatus> statuses) {
        keeper.status().ifPresent(own -> statuses.put(local.self(), own));
        statuses.values().removeIf(status -> !status.missesLeader());
        if (replica != keeper.replica() || !replica.isMajority(statuses::containsKey)) {
            return;
        }
        LogPlace longest = Fence.newest(statuses.values()).last();
        Optional<Integer> chosen = Stream.concat(preferred.get().stream(), replica.voters().stream())
                .filter(voter -> statusOf(voter, statuses).last().equals(longest))
                .min(Comparator.<Integer, Boolean>comparing(voter -> !replica.keepsVoter(voter))
                        .thenComparing(
                                voter -> Drain.of(local.liveness(), voter).givesUp(Drain.Work.LEADS))
                        .thenComparing(voter -> statusOf(voter, statuses).delay()));
        if (chosen.equals(Optional.of(local.self()))
                && replica.voters().contains(local.self())
                && keeper.gate().mayStand(replica)) {
            try {
                keeper.gate().noteHeard();
                replica.wake();
                // A voter whose term has been bumped would refuse a lower one without a word.
                long highest = statuses.values().stream()
                        .mapToLong(ReplicaStatus::term)
                        .max()
                        .orElseThrow();
                if (highest > term && replica.info().getCurrentTerm() == term) {
                    replica.raiseTerm(highest);
                }
                replica.campaign(Math.max(term, highest));
            } catch (IOException e) {
                failures.note(e);
            }
        }
    }

    private static ReplicaStatus statusOf(int voter, Map<Integer, ReplicaStatus> statuses) {
        return statuses.getOrDefault(voter, ReplicaStatus.ABSENT);
    }
}
