package io.tailwatch.engine.forest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.tailwatch.engine.store.Allowance;
import io.tailwatch.engine.store.PathStore;
import io.tailwatch.engine.store.ScratchRoom;
import io.tailwatch.paths.VehiclePath;
import io.tailwatch.paths.Workers;
import io.tailwatch.roads.Point;
import io.tailwatch.roads.city.CityGenerator;
import io.tailwatch.roads.distance.RoadIndex;
import io.tailwatch.roads.distance.RoadIndexes;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A forest whose region has just inherited half as many paths as it had. */
class ManyArrivalsTest {
    private static final RoadIndex ROADS = RoadIndexes.build(CityGenerator.generate(3000, 2));
    private static final int WINDOW = 60;
    private static final int OWN = 80_000;
    private static final int INHERITED = 40_000;

    private final PathStore paths = new PathStore(WINDOW);
    private final Forest forest = new Forest(ROADS, paths);
    private final PivotClusters serving;
    private final LoosePaths loose;

    ManyArrivalsTest() {
        load(0, OWN);
        Forest.Trees trees = search(Allowance.NEVER_STOP);
        serving = trees.pivotClusters();
        loose = trees.loose();
        load(1, INHERITED);
    }

    @Test
    void theyJoinTheServingPivotClustersAndNoBuildFollows() {
        for (int tick = 2; tick < 20; tick++) {
            assertThat(search(Allowance.NEVER_STOP).pivotClusters()).isSameAs(serving);
            assertThat(loose())
                    .as("those that are far by road from their square's centre")
                    .isLessThan(INHERITED / 20);
            assertThat(held()).isEqualTo(OWN + INHERITED);
            forest.settle(() -> false, Workers.INLINE);
            load(tick, 0);
        }
    }

    @Test
    void neitherAHurriedPauseNorTheNextLoadWaitsForThem() {
        forest.settle(() -> true, Workers.INLINE);
        load(2, 0);
        load(3, 0);
        assertThat(serving.size()).isLessThan(OWN + OWN / 8);

        search(Allowance.NEVER_STOP);
        assertThat(held()).isEqualTo(OWN + INHERITED);
    }

    @Test
    void aSearchThatIsBrokenOffLeavesItsWorkForALaterTick() {
        AtomicInteger looks = new AtomicInteger();
        assertThatExceptionOfType(Allowance.BrokenOffException.class)
                .isThrownBy(() -> search(() -> looks.incrementAndGet() > 2));
        assertThat(held()).isStrictlyBetween((long) OWN, (long) OWN + INHERITED);

        load(2, 0);
        search(Allowance.NEVER_STOP);
        assertThat(held()).isEqualTo(OWN + INHERITED);
    }

    private Forest.Trees search(BooleanSupplier stop) {
        Allowance allowance = new Allowance(new ScratchRoom(0));
        allowance.begin(stop);
        return forest.trees(0, allowance);
    }

    /** All are parked. */
    private void load(int tick, int arrivals) {
        forest.leaveTick(Workers.INLINE);
        paths.moveTo(tick, Workers.INLINE);
        long[] parked = new long[WINDOW];
        for (int first = paths.slotCount(), vehicle = first; vehicle < first + arrivals; vehicle++) {
            Arrays.fill(parked, Point.of(vehicle % ROADS.graph().edgeCount(), 0));
            paths.add(new VehiclePath(vehicle, parked, 0));
        }
        paths.endLoad();
        forest.loaded();
    }

    private int loose() {
        return Arrays.stream(loose.trees).mapToInt(tree -> tree.count(0)).sum();
    }

    private long held() {
        return loose()
                + IntStream.range(0, serving.size())
                        .filter(member -> serving.members.of(member) > 0)
                        .count();
    }
}
