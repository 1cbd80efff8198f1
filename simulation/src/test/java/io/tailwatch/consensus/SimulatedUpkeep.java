package io.tailwatch.consensus;

import io.tailwatch.consensus.repair.Upkeep;
import io.tailwatch.simulation.world.Host;
import io.tailwatch.simulation.world.World;

/** Tells the real {@link Upkeep} what a replica's files and disk do, and opens the replica when it says so. */
final class SimulatedUpkeep {
    /** Of passing a probe, for a disk that has just failed one. */
    private static final double FLUKE_CHANCE = 0.7;

    private SimulatedUpkeep() {}

    static void tend(SimulatedReplica replica, SimulatedGroups server) {
        Upkeep upkeep = replica.upkeep;
        Host host = server.jvm.host;
        boolean fails = replica.damaged || host.diskErrors > 0;
        if (replica.isOpen()) {
            if (fails) {
                upkeep.stoppedAt(replica.applied(), false);
                replica.stop(server);
                failed(upkeep, "stopped", host);
            }
        } else if (!replica.isEmpty() && upkeep.isDue(host.world.millis())) {
            if (fails) {
                failed(upkeep, "cannot be loaded", host);
            } else {
                replica.open(server);
            }
        }
    }

    private static void failed(Upkeep upkeep, String how, Host host) {
        World world = host.world;
        if (host.diskErrors == 0 || (upkeep.trouble().isPresent() && world.chance(FLUKE_CHANCE))) {
            upkeep.failed(how, "an error", true, world.millis());
        } else {
            upkeep.diskFailed("an error", world.millis());
        }
        world.trace("server " + host.id + ": " + upkeep.trouble().orElseThrow());
    }
}
