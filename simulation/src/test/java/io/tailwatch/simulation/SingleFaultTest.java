package io.tailwatch.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.simulation.clients.Clients;
import io.tailwatch.simulation.faults.Fault;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The checker excuses lost results and waiting streams near some faults, and takes a cut link for two. One needs no excuse. */
class SingleFaultTest {
    private static final String LOST = "may have cost both copies";
    private static final String WAITED = "events held up";

    @ParameterizedTest
    @EnumSource(names = {"CRASH", "POWER_CUT", "EMPTY_DISK", "PAUSE", "CUT_LINK", "SLOW_SERVER", "LOSSES", "DELAYS"})
    void noResultIsLostAndNoStreamWaits(Fault fault) {
        for (int seed = 0; seed < 4; seed++) {
            assertThat(report(seed, fault)).contains("on a reconnect").doesNotContain(LOST, WAITED);
        }
    }

    @Test
    void aBlackoutNeedsTheExcuse() {
        for (int seed = 0; seed < 4; seed++) {
            Scenario scenario = new Scenario(seed, seed % 2 == 0 ? 5 : 3, 3, 12, false, 20, (crew, injector) -> {
                crew.world.run(12_000);
                long before = crew.tick() - 3;
                // Of all, since those that a drawn majority spares may hold every result.
                crew.cluster.servers().forEach(server -> injector.inject(Fault.POWER_CUT, server, 9000));
                crew.world.run(14_000);
                Clients.lookBack(crew, before - 2, before);
            });
            assertThat(Simulation.pass(scenario).report()).contains(LOST);
        }
    }

    private static String report(int seed, Fault fault) {
        return Simulation.pass(new Scenario(seed, seed % 2 == 0 ? 5 : 3, 3, 12, false, 20, (crew, injector) -> {
                    crew.world.run(12_000 + 97 * seed);
                    injector.inject(fault, crew.cluster.server(seed % 3), 9000);
                    crew.world.run(14_000);
                }))
                .report();
    }
}
