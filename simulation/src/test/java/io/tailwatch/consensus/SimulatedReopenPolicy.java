package io.tailwatch.consensus;

import io.tailwatch.consensus.repair.ReopenPolicy;
import io.tailwatch.simulation.world.Host;
import io.tailwatch.simulation.world.World;

/** Tells the real {@link ReopenPolicy} what a replica's files and disk do, and opens the replica when it says so. */
final class SimulatedReopenPolicy {
    /** Of passing a probe, for a disk that has just failed one. */
    private static final double FLUKE_CHANCE = 0.7;

    private SimulatedReopenPolicy() {}

    static void tend(SimulatedReplica replica, SimulatedGroups server) {
        ReopenPolicy reopenPolicy = replica.reopenPolicy;
        Host host = server.jvm.host;
        boolean fails = replica.damaged || host.diskErrors > 0;
        if (replica.isOpen()) {
            if (fails) {
                reopenPolicy.stoppedAt(replica.applied(), false);
                replica.stop(server);
                failed(reopenPolicy, "stopped", host);
            }
        } else if (!replica.isEmpty() && reopenPolicy.isDue(host.world.millis())) {
            if (fails) {
                failed(reopenPolicy, "cannot be loaded", host);
            } else {
                replica.open(server);
            }
        }
    }

    private static void failed(ReopenPolicy reopenPolicy, String how, Host host) {
        World world = host.world;
        if (host.diskErrors == 0 || (reopenPolicy.trouble().isPresent() && world.chance(FLUKE_CHANCE))) {
            reopenPolicy.failed(how, "an error", true, world.millis());
        } else {
            reopenPolicy.diskFailed("an error", world.millis());
        }
        world.trace("server " + host.id + ": " + reopenPolicy.trouble().orElseThrow());
    }
}
