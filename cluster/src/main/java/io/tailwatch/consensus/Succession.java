package io.tailwatch.consensus;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.ratis.server.protocol.TermIndex;

/**
 * Replaces a silent leader sooner than Ratis's timer would, and without a split vote. A follower that misses its leader
 * asks the other voters. If a majority miss it too, all of them pick the same successor, and that one stands.
 */
final class Succession {
    /** Enough once heartbeats say that the leader's server is down. */
    private static final int SILENT_IF_DOWN_MILLIS = 2 * Appender.HEARTBEAT_MILLIS + 10;
    /** Time for an election that is under way to finish. */
    private static final int SILENT_IF_UNKNOWN_MILLIS = 350;
    /** A leader whose server is up is most likely just short of CPU, which an election would make worse. */
    private static final int SILENT_IF_UP_MILLIS = 650;

    private static final int RETRY_MILLIS = 50;
    private static final int PATIENT_RETRY_MILLIS = 500;

    private final LocalServer local;
    private final int group;
    private final ReplicaKeeper keeper;
    private final Executor thread;
    private final Supplier<List<Integer>> preferred;
    private CompletableFuture<?> asking = CompletableFuture.completedFuture(null);
    private long askedAt = LocalServer.millis();

    Succession(LocalServer local, int group, ReplicaKeeper keeper, Executor thread, Supplier<List<Integer>> preferred) {
        this.local = local;
        this.group = group;
        this.keeper = keeper;
        this.thread = thread;
        this.preferred = preferred;
    }

    void tend() {
        Replica replica = keeper.replica();
        if (replica == null) {
            return;
        }
        if (replica.info().isLeader()) {
            keeper.gate().noteHeard();
        }
        int retry = keeper.gate().silentMillis() < 3_000 ? RETRY_MILLIS : PATIENT_RETRY_MILLIS;
        if (!asking.isDone() || LocalServer.millis() - askedAt < retry || !missesLeader(replica)) {
            return;
        }
        askedAt = LocalServer.millis();
        int leader = replica.leader().orElse(-1);
        List<Integer> others = replica.voters().stream()
                .filter(voter -> voter != leader && local.liveness().isUp(voter))
                .toList();
        asking = local.messenger()
                .survey(others, Messenger.Kind.STATUS, group, ReplicaStatus.class)
                .thenAcceptAsync(statuses -> standIfChosen(replica, statuses), thread);
    }

    private boolean missesLeader(Replica replica) {
        OptionalInt leader = replica.leader();
        int patience = SILENT_IF_UNKNOWN_MILLIS;
        if (leader.isPresent()) {
            patience = local.liveness().isUp(leader.getAsInt()) ? SILENT_IF_UP_MILLIS : SILENT_IF_DOWN_MILLIS;
        }
        return replica.info().isFollower()
                && local.liveness().hasMajority()
                && keeper.gate().silentMillis() >= patience;
    }

    private void standIfChosen(Replica replica, Map<Integer, ReplicaStatus> statuses) {
        Optional<ReplicaStatus> own = keeper.status();
        if (replica != keeper.replica() || own.isEmpty() || !missesLeader(replica)) {
            return;
        }
        statuses.put(local.self(), own.get());
        statuses.values().removeIf(other -> !other.mayStand() || other.silentMillis() < SILENT_IF_DOWN_MILLIS);
        List<Integer> voters = own.get().voters();
        if (statuses.size() <= voters.size() / 2 || !voters.contains(local.self())) {
            return;
        }
        TermIndex longest = Fence.newest(statuses.values()).last();
        Optional<Integer> chosen = Stream.concat(preferred.get().stream(), voters.stream())
                .filter(voter -> statuses.getOrDefault(voter, ReplicaStatus.ABSENT)
                        .last()
                        .equals(longest))
                .findFirst();
        if (chosen.equals(Optional.of(local.self()))) {
            try {
                keeper.gate().noteHeard();
                replica.campaign();
            } catch (IOException notRunningYet) {
                // Ratis's own timer takes over.
            }
        }
    }
}
