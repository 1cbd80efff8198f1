package io.tailwatch.engine.partition;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.paths.Window;
import io.tailwatch.paths.map.Curve;
import io.tailwatch.paths.map.Cut;
import io.tailwatch.paths.map.RegionMap;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class BalancerTest {
    private static final int PATHS = 40_000;

    @Test
    void reachesBalanceFromAnEvenMapInTwoStepsAndThenRests() {
        for (int servers : new int[] {2, 5, 40}) {
            City city = new City(servers, servers);
            city.step();
            city.step();
            assertThat(city.busiest()).isLessThan(1.08);
            city.step();
            RegionMap settled = city.map;
            IntStream.range(0, 10).forEach(_ -> city.step());
            assertThat(city.map).isEqualTo(settled);
            assertThat(settled.owners().length).isLessThanOrEqualTo(3 * servers);
        }
    }

    @Test
    void aRentKeepsEveryRegionWithinItsRoomForPaths() {
        City city = new City(5, 12).settled();
        long room = PATHS / 3;
        assertThat(city.mostPaths()).isGreaterThan(room * 5 / 4);
        Map<Integer, PathRent> rents = new HashMap<>();
        for (int step = 0; step < 40; step++) {
            Map<Integer, CostProfile> profiles = city.profiles(city.map);
            profiles.replaceAll((server, profile) ->
                    rents.computeIfAbsent(server, _ -> new PathRent()).addTo(profile, room));
            city.adopt(city.balance(profiles, city.map.servers()));
            assertThat(city.mostPaths()).isLessThan(step < 5 ? 2 * room : room);
        }
        // Equal counts would give over 3.
        assertThat(city.busiest()).isLessThan(2);
    }

    @Test
    void noServerIsGivenMorePathsThanItsRoomByAMoveOrALoss() {
        City city = new City(7, 12);
        TreeMap<Cut, Integer> byCount = new TreeMap<>();
        IntStream.range(0, 7)
                .forEach(server -> byCount.put(server == 0 ? Cut.FIRST : city.places[server * PATHS / 7], server));
        city.map = RegionMap.of(1, city.map.servers(), byCount);
        // Server 1 has little to do, but is full.
        city.balancer = new Balancer(Balancer.ENDLESS_TICK, server -> server == 1 ? PATHS / 7 : PATHS);
        LongSupplier held = () -> IntStream.range(0, PATHS)
                .filter(i -> city.owner(city.map, i) == 1)
                .count();
        // The profiles' counts are estimates.
        long most = PATHS / 7 * 21 / 20;
        city.settled();
        assertThat(held.getAsLong()).isLessThan(most);
        city.adopt(city.balance(city.profiles(city.map), new int[] {1, 2, 3, 4, 5, 6}));
        assertThat(held.getAsLong()).isLessThan(most);
    }

    @Test
    void givesASlowServerLess() {
        City city = new City(5, 1);
        city.slowness[2] = 2;
        IntStream.range(0, 10).forEach(_ -> city.step());
        assertThat(city.busiest()).isLessThan(1.08);
    }

    @Test
    void aServerWhoseSearchesLoseHalfOfItsCoresIsRelievedAfterTwoReportsAndThenGetsItsShareBack() {
        City city = new City(6, 18).settled();
        city.mostLoad = 1.5 * city.mean();
        city.stretch[2] = 2.6;
        assertThat(city.busiest()).isGreaterThan(1.7);
        for (int report = 0; report < 2; report++) {
            city.adopt(
                    city.balancer.next(city.map, city.profiles(city.map), city.map.servers(), Balancer.URGENT_STRAIN));
        }
        assertThat(city.busiest()).isLessThan(1.25);
        city.settled();
        city.stretch[2] = 1;
        city.settled().settled();
        assertThat(city.loads(city.map)[2] / city.mean()).isGreaterThan(0.8);
    }

    @Test
    void aServerThatWasVerySlowHasMostOfItsShareTwoMapsAfterItHasMended() {
        City city = new City(6, 18).settled();
        city.stretch[2] = 4;
        city.settled().settled().settled();
        city.stretch[2] = 1;
        city.step();
        city.step();
        assertThat(city.loads(city.map)[2] / city.mean()).isGreaterThan(0.55);
    }

    @Test
    void oneReportOfAStretchMovesLittleUnlessItCostsResults() {
        City city = new City(6, 18).settled();
        city.stretch[2] = 1.8;
        assertThat(city.balancer.next(city.map, city.profiles(city.map), city.map.servers(), Balancer.URGENT_STRAIN))
                .isEmpty();
    }

    @Test
    void aRegionThatIsCutShortIsRelievedThoughItTookNoLongerThanTheOthers() {
        City city = new City(6, 19).settled();
        city.mostLoad = 1.1 * city.mean();
        city.slowness[2] = 1.5;
        city.settled();
        assertThat(city.loads(city.map)[2]).isLessThan(1.05 * city.mostLoad);
    }

    @Test
    void aRegionThatIsLoadedTooLateToSearchIsNotTakenForAFastOne() {
        City city = new City(6, 22).settled();
        reportLoadedTooLate(city);
        assertThat(city.loads(city.map)[2] / city.mean())
                .as("as an heir is once")
                .isBetween(0.8, 1.0);
        reportLoadedTooLate(city);
        assertThat(city.loads(city.map)[2] / city.mean()).isLessThan(0.4);
    }

    private static void reportLoadedTooLate(City city) {
        Map<Integer, CostProfile> profiles = city.profiles(city.map);
        profiles.computeIfPresent(
                2,
                (_, profile) -> new CostProfile(
                        profile.tick(), profile.pieces(), profile.measuredNanos() / 4, new Pace(1, 8, true)));
        city.adopt(city.balance(profiles, city.map.servers()));
    }

    @Test
    void nothingIsLearntOrMovedWhileAllAreCutShort() {
        City city = new City(6, 19).settled();
        city.mostLoad = 0.5 * city.mean();
        city.noise = 0.3;
        IntStream.range(0, 10).forEach(_ -> assertThat(city.step()).isZero());
    }

    @Test
    void aSlowServerInheritsLess() {
        City city = new City(6, 20);
        city.slowness[2] = 3;
        city.settled().settled().settled();
        RegionMap old = city.map;
        int moved = city.adopt(city.balance(city.profiles(old), new int[] {0, 1, 2, 3}));
        assertThat(city.arrivals(old, 2)).isBetween(moved / 20, moved / 7);
    }

    @Test
    void doesNotOscillateOnNoisyMeasurementsOrProfilesFromTheMapBefore() {
        City city = new City(10, 2).settled();
        city.noise = 0.03;
        city.heat(5000, 3000, 3);
        RegionMap older = city.map;
        int moved = 0;
        for (int step = 0; step < 30; step++) {
            Map<Integer, CostProfile> profiles = city.profiles(older);
            older = city.map;
            int movedNow = city.adopt(city.balance(profiles, city.map.servers()));
            moved += step < 4 ? 0 : movedNow;
            assertThat(city.busiest()).isLessThan(step < 2 ? 1.3 : 1.1);
        }
        assertThat(moved).isLessThan(PATHS / 10);
    }

    @Test
    void followsAMovingCrowdWithFewMovesAndFewRanges() {
        City city = new City(20, 3).settled();
        int moved = 0;
        for (int step = 0; step < 60; step++) {
            city.heat(500 * step, 2000, 1.15);
            moved += city.step();
            assertThat(city.busiest()).isLessThan(1.1);
            assertThat(city.map.owners().length).isLessThanOrEqualTo(4 * 20);
        }
        assertThat(moved / 60).isLessThan(PATHS / 25);
    }

    @Test
    void aSmallImbalanceWaitsForTheNextEpochAndALargeOneDoesNot() {
        Window window = new Window(60);
        assertThat(LongStream.range(16, 24).filter(Cadence::reportsAfter).map(tick -> Cadence.firstTick(tick)))
                .containsExactly(24L, 28L);
        City city = new City(5, 10).settled();
        city.heatUntil(1.07);
        assertThat(city.busiest()).isBetween(1.06, 1.14);
        int[] servers = city.map.servers();
        assertThat(city.balancer.next(city.map, city.profiles(city.map), servers, Cadence.toleratedStrain(window, 28)))
                .isEmpty();
        assertThat(city.balancer.next(city.map, city.profiles(city.map), servers, Cadence.toleratedStrain(window, 32)))
                .isPresent();
        city.heatUntil(1.25);
        assertThat(city.busiest()).isBetween(1.2, 1.4);
        assertThat(city.balancer.next(city.map, city.profiles(city.map), servers, Cadence.toleratedStrain(window, 36)))
                .isEmpty();
        double inLongEpoch = Cadence.toleratedStrain(new Window(600), 36);
        assertThat(city.balancer.next(city.map, city.profiles(city.map), servers, inLongEpoch))
                .isPresent();
        city.heat(20_000, 200, 5);
        assertThat(city.balancer.next(city.map, city.profiles(city.map), servers, Cadence.toleratedStrain(window, 36)))
                .isPresent();
    }

    @Test
    void cutsWhereTheCostIsGoingToBe() {
        City city = new City(10, 11).settled();
        for (int step = 0; step < 5; step++) {
            Cut[] held = city.places.clone();
            IntStream.range(20_000, 22_000).forEach(i -> city.places[i] = new Cut(held[i].key() + Curve.END / 2000, i));
            Map<Integer, CostProfile> profiles = city.profiles(city.map, held);
            assertThat(city.busiest()).isGreaterThan(1.3);
            city.adopt(city.balance(profiles, city.map.servers()));
            assertThat(city.busiest()).isLessThan(1.1);
        }
    }

    @Test
    void splitsOnePointByVehicleId() {
        City city = new City(8, 4);
        Arrays.setAll(city.places, i -> new Cut(77, 1_000_003L * i));
        city.step();
        city.step();
        assertThat(city.busiest()).isLessThan(1.08);
    }

    @Test
    void leavesAPathThatIsTooHeavyForAnyServerAlone() {
        City city = new City(5, 5);
        city.costs[123] = 1e9f;
        RegionMap settled = city.settled().map;
        IntStream.range(0, 5).forEach(_ -> city.step());
        assertThat(city.map).isEqualTo(settled);
    }

    @Test
    void aLostServersPathsSpreadAndNothingElseMoves() {
        City city = new City(5, 6).settled();
        int[] survivors = {0, 1, 3, 4};
        RegionMap after = city.balance(city.profiles(city.map), survivors).orElseThrow();
        Set<Integer> heirs = new HashSet<>();
        for (Cut place : city.places) {
            int before = city.map.owner(place.key(), place.vehicle());
            int now = after.owner(place.key(), place.vehicle());
            if (before == 2) {
                heirs.add(now);
            } else {
                assertThat(now).isEqualTo(before);
            }
        }
        assertThat(after.number()).isEqualTo(city.map.number() + 1);
        assertThat(after.servers()).isEqualTo(survivors);
        assertThat(heirs).hasSize(4);
        city.map = after;
        // Heirs get equal work to load, and the next map levels their cost.
        city.step();
        assertThat(city.busiest()).isLessThan(1.08);
    }

    @Test
    void aJoinerHasOverHalfAShareWithItsFirstMapAndAWholeOneWithItsSecond() {
        for (int servers : new int[] {3, 5, 40}) {
            City city = new City(servers - 1, servers).settled();
            city.adopt(city.balance(
                    city.profiles(city.map), IntStream.range(0, servers).toArray()));
            assertThat(city.loads(city.map)[servers - 1] / city.mean()).isBetween(0.5, 0.65);
            city.step();
            assertThat(city.loads(city.map)[servers - 1] / city.mean()).isBetween(0.88, 1.05);
            assertThat(city.busiest()).isLessThan(1.08);
        }
    }

    @Test
    void aJoinerOfBusyServersBeginsWithLittleAndGetsMoreOnlyWhileItKeepsUp() {
        City city = new City(5, 21).settled().busyFor(0.5);
        city.adopt(city.balance(city.profiles(city.map), IntStream.range(0, 6).toArray()));
        double first = city.loads(city.map)[5];
        assertThat(first / city.mean()).isBetween(0.15, 0.3);
        for (int step = 0; step < 2; step++) {
            Map<Integer, CostProfile> profiles = city.profiles(city.map);
            profiles.computeIfPresent(5, (_, profile) -> profile.at(new Pace(1, 1, true)));
            city.adopt(city.balance(profiles, city.map.servers()));
            assertThat(city.loads(city.map)[5]).isLessThan(1.1 * first);
        }
        city.settled().settled().settled();
        assertThat(city.loads(city.map)[5] / city.mean()).isGreaterThan(0.7);
    }

    @Test
    void aBusyServerIsGivenNoMoreThanItCanLoadInTime() {
        City city = new City(5, 13).settled();
        // A tick is twice what the mean server takes, and each path is dear to load beside what it costs to match.
        city.balancer = new Balancer(Duration.ofNanos((long) (2 * 3 * city.mean())));
        city.heat(20_000, 500, 3);
        double before = city.busiest();
        assertThat(before).isGreaterThan(1.5);
        int allowed = (int) (0.7 * 3 * 2 * city.mean() / 4000);
        for (int step = 0; step < 12; step++) {
            RegionMap old = city.map;
            city.step();
            for (int server : old.servers()) {
                assertThat(city.arrivals(old, server)).isLessThanOrEqualTo(allowed);
            }
        }
        assertThat(city.busiest()).isLessThan(1.15);
    }

    @Test
    void aSlightStrainIsLevelledOnlyIfItHoldsUpATick() {
        City city = new City(5, 10).settled();
        city.heatUntil(1.06);
        city.balancer = new Balancer(Duration.ofSeconds(1));
        assertThat(city.step()).isZero();
        Arrays.fill(city.slowness, 0.7e9 / (3 * city.mean()));
        city.balancer = new Balancer(Duration.ofSeconds(1));
        assertThat(city.step()).isPositive();
    }

    @Test
    void idleServersGainOnlySoManyPathsWithEachMapAndStillGetLevel() {
        City city = new City(5, 17);
        Arrays.fill(city.costs, 100);
        Arrays.fill(city.slowness, 0.001);
        city.balancer = new Balancer(Duration.ofMillis(20));
        for (int step = 0; step < 8; step++) {
            RegionMap old = city.map;
            city.step();
            for (int server : old.servers()) {
                // The profiles' counts are estimates.
                assertThat(city.arrivals(old, server)).isLessThan(3000 * 5 / 4);
            }
        }
        assertThat(city.busiest()).isLessThan(1.15);
    }

    @Test
    void aSpotInTheMiddleOfARangeIsCutOutAndTheCheapPathsRoundItStay() {
        City city = new City(10, 14).settled();
        city.heat(5000, 300, 150);
        assertThat(city.busiest()).isGreaterThan(2.5);
        assertThat(city.step()).isLessThan(900);
        assertThat(city.busiest()).isLessThan(1.1);
    }

    @Test
    void workThatTheModelMissesIsNotDumpedOnAnotherServer() {
        City city = new City(10, 16).settled();
        int server = city.owner(city.map, 5000);
        IntStream.range(0, PATHS).filter(i -> city.owner(city.map, i) == server).forEach(i -> city.unpredicted[i] = 4);
        assertThat(city.busiest()).isGreaterThan(2.5);
        city.step();
        assertThat(city.busiest()).isLessThan(1.35);
    }

    @Test
    void aLostZoneIsLoadedInEqualPartsByAllTheOthers() {
        City city = new City(39, 15).settled();
        int[] survivors =
                IntStream.range(0, 39).filter(server -> server % 3 > 0).toArray();
        RegionMap old = city.map;
        double[] before = city.loads(old);
        city.adopt(city.balance(city.profiles(old), survivors));
        double[] after = city.loads(city.map);
        DoubleSummaryStatistics loading = IntStream.of(survivors)
                .mapToDouble(server -> Loading.of(
                        new CostProfile.Piece(Cut.FIRST, after[server] - before[server], city.arrivals(old, server))))
                .summaryStatistics();
        assertThat(loading.getMax()).isLessThan(1.25 * loading.getAverage());
    }

    @Test
    void growsFromFiveServersToFortyOneAtATime() {
        City city = new City(5, 7).settled();
        for (int servers = 6; servers <= 40; servers++) {
            int[] ids = IntStream.range(0, servers).toArray();
            city.adopt(city.balance(city.profiles(city.map), ids));
            assertThat(city.map.servers()).isEqualTo(ids);
        }
        city.settled().settled();
        assertThat(city.busiest()).isLessThan(1.08);
        assertThat(Arrays.stream(city.loads(city.map)).limit(40).min().orElseThrow())
                .isGreaterThan(0.7 * city.mean());
    }

    @Test
    void anEmptyClusterKeepsItsMapButStillChangesServers() {
        City city = new City(3, 8);
        Arrays.fill(city.costs, 0);
        assertThat(city.balance(city.profiles(city.map), new int[] {0, 1, 2})).isEmpty();
        assertThat(city.balance(Map.of(), new int[] {0, 1, 2, 3}).orElseThrow().servers())
                .hasSize(4);
        assertThat(city.balance(Map.of(), new int[] {9}).orElseThrow().owners()).containsOnly(9);
    }

    @Test
    void aProfileIsSmallAndKeepsTheTotalAndThePlaces() {
        City city = new City(1, 9);
        CostProfile profile =
                Objects.requireNonNull(city.profiles(city.map).get(0)).at(new Pace(1.25, 2.5, true));
        assertThat(profile.encode().length).isLessThan(2000);
        CostProfile decoded = CostProfile.decode(profile.encode());
        assertThat(decoded.pieces().stream().map(CostProfile.Piece::start))
                .isEqualTo(
                        profile.pieces().stream().map(CostProfile.Piece::start).toList());
        assertThat(decoded.measuredNanos()).isEqualTo(profile.measuredNanos());
        assertThat(decoded.pace()).isEqualTo(profile.pace());
        assertThat(decoded.predictedNanos() / city.mean()).isBetween(0.998, 1.002);
    }

    /** Paths along a tenth of the curve, of which those downtown cost fifty times the others. */
    private static final class City {
        final Cut[] places = new Cut[PATHS];
        final float[] costs = new float[PATHS];

        /** By path, its true cost over the predicted one. */
        final double[] unpredicted = new double[PATHS];

        final double[] slowness = new double[40];
        final double[] stretch = new double[40];

        /** A region with more is cut short. */
        double mostLoad = Double.POSITIVE_INFINITY;

        Balancer balancer = new Balancer();
        final SplittableRandom random;
        RegionMap map;
        double noise;
        private long tick;

        City(int servers, long seed) {
            random = new SplittableRandom(seed);
            map = RegionMap.even(1, IntStream.range(0, servers).toArray());
            long[] keys = random.longs(PATHS, Curve.END / 3, Curve.END / 3 + Curve.END / 10)
                    .sorted()
                    .toArray();
            for (int i = 0; i < PATHS; i++) {
                places[i] = new Cut(keys[i], random.nextLong(Long.MAX_VALUE));
                costs[i] = (float) (random.nextDouble(50, 150) * (i > 20_000 && i < 22_000 ? 50 : 1));
            }
            Arrays.fill(slowness, 1);
            Arrays.fill(stretch, 1);
            Arrays.fill(unpredicted, 1);
        }

        City settled() {
            IntStream.range(0, 4).forEach(_ -> step());
            return this;
        }

        /** The part of a tick that the mean server takes. */
        City busyFor(double part) {
            balancer = new Balancer(Duration.ofNanos((long) (3 * mean() / part)));
            return this;
        }

        void heat(int firstPath, int count, double factor) {
            for (int i = firstPath; i < firstPath + count; i++) {
                costs[i] = (float) (costs[i] * factor);
            }
        }

        void heatUntil(double strain) {
            while (busiest() < strain) {
                heat(20_000, 200, 1.05);
            }
        }

        Optional<RegionMap> balance(Map<Integer, CostProfile> profiles, int[] servers) {
            return balancer.next(map, profiles, servers, Balancer.TOLERATED_STRAIN);
        }

        /** Balances once, and returns the paths moved. */
        int step() {
            return adopt(balance(profiles(map), map.servers()));
        }

        int adopt(Optional<RegionMap> next) {
            RegionMap old = map;
            map = next.orElse(old);
            return (int) IntStream.range(0, PATHS)
                    .filter(i -> owner(old, i) != owner(map, i))
                    .count();
        }

        Map<Integer, CostProfile> profiles(RegionMap under) {
            return profiles(under, places);
        }

        /** From the regions that hold the paths while they are at the given places. */
        Map<Integer, CostProfile> profiles(RegionMap under, Cut[] held) {
            tick += 10;
            Map<Integer, List<Integer>> owned = IntStream.range(0, PATHS)
                    .boxed()
                    .collect(Collectors.groupingBy(i -> under.owner(held[i].key(), held[i].vehicle())));
            Map<Integer, CostProfile> profiles = new HashMap<>();
            for (int server : under.servers()) {
                List<Integer> paths = new ArrayList<>(owned.getOrDefault(server, List.of()));
                Collections.shuffle(paths, random);
                float[] slotCosts = new float[paths.size()];
                IntStream.range(0, slotCosts.length).forEach(slot -> slotCosts[slot] = costs[paths.get(slot)]);
                double load = paths.stream()
                                .mapToDouble(i -> costs[i] * unpredicted[i])
                                .sum()
                        * slowness[server]
                        * stretch[server];
                long measured = (long) (3 * Math.min(load, mostLoad) * (1 + noise * random.nextGaussian()));
                profiles.put(
                        server,
                        CostProfile.of(tick, under, slotCosts, slot -> places[paths.get(slot)], measured)
                                .at(new Pace(stretch[server], 1, load > mostLoad)));
            }
            return profiles;
        }

        double[] loads(RegionMap under) {
            double[] loads = new double[slowness.length];
            IntStream.range(0, PATHS)
                    .forEach(i -> loads[owner(under, i)] +=
                            costs[i] * unpredicted[i] * slowness[owner(under, i)] * stretch[owner(under, i)]);
            return loads;
        }

        int arrivals(RegionMap old, int server) {
            return (int) IntStream.range(0, PATHS)
                    .filter(i -> owner(old, i) != server && owner(map, i) == server)
                    .count();
        }

        long mostPaths() {
            return Collections.max(IntStream.range(0, PATHS)
                    .boxed()
                    .collect(Collectors.groupingBy(i -> owner(map, i), Collectors.counting()))
                    .values());
        }

        double mean() {
            return Arrays.stream(loads(map)).sum() / map.servers().length;
        }

        double busiest() {
            return Arrays.stream(loads(map)).max().orElseThrow() / mean();
        }

        private int owner(RegionMap under, int path) {
            return under.owner(places[path].key(), places[path].vehicle());
        }
    }
}
