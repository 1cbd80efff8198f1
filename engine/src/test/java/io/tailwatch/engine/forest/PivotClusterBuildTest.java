package io.tailwatch.engine.forest;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.engine.store.PathStore;
import io.tailwatch.paths.VehiclePath;
import io.tailwatch.paths.Workers;
import io.tailwatch.roads.Point;
import io.tailwatch.roads.city.CityGenerator;
import io.tailwatch.roads.distance.RoadIndex;
import io.tailwatch.roads.distance.RoadIndexes;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PivotClusterBuildTest {
    private static final int VEHICLES = 3000;
    private static final int WINDOW = 60;

    @Test
    void aHurriedPauseMeasuresFewPathsAndYetTheBuildEnds() {
        RoadIndex roads = RoadIndexes.build(CityGenerator.generate(3000, 2));
        PathStore paths = new PathStore(WINDOW);
        paths.moveTo(0, Workers.INLINE);
        for (int vehicle = 0; vehicle < VEHICLES; vehicle++) {
            long[] parked = new long[WINDOW];
            Arrays.fill(parked, Point.of(vehicle % roads.graph().edgeCount(), 0));
            paths.add(new VehiclePath(vehicle, parked, 0));
        }
        paths.endLoad();
        PivotClusters clusters = new PivotClusters(roads, paths);
        PivotClusterBuild build = new PivotClusterBuild(paths, clusters, new LoosePaths(roads, paths), Workers.INLINE);

        boolean ended = build.goOn(() -> true, Workers.INLINE);
        assertThat(measured(clusters)).isBetween(1L, VEHICLES / 10L);

        for (int tick = 1; tick <= 12 && !ended; tick++) {
            paths.moveTo(tick, Workers.INLINE);
            build.advance(new IntArrayList(), Workers.INLINE);
            ended = build.goOn(() -> true, Workers.INLINE);
        }
        assertThat(ended).isTrue();
        assertThat(measured(clusters)).isGreaterThan(VEHICLES * 9L / 10);
    }

    private static long measured(PivotClusters clusters) {
        return IntStream.range(0, clusters.size())
                .filter(member -> clusters.members.of(member) > 0)
                .count();
    }
}
