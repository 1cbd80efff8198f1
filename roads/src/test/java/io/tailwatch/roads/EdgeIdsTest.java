package io.tailwatch.roads;

import static org.assertj.core.api.Assertions.assertThat;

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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EdgeIdsTest {
    private final Path folder;

    EdgeIdsTest(@TempDir Path folder) {
        this.folder = folder;
    }

    @Test
    void theHashNeverChanges() {
        assertThat(EdgeIds.hash(25_345_350, 11_000_000_001L, 0)).isEqualTo(2_106_333_579);
        assertThat(Places.of(-90, -179.9999999)).isOne();
        assertThat(Places.of(-89.9999999, -180)).isEqualTo(1L << 32);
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
        int wanted = idOf(rivals[0]);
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
                .containsOnly(Map.entry(1, "6>0"), Map.entry(3, "8>0"), Map.entry(idOf(9), "0>9"));
    }

    private static int idOf(long spoke) {
        return EdgeIds.hash(Places.of(50, 8), Places.of(50.001, 8 + spoke * 1e-7), 0);
    }

    /** Two spokes whose roads hash alike. */
    private static long[] rivals() {
        Map<Integer, Long> seen = new HashMap<>();
        for (long spoke = 2; ; spoke++) {
            Long rival = seen.put(idOf(spoke), spoke);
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

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void renumberedNodesChangeNoIdsMeaning(boolean keepsIds) throws IOException {
        Map<Integer, String> before = stretches(street(1, 0), null);
        assertThat(stretches(street(0, 0), keepsIds ? folder : null)).isEqualTo(before);
    }

    @Test
    void aNodeThatIsNudgedKeepsItsRoadsIdsButOneThatMovesFarDoesNot() throws IOException {
        Set<Integer> ids = stretches(street(1, 0), null).keySet();
        assertThat(stretches(street(1, 0.00002), folder).keySet()).isEqualTo(ids);
        assertThat(stretches(street(1, 0.001), folder).keySet())
                .filteredOn(ids::contains)
                .hasSize(ids.size() - 2);
    }

    @Test
    void roadsAboveEachOtherGetIdsOfTheirOwn() throws IOException {
        GraphBuilder decks = new GraphBuilder();
        for (int node = 0; node < 4; node++) {
            decks.addNode(node, 50, 8 + node % 2 * 0.001);
        }
        for (int node = 0; node < 3; node++) {
            decks.addEdge(node, node, node + 1, 715);
        }
        Map<Integer, String> first = numbered(decks.build(), null);
        assertThat(first).hasSize(3);
        assertThat(numbered(decks.build(), folder)).isEqualTo(first);
    }

    /** Twenty nodes 7 m apart, counted from {@code firstId}. The sixth is moved north. */
    private static RoadGraph street(long firstId, double movedDegrees) {
        GraphBuilder builder = new GraphBuilder();
        for (int i = 0; i < 20; i++) {
            builder.addNode(firstId + i, 50 + (i == 5 ? movedDegrees : 0), 8 + i * 0.0001);
            if (i > 0) {
                builder.addEdge(i, i - 1, i, 71);
            }
        }
        return builder.build();
    }

    private Map<Integer, String> stretches(RoadGraph roads, @Nullable Path earlier) throws IOException {
        RoadGraph graph = new EdgeIds(roads, earlier).write(folder);
        return IntStream.range(0, graph.edgeCount())
                .boxed()
                .collect(Collectors.toMap(
                        graph::edgeId, edge -> graph.lon(graph.from(edge)) + ">" + graph.lon(graph.to(edge))));
    }
}
