package io.tailwatch.roads.osm;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.roads.GraphBuilder;
import io.tailwatch.roads.GraphFolder;
import io.tailwatch.roads.RoadGraph;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class EdgeIdsTest {
    private final Path folder;

    EdgeIdsTest(@TempDir Path folder) {
        this.folder = folder;
    }

    @Test
    void theHashNeverChanges() {
        assertThat(EdgeIds.hash(25_345_350, 11_000_000_001L, 0)).isEqualTo(2_106_333_579);
    }

    @Test
    void separateImportsAgreeOnEveryIdThatBothHave() throws IOException {
        Map<Integer, String> meanings = new HashMap<>();
        Random random = new Random(6);
        for (int extract = 0; extract < 5; extract++) {
            long[] spokes = LongStream.range(1, 2000)
                    .filter(_ -> random.nextInt(10) > 0)
                    .toArray();
            numbered(star(extract % 2 == 0, spokes), null)
                    .forEach((id, road) ->
                            assertThat(meanings.computeIfAbsent(id, _ -> road)).isEqualTo(road));
        }
        assertThat(meanings).hasSize(1999);
        assertThat(meanings.keySet()).allMatch(id -> id > 100_000_000);
    }

    @Test
    void anIdThatTwoRoadsWantPassesToNeither() throws IOException {
        long[] rivals = rivals();
        int wanted = EdgeIds.hash(0, rivals[0], 0);
        assertThat(numbered(star(false, rivals), null)).hasSize(2).doesNotContainKey(wanted);
    }

    @Test
    void anIdIsNeverIssuedAgainHoweverLongAgoItWasRetired() throws IOException {
        long[] rivals = rivals();
        Set<Integer> first = numbered(star(false, rivals[0], 1), null).keySet();
        Set<Integer> second = numbered(star(false, 1), folder).keySet();
        Set<Integer> third =
                new HashSet<>(numbered(star(false, rivals[1], 1), folder).keySet());
        assertThat(third).hasSize(2);
        third.retainAll(first);
        assertThat(third).isEqualTo(second).hasSize(1);
    }

    @Test
    void aGraphWithCountedIdsKeepsThemAndItsFingerprint() throws IOException {
        RoadGraph old = star(true, 5, 6, 7, 8);
        GraphFolder.write(old, folder);
        String fingerprint = GraphFolder.fingerprint(folder);
        numbered(old, folder);
        assertThat(GraphFolder.fingerprint(folder)).isEqualTo(fingerprint);

        assertThat(numbered(star(false, 6, 8, 9), folder))
                .containsOnly(Map.entry(1, "6>0"), Map.entry(3, "8>0"), Map.entry(EdgeIds.hash(0, 9, 0), "0>9"));
    }

    /** Two spokes whose roads hash alike. */
    private static long[] rivals() {
        Map<Integer, Long> seen = new HashMap<>();
        for (long spoke = 2; ; spoke++) {
            Long rival = seen.put(EdgeIds.hash(0, spoke, 0), spoke);
            if (rival != null) {
                return new long[] {rival, spoke};
            }
        }
    }

    /** Roads between node 0 and each spoke, with ids counted from 0. */
    private static RoadGraph star(boolean inwards, long... spokes) {
        GraphBuilder builder = new GraphBuilder();
        int hub = builder.addNode(0, 50, 8);
        for (long spoke : spokes) {
            int end = builder.addNode(spoke, 50.001, 8 + spoke * 1e-7);
            builder.addEdge(builder.edgeCount(), inwards ? end : hub, inwards ? hub : end, (int)
                    (10 * builder.straightMetres(hub, end)));
        }
        return builder.build();
    }

    private Map<Integer, String> numbered(RoadGraph roads, @Nullable Path earlier) throws IOException {
        new EdgeIds(roads, earlier).write(folder);
        RoadGraph graph = GraphFolder.read(folder);
        return IntStream.range(0, graph.edgeCount())
                .boxed()
                .collect(Collectors.toMap(
                        graph::edgeId, edge -> graph.nodeId(graph.from(edge)) + ">" + graph.nodeId(graph.to(edge))));
    }
}
