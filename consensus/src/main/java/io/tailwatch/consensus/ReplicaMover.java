package io.tailwatch.consensus;

import io.tailwatch.runtime.Futures;
import io.tailwatch.transport.Drain;
import io.tailwatch.transport.Liveness;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.apache.ratis.protocol.RaftClientReply;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A leader's steps towards the {@link TargetPlacement}, one at a time: add a replica, hand over the lead, drop a replica. */
final class ReplicaMover {
    private static final Logger LOG = LoggerFactory.getLogger(ReplicaMover.class);

    private static final int MINORITY_MILLIS = 1_000;
    private static final int RETRY_MILLIS = 1_000;
    private static final int MAX_JOINING_ONE_SERVER = 2;

    private final LocalServer local;
    private final int group;
    private final TargetPlacement placement;
    private final LeaderDirectory directory;
    private final Feeding feeding;
    private CompletableFuture<?> change = CompletableFuture.completedFuture(null);
    private CompletableFuture<?> step = CompletableFuture.completedFuture(null);
    private volatile List<Integer> joining = List.of();
    private volatile long retryAt = LocalServer.millis();
    private long majorityAt = LocalServer.millis();

    ReplicaMover(LocalServer local, int group, TargetPlacement placement, LeaderDirectory directory, Feeding feeding) {
        this.local = local;
        this.group = group;
        this.placement = placement;
        this.directory = directory;
        this.feeding = feeding;
    }

    /** A voter that is being dropped is named until that is committed, since an election may need it until then. */
    static List<Integer> announcedVoters(Replica leader) {
        return Stream.concat(leader.voters().stream(), leader.machine().committedVoters())
                .distinct()
                .sorted()
                .toList();
    }

    LeaderDirectory.Claim claim(Replica leader) {
        List<Integer> voters = announcedVoters(leader);
        return new LeaderDirectory.Claim(
                group,
                leader.info().getCurrentTerm(),
                local.self(),
                voters,
                ready(leader, voters),
                joining,
                leader.isStalled());
    }

    /** Ratis may never answer a change whose replica has failed or closed, and no other group could then feed one. */
    void forgetStepUnlessLeading(@Nullable Replica replica) {
        if (replica == null || !replica.info().isLeader()) {
            change.cancel(false);
        }
    }

    void tend(Replica replica) throws IOException {
        long now = LocalServer.millis();
        if (local.liveness().hasMajority() || !replica.leads()) {
            majorityAt = now;
        }
        if (!joining.isEmpty() && replica.voters().containsAll(joining)) {
            // The change may wait long for its commit, which must not hold up this server's other groups.
            feeding.end(group);
        }
        if (!replica.leads() || !replica.votersSettled()) {
            return;
        }
        List<Integer> wanted = placement.of(group);
        List<Integer> voters = replica.voters();
        List<Integer> ready = ready(replica, voters);
        if (changesSeat(replica, voters, ready) || !step.isDone() || now < retryAt) {
            return;
        }
        OptionalInt successor =
                successor(replica, wanted, local.tuning().steadyAfter().toMillis());
        if (!local.liveness().hasMajority()) {
            List<Integer> heirs = heirs(voters);
            if (!heirs.isEmpty()) {
                add(replica, voters, heirs.get(group % heirs.size()));
            } else if (now - majorityAt >= MINORITY_MILLIS && voters.size() > 1) {
                begin(replica.handOver(successor.isPresent() ? successor : successor(replica, wanted, 0)));
            }
            return;
        }
        if (Drain.of(local.liveness(), local.self()).givesUp(Drain.Work.LEADS)) {
            OptionalInt any = successor.isPresent() ? successor : successor(replica, wanted, 0);
            if (any.isPresent()) {
                begin(replica.handOver(any));
                return;
            }
        }
        Optional<Integer> missing = wanted.stream()
                .filter(server -> !voters.contains(server) && local.liveness().isUp(server))
                // Feeding a sick server is slow, and holds up this server's other groups.
                .filter(server -> ready.size() < wanted.size()
                        || !Drain.of(local.liveness(), server).cause().isSickness())
                .findFirst();
        Optional<Integer> surplus = surplus(wanted, voters, ready);
        // The control group's leader has no more work than its followers, so it stays wherever it is elected.
        boolean misplaced = group != Groups.CONTROL
                && !directory.kept().isSucceeded(group)
                && successor.equals(OptionalInt.of(wanted.getFirst()))
                && placement.wantsLeadMoved(directory.shardsLedBy(local.self()), wanted.getFirst());
        boolean leaving = surplus.equals(Optional.of(local.self()));
        if (successor.isPresent() && (misplaced || leaving)) {
            if (HandoverTime.isGood(local.config().schedule(), local.liveness().nowMillis())) {
                begin(replica.handOver(successor));
            }
        } else if (surplus.isPresent() && !leaving) {
            drop(replica, voters, surplus.get());
        } else if (missing.isPresent() && ready.size() > voters.size() / 2) {
            add(replica, voters, missing.get());
        }
    }

    /**
     * Takes a dead voter's seat away, or gives it back, before any other step. Neither changes how many voters are a majority,
     * so every entry is on as many disks as ever, and the one that returns need not catch up first.
     */
    private boolean changesSeat(Replica replica, List<Integer> voters, List<Integer> ready) throws IOException {
        Optional<Integer> dead = deadWitness(voters, ready);
        Optional<Integer> back = placement.returningTo(group, voters);
        if ((dead.isEmpty() && back.isEmpty()) || !local.liveness().hasMajority()) {
            return false;
        }
        if (!step.isDone()) {
            // Feeding a new replica can take a minute.
            replica.giveUpFeeding();
        } else if (dead.isPresent()) {
            drop(replica, voters, dead.get());
        } else {
            LOG.info("Seating server {} in {}", back.get(), Groups.name(group));
            begin(replica.setVotersAtOnce(with(voters, back.get())));
        }
        return true;
    }

    /** Where the living are a bare majority of an odd number, none of them could restart without a dead one's word. */
    private Optional<Integer> deadWitness(List<Integer> voters, List<Integer> ready) {
        int majority = voters.size() / 2 + 1;
        List<Integer> living =
                voters.stream().filter(voter -> !placement.isDead(voter)).toList();
        return voters.size() % 2 == 1
                        && living.size() == majority
                        && living.contains(local.self())
                        && living.stream()
                                .allMatch(voter -> ready.contains(voter)
                                        && local.liveness().isUp(voter))
                ? voters.stream().filter(voter -> !living.contains(voter)).findFirst()
                : Optional.empty();
    }

    private void drop(Replica replica, List<Integer> voters, int server) throws IOException {
        LOG.info("Dropping server {} from {}", server, Groups.name(group));
        begin(replica.setVoters(voters.stream().filter(voter -> voter != server).toList()));
    }

    private static List<Integer> with(List<Integer> voters, int server) {
        return Stream.concat(voters.stream(), Stream.of(server)).toList();
    }

    /** If this server stands aside and no voter serves, one of these must become a voter to take the lead. */
    private List<Integer> heirs(List<Integer> voters) {
        Liveness liveness = local.liveness();
        return liveness.standsAside(local.self()) && voters.stream().noneMatch(liveness::serves)
                ? local.counted().stream()
                        .filter(server -> Drain.accepts(liveness, server, Drain.Work.LEADS))
                        .toList()
                : List.of();
    }

    /** The first follower that would lead, and has kept up for so long. */
    private OptionalInt successor(Replica leader, List<Integer> wanted, long steadyMillis) {
        return Stream.concat(wanted.stream(), leader.voters().stream())
                .filter(server -> leader.voters().contains(server)
                        && local.liveness().serves(server)
                        && !Drain.of(local.liveness(), server).givesUp(Drain.Work.LEADS)
                        && leader.keptUpMillis(server) >= steadyMillis)
                .mapToInt(server -> server)
                .findFirst();
    }

    /** A voter that can go without leaving the group with fewer voters, or fewer working ones, than it should have. */
    private Optional<Integer> surplus(List<Integer> wanted, List<Integer> voters, List<Integer> ready) {
        // One that is down cannot be added, and waiting for it would keep a retiring voter for good.
        long attainable = wanted.stream()
                .filter(server -> voters.contains(server) || local.liveness().isUp(server))
                .count();
        if (voters.size() <= Math.max(attainable, Math.min(wanted.size(), Placement.SHARD_REPLICAS))) {
            return Optional.empty();
        }
        return voters.stream()
                .filter(voter -> !wanted.contains(voter))
                .filter(voter -> ready.contains(voter)
                        ? canSpare(voter, wanted, voters, ready)
                        : ready.size() > voters.size() / 2)
                .min(Comparator.<Integer, Boolean>comparing(ready::contains)
                        .thenComparing(voter -> voter == local.self()));
    }

    /** It stays until a server that has just gone down is back or given up, unless it is sick and would slow each commit. */
    private boolean canSpare(int working, List<Integer> wanted, List<Integer> voters, List<Integer> ready) {
        Liveness liveness = local.liveness();
        boolean isWell = !Drain.of(liveness, working).cause().isSickness();
        long expected = wanted.stream()
                .filter(server -> liveness.isUp(server) || (isWell && placement.countsOn(server)))
                .count();
        // One that has just died still seems to keep up.
        return ready.stream().filter(liveness::isUp).count() > Math.max(expected, (voters.size() - 1) / 2 + 1);
    }

    private void add(Replica replica, List<Integer> voters, int server) throws IOException {
        if ((group != Groups.CONTROL && directory.joining(server) >= MAX_JOINING_ONE_SERVER)
                || !feeding.tryToBegin(group, directory.kept())) {
            return;
        }
        LOG.info("Adding server {} to {}", server, Groups.name(group));
        joining = List.of(server);
        try {
            begin(replica.setVoters(with(voters, server)));
        } finally {
            step = Futures.after(step, (_, _) -> {
                joining = List.of();
                feeding.end(group);
            });
        }
    }

    private void begin(CompletableFuture<RaftClientReply> asked) {
        CompletableFuture<RaftClientReply> own = asked.copy();
        change = own;
        step = Futures.after(own, (reply, thrown) -> {
            if (thrown != null || !reply.isSuccess()) {
                LOG.debug("A change to {} failed", Groups.name(group), thrown != null ? thrown : reply.getException());
                retryAt = LocalServer.millis() + RETRY_MILLIS;
            }
        });
    }

    private List<Integer> ready(Replica leader, List<Integer> voters) {
        return voters.stream()
                .filter(voter -> voter == local.self() || leader.keptUpMillis(voter) >= 0)
                .toList();
    }
}
