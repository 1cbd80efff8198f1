package io.tailwatch.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.consensus.Groups;
import io.tailwatch.simulation.clients.Crew;
import io.tailwatch.simulation.faults.Fault;
import io.tailwatch.simulation.faults.Injector;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The faults in which three replicas wait or are renewed: see {@link WaitingMajorityTest}. */
class FiveReplicasTest {
    private static final int SHARD = Groups.of(0, 0);
    private static final double UNTIL_CURED = 600_000;

    @ParameterizedTest
    @CsvSource({"5, 0", "5, 3000", "5, 12000", "8, 0", "8, 3000"})
    void twoHoldersAreLost(int servers, int apartMillis) {
        assertGoesOn(servers, (crew, injector) -> {
            for (int loss = 0; loss < 2; loss++) {
                int holder = crew.cluster.consensus.votersOf(SHARD).stream()
                        .filter(id -> crew.cluster.server(id).host.isRunning())
                        .findFirst()
                        .orElseThrow();
                injector.inject(Fault.POWER_CUT, crew.cluster.server(holder), UNTIL_CURED);
                crew.world.run(apartMillis);
            }
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4})
    void oneDiesAsAnotherWakesFromALongPause(int paused) {
        assertGoesOn(5, (crew, injector) -> {
            Runnable wake = injector.inject(Fault.PAUSE, crew.cluster.server(paused), UNTIL_CURED);
            crew.world.run(12_000);
            wake.run();
            injector.inject(Fault.CRASH, crew.cluster.server((paused + 1) % 5), UNTIL_CURED);
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4})
    void oneDoesNotSurviveAPowerCutOfAll(int away) {
        assertGoesOn(
                5,
                (crew, injector) -> crew.cluster
                        .servers()
                        .forEach(server ->
                                injector.inject(Fault.POWER_CUT, server, server.host.id == away ? UNTIL_CURED : 1000)));
    }

    /** In the shard's first generation, long after a renewal would have been due. */
    private static void assertGoesOn(int servers, BiConsumer<Crew, Injector> faults) {
        var works = new AtomicBoolean();
        Simulation.Outcome outcome = Simulation.run(new Scenario(1, servers, 1, 12, false, 10, (crew, injector) -> {
                    crew.world.run(8000);
                    faults.accept(crew, injector);
                    crew.world.run(45_000);
                    var consensus = crew.cluster.consensus;
                    works.set(consensus.newestOf(0) == SHARD
                            && consensus.workingMillis(SHARD) > 1000
                            && consensus.workingMillis(Groups.CONTROL) > 1000);
                })
                .withFiveReplicas());

        assertThat(outcome.broken()).as(outcome.toString()).isEmpty();
        assertThat(works).isTrue();
    }
}
