package io.tailwatch.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.consensus.Groups;
import io.tailwatch.simulation.cluster.SimulatedServer;
import io.tailwatch.simulation.faults.Fault;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** One server of three stays sick, and another restarts. That must go as well as if the first were dead. */
class SickVoterTest {
    @ParameterizedTest
    @EnumSource(
            names = {
                "DISK_ERRORS",
                "FULL_DISK",
                "HUNG_DISK",
                "SLOW_DISK",
                "DAMAGED_FILES",
                "SLOW_LINK",
                "SLOW_CORES",
                "SLOW_SERVER",
                "LAGGING_REPLICAS",
                "STALE_VIEW",
                "PAUSE"
            })
    void theOthersGoOnAfterARestart(Fault sickness) {
        LongStream.range(0, 4)
                .parallel()
                .forEach(seed -> Simulation.pass(new Scenario(seed, 3, 1, 3, false, 10, (crew, injector) -> {
                    crew.world.run(8000);
                    injector.inject(sickness, crew.cluster.server(2), 600_000);
                    crew.world.run(15_000);

                    SimulatedServer restarted = crew.cluster.server((int) seed / 2);
                    SimulatedServer.Running before = restarted.running();
                    injector.inject(seed % 2 == 0 ? Fault.CRASH : Fault.STOP, restarted, 100);
                    assertThat(crew.world.runUntil(() -> !before.jvm().isAlive(), 25_000))
                            .isTrue();
                    crew.world.run(15_000);

                    assertThat(List.of(Groups.CONTROL, Groups.of(0, 0)))
                            .allMatch(group -> crew.cluster.consensus.workingMillis(group) > 3000);
                    assertThat(restarted.running().core().ready()).isTrue();
                })));
    }

    @ParameterizedTest
    @EnumSource(names = {"DISK_ERRORS", "FULL_DISK", "HUNG_DISK", "SLOW_DISK"})
    void theyDoSoTooIfTheSickOneHasRestartedFirst(Fault sickness) {
        LongStream.range(0, 2)
                .parallel()
                .forEach(seed -> Simulation.pass(new Scenario(seed, 3, 1, 3, false, 10, (crew, injector) -> {
                    crew.world.run(8000);
                    injector.inject(sickness, crew.cluster.server(2), 600_000);
                    for (int server : List.of(2, (int) seed)) {
                        crew.world.run(15_000);
                        injector.inject(Fault.CRASH, crew.cluster.server(server), 100);
                    }
                    crew.world.run(15_000);

                    assertThat(List.of(Groups.CONTROL, Groups.of(0, 0)))
                            .allMatch(group -> crew.cluster.consensus.workingMillis(group) > 3000);
                })));
    }

    @ParameterizedTest
    @EnumSource(names = {"DISK_ERRORS", "HUNG_DISK"})
    void theOthersResumeAfterAPowerCutThatTheSickOneDoesNotSurvive(Fault sickness) {
        Simulation.pass(new Scenario(0, 3, 1, 3, false, 10, (crew, injector) -> {
            crew.world.run(8000);
            injector.inject(sickness, crew.cluster.server(2), 600_000);
            crew.world.run(15_000);
            crew.cluster
                    .servers()
                    .forEach(server -> injector.inject(Fault.POWER_CUT, server, server.host.id == 2 ? 600_000 : 1000));
            crew.world.run(20_000);

            assertThat(List.of(Groups.CONTROL, Groups.of(0, 0)))
                    .allMatch(group -> crew.cluster.consensus.workingMillis(group) > 3000);
        }));
    }
}
