package io.tailwatch.simulation;

import io.tailwatch.consensus.Groups;
import io.tailwatch.simulation.cluster.SimulatedServer;
import io.tailwatch.simulation.faults.Fault;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class SlowRestartTest {
    /** So many that the restarted server wins one of the elections. The first such seed ends the test. */
    private static final int SEEDS = 1000;

    @Test
    @ExpectedToFail(value = "journal/bug-slow-server-wins-the-control-group.md", withExceptions = AssertionError.class)
    void aControlLeaderThatRestartsSlowlyHoldsUpNoStream() {
        for (int seed = 0; seed < SEEDS; seed++) {
            Simulation.pass(new Scenario(seed, 3, 3, 3, false, 10, (crew, injector) -> {
                crew.world.run(8000);
                SimulatedServer leader = crew.cluster.server(crew.cluster.consensus.leaderOf(Groups.CONTROL));
                injector.inject(Fault.SLOW_START, leader, 8000);
                leader.host.setSyncMillis(0);
                leader.host.applyLagMillis = 3000;
                crew.world.run(8000);
            }));
        }
    }
}
