package io.tailwatch.control.steering;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.control.Command;
import io.tailwatch.control.MapPlan;
import io.tailwatch.log.lease.Generations;
import io.tailwatch.log.lease.Lease;
import io.tailwatch.log.lease.Tenure;
import io.tailwatch.model.Schedule;
import io.tailwatch.paths.Window;
import io.tailwatch.paths.map.Cut;
import io.tailwatch.paths.map.PathKeys;
import io.tailwatch.paths.map.RegionMap;
import io.tailwatch.roads.Point;
import io.tailwatch.roads.distance.Plane;
import io.tailwatch.transport.Drain;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SteeringTest {
    private final SteeredCluster cluster = new SteeredCluster(4);

    private MapPlan latest() {
        return cluster.clusterState().latestPlan().orElseThrow();
    }

    @Test
    void aNewLeaderDecidesNothingUntilItHasSeenWhatEarlierOnesDid() {
        cluster.stalls = command -> command instanceof Command.KeepEnded;
        cluster.advance(3000);
        assertThat(cluster.proposed).singleElement().isInstanceOf(Command.KeepEnded.class);

        cluster.release();
        cluster.advance(50);
        assertThat(latest().map().servers()).containsExactly(0, 1, 2, 3);
        assertThat(cluster.clusterState().fixedThrough()).isEqualTo(Schedule.WALL.tickAt(cluster.nowMillis()));
    }

    @Test
    void onceTrafficHasStoppedNoMapIsKeptThatWasCutAtVehicles() {
        cluster.advance(3000);
        RegionMap byRoads = latest().map();
        cluster.reportCosts(server -> server == 3 ? 900 : 100);
        RegionMap byVehicles = latest().map();
        assertThat(byVehicles.keys()).isNotEqualTo(byRoads.keys());

        cluster.reportNoPathsFor(15);
        assertThat(latest().map()).isEqualTo(byVehicles);
        cluster.reportNoPathsFor(60);
        assertThat(cluster.clusterState().plans())
                .map(MapPlan::map)
                .containsExactly(byRoads.renumbered(byVehicles.number() + 1));
    }

    @Test
    void noCutAtAVehicleIsKeptForThreeMinutesWhileTrafficGoesOn() {
        cluster.advance(3000);
        cluster.reportCosts(server -> server == 3 ? 900 : 100);
        for (int round = 0; round < 2; round++) {
            RegionMap old = latest().map();
            for (int seconds = 0; seconds < 150; seconds += 5) {
                cluster.advance(4900);
                cluster.reportCosts(_ -> 100);
            }
            assertThat(cluster.clusterState().plans()).allSatisfy(plan -> {
                assertThat(plan.map().keys()).doesNotContain(Arrays.copyOfRange(old.keys(), 1, old.keys().length));
                assertThat(plan.map().number()).isBetween(old.number() + 1, old.number() + 5);
            });
        }
        assertThat(cluster.proposed)
                .filteredOn(command -> command instanceof Command.Plan plan && plan.recovery())
                .hasSize(1);
    }

    @Test
    void aFollowerDecidesNothing() {
        cluster.groups.leads = false;
        cluster.advance(3000);
        assertThat(cluster.proposed).isEmpty();
    }

    @Test
    void aLostServersRegionIsSharedOutFromTheTickUnderWay() {
        cluster.advance(3000);
        cluster.network.down.add(2);
        cluster.advance(50);
        assertThat(cluster.clusterState().plans()).hasSize(1);
        assertThat(latest().map().servers()).containsExactly(0, 1, 3);
        assertThat(latest().fromTick()).isEqualTo(cluster.closedTick());
    }

    /** They may have been made before it, and then lack the lost server's paths. */
    @Test
    void noMoveGoesByReportsOfARecoverysFirstTick() {
        cluster.advance(3000);
        cluster.network.down.add(2);
        cluster.advance(50);
        MapPlan recovery = latest();

        cluster.reportCosts(server -> server == 3 ? 900 : 100);
        assertThat(cluster.closedTick()).isEqualTo(recovery.fromTick());
        assertThat(latest()).isEqualTo(recovery);

        cluster.advance(1000);
        cluster.reportCosts(server -> server == 3 ? 900 : 100);
        assertThat(latest()).isNotEqualTo(recovery);
    }

    @Test
    void aServerThatMayOnlyHaveStalledKeepsItsRegionForAMoment() {
        cluster.advance(3000);
        for (int stall = 0; stall < 3; stall++) {
            cluster.network.stalled.add(2);
            cluster.advance(250);
            cluster.network.stalled.clear();
            cluster.advance(100);
        }
        assertThat(latest().map().number()).isOne();

        cluster.network.stalled.add(2);
        cluster.advance(370);
        assertThat(latest().map().servers()).containsExactly(0, 1, 3);
    }

    @Test
    void oneThatIsLostAMomentAfterAnotherInheritsNothing() {
        SteeredCluster five = new SteeredCluster(5);
        five.advance(3000);
        five.network.stalled.add(3);
        five.advance(150);
        five.network.stalled.add(4);
        five.advance(220);

        assertThat(five.clusterState().latestPlan().orElseThrow().map().servers())
                .containsExactly(0, 1, 2);
    }

    @Test
    void aNewLeaderCountsThatMomentFromTheLossAndNotFromItsElection() {
        cluster.advance(3000);
        cluster.groups.leads = false;
        cluster.network.stalled.add(2);
        cluster.advance(300);
        cluster.groups.leads = true;
        cluster.advance(70);

        assertThat(latest().map().servers()).containsExactly(0, 1, 3);
    }

    @Test
    void aRetiringServerStaysWhileTheMajorityNeedsIt() {
        SteeredCluster five = new SteeredCluster(5);
        five.network.down.addAll(List.of(3, 4));
        five.submit(new Command.RetireMember(2));
        five.advance(120_000);
        assertThat(five.clusterState().membership().has(2)).isTrue();

        five.network.down.remove(3);
        five.advance(120_000);
        assertThat(five.clusterState().membership().has(2)).isFalse();
    }

    @Test
    void aServerRetiresThoughNoTickClosesAfterAHandover() {
        cluster.advance(3000);
        long last = cluster.closedTick();
        cluster.clock.grant(new Lease(
                last,
                Generations.FIRST,
                new Tenure(Tenure.Role.HANDED_OVER, 0, 0, new Tenure.Limit(last + 1, "new", List.of(), false))));

        cluster.submit(new Command.RetireMember(2));
        cluster.advance(15_000);

        assertThat(cluster.clusterState().membership().has(2)).isFalse();
    }

    @Test
    void aRegionStaysWithAMissingServerUntilTheOthersHaveBegun() {
        cluster.progress = _ -> new Progress(0, 0, false);
        cluster.advance(3000);
        cluster.network.down.add(2);
        cluster.advance(3000);
        assertThat(latest().map().servers()).containsExactly(0, 1, 2, 3);
        cluster.progress = _ -> new Progress(cluster.closedTick(), 1, false);
        cluster.advance(50);
        assertThat(latest().map().servers()).containsExactly(0, 1, 3);
    }

    @Test
    void ticksAreFixedWhileAMapWaitsForItsCommit() {
        cluster.advance(3000);
        cluster.stalls = command -> command instanceof Command.Plan;
        cluster.network.down.add(2);
        cluster.advance(3100);
        assertThat(cluster.proposed).filteredOn(cluster.stalls).hasSize(2);
        assertThat(cluster.clusterState().fixedThrough()).isEqualTo(Schedule.WALL.tickAt(cluster.nowMillis() - 50));
    }

    @Test
    void aRegionThatIsLostBeforeAnyReportIsSharedByItsRoads() {
        cluster.advance(3000);
        RegionMap before = latest().map();
        cluster.network.down.add(2);
        cluster.advance(50);
        List<Cut> lost = before.boundsOf(2);
        RegionMap after = latest().map();
        Set<Integer> heirs = new HashSet<>();
        for (int range = 0; range < after.owners().length; range++) {
            Cut start = after.start(range);
            int former = before.owner(start.key(), start.vehicle());
            assertThat(former).isIn(2, after.owners()[range]);
            if (after.start(range + 1).compareTo(lost.getFirst()) > 0 && start.compareTo(lost.getLast()) < 0) {
                heirs.add(after.owners()[range]);
            }
        }
        assertThat(heirs).containsExactlyInAnyOrder(0, 1, 3);
        Plane plane = SteeredCluster.ROADS.plane();
        PathKeys keys = new PathKeys(new Window(60), plane);
        int edges = SteeredCluster.ROADS.graph().edgeCount();
        int[] roads = new int[4];
        for (int edge = 0; edge < edges; edge++) {
            roads[after.owner(keys.key(plane.locate(Point.of(edge, 0))), edge)]++;
        }
        assertThat(Arrays.stream(roads).max().orElseThrow())
                .as("the busiest heir's roads")
                .isLessThan(edges / 3 * 11 / 10);
    }

    @Test
    void aReturningServerTakesARegionOnceItKeepsUpWithTheTicks() {
        loseAndRegain(2);
        cluster.progress = server -> new Progress(server == 2 ? 0 : cluster.closedTick() + 1, 1, false);
        cluster.advance(5000);
        assertThat(latest().includes(2)).isFalse();
        cluster.progress = _ -> new Progress(cluster.closedTick() + 1, 1, false);
        cluster.advance(50);
        assertThat(latest().includes(2)).isTrue();
        assertThat(latest().fromTick()).isBetween(cluster.closedTick() + 2, cluster.closedTick() + 6);
    }

    @Test
    void aRestartedServerTakesNoRegionUntilItsWarmUpHasEnded() {
        loseAndRegain(2);
        WarmUpStatus.COLD.announce(cluster.network.ends.get(2));
        cluster.advance(5000);
        assertThat(latest().includes(2)).isFalse();
        WarmUpStatus.WARM.announce(cluster.network.ends.get(2));
        cluster.advance(1000);
        assertThat(latest().includes(2)).isTrue();
    }

    @Test
    void aLeaversRegionGoesToAColdServerSoonerThanToTooFew() {
        loseAndRegain(2);
        WarmUpStatus.COLD.announce(cluster.network.ends.get(2));
        cluster.advance(5000);
        new Drain(Drain.Cause.STOPPING, Set.of(Drain.Work.REGION)).announce(cluster.network.ends.get(3));
        cluster.advance(50);
        assertThat(latest().map().servers()).containsExactly(0, 1, 2);
    }

    @Test
    void aServerThatGivesUpItsRegionLosesItByAPlannedMoveEvenIfAnotherIsPlanned() {
        cluster.advance(3000);
        cluster.reportCosts(server -> server == 3 ? 900 : 100);
        assertThat(latest().fromTick()).isGreaterThan(cluster.closedTick());
        new Drain(Drain.Cause.STOPPING, Set.of(Drain.Work.REGION)).announce(cluster.network.ends.get(2));
        cluster.advance(50);
        assertThat(latest().map().servers()).containsExactly(0, 1, 3);
        assertThat(latest().fromTick()).isBetween(cluster.closedTick() + 2, cluster.closedTick() + 6);
        assertThat(cluster.clusterState()
                        .planFor(cluster.closedTick())
                        .orElseThrow()
                        .includes(2))
                .isTrue();
    }

    @Test
    void aServerWithASlowLinkLosesItsRegionAtOnceThoughItsProgressLooksWell() {
        cluster.advance(3000);
        new Drain(Drain.Cause.SLOW_LINK, Set.of(Drain.Work.REGION)).announce(cluster.network.ends.get(2));
        cluster.advance(50);
        assertThat(latest().map().servers()).containsExactly(0, 1, 3);
        assertThat(latest().fromTick()).isEqualTo(cluster.closedTick());
    }

    @ParameterizedTest
    @CsvSource({"3010", "3040", "3070"})
    void aLeaderThatRestsStillMeetsADrainAndTheNextTickAtOnce(int millis) {
        cluster.advance(millis);
        cluster.advance(1010 - millis % 1000);
        assertThat(cluster.clusterState().fixedThrough()).isEqualTo(Schedule.WALL.tickAt(cluster.nowMillis()));

        cluster.advance(millis);
        new Drain(Drain.Cause.SLOW_LINK, Set.of(Drain.Work.REGION)).announce(cluster.network.ends.get(2));
        cluster.advance(20);
        assertThat(latest().map().servers()).containsExactly(0, 1, 3);
    }

    @Test
    void aServerWithASlowDiskLosesItsRegionByAPlannedMove() {
        cluster.advance(3000);
        new Drain(Drain.Cause.SLOW_DISK, Set.of(Drain.Work.REGION)).announce(cluster.network.ends.get(2));
        cluster.advance(50);
        assertThat(latest().map().servers()).containsExactly(0, 1, 3);
        assertThat(latest().fromTick()).isGreaterThan(cluster.closedTick());
    }

    @Test
    void aSlowServerThatFallsBehindIsTreatedAsLostUnlessAllAreSlow() {
        cluster.advance(3000);
        cluster.progress = server -> new Progress(cluster.closedTick() + (server == 2 ? -2 : 1), 1, false);
        Drain slow = new Drain(Drain.Cause.SLOW_LINK, Set.of(Drain.Work.REGION));
        cluster.network.ends.forEach(slow::announce);
        cluster.advance(1000);
        assertThat(latest().map().number()).isOne();
        IntStream.of(0, 1, 3).forEach(server -> Drain.NONE.announce(cluster.network.ends.get(server)));
        cluster.advance(50);
        assertThat(latest().map().servers()).containsExactly(0, 1, 3);
        assertThat(latest().fromTick()).isEqualTo(cluster.closedTick());
        cluster.advance(10_000);
        assertThat(latest().map().number()).isEqualTo(2);
    }

    @Test
    void workMovesOffAnOverloadedRegionUnlessMostAre() {
        cluster.advance(3000);
        cluster.progress = server -> new Progress(cluster.closedTick() + 1, 1, server > 0);
        cluster.reportCosts(server -> server == 3 ? 900 : 100);
        cluster.advance(5000);
        assertThat(latest().map().number()).isOne();

        cluster.progress = server -> new Progress(cluster.closedTick() + 1, 1, server == 3);
        cluster.reportCosts(server -> server == 3 ? 900 : 100);
        assertThat(latest().map().number()).isEqualTo(2);
    }

    @ParameterizedTest
    @CsvSource({"100, 900, 4", "1, 9, 0", "100, 90, 0"})
    void onlyALargeRiseIsAnsweredWhileTheEpochsMapIsStillPlanned(int usualMillis, int newMillis, int ticksLater) {
        cluster.advance(3000);
        while (cluster.closedTick() % 8 != 3) {
            cluster.advance(100);
        }
        cluster.reportCosts(server -> server == 3 ? 130 : 100);
        long epoch = latest().fromTick();
        assertThat(epoch).isEqualTo(cluster.closedTick() + 5);

        cluster.advance(3900);
        cluster.reportCosts(server -> server == 1 ? newMillis : usualMillis);

        assertThat(latest().fromTick()).isEqualTo(epoch + ticksLater);
    }

    private void loseAndRegain(int server) {
        cluster.advance(3000);
        cluster.reportCosts(_ -> 100);
        cluster.network.down.add(server);
        cluster.advance(1000);
        cluster.reportCosts(_ -> 100);
        cluster.network.down.clear();
    }
}
