package io.tailwatch.engine.search;

import io.tailwatch.model.PositionBatch;
import io.tailwatch.roads.RoadGraph;
import io.tailwatch.roads.city.CityGenerator;
import io.tailwatch.roads.city.CountryRoads;
import io.tailwatch.roads.distance.RoadIndex;
import io.tailwatch.roads.distance.RoadIndexes;
import io.tailwatch.simulator.Scenario;
import io.tailwatch.simulator.Traffic;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Riders far out on country roads, whose matches are all at the edge of a town. */
class DistantRiderTest {
    private static final RoadGraph TOWN = CityGenerator.generate(5000, 7);
    private static final RoadGraph GRAPH = CountryRoads.around(TOWN, 3, 7);
    private static final RoadIndex ROADS = RoadIndexes.build(GRAPH);

    static IntStream seeds() {
        return IntStream.range(0, Integer.getInteger("seeds", 9));
    }

    private static Traffic traffic(int vehicles, int seed) {
        return new Traffic(GRAPH, Scenario.COUNTRYSIDE, vehicles, 150, seed);
    }

    /** One on each road, and one in the town. */
    private static long[] riders(Traffic traffic) {
        return IntStream.of(1, 51, 101, 0).mapToLong(i -> traffic.riders()[i]).toArray();
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void equalsTheOracleWhileOthersJumpOutToTheRiders(int seed) {
        Traffic traffic = traffic(8000, seed);
        long[] riders = riders(traffic);
        Trial trial = new Trial(ROADS, new int[] {60, 30, 17}[seed / 3 % 3], riders, seed, seed % 3 == 2);
        trial.run(70, tick -> {
            PositionBatch batch = traffic.next(tick);
            // Each visit lasts three ticks, which brings a path from deep in the town into the result.
            SplittableRandom visit = new SplittableRandom(seed * 1000L + tick / 3);
            for (int road = 0; road < 3; road++) {
                int rider = new LongArrayList(batch.vehicles()).indexOf(riders[road]);
                int visitor = visit.nextInt(batch.size());
                batch.edgeIds()[visitor] = batch.edgeIds()[rider];
                batch.offsetsDm()[visitor] = batch.offsetsDm()[rider];
            }
            return batch;
        });
    }
}
