package io.tailwatch.region;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.control.QuerySet;
import io.tailwatch.model.Measure;
import io.tailwatch.model.PositionBatch;
import io.tailwatch.model.Query;
import io.tailwatch.model.Result;
import io.tailwatch.model.Status;
import io.tailwatch.paths.Window;
import io.tailwatch.paths.map.RegionMap;
import io.tailwatch.paths.map.RegionView;
import io.tailwatch.roads.RoadGraph;
import io.tailwatch.roads.city.CityGenerator;
import io.tailwatch.roads.distance.RoadIndex;
import io.tailwatch.roads.distance.RoadIndexes;
import io.tailwatch.simulator.Scenario;
import io.tailwatch.simulator.Traffic;
import io.tailwatch.simulator.oracle.Oracle;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Regions go on without shards, and need not agree on which, while paths move and loads take several ticks. */
class LeftOutShardTest {
    private static final RoadGraph GRAPH = CityGenerator.generate(1000, 1);
    private static final RoadIndex ROADS = RoadIndexes.build(GRAPH);
    private static final int[] SERVERS = {0, 1, 2, 3};
    private static final int RIDERS = 30;

    private enum Lack {
        NOTHING,
        SHARD_ZERO_EVERYWHERE,
        SHARD_ZERO_IN_ONE_REGION,
        EVERYTHING
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 7, 14, 30})
    void resultsRankTheKnownVehiclesAndAreExactOnlyWhereNothingWasLacking(int windowSize) {
        var random = new SplittableRandom(windowSize);
        var window = new Window(windowSize);
        var traffic = new Traffic(GRAPH, Scenario.STEADY, 400, RIDERS, windowSize);
        var all = new Oracle(GRAPH, windowSize);
        var known = new Oracle(GRAPH, windowSize);
        var cluster = new SteppedCluster(ROADS, window);
        List<Query> queries = IntStream.range(0, RIDERS)
                .mapToObj(id -> Query.of(id, traffic.riders()[id], 5))
                .toList();
        var set = new QuerySet(queries);
        Set<Lack> seen = new HashSet<>();
        Lack lack = Lack.SHARD_ZERO_EVERYWHERE;
        for (long tick = 0; tick < 150; tick++) {
            PositionBatch batch = traffic.next(tick);
            all.add(batch);
            known.add(withoutShardZero(batch));
            cluster.storeAndSeal(batch);
            if (random.nextInt(6) == 0) {
                continue;
            }
            lack = random.nextInt(3) == 0 ? Lack.values()[random.nextInt(4)] : lack;
            seen.add(lack);
            Lack now = lack;
            int unlucky = random.nextInt(SERVERS.length);
            cluster.leavesOut = (server, shard) -> switch (now) {
                case NOTHING -> false;
                case SHARD_ZERO_EVERYWHERE -> shard == 0;
                case SHARD_ZERO_IN_ONE_REGION -> shard == 0 && server == unlucky;
                case EVERYTHING -> true;
            };
            cluster.load(viewAt(tick, window));
            Map<Long, Result> results = cluster.search(set);
            for (Query query : queries) {
                Result result = results.getOrDefault(query.id(), Result.noPath(query.id(), tick));
                if (now == Lack.NOTHING || result.status() == Status.EXACT) {
                    assertThat(result).hasToString(all.answer(query, tick).toString());
                }
                if (now == Lack.SHARD_ZERO_EVERYWHERE) {
                    assertThat(result.status()).isNotEqualTo(Status.EXACT);
                    assertRanksTheOtherShards(result, known.answer(query, tick));
                }
                assertThat(result.vehicles()).doesNotHaveDuplicates();
            }
            cluster.fetch(viewAt(tick + random.nextInt(1, window.fetchTicks() + 1), window));
            cluster.prepare(set);
        }
        assertThat(seen).containsExactlyInAnyOrder(Lack.values());
    }

    @ParameterizedTest
    @CsvSource({"1, SAME_TICK", "7, SAME_TICK", "30, SAME_TICK", "7, TRAIL", "30, TRAIL"})
    void aShardsVehiclesFallSilentWhileItIsLeftOutAndLeaveNoTraceAfterwards(int windowSize, Measure measure) {
        var window = new Window(windowSize);
        var traffic = new Traffic(GRAPH, Scenario.STEADY, 400, RIDERS, windowSize);
        var all = new Oracle(GRAPH, windowSize);
        var read = new Oracle(GRAPH, windowSize);
        var alone = new SteppedCluster(ROADS, window);
        var shifting = new SteppedCluster(ROADS, window);
        List<Query> queries = IntStream.range(0, RIDERS)
                .mapToObj(id -> Query.of(id, traffic.riders()[id], 5).by(measure))
                .toList();
        var set = new QuerySet(queries);
        for (long tick = 0; tick < 70; tick++) {
            boolean absent = tick >= 35 && tick < 55;
            PositionBatch batch = traffic.next(tick);
            all.add(batch);
            read.add(absent ? withoutShardZero(batch) : batch);
            for (SteppedCluster cluster : List.of(alone, shifting)) {
                cluster.storeAndSeal(batch);
                cluster.leavesOut = (_, shard) -> absent && shard == 0;
            }
            alone.load(new RegionView(tick, window.epochOf(tick), RegionMap.even(1, new int[] {0})));
            shifting.load(viewAt(tick, window));
            Map<Long, Result> ofOne = alone.search(set);
            Map<Long, Result> ofMany = shifting.search(set);
            for (Query query : queries) {
                Result truth = (absent ? read : all).answer(query, tick);
                Result none = Result.noPath(query.id(), tick);
                Result moved = ofMany.getOrDefault(query.id(), none);
                assertThat(ofOne.getOrDefault(query.id(), none)).matches(truth::sameAnswer);
                if (absent) {
                    assertThat(moved.status()).isNotEqualTo(Status.EXACT);
                    assertThat(moved.riderSilentTicks()).isEqualTo(truth.riderSilentTicks());
                    assertThat(measure == Measure.TRAIL || moved.vehicles().length == truth.vehicles().length)
                            .isTrue();
                } else {
                    assertThat(moved).hasToString(truth.toString());
                }
            }
            alone.prepare(set);
            shifting.prepare(set);
        }
    }

    /** Silent vehicles of shard zero may stand among them, but never in place of a better one. */
    private static void assertRanksTheOtherShards(Result result, Result ofTheOthers) {
        if (ofTheOthers.riderSilentTicks() != Result.NOT_LIVE) {
            assertThat(result.riderSilentTicks()).isEqualTo(ofTheOthers.riderSilentTicks());
            assertThat(result.vehicles()).hasSameSizeAs(ofTheOthers.vehicles());
            int rank = 0;
            for (int i = 0; i < result.vehicles().length; i++) {
                if (SteppedCluster.shardOf(result.vehicles()[i]) != 0) {
                    assertThat(result.vehicles()[i]).isEqualTo(ofTheOthers.vehicles()[rank]);
                    assertThat(result.scoresDm()[i]).isEqualTo(ofTheOthers.scoresDm()[rank++]);
                } else {
                    assertThat(result.silentTicks()[i]).isPositive();
                }
            }
            assertThat(result.scoresDm()).isSorted();
            if (rank < ofTheOthers.vehicles().length) {
                assertThat(result.scoresDm()[result.vehicles().length - 1])
                        .isLessThanOrEqualTo(ofTheOthers.scoresDm()[rank]);
            }
        }
    }

    /** Every ten ticks one more server, or one fewer, has a region. */
    private static RegionView viewAt(long tick, Window window) {
        int[] servers = Arrays.copyOf(SERVERS, SERVERS.length - (int) (tick / 10 % 2));
        return new RegionView(tick, window.epochOf(tick), RegionMap.even(1 + tick / 10, servers));
    }

    private static PositionBatch withoutShardZero(PositionBatch batch) {
        int[] kept = IntStream.range(0, batch.size())
                .filter(i -> SteppedCluster.shardOf(batch.vehicles()[i]) != 0)
                .toArray();
        return new PositionBatch(
                batch.tick(),
                Arrays.stream(kept).mapToLong(i -> batch.vehicles()[i]).toArray(),
                Arrays.stream(kept).map(i -> batch.edgeIds()[i]).toArray(),
                Arrays.stream(kept).map(i -> batch.offsetsDm()[i]).toArray());
    }
}
