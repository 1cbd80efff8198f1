package io.tailwatch.consensus;

import io.tailwatch.consensus.proof.Doubt;
import io.tailwatch.consensus.proof.Fence;
import io.tailwatch.consensus.repair.ReopenPolicy;
import io.tailwatch.simulation.world.SimulatedLoop;
import io.tailwatch.simulation.world.World;
import java.nio.ByteBuffer;
import java.util.Optional;

/** One server's copy of a group: what is on its disk and, while its process runs, the real machine. */
final class SimulatedReplica {
    /** @param takenAt the machine is its old self again once it has applied this index */
    private record Saved(Machine.Checkpoint checkpoint, long takenAt) {}

    /** Its disk as it once was. */
    private record Volume(long held, long term, Doubt doubt, Saved saved) {}

    static final long EMPTY = -1;

    /** So a long replay takes time. */
    private static final int APPLIED_AT_ONCE = 16;

    private static final double LAG_SLICE_MILLIS = 500;

    /** The last committed index on its disk. */
    long held;

    /** The leader that it last heard from, and when, and since when it has without a gap. */
    Reign followed;

    /** The last index that it has helped to commit, whatever its disk has forgotten since. */
    long acknowledged;

    long term = 1;
    Doubt doubt;

    /** Its disk has gone back, whether that shows or not, and has not caught up since. */
    boolean rolledBack;

    /** Null until its proof gives one. It takes no part in its group meanwhile. */
    Fence fence;

    /** Null from each opening or deletion until it is next tended. */
    SimulatedProof proof;

    /** Its files cannot be loaded, whether its server knows that yet or not. */
    boolean damaged;

    /** That of its server's newest process. */
    ReopenPolicy reopenPolicy;

    long heardMillis;
    long steadySinceMillis;

    private final SimulatedGroup group;
    private final World world;
    private Saved saved;
    private Copy copy;
    private Volume earlier;
    private long committedAtStart;

    SimulatedReplica(SimulatedGroup group, World world, long held) {
        this.group = group;
        this.world = world;
        this.held = held;
        doubt = isEmpty() ? Doubt.LOST : Doubt.NONE;
        earlier = volume();
        reopenPolicy = new ReopenPolicy(group.number, world.millis());
    }

    boolean isOpen() {
        return reopenPolicy.state() == ReopenPolicy.State.OPEN;
    }

    boolean takesPart() {
        return isOpen() && fence != null;
    }

    boolean isEmpty() {
        return held == EMPTY;
    }

    /** Whether its disk has all that it may have promised. */
    boolean isSound() {
        return doubt == Doubt.NONE && !rolledBack && !damaged;
    }

    boolean caughtUp() {
        return takesPart() && fence.reachedBy(group.log.place(held));
    }

    long highestTerm() {
        return fence == null ? term : Math.max(term, fence.term());
    }

    long knownCommitted() {
        return Math.max(committedAtStart, applied());
    }

    void tend(SimulatedGroups server) {
        SimulatedReopenPolicy.tend(this, server);
        if (proof == null || proof.server != server) {
            proof = new SimulatedProof(group, this, server);
        }
        proof.tend();
    }

    void setFence(Fence fence) {
        this.fence = fence;
        noteProgress();
    }

    void replay() {
        if (takesPart()) {
            learn(committedAtStart);
        }
    }

    private void noteProgress() {
        if (caughtUp()) {
            doubt = Doubt.NONE;
            rolledBack = false;
        }
    }

    long applied() {
        return copy == null ? EMPTY : copy.applied;
    }

    /** A restarted replica may know that some of its log is committed, or may have to be told. */
    void reopen(SimulatedGroups server) {
        fence = null;
        followed = null;
        copy = null;
        reopenPolicy = new ReopenPolicy(group.number, world.millis());
        if (isEmpty()) {
            reopenPolicy.emptied();
        } else {
            SimulatedReopenPolicy.tend(this, server);
            committedAtStart = world.chance(0.5) ? 0 : world.random().nextLong(held + 1);
        }
    }

    /** Starts afresh from the other's checkpoint, if it has no files or the log before that may be gone. */
    void installIfBehind(SimulatedReplica source, SimulatedGroups server) {
        long index = source.saved == null ? 0 : source.saved.checkpoint.index();
        if (held < index && (isEmpty() || isOpen()) && server.jvm.host.diskErrors == 0) {
            reopenPolicy.installing();
            reopenPolicy.installed();
            saved = source.saved;
            held = index;
            term = Math.max(term, group.log.place(index).term());
            open(server);
        }
    }

    void copyFrom(SimulatedReplica leader) {
        held = leader.held;
        term = leader.term;
        noteProgress();
    }

    /** As one of a new generation's founders. */
    void begin(SimulatedGroups server) {
        held = 0;
        open(server);
        setFence(new Fence(term, group.log.place(0)));
    }

    boolean defers() {
        return proof != null && proof.defers();
    }

    boolean isReplaying() {
        return copy != null && copy.applied < copy.committed;
    }

    void learn(long committed) {
        copy.learn(committed);
    }

    void checkpoint() {
        if (world.chance(0.5)) {
            earlier = volume();
        }
        if (copy != null) {
            copy.thread.execute(copy::checkpoint);
        }
    }

    void wipe() {
        close();
        load(new Volume(EMPTY, 1, Doubt.LOST, null));
        rolledBack = false;
    }

    /** The other servers have sometimes heard a later counter of the disk, and so expose it. */
    void rollBack() {
        goBackTo(earlier);
        doubt = world.chance(0.3) ? Doubt.LOST : doubt;
    }

    Runnable snapshot() {
        Volume taken = volume();
        return () -> goBackTo(taken);
    }

    private void goBackTo(Volume volume) {
        close();
        load(volume);
        rolledBack = !isEmpty();
    }

    /** As when a write fails. It keeps its fence. */
    void stop(SimulatedGroups server) {
        Optional.ofNullable(server.reigns.get(group.number)).ifPresent(Reign::stepDown);
        committedAtStart = knownCommitted();
        followed = null;
        close();
    }

    private Volume volume() {
        return new Volume(held, term, doubt, saved);
    }

    private void load(Volume volume) {
        held = volume.held;
        term = volume.term;
        doubt = volume.doubt;
        saved = volume.saved;
        committedAtStart = 0;
        fence = null;
        proof = null;
        followed = null;
        damaged = false;
        if (isEmpty()) {
            reopenPolicy.emptied();
        }
    }

    void open(SimulatedGroups server) {
        SimulatedLoop thread = copy == null ? server.jvm.newLoop("replica") : copy.thread;
        close();
        reopenPolicy.opened();
        proof = null;
        copy = new Copy(server, thread, saved);
    }

    private void close() {
        if (copy != null) {
            reopenPolicy.closed();
            copy.close();
            copy = null;
        }
    }

    private final class Copy {
        final SimulatedGroups server;
        final SimulatedLoop thread;
        final long wholeAt;
        Machine machine;
        long applied = EMPTY;
        long committed;
        boolean applying;
        boolean closed;

        Copy(SimulatedGroups server, SimulatedLoop thread, Saved from) {
            this.server = server;
            this.thread = thread;
            wholeAt = from == null ? 0 : from.takenAt;
            thread.execute(() -> {
                machine = server.newMachine(group.number);
                applied = from == null ? 0 : from.checkpoint.index();
                if (from != null) {
                    machine.restore(from.checkpoint);
                }
            });
        }

        void learn(long index) {
            committed = Math.max(committed, index);
            if (!applying && applied < committed) {
                applying = true;
                applyAfter(world.between(0.05, 1 + server.jvm.host.applyLagMillis));
            }
        }

        /** A lag ends when the fault does. */
        void applyAfter(double millis) {
            if (millis <= LAG_SLICE_MILLIS || server.jvm.host.applyLagMillis == 0) {
                thread.later(Math.min(millis, LAG_SLICE_MILLIS), this::applySome);
            } else {
                thread.later(LAG_SLICE_MILLIS, () -> applyAfter(millis - LAG_SLICE_MILLIS));
            }
        }

        void applySome() {
            if (group.number == Groups.CONTROL && server.jvm.host.staleViews > 0) {
                thread.later(LAG_SLICE_MILLIS / 10, this::applySome);
                return;
            }
            for (int left = APPLIED_AT_ONCE; left > 0 && applied < committed && !closed; left--) {
                long index = applied + 1;
                byte[] entry = group.log.entry(index);
                byte[] reply = entry == null
                        ? null
                        : machine.apply(index, ByteBuffer.wrap(entry).asReadOnlyBuffer());
                applied = index;
                if (reply != null && index > wholeAt) {
                    group.compare(index, reply);
                }
                Reign reign = server.reigns.get(group.number);
                if (reign != null) {
                    reign.applied(index, reply);
                }
            }
            applying = !closed && applied < committed;
            if (applying) {
                thread.later(world.between(0.5, 5), this::applySome);
            }
        }

        void checkpoint() {
            if (!closed) {
                machine.checkpoint()
                        .filter(offered -> offered.index() > (saved == null ? 0 : saved.checkpoint.index()))
                        .ifPresent(offered -> saved = new Saved(offered, Math.max(wholeAt, applied)));
            }
        }

        void close() {
            closed = true;
            thread.execute(() -> machine.close());
        }
    }
}
