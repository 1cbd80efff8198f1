package io.tailwatch.simulator;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.tailwatch.model.PositionBatch;
import io.tailwatch.roads.Earth;
import io.tailwatch.roads.Point;
import io.tailwatch.roads.RoadGraph;
import io.tailwatch.roads.city.Cities;
import io.tailwatch.roads.city.CountryGenerator;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class CountryTrafficTest {
    private static final RoadGraph COUNTRY = CountryGenerator.generate(30_000, 1);
    private static final Cities CITIES = new Cities(COUNTRY);
    private static final int VEHICLES = 12_000;
    private static final int QUERIES = 4000;

    @ParameterizedTest
    @EnumSource(names = {"COUNTRY_DAY", "COUNTRY_NIGHT"})
    void givesValidRepeatablePositionsAtAnySize(Scenario scenario) {
        for (int vehicles : new int[] {1, 7, 500}) {
            Traffic traffic = new Traffic(COUNTRY, scenario, vehicles, 20, vehicles);
            Traffic twin = new Traffic(COUNTRY, scenario, vehicles, 20, vehicles);
            for (int tick = 0; tick < 300; tick++) {
                PositionBatch batch = traffic.next(tick);
                assertThat(points(batch))
                        .hasSize(batch.size())
                        .doesNotContainValue(Point.NONE)
                        .isEqualTo(points(twin.next(tick)));
            }
            assertThat(standingAt(traffic.rides(300), 299).filter(ride -> !ride.isBrief()))
                    .hasSize(20)
                    .allMatch(ride -> ride.rider() == traffic.riders()[ride.seat()]);
        }
    }

    @Test
    void everyCityHasItsShareOfEveryPartOfATick() {
        PositionBatch batch = traffic(Scenario.COUNTRY_DAY).next(0);
        for (PositionBatch half : List.of(batch.slice(0, VEHICLES / 2), batch.slice(VEHICLES / 2, VEHICLES))) {
            Map<Integer, Long> byCity =
                    Arrays.stream(half.edgeIds()).boxed().collect(groupingBy(CountryTrafficTest::cityOf, counting()));
            for (int city = 0; city < CITIES.count(); city++) {
                assertThat((double) byCity.getOrDefault(city, 0L) / half.size())
                        .isCloseTo((double) CITIES.size(city) / COUNTRY.nodeCount(), withinPercentage(30));
            }
            assertThat(byCity.get(Cities.NONE)).isBetween(40L, 120L);
        }
    }

    @Test
    void motorwayTrafficIsFastAndEntersTheCities() {
        List<Map<Long, Long>> ticks = record(traffic(Scenario.COUNTRY_NIGHT), 181);
        Map<Long, Long> first = ticks.getFirst();
        Map<Long, Long> last = ticks.getLast();
        List<Long> between = first.keySet().stream()
                .filter(id -> last.containsKey(id) && CITIES.ofEdge(Point.edge(pointOf(first, id))) == Cities.NONE)
                .toList();
        assertThat(between.stream()
                        .mapToDouble(id -> metres(pointOf(first, id), pointOf(last, id)) / 180)
                        .average()
                        .orElseThrow())
                .isBetween(20.0, 32.0);
        assertThat(between).anyMatch(id -> CITIES.ofEdge(Point.edge(pointOf(last, id))) != Cities.NONE);
    }

    @Test
    void ridersAreOnTheMotorwaysToo() {
        assertThat(traffic(Scenario.COUNTRY_NIGHT).rides(1))
                .filteredOn(ride -> cityOf(ride.firstEdgeId()) == Cities.NONE)
                .hasSizeBetween(QUERIES / 200, QUERIES / 50);
    }

    @Test
    void byDayEachCityHasItsOwnPeakAndOneHasABadEvent() {
        List<Ride> rides = traffic(Scenario.COUNTRY_DAY).rides(420);
        assertThat(rides.stream().map(ride -> ride.hardshipAt(110)).distinct()).contains(Ride.Hardship.values());
        assertThat(rides.stream()
                        .filter(ride -> ride.hardship() == Ride.Hardship.WRONG_PLACE)
                        .map(ride -> cityOf(ride.firstEdgeId()))
                        .distinct())
                .hasSize(1);
        // The smallest cities have too few queries to tell a peak from the motorway's riders in them.
        assertThat(IntStream.range(0, 4).map(city -> peakOf(rides, city)))
                .doesNotHaveDuplicates()
                .allMatch(tick -> tick >= 30 && tick <= 270);
    }

    private static int peakOf(List<Ride> rides, int city) {
        Map<Integer, Long> starts = rides.stream()
                .filter(ride -> ride.isBrief() && cityOf(ride.firstEdgeId()) == city)
                .collect(groupingBy(Ride::from, counting()));
        long usual = Collections.min(starts.values());
        return IntStream.range(0, 420)
                .filter(tick -> starts.getOrDefault(tick, 0L) >= 2 * usual)
                .findFirst()
                .orElseThrow();
    }

    @Test
    void byDayCommutersLeaveDowntownInTheirCitysPeak() {
        Traffic traffic = traffic(Scenario.COUNTRY_DAY);
        int peak = peakOf(traffic.rides(420), 0);
        long[] downtown = new long[2];
        for (int tick = 0; tick <= peak + Area.PEAK_TICKS; tick++) {
            PositionBatch batch = traffic.next(tick);
            if (tick == peak - 1 || tick == peak + Area.PEAK_TICKS) {
                Map<Long, Long> points = points(batch);
                long[] riders = traffic.riders();
                // The largest city has the first seats.
                List<Long> commuters = IntStream.iterate(2, seat -> seat < 1000, seat -> seat + 5)
                        .mapToObj(seat -> riders[seat])
                        .filter(points::containsKey)
                        .toList();
                long centre = Point.of(COUNTRY.arcEdge(COUNTRY.firstArc(CITIES.centre(0))), 0);
                downtown[tick < peak ? 0 : 1] = commuters.stream()
                        .filter(id -> metres(pointOf(points, id), centre) < 2000)
                        .count();
            }
        }
        assertThat(downtown[0]).isGreaterThan(120).isGreaterThan(3 * downtown[1]);
    }

    @Test
    void byNightRidesComeAndGoAndDemandJumpsInOneTick() {
        List<Ride> rides = traffic(Scenario.COUNTRY_NIGHT).rides(200);
        assertThat(rides).noneMatch(Ride::isBrief).allMatch(ride -> ride.from() <= ride.until());
        Map<Integer, Long> starts =
                rides.stream().filter(ride -> ride.from() > 0).collect(groupingBy(Ride::from, counting()));
        assertThat(starts).hasSizeGreaterThan(190);
        int jump =
                Collections.max(starts.entrySet(), Map.Entry.comparingByValue()).getKey();
        assertThat(jump).isBetween(80, 100);
        assertThat(standingAt(rides, jump - 1).count()).isCloseTo(QUERIES * 4 / 5, withinPercentage(1));
        assertThat(standingAt(rides, jump)).hasSize(QUERIES);
    }

    @Test
    void byNightDevicesKeepPeriodsOfOneToFiveTicksAndShareCars() {
        List<Map<Long, Long>> ticks = record(traffic(Scenario.COUNTRY_NIGHT), 11);
        assertThat(ticks.getFirst().keySet().stream()
                        .flatMap(id -> IntStream.range(1, 11)
                                .filter(tick -> ticks.get(tick).containsKey(id))
                                .limit(1)
                                .boxed())
                        .distinct())
                .containsExactlyInAnyOrder(1, 2, 3, 4, 5);
        Map<Long, Long> phonesAt =
                ticks.getLast().values().stream().collect(groupingBy(Function.identity(), counting()));
        assertThat(phonesAt.values().stream().filter(phones -> phones == 2)).hasSizeGreaterThan(QUERIES / 12);
        assertThat(phonesAt.values().stream().filter(phones -> phones > 2)).hasSizeGreaterThan(QUERIES / 200);
    }

    @Test
    void byNightCrowdsGrow() {
        Traffic traffic = traffic(Scenario.COUNTRY_NIGHT);
        Map<Long, Long> latest = new HashMap<>();
        long[] crowds = new long[2];
        for (int tick = 0; tick < 600; tick++) {
            latest.putAll(points(traffic.next(tick)));
            if (tick == 5 || tick == 599) {
                long[] riders = traffic.riders();
                long atTheVenue = pointOf(latest, riders[1]);
                crowds[tick == 5 ? 0 : 1] = IntStream.range(0, 1000)
                        .filter(seat -> seat % 10 == 1 && latest.containsKey(riders[seat]))
                        .filter(seat -> metres(pointOf(latest, riders[seat]), atTheVenue) < 900)
                        .count();
            }
        }
        assertThat(crowds[0]).isBetween(45L, 70L);
        assertThat(crowds[1]).isGreaterThan(85);
    }

    private static Traffic traffic(Scenario scenario) {
        return new Traffic(COUNTRY, scenario, VEHICLES, QUERIES, 1);
    }

    private static Stream<Ride> standingAt(List<Ride> rides, int tick) {
        return rides.stream().filter(ride -> ride.from() <= tick && tick <= ride.until());
    }

    private static int cityOf(int edgeId) {
        return CITIES.ofEdge(COUNTRY.edgeIndex(edgeId));
    }

    private static List<Map<Long, Long>> record(Traffic traffic, int ticks) {
        return IntStream.range(0, ticks)
                .mapToObj(tick -> points(traffic.next(tick)))
                .toList();
    }

    private static Map<Long, Long> points(PositionBatch batch) {
        return TrafficTest.points(COUNTRY, batch);
    }

    private static long pointOf(Map<Long, Long> points, long vehicle) {
        return Objects.requireNonNull(points.get(vehicle));
    }

    private static double metres(long point, long other) {
        return Earth.metres(
                COUNTRY.pointLat(point), COUNTRY.pointLon(point), COUNTRY.pointLat(other), COUNTRY.pointLon(other));
    }
}
