package io.tailwatch.simulation;

import io.tailwatch.simulation.cluster.SimulatedCluster;
import io.tailwatch.simulation.cluster.SimulatedServer;
import io.tailwatch.simulation.world.Jvm;
import io.tailwatch.transport.Drain;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.Collectors;

/** The processes that have gone back to draining after they had stopped, and so wait longer before they return. */
final class Relapses {
    private final Set<Jvm> drained = new HashSet<>();
    private final Set<Jvm> recovered = new HashSet<>();
    private final Set<Jvm> relapsed = new HashSet<>();

    void look(SimulatedCluster cluster) {
        for (SimulatedServer server : cluster.servers()) {
            SimulatedServer.Running running = server.running();
            if (running == null) {
                continue;
            }
            if (Drain.of(running.liveness(), server.host.id).cause() != Drain.Cause.NONE) {
                (recovered.contains(running.jvm()) ? relapsed : drained).add(running.jvm());
            } else if (drained.contains(running.jvm())) {
                recovered.add(running.jvm());
            }
        }
    }

    Set<Integer> servers() {
        return relapsed.stream().filter(Jvm::isAlive).map(jvm -> jvm.host.id).collect(Collectors.toSet());
    }
}
