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
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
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
    private final Patience patience;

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
            RepeatedFailure failures,
            Patience patience) {
        this.local = local;
        this.group = group;
        this.keeper = keeper;
        this.directory = directory;
        this.placement = placement;
        this.thread = thread;
        this.failures = failures;
        this.patience = patience;
        restartWait();
    }

    Optional<String> problem() {
        return Optional.ofNullable(problem);
    }

    void tend() {
        long now = LocalServer.millis();
        Replica replica = keeper.replica();
        if (!local.isMember(local.self())) {
            // A restore has left it out. It must not come back with a lost history that is still at work.
            keeper.gate().setFence(null);
        }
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
            Fence.Leeway leeway = now >= askAllAt ? widen(servers, now) : Fence.Leeway.NONE;
            directory.leader(group).ifPresent(servers::add);
            if (alone || (unfenced && (wouldResume || !local.isMember(local.self())))) {
                servers.addAll(local.members());
            }
            long brokenAt = local.listBrokenAtMillis();
            asking = Futures.after(
                    local.messenger().survey(servers, Messenger.Kind.STATUS, group, ReplicaStatus.class),
                    thread,
                    (answers, _) -> {
                        // Answers from before a break may be a lost history's.
                        if (brokenAt == local.listBrokenAtMillis()) {
                            failures.watch(() -> weigh(replica, answers, leeway));
                        }
                    });
        }
    }

    /** The voters may have changed, so only when every server has been asked may anything stand in for proof. */
    private Fence.Leeway widen(Set<Integer> servers, long now) {
        local.members().stream().filter(local.liveness()::isUp).forEach(servers::add);
        askAllAt = now + RECHECK_MILLIS;
        return patience.leeway();
    }

    /** The wait for proof starts anew, as when the replica has just been opened. */
    void restartWait() {
        contentAt = LocalServer.millis();
        askAllAt = contentAt + local.tuning().vouchWait().toMillis();
        wouldResume = false;
        problem = null;
    }

    private void weigh(@Nullable Replica asked, Map<Integer, ReplicaStatus> statuses, Fence.Leeway leeway) {
        Optional<ReplicaStatus> own = keeper.status();
        try {
            if (asked == keeper.replica()
                    && keeper.setAsideIfUndone(statuses.values().stream()
                            .flatMap(other -> other.restarts().stream())
                            .toList())) {
                return;
            }
            if (asked == keeper.replica()
                    && !keeper.isEmpty()
                    && !keeper.gate().hasFence()
                    && working(statuses).haveAnotherHistory()) {
                keeper.setAsideFork();
                return;
            }
            if (asked == keeper.replica()
                    && !keeper.isEmpty()
                    && statuses.values().stream().anyMatch(other -> dropsUs(other, statuses))) {
                keeper.delete();
                return;
            }
        } catch (IOException e) {
            LOG.warn("Cannot delete the replica of {}: {}", Groups.name(group), e.toString());
        }
        if (asked != keeper.replica() || own.isEmpty() || !local.isMember(local.self())) {
            return;
        }
        statuses.put(local.self(), own.get());
        statuses.values().forEach(status -> patience.noteTerm(status.term()));
        try {
            decide(asked, statuses, leeway == Fence.Leeway.EXPIRED ? patience.leeway() : leeway);
        } catch (IOException e) {
            failures.note(e);
        }
    }

    private WorkingReplicas working(Map<Integer, ReplicaStatus> statuses) {
        return new WorkingReplicas(statuses, local.diskRecord().mark(group).term());
    }

    private void decide(@Nullable Replica replica, Map<Integer, ReplicaStatus> statuses, Fence.Leeway offered)
            throws IOException {
        List<Integer> voters = Fence.newest(statuses.values()).voters();
        long waited = LocalServer.millis() - contentAt;
        // A voter whose server is up is most likely still opening its files.
        boolean proofIsNear = waited < RECHECK_MILLIS * 5
                && voters.stream()
                        .anyMatch(voter ->
                                !statuses.containsKey(voter) && local.liveness().isUp(voter));
        boolean leaderless = statuses.values().stream().noneMatch(ReplicaStatus::settledLeader);
        boolean voter = voters.contains(local.self());
        Fence.Leeway leeway = voter && leaderless && !proofIsNear ? offered : Fence.Leeway.NONE;
        Optional<Fence> fence = Fence.from(local.self(), local.counted(), statuses, leeway);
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
            keeper.setAsideDamaged(
                    fence.get().proven() || fence.get().leeway() == Fence.Leeway.EXPIRED,
                    fence.get().term());
        }
        if (offered == Fence.Leeway.NONE || waited <= LEADERLESS_MILLIS) {
            return;
        }
        if (voters.isEmpty()) {
            decideWithoutReplicas(statuses, offered);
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

    /** One server acts for all, and only once each has said that it has nothing. */
    private void decideWithoutReplicas(Map<Integer, ReplicaStatus> statuses, Fence.Leeway leeway) throws IOException {
        if (!statuses.keySet().containsAll(local.counted())
                || placement.of(group).getFirst() != local.self()) {
            problem = null;
        } else if (leeway == Fence.Leeway.COPIES) {
            complain(statuses, List.of());
        } else {
            keeper.beginAnew(leeway);
        }
    }

    private void adopt(Replica replica, Fence fence, Map<Integer, ReplicaStatus> statuses) throws IOException {
        LOG.debug("The replica of {} has {}", Groups.name(group), fence);
        if (fence.proven()) {
            boolean resumes = resumesFromDisks(fence, statuses);
            if (resumes ? !goesOnNowhereElse(statuses) : mayHaveAnotherHistory(statuses)) {
                wouldResume = true;
            } else if (!resumes) {
                keeper.gate().setFence(fence);
            } else {
                Fence leapt =
                        fence.leapt(directory.term(group), local.liveness().nowMillis());
                raiseTerm(replica, leapt.term());
                keeper.gate().setFence(leapt);
            }
            return;
        }
        if (keeper.gate().fence().filter(held -> held.reachedBy(fence.last())).isPresent()) {
            // It is only waiting to be sent that log.
            return;
        }
        long now = local.liveness().nowMillis();
        Fence leapt = fence.leapt(directory.term(group), now);
        keeper.giveUpAfter(leapt);
        if (fence.leeway() != Fence.Leeway.EXPIRED) {
            // A dated break would overrule the servers that a lone disk may have forgotten, which only the operator
            // may.
            boolean repairedAlone = local.solitude().lasts()
                    && fence.leeway() == Fence.Leeway.COPIES
                    && statuses.values().stream().noneMatch(status -> status.doubt() == Doubt.OLD_COPY);
            local.history().noteBreak(repairedAlone ? 0 : now);
        }
        raiseTerm(replica, leapt.term());
        keeper.gate().setFence(leapt);
        LOG.warn(
                "The replica of {} goes on from entry {} without proof from servers {}, since {}",
                Groups.name(group),
                fence.last().getIndex(),
                unheard(replica.voters(), statuses),
                fence.leeway().reason());
    }

    /**
     * Volume snapshots of one moment are proof for each other, and a server that is away may hold what came after them,
     * in the very terms that would come next. A new group has no such past.
     */
    private boolean resumesFromDisks(Fence fence, Map<Integer, ReplicaStatus> statuses) {
        return statuses.values().stream().noneMatch(ReplicaStatus::fenced)
                && fence.last().getIndex() > 0;
    }

    /**
     * Voters that a restore has left behind are proof for each other too, and their leap would beat the restored group on
     * other servers.
     */
    private boolean goesOnNowhereElse(Map<Integer, ReplicaStatus> statuses) {
        Liveness liveness = local.liveness();
        return haveAllAnswered(statuses)
                && (liveness.hasMajority() || liveness.standsAside(local.self()))
                && directory.leader(group).isEmpty();
    }

    private boolean mayHaveAnotherHistory(Map<Integer, ReplicaStatus> statuses) {
        return !keeper.gate().hasFence() && working(statuses).includeOneBehind() && !haveAllAnswered(statuses);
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
        OptionalLong left = patience.millisLeft();
        String message =
                "nothing vouches for the replica of %s: %s. %s%s; to go on now, and perhaps lose saved data, create %s"
                        .formatted(
                                Groups.name(group),
                                doubt.reason(),
                                servers.isEmpty()
                                        ? "No other server has one, so it waits"
                                        : "It waits for servers " + servers + " with their own disks",
                                left.isEmpty()
                                        ? ", however long"
                                        : ", at most %d s more, until the positions in doubt have expired"
                                                .formatted(Math.ceilDiv(left.getAsLong(), 1_000)),
                                local.acceptedLoss().file());
        if (problem == null || !servers.equals(awaited)) {
            LOG.warn("{}", message);
        }
        awaited = servers;
        problem = message;
    }
}
