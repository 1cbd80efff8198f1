package io.tailwatch.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.faults.check.Rule;
import io.tailwatch.simulation.clients.Crew;
import io.tailwatch.simulation.cluster.SimulatedServer;
import io.tailwatch.simulation.faults.Fault;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class BusyStartTest {
    /** The longest that a collection stopped one of five cold servers on four cores. The checker knows of no such stop. */
    private static final int COLLECTION_MILLIS = 750;

    @Test
    @ExpectedToFail(
            value = "journal/bugs/results/backlog-held-up-on-a-cold-server.md",
            withExceptions = AssertionError.class)
    void serversThatStartTogetherAndStandStillInTurnHoldUpNoStream() {
        Simulation.Outcome outcome = Simulation.run(new Scenario(1, 5, 3, 12, false, 10, (crew, injector) -> {
            crew.world.run(8000);
            crew.cluster.servers().forEach(server -> injector.inject(Fault.CRASH, server, 6000));
            crew.world.run(7100);
            for (long end = crew.world.millis() + 40_000; crew.world.millis() < end; ) {
                standStillIfAStreamOpens(crew);
            }
        }));
        assertThat(outcome.broken()).doesNotContain(Rule.HELD_UP);
    }

    /** First its own server, and then those that it asks for results. */
    private static void standStillIfAStreamOpens(Crew crew) {
        Map<SimulatedServer, Integer> before =
                crew.cluster.servers().stream().collect(Collectors.toMap(server -> server, BusyStartTest::streamsOf));
        crew.world.run(1);
        Map<Boolean, List<SimulatedServer>> opened = crew.cluster.servers().stream()
                .collect(Collectors.partitioningBy(server -> streamsOf(server) > before.get(server)));
        if (!opened.get(true).isEmpty()) {
            standStill(crew, opened.get(true));
            standStill(crew, opened.get(false));
        }
    }

    private static int streamsOf(SimulatedServer server) {
        return server.running().core().streams().placesTaken();
    }

    private static void standStill(Crew crew, List<SimulatedServer> servers) {
        servers.forEach(server -> server.host.jvm().pause(false));
        crew.world.run(COLLECTION_MILLIS);
        servers.forEach(server -> server.host.jvm().resume());
    }
}
