package io.tailwatch.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.faults.history.Event;
import io.tailwatch.faults.history.RecordedReplies;
import io.tailwatch.model.Outcome;
import io.tailwatch.model.Schedule;
import io.tailwatch.model.wire.PositionBatchCodec;
import io.tailwatch.simulation.clients.Crew;
import io.tailwatch.simulation.cluster.SimulatedServer;
import io.tailwatch.simulation.faults.Fault;
import io.tailwatch.simulation.world.World;
import io.tailwatch.transport.Drain;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What a slow, stopping or lost server costs the clients of the others, while it lasts and when it returns. */
class SickServerTest {
    private static final double FAULT_MILLIS = 12_000;
    private static final long FIRST_TICK = Schedule.WALL.tickAt(World.START_MILLIS) + 8;

    private final Set<Integer> harmed = new HashSet<>();

    @ParameterizedTest
    @CsvSource({
        "STOP, 3, 0, ''",
        "STOP, 7, 0, ''",
        "SLOW_DISK, 3, 0, slower disk",
        "SLOW_DISK, 7, 0, slower disk",
        "HUNG_DISK, 3, 0, slower disk",
        "HUNG_DISK, 7, 0, slower disk",
        "SLOW_LINK, 3, 1, slower network",
        "SLOW_LINK, 7, 1, slower network",
        "SLOW_CORES, 3, 1, less of its cores",
        "SLOW_CORES, 7, 1, less of its cores",
        "FULL_DISK, 5, 0, short of disk",
        "ZONE_CUT, 9, 2, is down",
        "ZONE_POWER_CUT, 9, 2, is down"
    })
    void oneFaultOnALeader(Fault fault, int servers, int mostTicks, String problem) {
        for (int group = 0; group < 2; group++) {
            int led = group;
            Set<Long> lost = ticksLost(servers + group, servers, (crew, injector) -> {
                crew.world.run(12_000 + 370 * led);
                SimulatedServer target = crew.cluster.server(crew.cluster.consensus.leaderOf(led));
                (fault.name().startsWith("ZONE") ? crew.cluster.zoneOf(target) : List.of(target))
                        .forEach(server -> harmed.add(server.host.id));
                injector.inject(fault, target, FAULT_MILLIS);
                crew.world.run(FAULT_MILLIS - 100);
                if (!problem.isEmpty()) {
                    assertThat(problemsOfAHealthyServer(crew))
                            .anyMatch(line ->
                                    line.startsWith("server " + target.host.id + " ") && line.contains(problem));
                }
                crew.world.run(20_000);
                assertThat(problemsOfAHealthyServer(crew)).isEmpty();
            });
            assertThat(lost).as("with the leader of group %d", group).hasSizeLessThanOrEqualTo(mostTicks);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void aLeaderWhoseViewStandsStillGivesUpItsWorkBeforeItsLeaseEnds(int group) {
        assertThat(ticksLost(2, 5, (crew, injector) -> {
                    crew.world.run(12_000);
                    SimulatedServer target = crew.cluster.server(crew.cluster.consensus.leaderOf(group));
                    harmed.add(target.host.id);
                    injector.inject(Fault.STALE_VIEW, target, 50_000);
                    crew.world.run(49_000);
                    assertThat(problemsOfAHealthyServer(crew)).anyMatch(line -> line.contains("gets no news"));
                    crew.world.run(15_000);
                }))
                .allMatch(tick -> tick < FIRST_TICK + 20);
    }

    @Test
    void aDiskThatIsSlowOnAndOffGivesUpItsLeadsOnce() {
        Set<Drain.Cause> causes = new HashSet<>();
        assertThat(ticksLost(1, 5, (crew, injector) -> {
                    crew.world.run(12_000);
                    SimulatedServer target = crew.cluster.server(crew.cluster.consensus.leaderOf(1));
                    harmed.add(target.host.id);
                    for (int turn = 0; turn < 5; turn++) {
                        injector.inject(Fault.SLOW_DISK, target, 2000);
                        crew.world.run(5000);
                        causes.add(Drain.of(target.running().liveness(), target.host.id)
                                .cause());
                    }
                }))
                .isEmpty();
        assertThat(causes).containsExactly(Drain.Cause.SLOW_DISK);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void aLeaderWhoseDiskHangsIsReplacedThoughOthersWereSlowBefore(int slowBefore) {
        assertThat(ticksLost(3, 3, (crew, injector) -> {
                    crew.world.run(12_000);
                    for (int server = 0; server < slowBefore; server++) {
                        injector.inject(Fault.HUNG_DISK, crew.cluster.server(server), 2500);
                        crew.world.run(2600);
                    }
                    crew.world.run(2000);
                    int leader = crew.cluster.consensus.leaderOf(0);
                    injector.inject(Fault.HUNG_DISK, crew.cluster.server(leader), 8000);
                    crew.world.run(1000);
                    assertThat(crew.cluster.consensus.leaderOf(0)).isNotEqualTo(leader);
                    crew.world.run(8000);
                }))
                .hasSizeLessThanOrEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4})
    void aLeaderWithASlowDiskIsReplacedThoughAnotherHasJustStartedSlowly(int seed) {
        Simulation.pass(new Scenario(seed, 3, 3, 12, false, 20, (crew, injector) -> {
            crew.world.run(12_000);
            int leader = crew.cluster.consensus.leaderOf(0);
            SimulatedServer starting = crew.cluster.server((leader + 1) % 3);
            injector.inject(Fault.SLOW_START, starting, 800);
            starting.host.setSyncMillis(700);
            crew.world.run(900);
            assertThat(crew.cluster.consensus.leaderOf(0)).isEqualTo(leader);
            injector.inject(Fault.SLOW_DISK, crew.cluster.server(leader), 8000);
            crew.cluster.server(leader).host.setSyncMillis(700);
            crew.world.run(4000);
            assertThat(crew.cluster.consensus.leaderOf(0)).isNotEqualTo(leader);
            crew.world.run(8000);
        }));
    }

    /** Lost packets stall its connections again and again. */
    @Test
    void aServerThatKeepsLosingPacketsSoonCostsNoMoreTicks() {
        requireALossyServerToDrain(false);
    }

    @Test
    void alsoIfItKeepsPausingForAMoment() {
        requireALossyServerToDrain(true);
    }

    private void requireALossyServerToDrain(boolean pauses) {
        assertThat(ticksLost(1, 5, (crew, injector) -> {
                    crew.world.run(12_000);
                    harmed.add(2);
                    for (int stall = 0; stall < 20; stall++) {
                        injector.inject(Fault.ZONE_CUT, crew.cluster.server(2), 900);
                        crew.world.run(2_300);
                        if (pauses) {
                            injector.inject(Fault.PAUSE, crew.cluster.server(2), 160);
                        }
                        crew.world.run(1_000);
                    }
                    assertThat(problemsOfAHealthyServer(crew))
                            .filteredOn(line -> line.contains("slower network"))
                            .singleElement()
                            .asString()
                            .startsWith("server 2 ");
                }))
                .allMatch(tick -> tick < FIRST_TICK + 30);
    }

    @Test
    void noServerIsBlamedWhenAllLosePacketsOrMostKeepStalling() {
        for (Fault fault : List.of(Fault.ZONE_CUT, Fault.PAUSE)) {
            var _ = ticksLost(1, 5, (crew, injector) -> {
                crew.world.run(12_000);
                for (int stall = 0; stall < 20; stall++) {
                    injector.inject(fault, crew.cluster.server(stall % (fault == Fault.PAUSE ? 4 : 5)), 300);
                    crew.world.run(1000);
                    assertThat(problemsOfAHealthyServer(crew)).noneMatch(line -> line.contains("slower network"));
                }
            });
        }
    }

    @Test
    void twoSlowServersBothGiveUpTheirWork() {
        assertThat(ticksLost(2, 7, (crew, injector) -> {
                    crew.world.run(12_000);
                    List<Integer> replicas = crew.cluster.consensus.votersOf(1);
                    int leader = crew.cluster.consensus.leaderOf(1);
                    int other = crew.cluster.ids().stream()
                            .filter(id -> !replicas.contains(id))
                            .findFirst()
                            .orElseThrow();
                    harmed.addAll(List.of(leader, other));
                    injector.inject(Fault.SLOW_LINK, crew.cluster.server(leader), FAULT_MILLIS);
                    injector.inject(Fault.SLOW_LINK, crew.cluster.server(other), FAULT_MILLIS);
                    crew.world.run(FAULT_MILLIS - 100);
                    assertThat(problemsOfAHealthyServer(crew))
                            .filteredOn(line -> line.contains("slower network"))
                            .hasSize(2);
                }))
                .hasSizeLessThanOrEqualTo(1);
    }

    @ParameterizedTest
    @EnumSource(names = {"SLOW_DISK", "HUNG_DISK", "SLOW_LINK", "OVERLOAD"})
    void whenAllAreSlowNothingMoves(Fault fault) {
        for (int servers : new int[] {3, 7}) {
            Simulation.pass(new Scenario(servers, servers, 3, 12, false, 20, (crew, injector) -> {
                crew.world.run(2000);
                crew.cluster
                        .servers()
                        .forEach(server -> server.running()
                                .liveness()
                                .onAnnouncement(Drain.SUBJECT, () -> crew.world.fail("a server gave up work", null)));
                crew.world.run(8000);
                for (SimulatedServer server : crew.cluster.servers()) {
                    injector.inject(fault, server, 8000);
                    // Equally slow, where the injector would draw a speed for each.
                    server.host.setSyncMillis(fault == Fault.SLOW_DISK ? 450 : server.host.syncMillis());
                }
                crew.world.run(10_000);
            }));
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void allServersRestartInTurnAtNoCost(int servers) {
        Simulation.Outcome outcome =
                Simulation.pass(new Scenario(servers, servers, 3, 12, false, 20, (crew, injector) -> {
                    crew.world.run(10_000);
                    for (SimulatedServer server : crew.cluster.servers()) {
                        SimulatedServer.Running before = server.running();
                        injector.inject(Fault.STOP, server, 1);
                        assertThat(crew.world.runUntil(() -> !before.jvm().isAlive(), 17_000))
                                .as("it exits before it must")
                                .isTrue();
                        crew.world.runUntil(
                                () -> server.running() != null
                                        && server.running().core().ready(),
                                20_000);
                    }
                }));
        // A subscriber that is pinned to a stopped server gets late events when it returns.
        assertThat(outcome.all(Event.Received.class))
                .filteredOn(event -> event.id() >= FIRST_TICK)
                .isNotEmpty()
                .noneMatch(event -> event.data().contains("incomplete"));
        assertThat(outcome.all(Event.Sent.class))
                .filteredOn(sent -> sent.purpose() == Event.Purpose.PROBE
                        && tickOf(sent) >= FIRST_TICK
                        && sent.exchange().isOk())
                .allMatch(sent -> RecordedReplies.outcomes(sent.exchange(), 1)[0] == Outcome.ACCEPTED);
    }

    /** A real server's first tick with riders took up to 20 times the usual CPU. */
    @Test
    @ExpectedToFail(
            value = "journal/bugs/failover/rolling-restart-costs-ticks.md",
            withExceptions = AssertionError.class)
    void aRestartCostsNoTickThoughItsCodeIsColdWhenItGetsARegion() {
        for (int seed = 1; seed <= 10; seed++) {
            assertThat(ticksLostToAColdRestart(seed)).isEmpty();
        }
    }

    private Set<Long> ticksLostToAColdRestart(int seed) {
        int load = 40;
        return ticksLost(seed, 5, (crew, injector) -> {
            crew.world.run(12_000);
            injector.overload(load, 30_000);
            SimulatedServer server = crew.cluster.server(0);
            SimulatedServer.Running before = server.running();
            harmed.add(server.host.id);
            injector.inject(Fault.STOP, server, 1);
            crew.world.runUntil(() -> !before.jvm().isAlive(), 17_000);
            crew.world.runUntil(
                    () -> server.running() != null && server.running().core().isHome(), 20_000);
            server.host.overload = 20 * load;
            crew.world.run(2000);
            server.host.overload = load;
            crew.world.run(30_000);
        });
    }

    @Test
    void theSlowestServerGivesUpItsRegionBesideAnotherSlowOne() {
        assertThat(theSlowestGivesUpItsRegionBeside(1)).isTrue();
    }

    @Test
    void theSlowestServerGivesUpItsRegionBesideTwoSlowOnes() {
        assertThat(theSlowestGivesUpItsRegionBeside(2)).isTrue();
    }

    private boolean theSlowestGivesUpItsRegionBeside(int slowServers) {
        boolean[] givesUp = {false};
        var _ = ticksLost(1, 10, (crew, injector) -> {
            crew.world.run(12_000);
            SimulatedServer slowest = crew.cluster.server(4);
            injector.inject(Fault.SLOW_CORES, slowest, 21_000);
            slowest.host.coreShare = 0.005;
            crew.world.run(6000);
            for (int server = 0; server < slowServers; server++) {
                injector.inject(Fault.SLOW_CORES, crew.cluster.server(server), 15_000);
                crew.cluster.server(server).host.coreShare = 0.02;
            }
            crew.world.run(14_000);
            givesUp[0] = Drain.of(slowest.running().liveness(), 4).givesUp(Drain.Work.REGION);
            crew.world.run(20_000);
        });
        return givesUp[0];
    }

    /** The limit is the fault test's. */
    @Test
    @ExpectedToFail(
            value = "journal/bugs/failover/rolling-restart-costs-ticks.md",
            withExceptions = AssertionError.class)
    void aLostZoneCostsABusyClusterTwoTicksAtMost() {
        for (int seed = 1; seed <= 30; seed++) {
            assertThat(ticksLostWhenBusy(seed, true))
                    .hasSizeLessThanOrEqualTo(ticksLostWhenBusy(seed, false).size() + 2);
        }
    }

    private Set<Long> ticksLostWhenBusy(int seed, boolean losesAZone) {
        return ticksLost(seed, 9, (crew, injector) -> {
            crew.world.run(12_000);
            injector.overload(80, 40_000);
            crew.world.run(10_000);
            SimulatedServer target = crew.cluster.server(0);
            crew.cluster.zoneOf(target).forEach(server -> harmed.add(server.host.id));
            if (losesAZone) {
                injector.inject(Fault.ZONE_POWER_CUT, target, 30_000);
            }
            crew.world.run(30_000);
        });
    }

    @Test
    void aStoppingServerWaitsForTheReturnOfAReplicaWithoutWhichItsShardWouldStop() {
        Simulation.pass(new Scenario(1, 7, 3, 12, false, 20, (crew, injector) -> {
            crew.world.run(10_000);
            List<SimulatedServer> replicas = crew.cluster.consensus.votersOf(1).stream()
                    .map(crew.cluster::server)
                    .toList();
            SimulatedServer.Running stopping = replicas.get(1).running();
            injector.inject(Fault.CRASH, replicas.get(0), 14_000);
            crew.world.run(1000);
            injector.inject(Fault.STOP, replicas.get(1), 5000);
            crew.world.run(12_500);
            assertThat(stopping.jvm().isAlive()).isTrue();
            crew.world.run(15_000);
        }));
    }

    @Test
    void whenAllAreStoppedNoneWaits() {
        Simulation.pass(new Scenario(1, 5, 3, 12, false, 20, (crew, injector) -> {
            crew.world.run(10_000);
            crew.cluster.servers().forEach(server -> injector.inject(Fault.STOP, server, 5000));
            crew.world.run(1000);
            assertThat(crew.cluster.servers()).noneMatch(server -> server.host.isRunning());
        }));
    }

    private List<String> problemsOfAHealthyServer(Crew crew) {
        int healthy = crew.cluster.ids().stream()
                .filter(id -> !harmed.contains(id))
                .findFirst()
                .orElseThrow();
        return crew.cluster.server(healthy).running().core().problems();
    }

    /** The ticks at which a healthy server refused a timely position, or gave a feed that was waiting a stale event. */
    private Set<Long> ticksLost(long seed, int servers, Scenario.Script script) {
        harmed.clear();
        Simulation.Outcome outcome =
                Simulation.pass(new Scenario(seed, servers, 3, 12, false, 20, servers == 9 ? 3 : 0, script));
        Map<Long, Long> openedAt = outcome.all(Event.Opened.class).stream()
                .filter(opened -> opened.topic().wholeFeed()
                        && !harmed.contains(opened.exchange().server()))
                .collect(Collectors.toMap(
                        Event.Opened::stream, opened -> opened.exchange().repliedMs()));
        Set<Long> lost = new TreeSet<>();
        outcome.all(Event.Received.class).stream()
                .filter(event ->
                        openedAt.getOrDefault(event.stream(), Long.MAX_VALUE) <= Schedule.WALL.closeMillis(event.id()))
                .filter(event -> event.data().contains("stale"))
                .forEach(event -> lost.add(event.id()));
        outcome.all(Event.Sent.class).stream()
                .filter(sent -> sent.purpose() == Event.Purpose.PROBE
                        && !harmed.contains(sent.exchange().server()))
                .filter(sent -> RecordedReplies.outcomes(sent.exchange(), 1)[0] != Outcome.ACCEPTED)
                .forEach(sent -> lost.add(tickOf(sent)));
        lost.removeIf(tick -> tick < FIRST_TICK);
        return lost;
    }

    private static long tickOf(Event.Sent sent) {
        return PositionBatchCodec.decode(sent.batch()).tick();
    }
}
