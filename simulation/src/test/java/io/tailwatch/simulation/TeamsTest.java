package io.tailwatch.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.consensus.Groups;
import io.tailwatch.control.steering.TeamLimit;
import io.tailwatch.faults.history.Event;
import io.tailwatch.model.Schedule;
import io.tailwatch.server.Core;
import io.tailwatch.simulation.clients.Crew;
import io.tailwatch.simulation.cluster.SimulatedServer;
import io.tailwatch.simulation.faults.Fault;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** With no fault the simulation demands every result on time, so these also show that forming and merging cost none. */
class TeamsTest {
    private static Simulation.Outcome pass(long seed, int servers, int shards, int zones, Scenario.WithTeams script) {
        return Simulation.pass(new Scenario(seed, servers, shards, 12, false, 20, zones, script));
    }

    private static Core core(Crew crew) {
        return crew.cluster
                .server(crew.cluster.consensus.leaderOf(Groups.CONTROL))
                .running()
                .core();
    }

    private static List<List<Integer>> teams(Crew crew) {
        return TeamFaults.state(core(crew)).teams().serversAt(crew.tick() - 2);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = ';',
            value = {
                "3; 0; SERVERS; [[0, 1, 2]]",
                "5; 0; SERVERS; [[0, 1, 2], [3, 4]]",
                "6; 3; MOST; [[0, 3], [2, 5], [1, 4]]",
                "6; 2; ZONES; [[0, 2, 4], [1, 3, 5]]"
            })
    void teamsFormByThemselvesAndStay(int servers, int zones, TeamLimit limit, String expected) {
        Simulation.Outcome outcome = pass(1, servers, 2, zones, (crew, _) -> {
            crew.world.run(70_000);
            for (int look = 0; look < 20; look++) {
                assertThat(teams(crew)).hasToString(expected);
                assertThat(core(crew).teamLimit()).isEqualTo(limit);
                crew.world.run(1000);
            }
        });
        assertThat(outcome.computedTwice() > 0).isEqualTo(servers > 3);
    }

    @ParameterizedTest
    @CsvSource({"PAUSE, 300", "PAUSE, 900", "PAUSE, 2000", "PAUSE, 20000", "CRASH, 20000", "POWER_CUT, 20000"})
    void aServerThatLeadsNoShardCostsNoResult(Fault fault, int millis) {
        for (int seed = 0; seed < 3; seed++) {
            AtomicInteger victim = new AtomicInteger();
            AtomicLong from = new AtomicLong();
            int team = seed % 2;
            double phase = 290.0 * seed;
            Simulation.Outcome outcome = pass(seed, 6, 1, 2, (crew, injector) -> {
                TeamFaults.awaitTeams(crew, 2);
                crew.world.run(10_000 + phase);
                List<Integer> leaders = List.of(
                        crew.cluster.consensus.leaderOf(Groups.CONTROL),
                        crew.cluster.consensus.leaderOf(crew.cluster.consensus.newestOf(0)));
                victim.set(teams(crew).get(team).stream()
                        .filter(id -> !leaders.contains(id))
                        .findFirst()
                        .orElseThrow());
                from.set(crew.tick() - 2);
                injector.inject(fault, crew.cluster.server(victim.get()), millis);
                crew.world.run(millis + 10_000);
            });
            List<Long> elsewhere = outcome.all(Event.Opened.class).stream()
                    .filter(opened -> opened.topic().equals(Event.Topic.ofFeed("watched"))
                            && opened.exchange().server() != victim.get()
                            && Schedule.WALL.tickAt(opened.exchange().repliedMs()) < from.get())
                    .map(Event.Opened::stream)
                    .toList();
            assertThat(outcome.all(Event.Received.class))
                    .filteredOn(event -> elsewhere.contains(event.stream()) && event.id() >= from.get())
                    .isNotEmpty()
                    .allMatch(event -> event.atMs() <= Schedule.WALL.deadlineMillis(event.id()))
                    .noneMatch(event -> event.data().contains("stale"));
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {4, 5})
    void coldServersRestartInTurnAtNoCostAndKeepTheirRegions(int servers) {
        AtomicLong from = new AtomicLong();
        Simulation.Outcome outcome = pass(servers, servers, 2, 0, (crew, injector) -> {
            TeamFaults.awaitTeams(crew, 2);
            crew.world.run(15_000);
            from.set(crew.tick());
            List<List<Integer>> before = teams(crew);
            for (SimulatedServer server : crew.cluster.servers()) {
                SimulatedServer.Running old = server.running();
                injector.inject(Fault.STOP, server, 1);
                assertThat(crew.world.runUntil(() -> !old.jvm().isAlive(), 6000))
                        .isTrue();
                server.host.overload = 800;
                crew.world.after(6000, () -> server.host.overload = 1);
                assertThat(crew.world.runUntil(
                                () -> server.running() != null
                                        && server.running().core().isHome(),
                                30_000))
                        .isTrue();
                assertThat(server.host.overload)
                        .as("it is not ready while cold")
                        .isEqualTo(1);
                assertThat(teams(crew)).isEqualTo(before);
            }
        });

        assertThat(outcome.all(Event.Received.class))
                .filteredOn(event -> event.id() >= from.get())
                .isNotEmpty()
                .noneMatch(event -> event.data().contains("incomplete"));
    }

    /** At this load the teams only just form. */
    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void aSuddenLoadCostsTeamsNoMoreTicksThanOneTeam(int times) {
        assertThat(ticksLostToASurge(2, times)).isLessThanOrEqualTo(ticksLostToASurge(1, times));
    }

    private static long ticksLostToASurge(int teams, int times) {
        int load = 40;
        AtomicLong from = new AtomicLong();
        Scenario.WithTeams script = (crew, injector) -> {
            crew.world.run(5000);
            injector.overload(load, 70_000);
            crew.world.run(70_001);
            assertThat(teams(crew)).hasSize(teams);
            from.set(crew.tick() - 2);
            injector.overload(times * load, 25_000);
            crew.world.run(25_000);
        };
        Scenario scenario = new Scenario(times, 5, 3, 12, false, 40, script);
        return Simulation.pass(teams == 1 ? scenario.asOneTeam() : scenario).all(Event.Received.class).stream()
                .filter(event -> event.id() >= from.get() && event.data().contains("incomplete"))
                .map(Event.Received::id)
                .distinct()
                .count();
    }

    @Test
    void overloadedTeamsMergeAndWaitLongerEachTime() {
        pass(2, 4, 2, 0, (crew, injector) -> {
            List<Long> ticksToForm = new ArrayList<>();
            TeamFaults.awaitTeams(crew, 2);
            for (int round = 0; round < 2; round++) {
                crew.world.run(10_000);
                long overloaded = crew.tick();
                Runnable relief = injector.overloadAll(600);
                TeamFaults.awaitTeams(crew, 1);
                assertThat(crew.tick() - overloaded).isLessThanOrEqualTo(10);
                relief.run();
                long merged = crew.tick();
                crew.world.run(50_000 + 50_000 * round);
                assertThat(crew.cluster.servers())
                        .map(server -> server.running().core().teamLimit())
                        .containsOnly(TeamLimit.RESTING);
                TeamFaults.awaitTeams(crew, 2);
                ticksToForm.add(crew.tick() - merged);
            }
            assertThat(ticksToForm.getLast()).isGreaterThan(ticksToForm.getFirst() + 50);
        });
    }

    @Test
    void teamsMergeWhenTooFewServersStay() {
        pass(3, 4, 2, 0, (crew, injector) -> {
            TeamFaults.awaitTeams(crew, 2);
            crew.world.run(10_000);
            injector.inject(Fault.RETIRE_SERVER, crew.cluster.server(3), 1000);
            TeamFaults.awaitTeams(crew, 1);
            crew.world.run(10_000);
            assertThat(teams(crew)).containsExactly(List.of(0, 1, 2));
        });
    }

    @Test
    void theFirstTeamsZoneIsLostAndComesBack() {
        pass(4, 6, 2, 3, (crew, injector) -> {
            TeamFaults.awaitTeams(crew, 3);
            crew.world.run(10_000);
            injector.inject(Fault.ZONE_POWER_CUT, crew.cluster.server(0), 15_000);
            crew.world.run(10_000);
            assertThat(teams(crew)).containsExactly(List.of(2, 5), List.of(1, 4));
            TeamFaults.awaitTeams(crew, 3);
        });
    }
}
