package io.tailwatch.engine.search;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.tailwatch.engine.Engine;
import io.tailwatch.engine.Matches;
import io.tailwatch.engine.Seats;
import io.tailwatch.engine.Watch;
import io.tailwatch.model.PositionBatch;
import io.tailwatch.model.Query;
import io.tailwatch.paths.VehiclePath;
import io.tailwatch.paths.Window;
import io.tailwatch.paths.Workers;
import io.tailwatch.roads.GraphBuilder;
import io.tailwatch.roads.Point;
import io.tailwatch.roads.RoadGraph;
import io.tailwatch.roads.city.CityGenerator;
import io.tailwatch.roads.distance.RoadIndex;
import io.tailwatch.roads.distance.RoadIndexes;
import io.tailwatch.simulator.Followers;
import io.tailwatch.simulator.Scenario;
import io.tailwatch.simulator.Traffic;
import io.tailwatch.simulator.WrongPlace;
import io.tailwatch.testkit.OddGraphs;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class PredictingEngineTest {
    private static final RoadIndex TOWN = RoadIndexes.build(CityGenerator.generate(1500, 7));

    static IntStream seeds() {
        return IntStream.range(0, Integer.getInteger("seeds", 56));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void equalsTheOracleOnOddGraphs(int seed) {
        onOddGraphs(seed, false);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void theForestAloneEqualsTheOracleOnOddGraphs(int seed) {
        onOddGraphs(seed, true);
    }

    private static void onOddGraphs(int seed, boolean forestOnly) {
        int[] windows = {1, 2, 3, 5, 11, 12, 17, 29};
        RoadIndex roads = RoadIndexes.build(OddGraphs.random(seed, 2 + seed * 37 % 150));
        // Seven scenarios and eight windows, so that 56 seeds give every pairing. Teleports come too late for these.
        Scenario scenario = List.of(Scenario.values()).get(seed % 7);
        Traffic traffic = new Traffic(roads.graph(), scenario, 3 + seed * 53 % 300, 6, seed);
        new Trial(roads, windows[seed % windows.length], traffic.riders(), seed, forestOnly).run(70, traffic::next);
    }

    @ParameterizedTest
    @EnumSource(Scenario.class)
    void equalsTheOracleInATown(Scenario scenario) {
        Traffic traffic = new Traffic(TOWN.graph(), scenario, 2500, 8, 11);
        new Trial(TOWN, 60, traffic.riders(), scenario.name().hashCode()).run(100, traffic::next);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void equalsTheOracleWhenVehiclesJumpAndFallSilent(int seed) {
        jumpAndFallSilent(seed, false);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void theForestAloneEqualsTheOracleWhenVehiclesJump(int seed) {
        jumpAndFallSilent(seed, true);
    }

    @ParameterizedTest
    @EnumSource(names = {"STEADY", "COUNTRYSIDE", "TELEPORTS"})
    void equalsTheOracleInATownWithAShortWindow(Scenario scenario) {
        Traffic traffic = new Traffic(TOWN.graph(), scenario, 1500, 5, 12);
        new Trial(TOWN, 30, traffic.riders(), 2).run(125, traffic::next);
    }

    /** Each has another period, or number of blocks or of pauses in a turn. The last is too long for the vector field. */
    @ParameterizedTest
    @ValueSource(ints = {8, 14, 19, 26, 45, 65, 260})
    void equalsTheOracleInAnyWindow(int window) {
        Traffic traffic = new Traffic(TOWN.graph(), Scenario.EVERYDAY, 300, 40, window);
        long[] riders = Arrays.copyOf(traffic.riders(), 4);
        new Trial(TOWN, window, riders, window, window % 2 == 0)
                .run(window > 100 ? 50 : 2 * window + 10, traffic::next);
    }

    @Test
    void equalsTheOracleForATeleportedRider() {
        Traffic traffic = new Traffic(TOWN.graph(), Scenario.TELEPORTS, 2500, 4, 11);
        new Trial(TOWN, 30, traffic.riders(), 1).run(130, traffic::next);
    }

    private static void jumpAndFallSilent(int seed, boolean forestOnly) {
        RoadGraph graph = TOWN.graph();
        Traffic traffic = new Traffic(graph, Scenario.STEADY, 250, 4, seed);
        SplittableRandom random = new SplittableRandom(seed);
        int window = 2 + seed * 7 % 30;
        Seats seats = new Seats(traffic.riders());
        int oneIn = 8 << seed % 4;
        new Trial(TOWN, window, traffic.riders(), seed, forestOnly).run(60, tick -> {
            PositionBatch batch = traffic.next(tick);
            for (int i = 0; i < batch.size(); i++) {
                if (random.nextInt(oneIn) == 0) {
                    batch.edgeIds()[i] = graph.edgeId(random.nextInt(graph.edgeCount()));
                    batch.offsetsDm()[i] = 0;
                }
            }
            return keep(batch, i -> (tick + 7L * seats.of(batch, i)) % 50 >= seats.of(batch, i) % 5 * 6L);
        });
    }

    @ParameterizedTest
    @CsvSource({"12, false", "24, true", "12, true"})
    void equalsTheOracleWhileAParkedCrowdDrivesOff(int window, boolean inWaves) {
        Traffic traffic = new Traffic(TOWN.graph(), Scenario.STEADY, 900, 10, 3);
        Seats seats = new Seats(traffic.riders());
        int lot = TOWN.graph().edgeId(40);
        Trial trial = new Trial(TOWN, window, traffic.riders(), 3);
        trial.run(120, tick -> {
            PositionBatch batch = traffic.next(tick);
            for (int i = 0; i < batch.size(); i++) {
                int seat = seats.of(batch, i);
                // The lowest ids leave in waves, so that paths which were out of sight must take their places at once.
                long leaves = seat % 10 == 0 ? 20 + seat / 10 : 29 + batch.vehicles()[i] / 5000 * 13;
                if (seat >= 4
                        && seat < 800
                        && (seat < 8 || tick < (inWaves ? leaves : 20 + batch.vehicles()[i] / 170))) {
                    batch.edgeIds()[i] = lot;
                    batch.offsetsDm()[i] = 0;
                }
            }
            return batch;
        });
    }

    @ParameterizedTest
    @CsvSource({"3", "9", "10"})
    void aDistantRiderSeesAFarPathJumpToIt(int jumpTick) {
        GraphBuilder road = new GraphBuilder();
        road.addEdge(0, road.addNode(0, 0, 0), road.addNode(1, 0, 0.9), 1_000_000);
        TwoRegions regions = new TwoRegions(RoadIndexes.build(road.build()), 60);
        Engine engine = regions.engine(0);
        Watch watch = engine.watch(10, new long[] {0});
        long jumper = 1500;
        for (int tick = 0; tick <= jumpTick; tick++) {
            boolean jumps = tick == jumpTick;
            PositionBatch.Builder batch = new PositionBatch.Builder(tick);
            batch.add(0, 0, 0);
            // The second thousand are in nodes that only their ends rule out.
            for (int vehicle = 1; vehicle <= 2000; vehicle++) {
                int offsetDm = (vehicle <= 1000 ? 500_000 : 504_000) + vehicle % 1000 / 20;
                batch.add(vehicle, 0, jumps && vehicle == jumper ? 0 : offsetDm);
            }
            regions.advance(batch.build(), _ -> false);
            Matches matches = watch.search(engine.slotOf(0), Watch.NO_LIMIT);
            assertThat(matches.vehicles()[0]).isEqualTo(jumps ? jumper : 1);
            engine.plan(Workers.INLINE, () -> false);
        }
    }

    @Test
    void hidesAParkedCrowdThatArrivesInTheMiddleOfAnCycle() {
        int crowd = 1000;
        Traffic traffic = new Traffic(TOWN.graph(), Scenario.STEADY, 4 * crowd, 1, 5);
        TwoRegions regions = new TwoRegions(TOWN, 60);
        Engine engine = regions.engine(0);
        Set<Long> parked = new HashSet<>();
        for (int tick = 0; tick < 3; tick++) {
            PositionBatch batch = traffic.next(tick);
            for (int i = 0; i < crowd; i++) {
                batch.vehicles()[i] = Long.MAX_VALUE - i;
                batch.edgeIds()[i] = TOWN.graph().edgeId(40);
                batch.offsetsDm()[i] = 0;
                parked.add(batch.vehicles()[i]);
            }
            regions.advance(batch, parked::contains);
        }
        regions.migrate(parked::contains);
        Matches matches = engine.watch(10, new long[] {Long.MAX_VALUE}).search(engine.slotOf(Long.MAX_VALUE), 0);
        assertThat(matches.vehicles()).hasSize(10).startsWith(Long.MAX_VALUE - crowd + 1);
        assertThat(engine.lookups()).isLessThan(15_000);
    }

    /** The query leaves out the crowd's lowest ids, so its last matches are the last that are not hidden. */
    @Test
    void aParkedCrowdShowsEnoughForTheLargestQueryWithEveryExclusion() {
        TwoRegions regions = new TwoRegions(TOWN, 12);
        PositionBatch.Builder batch = new PositionBatch.Builder(0);
        for (int vehicle = 0; vehicle < 400; vehicle++) {
            batch.add(vehicle, TOWN.graph().edgeId(40), 0);
        }
        regions.advance(batch.build(), _ -> false);
        Engine engine = regions.engine(0);
        long[] leftOut = LongStream.rangeClosed(0, Query.MAX_EXCLUDED).toArray();
        assertThat(engine.watch(Query.MAX_K, leftOut)
                        .search(engine.slotOf(0), Watch.NO_LIMIT)
                        .vehicles())
                .isEqualTo(LongStream.range(leftOut.length, leftOut.length + Query.MAX_K)
                        .toArray());
    }

    /** More paths share one lower bound than a watch may collect. */
    @ParameterizedTest
    @CsvSource({"1, 12", "4, 12", "2, 1", "3, 2"})
    void equalsTheOracleInAndBesideATrain(int seed, int window) {
        Traffic traffic = new Traffic(TOWN.graph(), Scenario.STEADY, 3000, 4, seed);
        Seats seats = new Seats(traffic.riders());
        new Trial(TOWN, window, traffic.riders(), seed).run(20, tick -> {
            PositionBatch batch = traffic.next(tick);
            for (int i = 0; i < batch.size(); i++) {
                int seat = seats.of(batch, i);
                if (seat < 2800) {
                    batch.edgeIds()[i] = TOWN.graph().edgeId(seat % 100 == 0 ? 41 : 40);
                    batch.offsetsDm()[i] = (int) (tick + seat % 2 * (tick % 2));
                }
            }
            return batch;
        });
    }

    /** A third of the town and half of its riders report one spot for longer than a window, and then recover at once. */
    @ParameterizedTest
    @CsvSource({"1, 150, 0", "2, 150, 12", "4, 0, 5"})
    void equalsTheOracleWhileADistrictIsMisled(int seed, double radius, double speed) {
        WrongPlace place = new WrongPlace(35, 50, 3000, radius, speed, 20, 35);
        Traffic traffic = new Traffic(TOWN.graph(), Scenario.WRONG_PLACE, 3000, 8, seed, Followers.DEFAULT, 0, place);
        new Trial(TOWN, 24, traffic.riders(), seed).run(85, traffic::next);
    }

    /**
     * A tracked candidate's sums stop at an int's range. Each jump here is a tenth of that or more, and must leave the window without
     * a trace.
     */
    @ParameterizedTest
    @CsvSource({"12, 110000000", "12, 600000000", "30, 300000000", "6, 2000000000", "2, 1073740000", "2, 2000000000"})
    void equalsTheOracleWhenNeighboursJumpFartherThanASumCanHold(int window, int lengthDm) {
        GraphBuilder road = new GraphBuilder();
        int middle = road.addNode(1, 0, 80);
        road.addEdge(0, road.addNode(0, 0, 0), middle, lengthDm);
        road.addEdge(1, middle, road.addNode(2, 0, 160), lengthDm);
        SplittableRandom random = new SplittableRandom(window);
        int[] awayUntil = new int[60];
        new Trial(RoadIndexes.build(road.build()), window, new long[] {0, 1, 2}, window).run(300, tick -> {
            PositionBatch.Builder batch = new PositionBatch.Builder(tick);
            for (int vehicle = 0; vehicle < awayUntil.length; vehicle++) {
                if (vehicle > 2 && random.nextInt(4 * window) == 0) {
                    awayUntil[vehicle] = (int) tick + random.nextInt(1, 6);
                }
                boolean away = tick < awayUntil[vehicle];
                batch.add(vehicle, away ? vehicle % 2 : 0, away ? lengthDm : 20 * vehicle + random.nextInt(20));
            }
            return batch.build();
        });
    }

    @Test
    void readsFewOfTheDistancesThatBruteForceWould() {
        int vehicles = 6000;
        Traffic traffic = new Traffic(TOWN.graph(), Scenario.STEADY, vehicles, 20, 5);
        TwoRegions regions = new TwoRegions(TOWN, 60);
        Engine engine = regions.engine(0);
        Map<Long, Watch> watches = new HashMap<>();
        Arrays.stream(traffic.riders()).forEach(rider -> watches.put(rider, engine.watch(10, new long[] {rider})));
        for (int tick = 0; tick < 100; tick++) {
            regions.advance(traffic.next(tick), _ -> false);
            watches.forEach((rider, watch) -> watch.search(engine.slotOf(rider), Watch.NO_LIMIT));
            engine.plan(Workers.INLINE, () -> false);
        }
        assertThat(engine.lookups()).isPositive().isLessThan(100L * 20 * vehicles * 60 / 1000);

        float[] costs = engine.predictedCosts();
        long rider = traffic.riders()[0];
        double mean = IntStream.range(0, costs.length)
                .mapToDouble(slot -> costs[slot])
                .average()
                .orElseThrow();
        assertThat((double) costs[engine.slotOf(rider)]).isGreaterThan(5 * mean);
    }

    @Test
    void aRidersWatchesShareOneSearchAtTheGreatestKForAsLongAsThatIsAsked() {
        long narrow = lookupsOfLastTicks(0, 3);
        long wide = lookupsOfLastTicks(100, 40);

        assertThat(lookupsOfLastTicks(100, 3, 10, 40)).isLessThan(wide + narrow / 2);
        assertThat(lookupsOfLastTicks(50, 3, 40)).isLessThan(2 * narrow).isLessThan(wide / 2);
    }

    /** All watches but the first fall idle at that tick. */
    private static long lookupsOfLastTicks(int idleFrom, int... ks) {
        Traffic traffic = new Traffic(TOWN.graph(), Scenario.STEADY, 6000, 1, 5);
        long rider = traffic.riders()[0];
        TwoRegions regions = new TwoRegions(TOWN, 60);
        Engine engine = regions.engine(0);
        List<Watch> watches = IntStream.of(ks)
                .mapToObj(k -> engine.watch(k, new long[] {rider}))
                .toList();
        long before = 0;
        for (int tick = 0; tick < 100; tick++) {
            before = tick == 70 ? engine.lookups() : before;
            regions.advance(traffic.next(tick), _ -> false);
            for (int i = 0; i < (tick < idleFrom ? ks.length : 1); i++) {
                assertThat(watches.get(i)
                                .search(engine.slotOf(rider), Watch.NO_LIMIT)
                                .size())
                        .isEqualTo(ks[i]);
            }
            engine.plan(Workers.INLINE, () -> false);
        }
        return engine.lookups() - before;
    }

    @Test
    void aWatchStaysWarmWhenItsRiderLeavesAndComesBack() {
        Traffic traffic = new Traffic(TOWN.graph(), Scenario.STEADY, 3000, 1, 5);
        long rider = traffic.riders()[0];
        TwoRegions regions = new TwoRegions(TOWN, 60);
        Engine engine = regions.engine(0);
        Watch watch = engine.watch(10, new long[] {rider});
        regions.advance(traffic.next(0), _ -> false);
        long[] first = watch.search(engine.slotOf(rider), Watch.NO_LIMIT).vehicles();
        long[] points = engine.path(engine.slotOf(rider)).points();
        long cold = engine.lookups();

        regions.migrate(vehicle -> vehicle == rider);
        assertThat(watch.search(points, Watch.NO_LIMIT).vehicles()).isEqualTo(first);
        regions.migrate(vehicle -> vehicle == rider);
        assertThat(watch.search(engine.slotOf(rider), Watch.NO_LIMIT).vehicles())
                .isEqualTo(first);
        assertThat(engine.lookups() - cold).isLessThan(cold / 10);

        points[30] = Point.of(Point.edge(points[30]) + 1, 0);
        watch.search(points, Watch.NO_LIMIT);
        assertThat(engine.lookups() - cold).isGreaterThan(cold / 2);
    }

    @Test
    void refusesATickThatDoesNotFollow() {
        Engine engine = new PredictingEngine(TOWN, new Window(2));
        engine.beginLoad(500, Workers.INLINE);
        engine.add(new VehiclePath(1, new long[] {Point.of(0, 0), Point.of(0, 0)}, 0));
        engine.endLoad(Workers.INLINE);
        assertThatIllegalArgumentException().isThrownBy(() -> engine.beginLoad(502, Workers.INLINE));
    }

    private static PositionBatch keep(PositionBatch batch, IntPredicate kept) {
        int[] indexes = IntStream.range(0, batch.size()).filter(kept).toArray();
        return new PositionBatch(
                batch.tick(),
                Arrays.stream(indexes).mapToLong(i -> batch.vehicles()[i]).toArray(),
                Arrays.stream(indexes).map(i -> batch.edgeIds()[i]).toArray(),
                Arrays.stream(indexes).map(i -> batch.offsetsDm()[i]).toArray());
    }
}
