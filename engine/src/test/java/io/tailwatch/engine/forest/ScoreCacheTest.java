package io.tailwatch.engine.forest;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.engine.Seats;
import io.tailwatch.engine.prediction.AnchoredBounds;
import io.tailwatch.engine.prediction.Horizon;
import io.tailwatch.engine.prediction.Indexes;
import io.tailwatch.engine.store.Allowance;
import io.tailwatch.engine.store.CrowdBounds;
import io.tailwatch.engine.store.MemoryBudget;
import io.tailwatch.engine.store.PathStore;
import io.tailwatch.engine.store.Question;
import io.tailwatch.engine.store.Rider;
import io.tailwatch.engine.store.ScratchRoom;
import io.tailwatch.engine.store.SlotKeys;
import io.tailwatch.model.PositionBatch;
import io.tailwatch.paths.VehiclePath;
import io.tailwatch.paths.Workers;
import io.tailwatch.roads.RoadGraph;
import io.tailwatch.roads.city.CityGenerator;
import io.tailwatch.roads.distance.Distances;
import io.tailwatch.roads.distance.RoadIndex;
import io.tailwatch.roads.distance.RoadIndexes;
import io.tailwatch.simulator.Scenario;
import io.tailwatch.simulator.Traffic;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A lower bound that is a little too high seldom changes an answer, so each is held to the distances that it stands for. */
class ScoreCacheTest {
    private static final int VEHICLES = 6000;
    private static final int WINDOW = 60;

    @Test
    void everySumIsItsScoreOrIfDeferredALowerBound() {
        RoadGraph graph = CityGenerator.generate(2000, 2);
        RoadIndex roads = RoadIndexes.build(graph);
        // Riders keep their ids.
        Traffic traffic = new Traffic(graph, Scenario.FLICKER, VEHICLES, VEHICLES, 2);
        Seats entries = new Seats(traffic.riders());
        int[] slots = IntStream.range(0, VEHICLES).toArray();
        PathStore paths = new PathStore(WINDOW);
        Indexes indexes = new Indexes(roads, Horizon.of(WINDOW), paths, new MemoryBudget(0));
        Forest forest = new Forest(roads, paths);
        ForestSearch search =
                new ForestSearch(forest, new AnchoredBounds(indexes), new Allowance(new ScratchRoom(Long.MAX_VALUE)));
        List<ForestCursor> cursors = new ArrayList<>();
        Distances distances = roads.newDistances();
        int checked = 0;
        for (int tick = 0; tick < WINDOW + 40; tick++) {
            PositionBatch batch = traffic.next(tick);
            long[] points = new long[VEHICLES];
            for (int i = 0; i < VEHICLES; i++) {
                points[entries.of(batch, i)] = graph.point(batch.edgeIds()[i], batch.offsetsDm()[i]);
            }
            paths.moveTo(tick, Workers.INLINE);
            for (int slot = 0; tick == 0 && slot < VEHICLES; slot++) {
                long[] parked = new long[WINDOW];
                Arrays.fill(parked, points[slot]);
                paths.add(new VehiclePath(slot, parked, 0));
            }
            paths.append(slots, points, tick == 0 ? 0 : VEHICLES);
            indexes.update(paths.endLoad(), Workers.INLINE);
            forest.loaded();
            if (tick < WINDOW) {
                continue;
            }
            for (int slot = cursors.size(); slot < 40; slot++) {
                Rider rider = new Rider(paths);
                rider.follow(slot, Rider.NO_POINTS, tick);
                cursors.add(new ForestCursor(new Question(10, rider, new long[] {slot}), -1));
            }
            for (int slot = 0; slot < cursors.size(); slot++) {
                if (isSearched(slot, tick)) {
                    cursors.get(slot).question.rider.follow(slot, Rider.NO_POINTS, tick - 1);
                    search.run(cursors.get(slot), Scores.HIGHEST, CrowdBounds.NONE);
                }
            }
            paths.fillRings(Workers.INLINE);
            forest.settle(() -> false, Workers.INLINE);
            // A second search of one tick starts from what the first left.
            cursors.subList(0, 10).forEach(cursor -> search.run(cursor, Scores.HIGHEST, CrowdBounds.NONE));
            for (int slot = 0; slot < cursors.size(); slot++) {
                if (isSearched(slot, tick)) {
                    checked +=
                            check(cursors.get(slot).scoreCache, paths.path(slot).points(), paths, distances);
                }
            }
        }
        assertThat(checked).isGreaterThan(5000);
    }

    /** The last riders miss up to nine ticks at a time. */
    private static boolean isSearched(int slot, int tick) {
        return tick % Math.max(1, slot - 29) == 0;
    }

    /** Returns the number of deferred candidates. */
    private static int check(ScoreCache scoreCache, long[] rider, PathStore paths, Distances distances) {
        long[] terms = new long[WINDOW - 1];
        int deferred = 0;
        for (int i = 0; i < scoreCache.size; i++) {
            distances.between(
                    rider, 1, paths.path(SlotKeys.slot(scoreCache.slots[i])).points(), 1, terms.length, terms);
            long sum = Arrays.stream(terms).sum();
            assertThat(scoreCache.sums[i]).isBetween(ScoreCache.isDeferred(scoreCache.slots[i]) ? 0 : sum, sum);
            deferred += ScoreCache.isDeferred(scoreCache.slots[i]) ? 1 : 0;
        }
        return deferred;
    }
}
