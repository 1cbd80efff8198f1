package io.tailwatch.roads.distance;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.roads.Point;
import io.tailwatch.roads.RoadGraph;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LowerBoundsTest {
    /** Functions that agree where edges meet and move by at most one a step can never exceed a road distance. */
    @Test
    void everyLaneIsContinuousAndNoSteeperThanTheRoad() {
        for (int seed = 0; seed < 150; seed++) {
            RoadGraph graph = TestGraphs.random(seed, 1 + seed);
            RoadIndex index = RoadIndexes.build(graph);
            SplittableRandom random = new SplittableRandom(seed);
            Map<Integer, long[]> atNode = new HashMap<>();
            for (int edge = 0; edge < graph.edgeCount(); edge++) {
                int length = graph.lengthDm(edge);
                long[] start = lanes(index, Point.of(edge, 0));
                long[] end = lanes(index, Point.of(edge, length));
                assertThat(start).as("seed %d", seed).isEqualTo(atNode.computeIfAbsent(graph.from(edge), _ -> start));
                assertThat(end).as("seed %d", seed).isEqualTo(atNode.computeIfAbsent(graph.to(edge), _ -> end));
                assertThat(gap(start, end)).as("seed %d", seed).isLessThanOrEqualTo(length);
                for (int sample = 0; sample < 4 && length > 0; sample++) {
                    long point = Point.of(edge, sample == 0 ? length - 1 : random.nextInt(length));
                    assertThat(gap(lanes(index, point), lanes(index, point + 1)))
                            .as("seed %d", seed)
                            .isLessThanOrEqualTo(1);
                }
            }
        }
    }

    @Test
    void bothTwinsSumTheCappedLanes() {
        for (int seed = 0; seed < 60; seed++) {
            RoadGraph graph = TestGraphs.random(seed, 1 + seed);
            MemoryStore store = new MemoryStore();
            StoredIndex.write(graph, StoredIndex.FULL_LABEL_BYTES, store);
            RoadIndex index = new StoredIndex(graph, store.sections(), seed % 2 == 0);
            SplittableRandom random = new SplittableRandom(seed);
            long[] points = random.ints(6, 0, graph.edgeCount())
                    .mapToLong(edge -> TestGraphs.point(graph, random, edge))
                    .toArray();
            int cap = Math.min(Integer.MAX_VALUE / 3, index.landmarks().greatest() / (1 + seed % 3));
            int[] sums = random.ints(2 * Landmarks.LANES).toArray();
            index.landmarks().sum(points, 2, 3, cap, sums);
            for (int lane = 0; lane < Landmarks.LANES; lane++) {
                int at = 2 + lane;
                assertThat((long) sums[Landmarks.LANES + lane])
                        .isEqualTo(Arrays.stream(points, 3, 6)
                                .map(point -> Math.min(cap, lanes(index, point)[at]))
                                .sum());
            }
        }
    }

    @Test
    void thePlaneKeepsTheMapDespiteMisplacedNodes() {
        RoadIndex index = RoadIndexes.build(TestGraphs.square(30, 0.02));
        assertThat(meanGapBetweenNeighbours(index)).isGreaterThan(950);
    }

    @Test
    void thePlaneStillSpreadsNodesWhenEveryCoordinateIsJunk() {
        RoadIndex index = RoadIndexes.build(TestGraphs.square(30, 1));
        assertThat(meanGapBetweenNeighbours(index)).isGreaterThan(950);
    }

    private static double meanGapBetweenNeighbours(RoadIndex index) {
        return IntStream.range(0, index.graph().edgeCount())
                .mapToLong(edge ->
                        gap(Arrays.copyOf(lanes(index, Point.of(edge, 0)), 2), lanes(index, Point.of(edge, 1000))))
                .average()
                .orElseThrow();
    }

    /** x, y, then the landmarks, each checked for its range. */
    private static long[] lanes(RoadIndex index, long point) {
        long[] lanes = new long[2 + Landmarks.LANES];
        int[] narrow = new int[Landmarks.LANES];
        index.landmarks().sum(new long[] {point}, 1, 1, Integer.MAX_VALUE, narrow);
        Arrays.setAll(lanes, lane -> lane < 2 ? 0 : narrow[lane - 2]);
        assertThat(Arrays.stream(narrow).max().orElseThrow())
                .isLessThanOrEqualTo(index.landmarks().greatest());
        long located = index.plane().locate(point);
        lanes[0] = Plane.x(located);
        lanes[1] = Plane.y(located);
        assertThat(Math.max(lanes[0], lanes[1])).isLessThan(index.plane().side());
        assertThat(Arrays.stream(lanes).allMatch(lane -> lane >= 0 && lane <= 1 << 30))
                .isTrue();
        return lanes;
    }

    private static long gap(long[] first, long[] second) {
        return IntStream.range(0, first.length)
                .mapToLong(lane -> Math.abs(first[lane] - second[lane]))
                .max()
                .orElseThrow();
    }
}
