package io.tailwatch.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.faults.history.Event;
import io.tailwatch.model.Schedule;
import io.tailwatch.simulation.Scenario.AtSites;
import io.tailwatch.simulation.world.World;
import io.tailwatch.transport.Drain;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** With no fault the simulation demands every position saved and every result on time. */
class ThreeSitesTest {
    private static final Schedule SCHEDULE = AtSites.SCHEDULE;
    private static final long FROM = SCHEDULE.tickAt(World.START_MILLIS) + 15;

    private static Simulation.Outcome pass(int servers, double roundTripMillis, Scenario.Script script) {
        return Simulation.pass(new Scenario(1, servers, 4, 12, false, 40, script).atSites(roundTripMillis));
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 6, 9})
    void noServerIsTakenForSick(int servers) {
        pass(servers, 70, (crew, _) -> {
            for (int second = 0; second < 40; second++) {
                crew.world.run(1000);
                assertThat(crew.cluster.servers())
                        .noneMatch(server -> Drain.of(server.running().liveness(), server.host.id)
                                .cause()
                                .isSickness());
            }
        });
    }

    @Test
    void resultsThatComeAfterTheNextCloseAreExactUntilTheDeadline() {
        Simulation.Outcome outcome = pass(6, 70, (crew, injector) -> {
            crew.world.run(1000.0 * (FROM - crew.tick()));
            crew.world.run((double) (SCHEDULE.closeMillis(FROM) - 10 - crew.world.millis()));
            injector.silence(1, 880);
            crew.world.run(5000);
        });

        List<Event.Received> events = eventsOf(outcome, FROM).toList();
        assertThat(events).isNotEmpty().noneMatch(event -> event.data().contains("stale"));
        assertThat(events).anyMatch(event -> event.atMs() > SCHEDULE.closeMillis(FROM + 1));
        assertThat(eventsOf(outcome, FROM + 1))
                .isNotEmpty()
                .noneMatch(event -> event.data().contains("stale"));
    }

    @Test
    void overloadEndsWithItsCauseAlthoughTicksOverlap() {
        Simulation.Outcome outcome = pass(6, 70, (crew, injector) -> {
            crew.world.run(1000.0 * (FROM - crew.tick()));
            injector.overload(1000, 15_000);
            crew.world.run(20_000);
        });

        assertThat(eventsOf(outcome, FROM + 10)).anyMatch(event -> event.data().contains("incomplete"));
        assertThat(eventsOf(outcome, FROM + 18))
                .isNotEmpty()
                .noneMatch(event -> event.data().contains("stale"));
    }

    /** On the streams that were open at its close. */
    private static Stream<Event.Received> eventsOf(Simulation.Outcome outcome, long tick) {
        List<Long> open = outcome.all(Event.Opened.class).stream()
                .filter(opened -> opened.topic().equals(Event.Topic.ofFeed("watched"))
                        && opened.exchange().repliedMs() < SCHEDULE.closeMillis(tick))
                .map(Event.Opened::stream)
                .toList();
        return outcome.all(Event.Received.class).stream()
                .filter(event -> event.id() == tick && open.contains(event.stream()));
    }
}
