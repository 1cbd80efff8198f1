package io.tailwatch.engine.forest;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.engine.store.Allowance;
import io.tailwatch.engine.store.PathStore;
import io.tailwatch.engine.store.ScratchRoom;
import io.tailwatch.roads.Point;
import io.tailwatch.roads.RoadGraph;
import io.tailwatch.roads.city.Cities;
import io.tailwatch.roads.city.CountryGenerator;
import io.tailwatch.roads.city.Walls;
import io.tailwatch.roads.distance.Distances;
import io.tailwatch.roads.distance.Field;
import io.tailwatch.roads.distance.FieldMemory;
import io.tailwatch.roads.distance.RoadIndex;
import io.tailwatch.roads.distance.RoadIndexes;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class GateViewTest {
    @Test
    void aLowerBoundThroughTheGatesIsUnderTheDistanceAndErrsLessThanTheReadings() {
        RoadGraph graph = CountryGenerator.generate(12_000, 3);
        RoadIndex roads = RoadIndexes.build(graph);
        Walls walls = roads.cities().walls();
        int[] motorways = IntStream.range(0, graph.edgeCount())
                .filter(edge -> walls.around(Point.of(edge, 0)) == Cities.NONE)
                .toArray();
        Distances distances = roads.newDistances();
        Field field = roads.newField(1);
        GateView view = new GateView(
                roads.landmarks(),
                1,
                field,
                new Effort(field, new PathStore(1), new Allowance(new ScratchRoom(Long.MAX_VALUE))));
        SplittableRandom random = new SplittableRandom(1);
        long plainError = 0;
        long error = 0;
        for (int round = 0; round < 20_000; round++) {
            long point = pointOn(graph, random.nextInt(graph.edgeCount()), random);
            int edge = round % 2 == 0 ? motorways[random.nextInt(motorways.length)] : random.nextInt(graph.edgeCount());
            long[] rider = {pointOn(graph, edge, random)};
            int city = walls.around(point);
            if (city != Cities.NONE) {
                field.centreOn(rider, new FieldMemory());
                long lowerBound =
                        view.take(rider, 0, walls, city) + gap(roads, view.dwellPoints.readings.points[0], point);
                long distance = distances.between(rider[0], point);
                assertThat(lowerBound).isLessThanOrEqualTo(distance);
                error += distance - lowerBound;
                plainError += distance - gap(roads, rider[0], point);
            }
        }
        assertThat(error).isLessThan(plainError / 3);
    }

    private static int gap(RoadIndex roads, long point, long other) {
        int[] readings = new int[16];
        roads.landmarks().read(new long[] {point, other}, 2, 0, readings);
        return CoarseReadings.gap(readings, 0, readings, 1);
    }

    private static long pointOn(RoadGraph graph, int edge, SplittableRandom random) {
        return Point.of(edge, random.nextInt(graph.lengthDm(edge) + 1));
    }
}
