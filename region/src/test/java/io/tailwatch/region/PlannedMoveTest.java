package io.tailwatch.region;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.control.QuerySet;
import io.tailwatch.model.Query;
import io.tailwatch.model.Result;
import io.tailwatch.paths.Window;
import io.tailwatch.paths.map.RegionMap;
import io.tailwatch.paths.map.RegionView;
import io.tailwatch.roads.RoadGraph;
import io.tailwatch.roads.city.CityGenerator;
import io.tailwatch.roads.distance.RoadIndex;
import io.tailwatch.roads.distance.RoadIndexes;
import io.tailwatch.simulator.Scenario;
import io.tailwatch.simulator.Traffic;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Every region gives all of its paths to the next, with and without the pauses before that being used. */
class PlannedMoveTest {
    private static final RoadGraph GRAPH = CityGenerator.generate(4000, 3);
    private static final RoadIndex ROADS = RoadIndexes.build(GRAPH);
    private static final Window WINDOW = new Window(60);
    private static final int[] SERVERS = {0, 1, 2, 3};
    private static final int RIDERS = 400;
    private static final long MOVE_TICK = 72;

    /** What the first tick under the new map took after its close, and the tick before it. */
    private record Outcome(long pathsLoaded, long lookups, long usualLookups, String results) {}

    @Test
    void theFirstTickUnderANewMapLoadsNoPathAndIsHardlyDearerThanTheLast() {
        Outcome planned = play(true);
        Outcome sudden = play(false);
        assertThat(planned.results).isEqualTo(sudden.results);
        assertThat(planned.pathsLoaded).isZero();
        assertThat(sudden.pathsLoaded).isGreaterThan(5000);
        assertThat(planned.lookups).isLessThan(2 * planned.usualLookups).isLessThan(sudden.lookups / 3);
    }

    private static Outcome play(boolean fetches) {
        Traffic traffic = new Traffic(GRAPH, Scenario.FLICKER, 8000, RIDERS, 5);
        QuerySet queries = new QuerySet(IntStream.range(0, RIDERS)
                .mapToObj(id -> Query.of(id, traffic.riders()[id], 10))
                .toList());
        RegionMap old = RegionMap.even(1, SERVERS);
        int[] nextOwners = Arrays.stream(old.owners())
                .map(owner -> (owner + 1) % SERVERS.length)
                .toArray();
        RegionView move =
                new RegionView(MOVE_TICK, MOVE_TICK, new RegionMap(2, SERVERS, old.keys(), old.vehicles(), nextOwners));
        SteppedCluster cluster = new SteppedCluster(ROADS, WINDOW);
        long usual = 0;
        for (long tick = 0; tick < MOVE_TICK; tick++) {
            cluster.storeAndSeal(traffic.next(tick));
            if (tick >= MOVE_TICK - WINDOW.period()) {
                cluster.load(new RegionView(tick, WINDOW.epochOf(tick), old));
                usual = -cluster.lookups();
                cluster.search(queries);
                usual += cluster.lookups();
                if (fetches && tick >= MOVE_TICK - WINDOW.fetchTicks()) {
                    cluster.fetch(move);
                }
                cluster.prepare(queries);
            }
        }
        cluster.storeAndSeal(traffic.next(MOVE_TICK));
        long migrated = cluster.migrated();
        cluster.load(move);
        long lookups = cluster.lookups();
        Map<Long, Result> results = new TreeMap<>(cluster.search(queries));
        return new Outcome(cluster.migrated() - migrated, cluster.lookups() - lookups, usual, results.toString());
    }
}
