package io.tailwatch.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.tailwatch.model.PositionBatch;
import io.tailwatch.model.Query;
import io.tailwatch.model.Result;
import io.tailwatch.roads.Earth;
import io.tailwatch.roads.Point;
import io.tailwatch.roads.RoadGraph;
import io.tailwatch.roads.city.CityGenerator;
import io.tailwatch.roads.city.CountryRoads;
import io.tailwatch.simulator.oracle.Oracle;
import io.tailwatch.testkit.OddGraphs;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.DoublePredicate;
import java.util.function.IntToDoubleFunction;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class TrafficTest {
    private static final RoadGraph TOWN = CityGenerator.generate(20_000, 1);
    private static final int VEHICLES = 10_000;
    private static final int QUERIES = 500;

    @ParameterizedTest
    @EnumSource
    void givesValidRepeatablePositionsOnAnyGraph(Scenario scenario) {
        for (int seed = 0; seed < 40; seed++) {
            RoadGraph graph = OddGraphs.random(seed, 1 + seed * seed / 8);
            Traffic traffic = new Traffic(graph, scenario, 1 + 2 * seed, seed % 7, seed);
            Traffic twin = new Traffic(graph, scenario, 1 + 2 * seed, seed % 7, seed);
            for (int tick = 0; tick < 260; tick++) {
                PositionBatch batch = traffic.next(tick);
                Map<Long, Long> points = points(graph, batch);
                assertThat(points.size()).isEqualTo(batch.size());
                assertThat(points.containsValue(Point.NONE)).isFalse();
                assertThat(points.equals(points(graph, twin.next(tick)))).isTrue();
            }
        }
    }

    @Test
    void isSteadyFromTheFirstTickWithStopsAndNewTrips() {
        List<Map<Long, Long>> ticks = record(traffic(Scenario.STEADY), 200);
        double[] first = steps(ticks, 1);
        double[] last = steps(ticks, 199);
        assertThat(mean(first)).isBetween(7.0, 12.0).isCloseTo(mean(last), withinPercentage(5));
        assertThat(share(first, metres -> metres == 0)).isBetween(0.15, 0.3);
        assertThat(share(last, metres -> metres == 0)).isBetween(0.15, 0.3);
        assertThat(share(last, metres -> metres > 21)).isZero();
        assertThat(ticks.getLast().size()).isEqualTo(VEHICLES);
        assertThat(ticks.getLast().keySet().stream()
                        .filter(id -> !ticks.getFirst().containsKey(id))
                        .count())
                .isBetween(1000L, 2000L);
        // A random walk of 100 m blocks would get about 250 m in a minute.
        assertThat(mean(apart(ticks.get(0), ticks.get(60)))).isGreaterThan(350);
    }

    @Test
    void followersAreWhereTheirRidersWere() {
        Traffic traffic = new Traffic(TOWN, Scenario.STEADY, 100, 10, 1, new Followers(2, 3, 5));
        List<Map<Long, Long>> ticks = record(traffic, 30);
        assertThat(IntStream.of(0, 2, 4, 6).map(traffic::followerLagTicks)).containsExactly(3, 4, 5, 3);
        assertThat(traffic.followerOf(1)).isEqualTo(Traffic.NO_FOLLOWER);
        for (int rider = 0; rider < 10; rider += 2) {
            for (int tick = 5; tick < 30; tick++) {
                assertThat(ticks.get(tick).get(traffic.followerOf(rider)))
                        .isNotNull()
                        .isEqualTo(ticks.get(tick - traffic.followerLagTicks(rider))
                                .get(traffic.riders()[rider]));
            }
        }
    }

    @Test
    void aSteadyTailLetsItsRiderGetAheadAndThenKeepsItsLag() {
        Followers followers = new Followers(1, 25, 25, Followers.Manner.STEADY_TAIL);
        Traffic traffic = new Traffic(TOWN, Scenario.STEADY, 100, 1, 1, followers);
        List<Map<Long, Long>> ticks = record(traffic, 100);
        List<Long> rider = way(ticks, traffic.riders()[0]);
        List<Long> tail = way(ticks, traffic.followerOf(0));
        assertThat(tail.subList(0, 20)).containsOnly(tail.getFirst());
        assertThat(tail.subList(25, 100)).isEqualTo(rider.subList(0, 75));
    }

    @Test
    void tailsWanderInLagWaitAtLightsAndTakeSideStreets() {
        Traffic traffic = new Traffic(TOWN, Scenario.TAILS, 1000, QUERIES, 1);
        List<Map<Long, Long>> ticks = record(traffic, 600);
        DoubleStream.Builder lagErrors = DoubleStream.builder();
        int onSideStreets = 0;
        int atOwnLights = 0;
        for (int seat = 0; seat < QUERIES; seat += 10) {
            List<Long> rider = way(ticks, traffic.riders()[seat]);
            List<Long> tail = way(ticks, traffic.followerOf(seat));
            for (int tick = 100; tick < 600; tick++) {
                long point = tail.get(tick);
                List<Long> trail = rider.subList(tick - 100, tick + 1).reversed();
                int lag = IntStream.range(0, trail.size())
                        .boxed()
                        .min(Comparator.comparingLong(age -> Math.abs(trail.get(age) - point)))
                        .orElseThrow();
                if (Point.edge(trail.get(lag)) != Point.edge(point)) {
                    onSideStreets++;
                } else {
                    lagErrors.add(lag - traffic.followerLagTicks(seat));
                    boolean riderStood = trail.indexOf(point) != trail.lastIndexOf(point);
                    atOwnLights += point == tail.get(tick - 3) && !riderStood ? 1 : 0;
                }
            }
        }
        double all = 50.0 * 500;
        assertThat(onSideStreets / all).isBetween(0.03, 0.2);
        assertThat(atOwnLights / all).isBetween(0.02, 0.15);
        double[] errors = lagErrors.build().toArray();
        assertThat(share(errors, error -> error < -5)).isBetween(0.05, 0.4);
        assertThat(share(errors, error -> error > 10)).isBetween(0.05, 0.3);
        assertThat(share(errors, error -> error > 50)).isLessThan(0.01);
        for (int tick = 1; tick < 600; tick++) {
            assertThat(share(steps(ticks, tick), metres -> metres > 45)).isZero();
        }
    }

    private static List<Long> way(List<Map<Long, Long>> ticks, long vehicle) {
        return ticks.stream()
                .map(tick -> Objects.requireNonNull(tick.get(vehicle)))
                .toList();
    }

    @Test
    void theRushHourCrowdStartsDowntownAndDrivesAway() {
        Traffic traffic = traffic(Scenario.RUSH_HOUR);
        List<Map<Long, Long>> ticks = record(traffic, 251);
        long[] riders = traffic.riders();
        long[] crowd = IntStream.range(0, QUERIES)
                .filter(traffic::startsDowntown)
                .mapToLong(i -> riders[i])
                .toArray();
        assertThat(crowd).hasSize(QUERIES * 2 / 5);
        assertThat(centreMoved(crowd, ticks.get(0), ticks.get(89))).isLessThan(200);
        assertThat(centreMoved(crowd, ticks.get(89), ticks.get(250))).isGreaterThan(2000);
        assertThat(share(steps(ticks, 150), metres -> metres > 32)).isZero();
    }

    @Test
    void theEventCrowdIsInOnePlaceAndStartsWithinTenTicks() {
        Traffic traffic = traffic(Scenario.EVENT_CROWD);
        Map<Long, Long> points = record(traffic, 100).getLast();
        int[] crowd = IntStream.range(0, QUERIES)
                .filter(i -> traffic.queryStart(i) > 0)
                .toArray();
        assertThat(crowd).hasSize(QUERIES / 5);
        for (int rider : crowd) {
            assertThat(traffic.queryStart(rider)).isBetween(90, 99);
            assertThat(metres(pointOf(points, traffic.riders()[rider]), pointOf(points, traffic.riders()[crowd[0]])))
                    .isLessThan(900);
        }
    }

    @Test
    void parkedRidersTieWithAllTheirMatches() {
        Result result = answerAfterAWindow(traffic(Scenario.PARKED_TIES), 51);
        assertThat(result.scoresDm()).hasSize(10).containsOnly(0);
    }

    @Test
    void countrysideRidersHaveNoTenthNeighbourForKilometres() {
        Result result = answerAfterAWindow(traffic(Scenario.COUNTRYSIDE), 51);
        assertThat(result.scoresDm()[9] / 60 / 10).isGreaterThan(3000);
    }

    @Test
    void everyQueryInTheCountrysideHasItsOwnRider() {
        Traffic traffic = traffic(Scenario.COUNTRYSIDE);
        assertThat(traffic.riders()).doesNotHaveDuplicates();
        assertThat(answerAfterAWindow(traffic, 451).scoresDm()[9] / 60 / 10).isGreaterThan(500);
    }

    @Test
    void ridersOnCountryRoadsHaveNoTenthNeighbourForTensOfKilometres() {
        RoadGraph country = CountryRoads.around(TOWN, 4, 1);
        Traffic traffic = new Traffic(country, Scenario.COUNTRYSIDE, VEHICLES, 1600, 1);
        Oracle oracle = new Oracle(country, 10);
        for (int tick = 0; tick < 400; tick++) {
            oracle.add(traffic.next(tick));
        }
        for (int rider = 1; rider < 1600; rider += 50) {
            Result result = oracle.answer(Query.of(1, traffic.riders()[rider], 10), 399);
            assertThat(result.scoresDm()[9] / 10 / 10).isGreaterThan(17_000);
        }
    }

    @Test
    void teleportedRidersJumpOnceAndStay() {
        Traffic traffic = traffic(Scenario.TELEPORTS);
        List<Map<Long, Long>> ticks = record(traffic, 95);
        for (int tick = 88; tick < 95; tick++) {
            assertThat(Arrays.stream(steps(ticks, tick))
                            .filter(metres -> metres > 21)
                            .count())
                    .isEqualTo(tick == 90 ? QUERIES / 250 : 0);
        }
    }

    @Test
    void dirtyReportsHaveWrongStreetsJumpsAndGaps() {
        List<Map<Long, Long>> ticks = record(traffic(Scenario.DIRTY), 60);
        double[] steps = IntStream.range(1, 60)
                .mapToObj(t -> steps(ticks, t))
                .flatMapToDouble(Arrays::stream)
                .toArray();
        // A wrong position makes two long steps: there and back.
        assertThat(share(steps, metres -> metres > 21 && metres < 1000) / 2).isBetween(0.008, 0.011);
        assertThat(share(steps, metres -> metres > 1000) / 2).isBetween(0.0008, 0.0012);
        assertThat(ticks.getLast().size()).isBetween(9700, 9900);
    }

    @Test
    void sparseReportsComeEveryTwoToFiveTicks() {
        Traffic traffic = traffic(Scenario.SPARSE_REPORTS);
        List<Map<Long, Long>> ticks = record(traffic, 200);
        assertThat((double) ticks.getFirst().size()).isCloseTo(VEHICLES / 3.5, withinPercentage(5));
        long rider = traffic.riders()[0];
        int[] heard = IntStream.range(0, 200)
                .filter(t -> ticks.get(t).containsKey(rider))
                .toArray();
        assertThat(IntStream.range(1, heard.length).map(i -> heard[i] - heard[i - 1]))
                .containsOnly(2, 3, 4, 5);
    }

    @Test
    void everyTickComesInANewOrder() {
        Traffic traffic = traffic(Scenario.STEADY);
        long[] first = traffic.next(0).vehicles();
        long[] second = traffic.next(1).vehicles();
        assertThat(IntStream.range(0, VEHICLES)
                        .filter(i -> first[i] == second[i])
                        .count())
                .isLessThan(10);
    }

    @Test
    void oneRiderInTwentyHasASplitWindowWhenTheTimetableSays() {
        Traffic traffic = new Traffic(TOWN, Scenario.STALE_FIXES, VEHICLES, 4000, 1);
        List<Ride> rides = traffic.rides(200);
        List<Map<Long, Long>> ticks = record(traffic, 200);
        List<Ride> last = rides.stream().filter(ride -> ride.until() == 199).toList();
        assertThat(last.stream().mapToLong(Ride::rider))
                .containsExactlyInAnyOrderElementsOf(
                        Arrays.stream(traffic.riders()).boxed().toList());
        double[] jumps = last.stream()
                .filter(ride -> ride.isCostlyAt(199))
                .mapToDouble(ride -> metres(
                        pointOf(ticks.get(ride.costlyFrom() - 1), ride.rider()),
                        pointOf(ticks.get(ride.costlyFrom()), ride.rider())))
                .toArray();
        assertThat(jumps.length).isBetween(160, 280);
        assertThat(mean(jumps)).isGreaterThan(3000);
    }

    @Test
    void flickeringRidersJumpAtEveryRateAndOverEveryDistance() {
        Traffic traffic = new Traffic(TOWN, Scenario.FLICKER, VEHICLES, 4000, 1);
        List<Ride> flickering =
                traffic.rides(60).stream().filter(ride -> ride.isCostlyAt(0)).toList();
        assertThat(flickering.stream().map(Ride::hardship))
                .containsOnly(Ride.Hardship.FLICKER, Ride.Hardship.SHARED_ID);
        assertThat(flickering.size()).isBetween(100, 160);
        List<Map<Long, Long>> ticks = record(traffic, 60);
        List<double[]> jumps = flickering.stream()
                .map(ride -> IntStream.range(1, 60)
                        .mapToDouble(t ->
                                metres(pointOf(ticks.get(t - 1), ride.rider()), pointOf(ticks.get(t), ride.rider())))
                        .filter(metres -> metres > 300)
                        .toArray())
                .filter(all -> all.length > 0)
                .toList();
        assertThat(jumps).anyMatch(all -> all.length <= 3).anyMatch(all -> all.length >= 50);
        assertThat(jumps).anyMatch(all -> mean(all) < 600).anyMatch(all -> mean(all) > 8000);
    }

    @Test
    void downtownFixesAreTensOfMetresOff() {
        double[] steps = steps(record(traffic(Scenario.FLICKER), 2), 1);
        assertThat(share(steps, metres -> metres > 21 && metres < 250)).isBetween(0.01, 0.04);
    }

    @Test
    void briefQueriesHaveEveryKAndSomeLastOneTick() {
        List<Ride> brief = traffic(Scenario.QUERY_CHURN).rides(300).stream()
                .filter(Ride::isBrief)
                .toList();
        assertThat(brief).hasSize(300 * QUERIES / 50).anyMatch(ride -> ride.from() == ride.until());
        assertThat(brief.stream().map(Ride::k)).contains(1, 100).allMatch(k -> k <= Query.MAX_K);
    }

    @Test
    void aDistrictFallsSilentAndReturnsAtOnce() {
        List<Map<Long, Long>> ticks = record(traffic(Scenario.FLEET_CHURN), 111);
        assertThat(ticks.get(109).size()).isEqualTo(ticks.get(90).size()).isLessThan(VEHICLES * 99 / 100);
        assertThat(ticks.get(110).size()).isEqualTo(VEHICLES);
    }

    @ParameterizedTest
    @ValueSource(doubles = {0, 15})
    void aDistrictReportsOneFarSpotAndRecoversAtOnce(double speed) {
        WrongPlace wrong = new WrongPlace(2, 10, 4000, 100, speed, 5, 10);
        Traffic traffic = new Traffic(TOWN, Scenario.WRONG_PLACE, VEHICLES, QUERIES, 1, Followers.DEFAULT, 0, wrong);
        assertThat(traffic.rides(1).stream().filter(ride -> !ride.isBrief()).map(ride -> ride.hardshipAt(5)))
                .filteredOn(Ride.Hardship.WRONG_PLACE::equals)
                .hasSize(QUERIES / 10);
        List<Map<Long, Long>> ticks = record(traffic, 17);
        // A few of the district's devices are silent in any tick, and a few others jump in every tick.
        double usual = share(steps(ticks, 3), metres -> metres > 1000);
        for (int tick : new int[] {5, 15}) {
            assertThat(share(steps(ticks, tick), metres -> metres > 1000) - usual)
                    .isBetween(0.018, 0.028);
        }
        assertThat(share(steps(ticks, 10), metres -> metres > 1000)).isLessThan(usual + 0.004);
        Map<Long, Long> before = ticks.get(4);
        long[] jumped = ticks.get(5).entrySet().stream()
                .filter(now -> before.containsKey(now.getKey())
                        && metres(pointOf(before, now.getKey()), now.getValue()) > 1000)
                .mapToLong(Map.Entry::getValue)
                .toArray();
        assertThat(Arrays.stream(jumped)
                        .map(one -> Arrays.stream(jumped)
                                .filter(other -> metres(one, other) < 300)
                                .count())
                        .max()
                        .orElseThrow())
                .isGreaterThan(VEHICLES / 50);
    }

    @Test
    void namesTheWrongPlaceSettingThatIsBad() {
        assertThat(WrongPlace.of(1).with(Map.of("radius", 7.0)).radiusM()).isEqualTo(7);
        assertThatThrownBy(() -> WrongPlace.of(1).with(Map.of("size", 7.0))).hasMessageContaining("has size");
        assertThatThrownBy(() -> WrongPlace.of(1).with(Map.of("riders", 101.0))).hasMessageContaining("riders=101");
    }

    private static Traffic traffic(Scenario scenario) {
        return new Traffic(TOWN, scenario, VEHICLES, QUERIES, 1);
    }

    private static Result answerAfterAWindow(Traffic traffic, int riderIndex) {
        Oracle oracle = new Oracle(TOWN, 60);
        for (int tick = 0; tick < 60; tick++) {
            oracle.add(traffic.next(tick));
        }
        return oracle.answer(Query.of(0, traffic.riders()[riderIndex], 10), 59);
    }

    private static List<Map<Long, Long>> record(Traffic traffic, int ticks) {
        return IntStream.range(0, ticks)
                .mapToObj(tick -> points(TOWN, traffic.next(tick)))
                .toList();
    }

    static Map<Long, Long> points(RoadGraph graph, PositionBatch batch) {
        Map<Long, Long> points = new Long2LongOpenHashMap(batch.size());
        for (int i = 0; i < batch.size(); i++) {
            points.put(batch.vehicles()[i], graph.point(batch.edgeIds()[i], batch.offsetsDm()[i]));
        }
        return points;
    }

    private static long pointOf(Map<Long, Long> points, long vehicle) {
        return Objects.requireNonNull(points.get(vehicle));
    }

    private static double[] steps(List<Map<Long, Long>> ticks, int tick) {
        return apart(ticks.get(tick - 1), ticks.get(tick));
    }

    /** How far each vehicle that is in both has moved, in straight metres. */
    private static double[] apart(Map<Long, Long> before, Map<Long, Long> after) {
        return before.keySet().stream()
                .filter(after::containsKey)
                .mapToDouble(id -> metres(pointOf(before, id), pointOf(after, id)))
                .toArray();
    }

    private static double centreMoved(long[] vehicles, Map<Long, Long> before, Map<Long, Long> after) {
        return Earth.metres(
                centre(vehicles, before, TOWN::lat),
                centre(vehicles, before, TOWN::lon),
                centre(vehicles, after, TOWN::lat),
                centre(vehicles, after, TOWN::lon));
    }

    private static double centre(long[] vehicles, Map<Long, Long> points, IntToDoubleFunction axis) {
        return mean(Arrays.stream(vehicles)
                .mapToDouble(id -> along(pointOf(points, id), axis))
                .toArray());
    }

    private static double metres(long point, long other) {
        return Earth.metres(
                along(point, TOWN::lat), along(point, TOWN::lon), along(other, TOWN::lat), along(other, TOWN::lon));
    }

    private static double along(long point, IntToDoubleFunction axis) {
        int edge = Point.edge(point);
        double share = (double) Point.offset(point) / TOWN.lengthDm(edge);
        return (1 - share) * axis.applyAsDouble(TOWN.from(edge)) + share * axis.applyAsDouble(TOWN.to(edge));
    }

    private static double mean(double[] values) {
        return Arrays.stream(values).average().orElseThrow();
    }

    private static double share(double[] values, DoublePredicate test) {
        return (double) Arrays.stream(values).filter(test).count() / values.length;
    }
}
