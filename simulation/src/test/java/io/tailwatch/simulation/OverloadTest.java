package io.tailwatch.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.faults.history.Event;
import io.tailwatch.faults.history.RecordedReplies;
import io.tailwatch.model.Outcome;
import io.tailwatch.model.Schedule;
import io.tailwatch.simulation.clients.Crew;
import io.tailwatch.simulation.cluster.SimulatedServer;
import io.tailwatch.simulation.faults.Injector;
import io.tailwatch.simulation.world.World;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Too much matching costs only results, and only while it lasts. */
class OverloadTest {
    private static final long FROM = Schedule.WALL.tickAt(World.START_MILLIS) + 10;
    private static final long UNTIL = FROM + 15;

    @ParameterizedTest
    @CsvSource({"1, 3, 100", "2, 5, 100", "3, 5, 300", "4, 5, 1000", "5, 20, 200"})
    void overloadNeverSpreads(long seed, int servers, int factor) {
        // Work takes a random time, so the lightest loads may just fit. Then twice as much must not.
        assertThat(costsOnlyResults(seed, servers, factor) || costsOnlyResults(seed, servers, 2 * factor))
                .as("some results were given up")
                .isTrue();
    }

    /** Fails if the load costs anything else, and tells whether it cost any results. */
    private static boolean costsOnlyResults(long seed, int servers, int factor) {
        Simulation.Outcome outcome = Simulation.pass(
                new Scenario(seed, servers, 4, 6, false, 40, (crew, injector) -> overload(crew, injector, factor)));

        assertThat(outcome.all(Event.Sent.class))
                .filteredOn(sent -> sent.purpose() == Event.Purpose.PROBE
                        && Schedule.WALL.tickAt(sent.exchange().sentMs()) >= FROM)
                .isNotEmpty()
                .allMatch(sent -> RecordedReplies.outcomes(sent.exchange(), 1)[0] == Outcome.ACCEPTED);
        Set<Long> sinceBefore = outcome.all(Event.Opened.class).stream()
                .filter(opened -> Schedule.WALL.tickAt(opened.exchange().repliedMs()) < FROM
                        && opened.topic().equals(Event.Topic.ofFeed("watched")))
                .map(Event.Opened::stream)
                .collect(Collectors.toSet());
        List<Event.Received> events = outcome.all(Event.Received.class).stream()
                .filter(event -> sinceBefore.contains(event.stream()) && event.id() >= FROM)
                .toList();
        assertThat(events).allMatch(event -> event.atMs() <= Schedule.WALL.deadlineMillis(event.id()));
        assertThat(events)
                .filteredOn(event -> event.id() == UNTIL + 3)
                .hasSize(servers)
                .noneMatch(event -> event.data().contains("stale"));
        return events.stream().anyMatch(event -> event.data().contains("incomplete"));
    }

    private static void overload(Crew crew, Injector injector, int factor) {
        List<SimulatedServer> servers = crew.cluster.servers();
        crew.world.run(1000.0 * (FROM - crew.tick()));
        servers.forEach(
                server -> server.running().liveness().onVerdict(() -> crew.world.fail("a verdict changed", null)));
        injector.overload(factor, 1000.0 * (UNTIL - FROM));
        crew.world.run(1000.0 * (UNTIL - FROM));
        crew.world.run(5000);
    }
}
