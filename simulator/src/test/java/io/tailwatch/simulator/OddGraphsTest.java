package io.tailwatch.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.roads.Earth;
import io.tailwatch.roads.GraphFolder;
import io.tailwatch.roads.RoadGraph;
import io.tailwatch.testkit.OddGraphs;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OddGraphsTest {
    @Test
    void areValidGraphFoldersWithEveryOddity(@TempDir Path folder) {
        Set<String> seen = new HashSet<>();
        for (int seed = 0; seed < 60; seed++) {
            GraphFolder.write(OddGraphs.random(seed, 1 + seed), folder);
            RoadGraph graph = GraphFolder.read(folder);
            assertThat(graph.nodeCount()).isEqualTo(1 + seed);
            Set<List<Integer>> ends = new HashSet<>();
            for (int edge = 0; edge < graph.edgeCount(); edge++) {
                int from = graph.from(edge);
                int to = graph.to(edge);
                int length = graph.lengthDm(edge);
                double straight = 10 * Earth.metres(graph.lat(from), graph.lon(from), graph.lat(to), graph.lon(to));
                seen.add(from == to ? "loop" : ends.add(List.of(from, to)) ? "plain" : "parallel");
                seen.add(
                        length == 0
                                ? "zero"
                                : length == Integer.MAX_VALUE ? "longest" : length < straight ? "short" : "plain");
                seen.add(straight > 1e7 ? "junk" : graph.edgeId(edge) == Integer.MAX_VALUE ? "last id" : "plain");
            }
        }
        assertThat(seen)
                .containsExactlyInAnyOrder("plain", "loop", "parallel", "zero", "longest", "short", "junk", "last id");
    }
}
