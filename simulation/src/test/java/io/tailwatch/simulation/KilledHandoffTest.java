package io.tailwatch.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.model.Schedule;
import io.tailwatch.paths.map.RegionMap;
import io.tailwatch.region.tick.Phase;
import io.tailwatch.simulation.clients.Crew;
import io.tailwatch.simulation.cluster.SimulatedServer;
import io.tailwatch.simulation.faults.Fault;
import io.tailwatch.simulation.faults.Handoffs;
import io.tailwatch.simulation.faults.Injector;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Supplier;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Maps are forced, and an old owner, a new owner and one that is both are killed as they wait for paths or load them. */
class KilledHandoffTest {
    private static final int MOST_TRIES = 10;

    private Phase phase;
    private boolean ordersLate;
    private Crew crew;
    private Injector injector;
    private Handoffs handoffs;

    @ParameterizedTest
    @CsvSource({
        "1, 4, 60, 2000, HANDING_OVER, true",
        "2, 3, 12, 100, HANDING_OVER, true",
        "3, 5, 6, 100, HANDING_OVER, true",
        "4, 12, 12, 200, HANDING_OVER, true",
        "5, 4, 60, 200, PLANNING, true",
        "6, 5, 12, 100, PLANNING, true",
        "5, 4, 60, 200, PLANNING, false",
        "6, 5, 12, 100, PLANNING, false"
    })
    void noPromiseIsBroken(long seed, int servers, int window, int vehicles, Phase phase, boolean ordersLate) {
        this.phase = phase;
        this.ordersLate = ordersLate;
        Simulation.Outcome outcome =
                Simulation.pass(new Scenario(seed, servers, servers, window, false, vehicles, this::play));
        assertThat(outcome.report()).contains("answers of the oracle");
    }

    private void play(Crew crew, Injector injector) {
        this.crew = crew;
        this.injector = injector;
        handoffs = new Handoffs(crew);
        int servers = crew.cluster.ids().size();
        int victim = crew.anyServer();
        int other = (victim + crew.world.random().nextInt(1, servers)) % servers;
        kill(victim, () -> handoffs.give(victim, other));
        kill(victim, () -> handoffs.give(other, victim));
        kill(victim, handoffs::rotate);
    }

    /** The leader's own map may get in first, or the giver may have nothing until the next rotation. */
    private void kill(int id, Supplier<OptionalLong> order) {
        SimulatedServer victim = crew.cluster.server(id);
        for (int tries = 0; victim.host.isRunning(); tries++) {
            assertThat(tries).as("tries to catch a handoff").isLessThan(MOST_TRIES);
            assertThat(crew.world.runUntil(
                            () -> crew.cluster.unsettled(Set.of()).isEmpty(), 120_000))
                    .isTrue();
            force(handoffs::rotate);
            long first = force(() -> !ordersLate || isLateInTick() ? order.get() : OptionalLong.empty());
            long until = Schedule.WALL.closeMillis(first);
            crew.world.at((double) Schedule.WALL.closeMillis(first - 1), () -> {
                if (ownsOtherRanges(victim, first)) {
                    handoffs.whenIn(victim, phase, until, () -> injector.inject(Fault.CRASH, victim, 4000));
                }
            });
            crew.world.run((double) (until - crew.world.millis()));
        }
        force(handoffs::rotate);
        assertThat(crew.world.runUntil(victim.host::isRunning, 10_000)).isTrue();
    }

    /** A map that is ordered then comes after this tick's pause, so its paths are fetched in the pause that is watched. */
    private boolean isLateInTick() {
        long now = crew.world.millis();
        return now - Schedule.WALL.closeMillis(Schedule.WALL.lastClosedAt(now)) >= Schedule.WALL.tickMillis() / 2;
    }

    private long force(Supplier<OptionalLong> order) {
        for (int looks = 0; looks < 200; looks++) {
            OptionalLong first = order.get();
            crew.world.run(100);
            if (first.isPresent()) {
                return first.getAsLong();
            }
        }
        throw new AssertionError("no map could be forced");
    }

    private static boolean ownsOtherRanges(SimulatedServer server, long tick) {
        var clusterState = server.running().core().control().view().clusterState();
        RegionMap before = clusterState.planFor(tick - 1).orElseThrow().map();
        RegionMap after = clusterState.planFor(tick).orElseThrow().map();
        return !before.boundsOf(server.host.id).equals(after.boundsOf(server.host.id));
    }
}
