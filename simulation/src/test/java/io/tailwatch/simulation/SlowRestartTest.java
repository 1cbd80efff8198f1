package io.tailwatch.simulation;

import io.tailwatch.consensus.Groups;
import io.tailwatch.simulation.cluster.SimulatedServer;
import io.tailwatch.simulation.faults.Fault;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SlowRestartTest {
    /** So many that the restarted server would win one of the elections, if it stood. */
    private static final int SEEDS = 1000;

    @Test
    void aControlLeaderThatRestartsSlowlyHoldsUpNoStream() {
        LongStream.range(0, SEEDS)
                .parallel()
                .forEach(seed -> Simulation.pass(new Scenario(seed, 3, 3, 3, false, 10, (crew, injector) -> {
                    crew.world.run(8000);
                    SimulatedServer leader = crew.cluster.server(crew.cluster.consensus.leaderOf(Groups.CONTROL));
                    injector.inject(Fault.SLOW_START, leader, 8000);
                    leader.host.setSyncMillis(0);
                    leader.host.applyLagMillis = 3000;
                    crew.world.run(8000);
                })));
    }
}
