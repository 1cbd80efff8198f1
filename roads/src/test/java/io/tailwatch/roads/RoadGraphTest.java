package io.tailwatch.roads;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RoadGraphTest {
    /** The table of ids holds lengths rounded down and capped, so offsets at and around each edge's end matter most. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 1000, 300_000})
    void placesABatchExactlyOnItsEdges(int edges) {
        var random = new Random(edges);
        int[] ids =
                random.ints(0, Integer.MAX_VALUE).distinct().limit(edges + 1).toArray();
        int[] lengths = IntStream.generate(() -> random.nextInt(1 << random.nextInt(31)))
                .limit(edges)
                .toArray();
        var graph = new RoadGraph(
                new RoadGraph.Nodes(new long[1], new double[1], new double[1]),
                new RoadGraph.Edges(Arrays.copyOf(ids, edges), new int[edges], new int[edges], lengths));

        for (int beyond : new int[] {-9, -8, -1, 0, 1, 7, 8}) {
            int[] offsets = IntStream.of(lengths).map(length -> length + beyond).toArray();
            assertThat(graph.points(Arrays.copyOf(ids, edges), offsets))
                    .isEqualTo(IntStream.range(0, edges)
                            .mapToLong(edge ->
                                    beyond > 0 || offsets[edge] < 0 ? Point.NONE : Point.of(edge, offsets[edge]))
                            .toArray());
        }
        assertThat(graph.points(new int[] {ids[edges], -1, Integer.MIN_VALUE}, new int[3]))
                .containsOnly(Point.NONE);
    }
}
