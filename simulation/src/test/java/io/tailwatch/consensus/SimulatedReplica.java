package io.tailwatch.consensus;

import io.tailwatch.simulation.world.SimulatedLoop;
import io.tailwatch.simulation.world.World;
import java.nio.ByteBuffer;

/** One server's copy of a group: what is on its disk and, while its process runs, the real machine. */
final class SimulatedReplica {
    /** @param takenAt the machine is its old self again once it has applied this index */
    private record Saved(Machine.Checkpoint checkpoint, long takenAt) {}

    static final long EMPTY = -1;

    /** So a long replay takes time. */
    private static final int APPLIED_AT_ONCE = 16;

    private static final double LAG_SLICE_MILLIS = 500;

    /** The last committed index on its disk. */
    long held;

    /** The leader that it last heard from, and when, and since when it has without a gap. */
    Reign followed;

    /** After a restart it has no vote until a leader, or enough of the other voters, have vouched for its disk. */
    boolean proven;

    long heardMillis;
    long steadySinceMillis;

    private final SimulatedGroup group;
    private final World world;
    private Saved saved;
    private Copy copy;

    SimulatedReplica(SimulatedGroup group, World world, long held) {
        this.group = group;
        this.world = world;
        this.held = held;
    }

    long applied() {
        return copy == null ? EMPTY : copy.applied;
    }

    /** A restarted replica may know that some of its log is committed, or may have to be told. */
    void reopen(SimulatedGroups server) {
        proven = false;
        followed = null;
        copy = null;
        if (held != EMPTY) {
            open(server);
            learn(world.chance(0.5) ? 0 : world.random().nextLong(held + 1));
        }
    }

    /** Takes the leader's log, starting from its checkpoint if the log before that may be gone. */
    void copyFrom(SimulatedReplica leader, SimulatedGroups server) {
        if (held == EMPTY || (leader.saved != null && held < leader.saved.checkpoint.index())) {
            saved = leader.saved;
            open(server);
        }
        held = leader.held;
        proven = true;
    }

    /** As one of a new generation's founders. */
    void begin(SimulatedGroups server) {
        held = 0;
        proven = true;
        open(server);
    }

    boolean isReplaying() {
        return copy != null && copy.applied < copy.committed;
    }

    void learn(long committed) {
        copy.learn(committed);
    }

    void checkpoint() {
        if (copy != null) {
            copy.thread.execute(copy::checkpoint);
        }
    }

    void wipe() {
        close();
        held = EMPTY;
        saved = null;
        followed = null;
    }

    private void open(SimulatedGroups server) {
        SimulatedLoop thread = copy == null ? server.jvm.newLoop("replica") : copy.thread;
        close();
        copy = new Copy(server, thread, saved);
    }

    private void close() {
        if (copy != null) {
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
                byte[] entry = group.entry(index);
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
