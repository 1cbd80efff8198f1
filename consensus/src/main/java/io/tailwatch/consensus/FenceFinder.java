package io.tailwatch.consensus;

import io.tailwatch.runtime.Futures;
import io.tailwatch.transport.Liveness;
import java.io.IOException;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Gets a replica its {@link Fence} from the other servers, and finds out when the group has no more use for it. */
final class FenceFinder {
    private static final Logger LOG = LoggerFactory.getLogger(FenceFinder.class);
    private static final int LEADERLESS_MILLIS = 2_000;
    private static final int DROPPED_MILLIS = 300;

    private static final int RECHECK_MILLIS = 1_000;
    private static final int SILENT_SERVER_MILLIS = 5_000;
    private static final int STRANGER_MILLIS = 15_000;

    private final LocalServer local;
    private final int group;
    private final ReplicaKeeper keeper;
    private final LeaderDirectory directory;
    private final TargetPlacement placement;
    private final Executor thread;
    private final RepeatedFailure failures;

    private CompletableFuture<?> asking = CompletableFuture.completedFuture(null);
    private long askAllAt;

    /** Only the word of the servers that are no voters is missing, so the next survey asks them all. */
    private boolean wouldResume;

    private long wouldResumeAt;

    private long contentAt = LocalServer.millis();
    private volatile @Nullable String problem;
    private List<Integer> awaited = List.of();

    FenceFinder(
            LocalServer local,
            int group,
            ReplicaKeeper keeper,
            LeaderDirectory directory,
            TargetPlacement placement,
            Executor thread,
            RepeatedFailure failures) {
        this.local = local;
        this.group = group;
        this.keeper = keeper;
        this.directory = directory;
        this.placement = placement;
        this.thread = thread;
        this.failures = failures;
        restartWait();
    }

    Optional<String> problem() {
        return Optional.ofNullable(problem);
    }

    void tend() {
        long now = LocalServer.millis();
        Replica replica = keeper.replica();
        boolean unfenced = replica != null && !keeper.gate().hasFence();
        int quietMillis = directory.involves(group, local.self()) ? LEADERLESS_MILLIS : DROPPED_MILLIS;
        boolean content = replica != null
                ? !unfenced && (replica.info().isLeader() || keeper.gate().silentMillis() < quietMillis)
                : keeper.isEmpty() && directory.leader(group).isPresent();
        // A server that should hold no replica waits before it asks. At the start of a large cluster no leader is
        // known yet, and every server would otherwise ask every other about every group.
        boolean stranger =
                keeper.isEmpty() && !placement.of(group).contains(local.self()) && now - contentAt < STRANGER_MILLIS;
        if (content) {
            restartWait();
        } else if (asking.isDone() && !stranger && (unfenced || now >= askAllAt)) {
            Set<Integer> servers = new HashSet<>(replica == null ? List.of() : replica.voters());
            boolean alone = servers.equals(Set.of(local.self()));
            boolean asksAll = now >= askAllAt;
            if (asksAll) {
                // The voters may have changed.
                local.members().stream().filter(local.liveness()::isUp).forEach(servers::add);
                askAllAt = now + RECHECK_MILLIS;
            }
            directory.leader(group).ifPresent(servers::add);
            if (alone || (unfenced && (wouldResume || !local.isMember(local.self())))) {
                servers.addAll(local.members());
            }
            asking = Futures.after(
                    local.messenger().survey(servers, Messenger.Kind.STATUS, group, ReplicaStatus.class),
                    thread,
                    (answers, _) -> failures.watch(() -> weigh(replica, answers, asksAll)));
        }
    }

    /** The wait for proof starts anew, as when the replica has just been opened. */
    void restartWait() {
        contentAt = LocalServer.millis();
        askAllAt = contentAt + local.tuning().vouchWait().toMillis();
        wouldResume = false;
        problem = null;
    }

    private void weigh(@Nullable Replica asked, Map<Integer, ReplicaStatus> statuses, boolean askedAll) {
        Optional<ReplicaStatus> own = keeper.status();
        if (asked != keeper.replica()
                || local.tripwire().isTripped()
                || keeper.isUndoneBy(statuses.values().stream()
                        .flatMap(other -> other.restarts().stream())
                        .toList())) {
            return;
        }
        if (!keeper.isEmpty() && !keeper.gate().hasFence() && worksInEarlierTerms(statuses)) {
            keeper.stopAsUndone();
        } else if (!keeper.isEmpty() && statuses.values().stream().anyMatch(other -> dropsUs(other, statuses))) {
            try {
                keeper.delete();
            } catch (IOException e) {
                LOG.warn("Cannot delete the replica of {}: {}", Groups.name(group), e.toString());
            }
        } else if (own.isPresent() && local.isMember(local.self())) {
            statuses.put(local.self(), own.get());
            decide(asked, statuses, askedAll);
        }
    }

    /**
     * In one history every majority has a voter that took part in the election of a committed term, or knows of later voters.
     * So a group that works only in earlier terms has another history, which this replica would overrule by its term alone.
     */
    private boolean worksInEarlierTerms(Map<Integer, ReplicaStatus> statuses) {
        long committedTerm = local.diskRecord().mark(group).term();
        List<ReplicaStatus> working =
                statuses.values().stream().filter(ReplicaStatus::fenced).toList();
        Predicate<Integer> vouches = voter -> {
            ReplicaStatus status = statuses.getOrDefault(voter, ReplicaStatus.ABSENT);
            return status.fenced() && status.doubt() == Doubt.NONE;
        };
        return !working.isEmpty()
                && working.stream().allMatch(status -> status.term() < committedTerm)
                && Fence.newest(working).voterSets().stream()
                        .allMatch(voters -> voters.stream().filter(vouches).count() > voters.size() / 2);
    }

    private void decide(@Nullable Replica replica, Map<Integer, ReplicaStatus> statuses, boolean askedAll) {
        List<Integer> voters = Fence.newest(statuses.values()).voters();
        long waited = LocalServer.millis() - contentAt;
        // A voter whose server is up is most likely still opening its files.
        boolean proofIsNear = waited < RECHECK_MILLIS * 5
                && voters.stream()
                        .anyMatch(voter ->
                                !statuses.containsKey(voter) && local.liveness().isUp(voter));
        boolean leaderless = statuses.values().stream().noneMatch(ReplicaStatus::settledLeader);
        boolean voter = voters.contains(local.self());
        Optional<Fence> fence = Fence.from(local.self(), local.counted(), statuses);
        if (replica != null) {
            if (fence.isPresent() && !keeper.gate().caughtUp(replica)) {
                adopt(replica, fence.get(), statuses);
                keeper.replay(replica);
            }
            if (leaderless && keeper.gate().hasFence()) {
                followLeap(replica, statuses);
            }
        }
        if (keeper.isDamaged() && fence.isPresent()) {
            keeper.setAsideDamaged();
        }
        if (!askedAll || waited <= LEADERLESS_MILLIS) {
            return;
        }
        if (voters.isEmpty()
                && statuses.keySet().containsAll(local.counted())
                && placement.of(group).contains(local.self())) {
            complain(statuses, List.of());
        } else if (fence.isEmpty()
                && voter
                && !proofIsNear
                && (replica == null || !keeper.gate().caughtUp(replica))) {
            complain(statuses, unheard(voters, statuses));
        } else {
            problem = null;
        }
        if (keeper.isEmpty() && voter && fence.isPresent() && leaderless) {
            asking = fetchSnapshot(statuses);
        }
    }

    private void adopt(Replica replica, Fence fence, Map<Integer, ReplicaStatus> statuses) {
        LOG.debug("The replica of {} has {}", Groups.name(group), fence);
        if (!resumesFromDisks(fence, statuses)) {
            keeper.gate().setFence(fence);
        } else if (goesOnNowhereElse(statuses)) {
            Fence leapt = fence.leapt(directory.term(group), local.liveness().nowMillis());
            raiseTerm(replica, leapt.term());
            keeper.gate().setFence(leapt);
        } else {
            wouldResume = true;
        }
    }

    /**
     * Volume snapshots of one moment are proof for each other, and a server that is away may hold what came after them,
     * in the very terms that would come next. A new group has no such past.
     */
    private boolean resumesFromDisks(Fence fence, Map<Integer, ReplicaStatus> statuses) {
        return statuses.values().stream().noneMatch(ReplicaStatus::fenced)
                && fence.last().getIndex() > 0;
    }

    /** Former voters with old disks are proof for each other too, and their leap would beat the group on other servers. */
    private boolean goesOnNowhereElse(Map<Integer, ReplicaStatus> statuses) {
        Liveness liveness = local.liveness();
        return haveAllAnswered(statuses)
                && (liveness.hasMajority() || liveness.standsAside(local.self()))
                && directory.leader(group).isEmpty();
    }

    /** A server that is up and silent is awaited for a while only, since its disk may hang. */
    private boolean haveAllAnswered(Map<Integer, ReplicaStatus> statuses) {
        Liveness liveness = local.liveness();
        List<Integer> counted = local.counted();
        boolean allAnswer = counted.stream().filter(statuses::containsKey).count() > counted.size() / 2
                && counted.stream().filter(liveness::isUp).allMatch(statuses::containsKey);
        if (!wouldResume) {
            wouldResumeAt = LocalServer.millis();
        }
        return allAnswer || LocalServer.millis() - wouldResumeAt >= SILENT_SERVER_MILLIS;
    }

    /** A voter whose fence has leapt refuses every candidate of an earlier term without a word. */
    private void followLeap(Replica replica, Map<Integer, ReplicaStatus> statuses) {
        long highest =
                statuses.values().stream().mapToLong(ReplicaStatus::term).max().orElseThrow();
        if (highest - replica.info().getCurrentTerm() >= UnprovenRestart.LEAST_LEAP) {
            raiseTerm(replica, highest);
        }
    }

    private void raiseTerm(Replica replica, long term) {
        try {
            replica.raiseTerm(term);
        } catch (IOException e) {
            LOG.debug("The replica of {} is no voter yet", Groups.name(group), e);
        }
    }

    /** The voters whose word is missing, or, where there is no other voter, the servers that do not answer. */
    private List<Integer> unheard(List<Integer> voters, Map<Integer, ReplicaStatus> statuses) {
        if (voters.size() <= 1) {
            return local.counted().stream()
                    .filter(server -> !statuses.containsKey(server))
                    .toList();
        }
        return voters.stream()
                .filter(voter -> voter != local.self())
                .filter(voter ->
                        statuses.getOrDefault(voter, ReplicaStatus.ABSENT).doubt() != Doubt.NONE)
                .toList();
    }

    /**
     * An old leader's word counts for nothing if this replica has since been made a voter again. Files that are closed
     * cannot always tell, and then a majority must show that the leader is the present one.
     */
    private boolean dropsUs(ReplicaStatus other, Map<Integer, ReplicaStatus> statuses) {
        long inItsTerm = other.voters().stream()
                .filter(voter ->
                        statuses.getOrDefault(voter, ReplicaStatus.ABSENT).term() == other.term())
                .count();
        return other.settledLeader()
                && !other.voters().contains(local.self())
                && !directory.isJoining(group, local.self())
                // It may be about to get its seat back.
                && !placement.hasFreeSeat(group, other.voters())
                && (other.votersIndex() >= keeper.votersIndex()
                        || (keeper.replica() == null
                                && inItsTerm > other.voters().size() / 2));
    }

    /** With no leader to send one, as when the election needs this server's vote. */
    private CompletableFuture<?> fetchSnapshot(Map<Integer, ReplicaStatus> statuses) {
        int source = Collections.max(
                        statuses.entrySet(),
                        Comparator.comparing(entry -> entry.getValue().last()))
                .getKey();
        return Futures.after(
                local.messenger().send(source, Messenger.Kind.FETCH_SNAPSHOT, group, new byte[0]),
                thread,
                (bytes, failure) -> {
                    try {
                        if (failure == null && bytes.length > 0 && keeper.isEmpty()) {
                            keeper.learnOf(Fence.newest(statuses.values()).restarts());
                            keeper.install(Snapshot.decode(bytes));
                        }
                    } catch (IOException e) {
                        LOG.warn("Cannot store a replica of {}: {}", Groups.name(group), e.toString());
                    }
                });
    }

    private void complain(Map<Integer, ReplicaStatus> statuses, List<Integer> servers) {
        Doubt doubt = statuses.getOrDefault(local.self(), ReplicaStatus.ABSENT).doubt();
        String message = "nothing vouches for the replica of %s: %s. %s"
                .formatted(
                        Groups.name(group),
                        doubt.reason(),
                        servers.isEmpty()
                                ? "No other server has one, so it waits"
                                : "It waits for servers " + servers + " with their own disks");
        if (problem == null || !servers.equals(awaited)) {
            LOG.warn("{}", message);
        }
        awaited = servers;
        problem = message;
    }
}
