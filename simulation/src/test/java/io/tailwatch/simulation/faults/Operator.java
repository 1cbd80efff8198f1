package io.tailwatch.simulation.faults;

import io.tailwatch.faults.history.Event;
import io.tailwatch.simulation.clients.Crew;
import io.tailwatch.simulation.cluster.SimulatedCluster;
import io.tailwatch.simulation.cluster.SimulatedServer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Adds and retires servers, one at a time, whatever else is going on. */
final class Operator {
    private final Crew crew;
    private final SimulatedCluster cluster;
    private final Witness witness;
    private int nextId;
    private boolean busy;

    Operator(Crew crew, Witness witness) {
        this.witness = witness;
        this.crew = crew;
        cluster = crew.cluster;
        nextId = cluster.ids().size();
    }

    boolean isIdle() {
        return !busy;
    }

    void addServer() {
        if (!busy) {
            int id = nextId++;
            ask(server -> server.core().admin().addMember(cluster.member(id)), () -> {
                cluster.add(id);
                witness.disturbance("joining", id).toMs = crew.world.millis();
                busy = false;
            });
        }
    }

    void retire(int id) {
        if (!busy && cluster.ids().size() > cluster.config.shardReplicas()) {
            witness.disturbance("retiring", id);
            ask(server -> server.core().admin().retireMember(id), () -> stopWhenRemoved(id));
        }
    }

    private void ask(Function<SimulatedServer.Running, CompletableFuture<Void>> change, Runnable then) {
        busy = true;
        Crew.Request request = server -> server.gateway().administer(() -> change.apply(server));
        crew.insist(request, _ -> {}, reply -> {
            if (!reply.isOk()) {
                crew.world.fail("a change of members was refused: " + reply, null);
            }
            then.run();
        });
    }

    private void stopWhenRemoved(int id) {
        SimulatedServer.Running asked = cluster.server(crew.anyServer()).running();
        if (asked != null
                && asked.core()
                        .control()
                        .view()
                        .clusterState()
                        .membership()
                        .retired()
                        .contains(id)) {
            crew.world.trace("server " + id + " has retired");
            cluster.remove(id);
            crew.record(new Event.Outage(List.of(id), crew.world.millis() - 1000, crew.world.millis()));
            busy = false;
        } else {
            crew.world.after(500, () -> stopWhenRemoved(id));
        }
    }
}
