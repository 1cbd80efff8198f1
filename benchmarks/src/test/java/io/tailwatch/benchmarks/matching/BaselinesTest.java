package io.tailwatch.benchmarks.matching;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tailwatch.benchmarks.baselines.CachedRoutes;
import io.tailwatch.benchmarks.baselines.FilteringEngine;
import io.tailwatch.benchmarks.baselines.HopperRoutes;
import io.tailwatch.benchmarks.baselines.SpeedLimitEngine;
import io.tailwatch.benchmarks.rig.ShardSet;
import io.tailwatch.engine.Engine;
import io.tailwatch.model.BadInputException;
import io.tailwatch.model.PositionBatch;
import io.tailwatch.model.Query;
import io.tailwatch.model.Result;
import io.tailwatch.paths.Window;
import io.tailwatch.roads.GraphBuilder;
import io.tailwatch.roads.Point;
import io.tailwatch.roads.RoadGraph;
import io.tailwatch.roads.city.CityGenerator;
import io.tailwatch.roads.distance.Distances;
import io.tailwatch.roads.distance.RoadIndex;
import io.tailwatch.roads.distance.RoadIndexes;
import io.tailwatch.simulator.Scenario;
import io.tailwatch.simulator.Traffic;
import io.tailwatch.simulator.oracle.Oracle;
import io.tailwatch.testkit.OddGraphs;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

class BaselinesTest {
    private static final RoadIndex TOWN = RoadIndexes.build(CityGenerator.generate(1500, 7));
    private static final int VEHICLES = 600;
    private static final int CAPACITY = 2 * VEHICLES;
    private static final int QUERIES = 6;
    private static final int LIMIT_DM = 320;

    /** Those whose longest edge is under 10 km. The others have edges longer than GraphHopper can hold. */
    static IntStream oddSeeds() {
        return IntStream.range(0, 24).filter(seed -> {
            RoadGraph graph = OddGraphs.random(seed, 150);
            return IntStream.range(0, graph.edgeCount()).allMatch(edge -> graph.lengthDm(edge) < 100_000);
        });
    }

    @ParameterizedTest
    @MethodSource("oddSeeds")
    void theFilterEqualsTheOracleOnOddGraphsWithDirtyTraffic(int seed) {
        RoadIndex roads = RoadIndexes.build(OddGraphs.random(seed, 150));
        Window window = new Window(1 + seed);
        Traffic traffic = new Traffic(roads.graph(), Scenario.DIRTY, 8 + 20 * seed, QUERIES, seed);
        assertThat(wrongAnswers(filter(roads, window), roads, window, traffic.riders(), traffic::next))
                .isZero();
    }

    @ParameterizedTest
    @EnumSource(names = {"STEADY", "PARKED_TIES", "DIRTY", "SPARSE_REPORTS"})
    void theFilterEqualsTheOracleInATown(Scenario scenario) {
        Window window = new Window(20);
        Traffic traffic = new Traffic(TOWN.graph(), scenario, VEHICLES, QUERIES, 3);
        assertThat(wrongAnswers(filter(TOWN, window), TOWN, window, traffic.riders(), traffic::next))
                .isZero();
    }

    @Test
    void theSpeedLimitEqualsTheOracleWhileEveryoneKeepsToIt() {
        Window window = new Window(20);
        Traffic traffic = new Traffic(TOWN.graph(), Scenario.STEADY, VEHICLES, QUERIES, 5);
        Engine engine = new SpeedLimitEngine(TOWN, window, CAPACITY, LIMIT_DM);
        assertThat(wrongAnswers(engine, TOWN, window, traffic.riders(), traffic::next))
                .isZero();
    }

    @Test
    void onlyTheSpeedLimitMissesAFollowerWhoseFirstPositionWasWild() {
        RoadGraph graph = TOWN.graph();
        Window window = new Window(5);
        Distances distances = TOWN.newDistances();
        int farEdge = IntStream.range(0, graph.edgeCount())
                .boxed()
                .max(Comparator.comparingLong(edge -> distances.between(Point.of(0, 0), Point.of(edge, 0))))
                .orElseThrow();
        // Vehicle 0 is the rider and 1 the follower. The other ten are at the far end of the rider's edge.
        LongFunction<PositionBatch> positions = tick -> new PositionBatch(
                tick,
                LongStream.range(0, 12).toArray(),
                IntStream.range(0, 12)
                        .map(i -> graph.edgeId(i == 1 && tick == 0 ? farEdge : 0))
                        .toArray(),
                IntStream.range(0, 12).map(i -> i < 2 ? 0 : graph.lengthDm(0)).toArray());
        long[] rider = {0};
        Engine limited = new SpeedLimitEngine(TOWN, window, CAPACITY, LIMIT_DM);
        assertThat(wrongAnswers(limited, TOWN, window, rider, positions)).isPositive();
        assertThat(wrongAnswers(filter(TOWN, window), TOWN, window, rider, positions))
                .isZero();
    }

    @Test
    void refusesAnEdgeThatGraphHopperCannotHold() {
        GraphBuilder builder = new GraphBuilder();
        builder.addNode(0, 48, 11);
        builder.addNode(1, 48, 12);
        builder.addEdge(0, 0, 1, 5_000_000);
        assertThatThrownBy(() -> new HopperRoutes(builder.build())).isInstanceOf(BadInputException.class);
    }

    private static Engine filter(RoadIndex roads, Window window) {
        CachedRoutes cache = new CachedRoutes(roads.graph(), new HopperRoutes(roads.graph()));
        return new FilteringEngine(roads.plane(), cache, window, CAPACITY);
    }

    private static int wrongAnswers(
            Engine engine, RoadIndex roads, Window window, long[] riders, LongFunction<PositionBatch> positions) {
        ShardSet shards = new ShardSet(roads, window, TimedLoad.SHARDS);
        Oracle oracle = new Oracle(roads.graph(), window.size());
        Contestant contestant = new Contestant(0, engine, roads.plane(), window, 1);
        List<Query> queries = IntStream.range(0, riders.length)
                .mapToObj(id -> Query.of(id, riders[id], Query.DEFAULT_K))
                .toList();
        int wrong = 0;
        for (int tick = 0; tick < 70; tick++) {
            PositionBatch batch = positions.apply(tick);
            shards.close(batch);
            oracle.add(batch);
            contestant.step(shards, tick, queries);
            for (Query query : queries) {
                Result truth = oracle.answer(query, tick);
                wrong += contestant.answered(query, truth.vehicles(), truth.scoresDm()) ? 0 : 1;
            }
        }
        return wrong;
    }
}
