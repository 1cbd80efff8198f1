package io.tailwatch.region;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.control.QuerySet;
import io.tailwatch.model.PositionBatch;
import io.tailwatch.model.Query;
import io.tailwatch.paths.Window;
import io.tailwatch.paths.map.PathKeys;
import io.tailwatch.paths.map.RegionMap;
import io.tailwatch.paths.map.RegionView;
import io.tailwatch.roads.RoadGraph;
import io.tailwatch.roads.city.CityGenerator;
import io.tailwatch.roads.distance.RoadIndex;
import io.tailwatch.roads.distance.RoadIndexes;
import io.tailwatch.simulator.Scenario;
import io.tailwatch.simulator.Traffic;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Three regions each have room for three quarters of the queries. */
class CrowdedRegionTest {
    private static final RoadGraph GRAPH = CityGenerator.generate(1000, 3);
    private static final RoadIndex ROADS = RoadIndexes.build(GRAPH);
    private static final Window WINDOW = new Window(12);
    private static final int QUERIES = 200;
    private static final int K = 3;

    private final Traffic traffic = new Traffic(GRAPH, Scenario.STEADY, 2000, QUERIES, 5);

    @Test
    void queriesOfManyRidersAreAllAnswered() {
        assertThat(answered(query -> traffic.riders()[query])).isEqualTo(QUERIES);
    }

    @Test
    @ExpectedToFail(
            value = "journal/bugs/memory/crowded-region-leaves-queries-out.md",
            withExceptions = AssertionError.class)
    void soAreThoseOfOneRider() {
        assertThat(answered(_ -> traffic.riders()[0])).isEqualTo(QUERIES);
    }

    private int answered(IntToLongFunction riderOf) {
        var cluster = new SteppedCluster(ROADS, WINDOW);
        var room = new QueryRoom(1 << 20, QUERIES * 3 / 4 * QueryRoom.ownBytes(WINDOW.size(), K));
        PositionBatch batch = traffic.next(0);
        cluster.storeAndSeal(batch);
        cluster.load(new RegionView(0, WINDOW.epochOf(0), equalShares(batch)));
        IntStream.range(0, 3).forEach(server -> cluster.region(server).keepWithin(room));
        return cluster.search(new QuerySet(IntStream.range(0, QUERIES)
                        .mapToObj(id -> Query.of(id, riderOf.applyAsLong(id), K))
                        .toList()))
                .size();
    }

    private static RegionMap equalShares(PositionBatch batch) {
        PathKeys keys = new PathKeys(WINDOW, ROADS.plane());
        long[] sorted = IntStream.range(0, batch.size())
                .mapToObj(i -> GRAPH.point(batch.edgeIds()[i], batch.offsetsDm()[i]))
                .map(point ->
                        LongStream.generate(() -> point).limit(WINDOW.size()).toArray())
                .mapToLong(path -> keys.key(keys.centre(path, 0, WINDOW.epochOf(0))))
                .sorted()
                .toArray();
        return RegionMap.sharing(1, new int[] {0, 1, 2}, sorted);
    }
}
