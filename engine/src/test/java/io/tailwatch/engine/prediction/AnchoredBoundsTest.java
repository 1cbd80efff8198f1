package io.tailwatch.engine.prediction;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.engine.store.MemoryBudget;
import io.tailwatch.engine.store.PathStore;
import io.tailwatch.paths.VehiclePath;
import io.tailwatch.paths.Workers;
import io.tailwatch.roads.GraphBuilder;
import io.tailwatch.roads.Point;
import io.tailwatch.roads.distance.RoadIndex;
import io.tailwatch.roads.distance.RoadIndexes;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** On one road a reading's gap is the distance, so only rounding and wrapping lie between a lower bound and a score. */
class AnchoredBoundsTest {
    private static final int ANCHOR_DM = 20_000_000;
    private static final RoadIndex ROADS = oneRoad();

    private final SplittableRandom random = new SplittableRandom(1);

    private static RoadIndex oneRoad() {
        GraphBuilder road = new GraphBuilder();
        road.addEdge(0, road.addNode(0, 0, 0), road.addNode(1, 0, 30), 2 * ANCHOR_DM);
        return RoadIndexes.build(road.build());
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 7, 22, 60, 61, 130})
    void aRiderAtAnyDistanceLosesOnlyTheRounding(int window) {
        for (int round = 0; round < 30; round++) {
            int away = random.nextInt(4000, ANCHOR_DM) * (round % 2 * 2 - 1);
            long[] rider = path(window, _ -> away);
            long[] path = path(window, _ -> random.nextInt(-3000, 3000));

            long unit = 1L << new Sketches(Horizon.of(window)).shift;
            assertThat(bound(rider, path)).isBetween(sum(rider, path) - 2 * unit * window, sum(rider, path));
        }
    }

    /** One lane is then off its anchor's by anything up to several turns. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 7, 22, 60, 61, 130})
    void aPathThatDartsTowardsTheRiderIsNeverTakenToBeFartherOff(int window) {
        for (int round = 0; round < 300; round++) {
            int dart = random.nextInt(2_000_000 >> random.nextInt(5));
            int when = random.nextInt(window);
            int side = round % 2 * 2 - 1;
            long[] rider = path(window, _ -> side * 3_000_000L);
            long[] path = path(window, tick -> tick == when ? (long) side * dart : 0);

            assertThat(bound(rider, path)).isLessThanOrEqualTo(sum(rider, path));
        }
    }

    private static long[] path(int window, IntToLongFunction fromAnchor) {
        return IntStream.range(0, window)
                .mapToLong(tick -> Point.of(0, ANCHOR_DM + (int) fromAnchor.applyAsLong(tick)))
                .toArray();
    }

    private static long sum(long[] one, long[] other) {
        return IntStream.range(0, one.length)
                .mapToLong(tick -> Math.abs(one[tick] - other[tick]))
                .sum();
    }

    private long bound(long[] rider, long[] path) {
        PathStore paths = new PathStore(path.length);
        Indexes indexes = new Indexes(ROADS, Horizon.of(path.length), paths, new MemoryBudget(0));
        paths.moveTo(random.nextInt(1000), Workers.INLINE);
        int slot = paths.add(new VehiclePath(1, path, 0));
        indexes.update(paths.endLoad(), Workers.INLINE);
        long[] anchor = new long[path.length];
        Arrays.fill(anchor, Point.of(0, ANCHOR_DM));
        AnchoredBounds bounds = new AnchoredBounds(indexes);
        bounds.centreOn(rider);
        bounds.anchorAt(anchor, 1);
        bounds.batch.set(0, slot, 0, (int) sum(anchor, path));
        bounds.batch.size = 1;
        bounds.bound();
        return bounds.batch.lowerBounds[0];
    }
}
