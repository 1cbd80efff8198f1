package io.tailwatch.consensus;

import io.tailwatch.runtime.Futures;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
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
    private static final int STRANGER_MILLIS = 15_000;

    private final LocalServer local;
    private final int group;
    private final ReplicaKeeper keeper;
    private final LeaderDirectory directory;
    private final TargetPlacement placement;
    private final Executor thread;
    private final RepeatedFailure failures;
    private final Path acceptLoss;

    private CompletableFuture<?> asking = CompletableFuture.completedFuture(null);
    private long askAllAt;
    private long contentAt = LocalServer.millis();
    private volatile @Nullable String problem;

    FenceFinder(
            LocalServer local,
            int group,
            ReplicaKeeper keeper,
            LeaderDirectory directory,
            TargetPlacement placement,
            Executor thread,
            RepeatedFailure failures,
            Path acceptLoss) {
        this.local = local;
        this.group = group;
        this.keeper = keeper;
        this.directory = directory;
        this.placement = placement;
        this.thread = thread;
        this.failures = failures;
        this.acceptLoss = acceptLoss;
        restartWait();
    }

    Optional<String> problem() {
        return Optional.ofNullable(problem);
    }

    void tend() {
        long now = LocalServer.millis();
        Replica replica = keeper.replica();
        boolean unfenced = replica != null && !keeper.gate().hasFence();
        int patience = directory.involves(group, local.self()) ? LEADERLESS_MILLIS : DROPPED_MILLIS;
        boolean content = replica != null
                ? !unfenced && (replica.info().isLeader() || keeper.gate().silentMillis() < patience)
                : keeper.isEmpty() && directory.leader(group).isPresent();
        // A server that should hold no replica waits before it asks. At the start of a large cluster no leader is
        // known yet, and every server would otherwise ask every other about every group.
        boolean stranger =
                keeper.isEmpty() && !placement.of(group).contains(local.self()) && now - contentAt < STRANGER_MILLIS;
        if (content) {
            restartWait();
        } else if (asking.isDone() && !stranger && (unfenced || now >= askAllAt)) {
            Set<Integer> servers = new HashSet<>(replica == null ? List.of() : replica.voters());
            Fence.Leeway leeway = now >= askAllAt ? widen(servers, now) : Fence.Leeway.NONE;
            asking = Futures.after(
                    local.messenger().survey(servers, Messenger.Kind.STATUS, group, ReplicaStatus.class),
                    thread,
                    (answers, _) -> failures.watch(() -> weigh(replica, answers, leeway)));
        }
    }

    /** The voters may have changed, so only when every server has been asked may anything stand in for proof. */
    private Fence.Leeway widen(Set<Integer> servers, long now) {
        local.members().stream().filter(local.liveness()::isUp).forEach(servers::add);
        askAllAt = now + RECHECK_MILLIS;
        return Files.exists(acceptLoss) ? Fence.Leeway.ACCEPT_LOSS : Fence.Leeway.OWN_WORD;
    }

    /** The wait for proof starts anew, as when the replica has just been opened. */
    void restartWait() {
        contentAt = LocalServer.millis();
        askAllAt = contentAt + local.tuning().vouchWait().toMillis();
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
                    && statuses.values().stream().anyMatch(this::dropsUs)) {
                keeper.delete();
                return;
            }
        } catch (IOException e) {
            LOG.warn("Cannot delete the replica of {}: {}", Groups.name(group), e.toString());
        }
        if (asked != keeper.replica() || own.isEmpty()) {
            return;
        }
        statuses.put(local.self(), own.get());
        List<Integer> voters = Fence.newest(statuses.values()).voters();
        long waited = LocalServer.millis() - contentAt;
        // A voter whose server is up is most likely still opening its files.
        boolean proofIsNear = waited < RECHECK_MILLIS * 5
                && voters.stream()
                        .anyMatch(voter ->
                                !statuses.containsKey(voter) && local.liveness().isUp(voter));
        Optional<Fence> fence = Fence.from(local.self(), statuses, proofIsNear ? Fence.Leeway.NONE : leeway);
        if (asked != null && fence.isPresent() && !keeper.gate().caughtUp(asked)) {
            adopt(asked, fence.get(), statuses);
            keeper.replay(asked);
        }
        if (keeper.isDamaged() && fence.isPresent()) {
            keeper.setAsideDamaged(fence.get().proven(), fence.get().term());
        }
        boolean voter = voters.contains(local.self());
        if (fence.isEmpty()
                && voter
                && !proofIsNear
                && leeway != Fence.Leeway.NONE
                && waited > LEADERLESS_MILLIS
                && !keeper.gate().hasFence()) {
            complain(voters, statuses);
        }
        boolean leaderless = statuses.values().stream().noneMatch(ReplicaStatus::settledLeader);
        if (keeper.isEmpty() && voter && fence.isPresent() && leaderless && waited > LEADERLESS_MILLIS) {
            asking = fetchSnapshot(statuses);
        }
    }

    private void adopt(Replica replica, Fence fence, Map<Integer, ReplicaStatus> statuses) {
        LOG.debug("The replica of {} has {}", Groups.name(group), fence);
        if (fence.proven() || keeper.gate().hasFence()) {
            keeper.gate().setFence(fence);
            return;
        }
        try {
            replica.raiseTerm(fence.leapt().term());
            keeper.gate().setFence(fence.leapt());
            LOG.warn(
                    "The replica of {} goes on from entry {} without proof from servers {}",
                    Groups.name(group),
                    fence.last().getIndex(),
                    unheard(replica.voters(), statuses));
        } catch (IOException e) {
            LOG.debug("The replica of {} is no voter yet", Groups.name(group), e);
        }
    }

    private List<Integer> unheard(List<Integer> voters, Map<Integer, ReplicaStatus> statuses) {
        return voters.stream()
                .filter(voter -> voter != local.self())
                .filter(voter ->
                        statuses.getOrDefault(voter, ReplicaStatus.ABSENT).doubt() != Doubt.NONE)
                .toList();
    }

    /** An old leader's word counts for nothing if this replica has since been made a voter again. */
    private boolean dropsUs(ReplicaStatus other) {
        return other.settledLeader()
                && !other.voters().contains(local.self())
                && !directory.isJoining(group, local.self())
                && other.votersIndex() >= keeper.votersIndex();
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
                            keeper.install(Snapshot.decode(bytes));
                        }
                    } catch (IOException e) {
                        LOG.warn("Cannot store a replica of {}: {}", Groups.name(group), e.toString());
                    }
                });
    }

    private void complain(List<Integer> voters, Map<Integer, ReplicaStatus> statuses) {
        Doubt doubt = statuses.getOrDefault(local.self(), ReplicaStatus.ABSENT).doubt();
        String message = ("nothing vouches for the replica of %s: %s. It waits for servers %s with their own disks;"
                        + " to go on without them, and perhaps lose saved data, create %s")
                .formatted(Groups.name(group), doubt.reason(), unheard(voters, statuses), acceptLoss);
        if (!message.equals(problem)) {
            LOG.warn("{}", message);
        }
        problem = message;
    }
}
