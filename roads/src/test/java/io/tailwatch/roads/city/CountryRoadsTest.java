package io.tailwatch.roads.city;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tailwatch.model.BadInputException;
import io.tailwatch.roads.Components;
import io.tailwatch.roads.RoadGraph;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CountryRoadsTest {
    private static final RoadGraph VILLAGE = CityGenerator.generate(100, 1);

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 7, 300})
    void everyOtherRoadIsADeadEndAndAllAreConnected(int count) {
        RoadGraph graph = CountryRoads.around(VILLAGE, count, 3);
        assertThat(new Components(graph).largestSize()).isEqualTo(graph.nodeCount());
        assertThat(IntStream.range(0, graph.nodeCount()).mapToLong(graph::nodeId))
                .doesNotHaveDuplicates();
        assertThat(IntStream.range(0, graph.edgeCount()).map(graph::edgeId)).doesNotHaveDuplicates();
        int loops = (graph.edgeCount() - graph.nodeCount()) - (VILLAGE.edgeCount() - VILLAGE.nodeCount());
        assertThat(loops).isEqualTo(count / 2);
        assertThat(graph.nodeCount() - VILLAGE.nodeCount()).isGreaterThanOrEqualTo(80 * count);
    }

    @Test
    void refusesACountOutOfRange() {
        assertThatThrownBy(() -> CountryRoads.around(VILLAGE, -1, 3))
                .isInstanceOf(BadInputException.class)
                .hasMessageContaining("country roads");
    }
}
