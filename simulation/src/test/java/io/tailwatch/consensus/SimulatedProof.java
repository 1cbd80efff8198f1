package io.tailwatch.consensus;

import io.tailwatch.consensus.proof.Fence;
import io.tailwatch.consensus.proof.OwnReplica;
import io.tailwatch.consensus.proof.Proof;
import io.tailwatch.consensus.proof.ReplicaStatus;
import io.tailwatch.consensus.repair.ReopenPolicy;
import io.tailwatch.simulation.world.World;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** Runs the real {@link Proof} for one opening of a replica, and checks each fence against what it has acknowledged. */
final class SimulatedProof implements OwnReplica {
    private static final Duration VOUCH_WAIT = Duration.ofSeconds(1);

    final SimulatedGroups server;

    private final SimulatedGroup group;
    private final SimulatedReplica replica;
    private final World world;
    private final Proof proof;
    private final Weigher weigher;
    private final long openedMillis;
    private boolean asking;

    SimulatedProof(SimulatedGroup group, SimulatedReplica replica, SimulatedGroups server) {
        this.group = group;
        this.replica = replica;
        this.server = server;
        world = server.jvm.world;
        openedMillis = world.millis();
        proof = new Proof(
                server.id(),
                group.number,
                server.liveness,
                server.directory(),
                server.placement(),
                VOUCH_WAIT,
                openedMillis);
        weigher = server.seams.around(server.jvm, Weigher.class, proof::weigh);
    }

    void tend() {
        proof.tend(this, asking, world.millis()).ifPresent(this::ask);
    }

    boolean defers() {
        return proof.defers(world.millis());
    }

    /** The answers are old by the time that they are weighed. */
    private void ask(Proof.Survey survey) {
        Map<Integer, ReplicaStatus> answers = new TreeMap<>();
        for (int other : survey.servers()) {
            if (other != server.id() && group.areInTouch(server.id(), other)) {
                group.statusAt(other).ifPresent(status -> answers.put(other, status));
            }
        }
        asking = true;
        server.thread.later(world.spread(0.5, 40), () -> {
            asking = false;
            if (replica.proof == this) {
                weigher.weigh(this, survey, answers, world.millis()).forEach(this::take);
            }
        });
    }

    private void take(Proof.Step step) {
        world.trace("group " + group.number + ": " + step);
        switch (step) {
            case Proof.Step.TakeFence(Fence fence) -> {
                if (fence.last().index() < replica.acknowledged) {
                    fail("has a fence below entry %d, which it acknowledged".formatted(replica.acknowledged));
                }
                replica.setFence(fence);
            }
            case Proof.Step.RaiseTerm(long term) -> replica.term = Math.max(replica.term, term);
            case Proof.Step.Replay _ -> replica.replay();
            case Proof.Step.FetchSnapshot fetch -> group.fetchSnapshot(server, fetch.source());
            case Proof.Step.Delete _ -> group.delete(server.id());
            case Proof.Step.SetAside _ -> {
                if (!replica.damaged || !group.keeps(replica.acknowledged)) {
                    fail("is set aside, though its files are sound or no others have all that it acknowledged");
                }
                group.delete(server.id());
            }
            case Proof.Step.Stop _ -> fail("is told to " + step + ", though there is one history");
        }
    }

    private void fail(String what) {
        world.fail("the replica of group %d on server %d %s".formatted(group.number, server.id(), what), null);
    }

    @Override
    public boolean isOpen() {
        return replica.isOpen();
    }

    @Override
    public boolean isEmpty() {
        return replica.isEmpty();
    }

    @Override
    public boolean isDamaged() {
        return replica.reopenPolicy.state() == ReopenPolicy.State.DAMAGED;
    }

    @Override
    public boolean hasFence() {
        return replica.fence != null;
    }

    @Override
    public LogPlace committed() {
        return isEmpty() ? LogPlace.NONE : group.log.place(replica.knownCommitted());
    }

    @Override
    public long votersIndex() {
        return isEmpty() ? Long.MAX_VALUE : group.log.votersIndex(replica.held);
    }

    @Override
    public Optional<ReplicaStatus> status() {
        return group.statusAt(server.id());
    }

    @Override
    public boolean caughtUp() {
        return replica.caughtUp();
    }

    @Override
    public boolean isLeader() {
        return server.reigns.containsKey(group.number);
    }

    @Override
    public long silentMillis() {
        return world.millis() - Math.max(replica.heardMillis, openedMillis);
    }

    @Override
    public long term() {
        return replica.term;
    }

    @Override
    public List<Integer> voters() {
        return group.log.votersAt(replica.held);
    }
}
