package io.tailwatch.engine.prediction;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.engine.store.MemoryBudget;
import io.tailwatch.engine.store.PathStore;
import io.tailwatch.engine.store.Rider;
import io.tailwatch.engine.store.SlotKeys;
import io.tailwatch.paths.VehiclePath;
import io.tailwatch.paths.Workers;
import io.tailwatch.roads.GraphBuilder;
import io.tailwatch.roads.Point;
import io.tailwatch.roads.RoadGraph;
import io.tailwatch.roads.distance.Distances;
import io.tailwatch.roads.distance.RoadIndex;
import io.tailwatch.roads.distance.RoadIndexes;
import io.tailwatch.testkit.OddGraphs;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Holds a tally's lower bounds to the scores that reading every term gives, while members come and go and the rider misses ticks. */
class HotspotTallyTest {
    private static final int PATHS = 40;

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 7, 22, 60, 61})
    void noLowerBoundPassesTheScoreOnOddGraphs(int window) {
        RoadGraph graph = OddGraphs.random(window, 60);
        SplittableRandom random = new SplittableRandom(window);
        check(graph, window, false, () -> {
            int edge = random.nextInt(graph.edgeCount());
            return Point.of(edge, (int) random.nextLong(graph.lengthDm(edge) + 1L));
        });
    }

    /** The spot lies on both sides of a node, and of the end of a stretch. */
    @ParameterizedTest
    @ValueSource(ints = {1, 5, 60})
    void lowerBoundsAreScoresOnASpot(int window) {
        int lengthDm = HotspotTick.LONGEST + 2000;
        GraphBuilder road = new GraphBuilder();
        int middle = road.addNode(1, 0, 0.01);
        road.addEdge(0, road.addNode(0, 0, 0), middle, lengthDm);
        road.addEdge(1, road.addNode(2, 0, 0.02), middle, lengthDm);
        SplittableRandom random = new SplittableRandom(window);
        check(
                road.build(),
                window,
                true,
                () -> Point.of(
                        random.nextInt(2),
                        random.nextBoolean()
                                ? lengthDm - random.nextInt(4000)
                                : HotspotTick.LONGEST + random.nextInt(-1, 3)));
    }

    private static void check(RoadGraph graph, int window, boolean exact, LongSupplier points) {
        RoadIndex roads = RoadIndexes.build(graph);
        Distances distances = roads.newDistances();
        PathStore paths = new PathStore(window);
        MemoryBudget budget = new MemoryBudget(Long.MAX_VALUE);
        Indexes indexes = new Indexes(roads, Horizon.of(window), paths, budget);
        HotspotTerms hotspotTerms = new HotspotTerms(indexes, distances);
        Rider rider = new Rider(paths);
        SplittableRandom random = new SplittableRandom(window);
        HotspotTally tally = null;
        long[] terms = new long[window];
        int continued = 0;
        int lastTick = 2 * window + 60;
        for (int tick = 0, vehicles = 0; tick <= lastTick + Hotspot.LEFT_TICKS + 1; tick++) {
            paths.moveTo(tick, Workers.INLINE);
            int leaver = 1 + random.nextInt(PATHS);
            if (paths.holds(leaver)) {
                paths.remove(leaver);
            }
            int[] stayers = held(paths);
            paths.append(
                    stayers, LongStream.generate(points).limit(stayers.length).toArray(), stayers.length);
            while (paths.pathCount() < PATHS) {
                paths.add(new VehiclePath(
                        vehicles++, LongStream.generate(points).limit(window).toArray(), 0));
            }
            indexes.update(paths.endLoad(), Workers.INLINE);
            if (tick > lastTick || random.nextInt(3) == 0 || tick % 20 > 16) {
                continue;
            }
            rider.follow(0, Rider.NO_POINTS, tick);
            if (tally != null && tally.catchUp(hotspotTerms)) {
                continued++;
            } else {
                tally = new HotspotTally(indexes, rider);
            }
            int[] slots = held(paths);
            tally.cover(hotspotTerms, Arrays.stream(slots).asLongStream().toArray());
            long[] keys = new long[tally.size()];
            keys = Arrays.copyOf(keys, tally.list(Long.MAX_VALUE, keys));
            assertThat(Arrays.stream(keys).mapToInt(SlotKeys::slot).sorted().toArray())
                    .isEqualTo(slots);
            for (long key : keys) {
                distances.between(
                        paths.path(0).points(),
                        0,
                        paths.path(SlotKeys.slot(key)).points(),
                        0,
                        window,
                        terms);
                long score = Arrays.stream(terms).sum();
                assertThat(SlotKeys.lowerBound(key)).isBetween(exact ? score : 0, score);
            }
            assertThat(budget.used()).isPositive();
        }
        assertThat(continued).isGreaterThan(10);
        assertThat(budget.used()).as("held by an idle hotspot").isZero();
    }

    private static int[] held(PathStore paths) {
        return IntStream.range(0, paths.slotCount()).filter(paths::holds).toArray();
    }
}
