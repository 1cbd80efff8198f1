package io.tailwatch.roads;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tailwatch.model.BadInputException;
import io.tailwatch.roads.city.CityGenerator;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GraphFolderTest {
    private final Path folder;

    GraphFolderTest(@TempDir Path folder) {
        this.folder = folder;
    }

    @Test
    void anUnusedNodeIsIgnoredAndTheLargestPartKeepsItsIds() throws IOException {
        save("1,0,0/2,0,0.001/3,0,0.002/4,0,0.003/5,0,0.004", "70,2,3,120");
        assertThat(GraphFolder.read(folder).nodeCount()).isEqualTo(2);
        save("1,0,0/2,0,0.001/3,0,0.002/4,0,0.003/5,0,0.004", "60,1,2,120/70,3,4,120/80,4,5,120");
        RoadGraph part = GraphFolder.readLargestPart(folder);
        assertThat(new int[] {part.edgeId(0), part.edgeId(1)}).containsExactlyInAnyOrder(70, 80);
        assertThat(part.nodeCount()).isEqualTo(3);
    }

    @Test
    void keepsAGraphAndItsNumberingThroughWritingAndReading() {
        RoadGraph city = CityGenerator.generate(2000, 3);
        GraphFolder.write(city, folder);
        assertThat(describe(GraphFolder.read(folder))).isEqualTo(describe(city));
    }

    @Test
    void acceptsTheOddEdgesAndIdsThatAreValid() throws IOException {
        save(
                "9223372036854775807,0.00001,1/4,0,0",
                "2147483647,4,9223372036854775807,0/7,4,4,12.25/8,9223372036854775807,4,214748364.7");
        RoadGraph graph = GraphFolder.read(folder);
        assertThat(describe(graph))
                .containsExactlyInAnyOrder(
                        "4 at 0.0 0.0",
                        "9223372036854775807 at 1.0E-5 1.0",
                        "2147483647: 4 to 9223372036854775807, 0",
                        "7: 4 to 4, 123",
                        "8: 9223372036854775807 to 4, 2147483647");
        GraphFolder.write(graph, folder);
        assertThat(describe(GraphFolder.read(folder))).isEqualTo(describe(graph));
    }

    @Test
    void numbersAShuffledLatticeSoThatConsecutiveNodesAreNeighbours() {
        GraphBuilder builder = new GraphBuilder();
        for (int i = 0; i < 256; i++) {
            int cell = i * 37 % 256;
            builder.addNode(cell, cell >> 4, cell & 15);
        }
        RoadGraph graph = builder.build();
        for (int node = 1; node < 256; node++) {
            assertThat(Math.abs(graph.lat(node) - graph.lat(node - 1))
                            + Math.abs(graph.lon(node) - graph.lon(node - 1)))
                    .isOne();
        }
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "1,0,0/1,0,1 | 1,1,1,5 | nodes.csv, line 3: node 1 is listed twice",
                "1,0,0 | 1,1,1,5/1,1,1,6 | edges.csv, line 3: edge 1 is listed twice",
                "1,0,0 | 1,1,2,5 | edges.csv, line 2: to is \"2\", but must be the id of a node",
                "1,0,0 | 1,1,1,-5 | line 2: length_m is \"-5\"",
                "1,0,0 | 1,1,1,214748364.8 | line 2: length_m is \"214748364.8\"",
                "1,0,0 | 2147483648,1,1,5 | line 2: id is \"2147483648\"",
                "1,118,32 | 1,1,1,5 | nodes.csv, line 2: lat is \"118\"",
                "1,0,0 | / | there are no edges",
                "1,0,0/2,0,1/3,0,2 | 1,2,3,5/2,1,1,5 | not connected: it has 2 parts, and no road joins node 1 to the largest (2 of 3"
            })
    void refusesABadGraph(String nodes, String edges, String message) throws IOException {
        save(nodes, edges);
        assertThatThrownBy(() -> GraphFolder.read(folder))
                .isInstanceOf(BadInputException.class)
                .hasMessageContaining(message);
    }

    @Test
    void saysWhatIsMissing() {
        assertThatThrownBy(() -> GraphFolder.read(folder)).hasMessageEndingWith("it has no nodes.csv");
        assertThatThrownBy(() -> GraphFolder.fingerprint(folder.resolve("x"))).hasMessageEndingWith("no such folder");
    }

    @Test
    void fingerprintFollowsTheContent() throws IOException {
        save("1,0,0", "1,1,1,5");
        String first = GraphFolder.fingerprint(folder);
        save("1,0,0", "1,1,1,6");
        assertThat(GraphFolder.fingerprint(folder)).isNotEqualTo(first);
        save("1,0,0", "1,1,1,5");
        assertThat(GraphFolder.fingerprint(folder)).isEqualTo(first);
    }

    private void save(String nodes, String edges) throws IOException {
        Files.writeString(folder.resolve("nodes.csv"), "id,lat,lon\n" + nodes.replace('/', '\n'));
        Files.writeString(folder.resolve("edges.csv"), "id,from,to,length_m\n" + edges.replace('/', '\n'));
    }

    private static List<String> describe(RoadGraph graph) {
        return Stream.concat(
                        IntStream.range(0, graph.nodeCount())
                                .mapToObj(n -> graph.nodeId(n) + " at " + graph.lat(n) + " " + graph.lon(n)),
                        IntStream.range(0, graph.edgeCount())
                                .mapToObj(e -> graph.edgeId(e) + ": " + graph.nodeId(graph.from(e)) + " to "
                                        + graph.nodeId(graph.to(e)) + ", " + graph.lengthDm(e)))
                .toList();
    }

    @Test
    void readsOsmnxTablesWithEachStreetOnceAndItsBends() throws IOException {
        Files.writeString(folder.resolve("nodes.csv"), "osmid,y,x\n7,0,0\n8,0,0.002\n9,0,0.003\n");
        Files.writeString(folder.resolve("edges.csv"), """
                u,v,key,osmid,oneway,length,geometry
                7,8,0,"[1, 2]",False,314.5,"LINESTRING (0 0, 0.001 0.001, 0.002 0)"
                8,7,0,"[1, 2]",False,314.5,"LINESTRING (0.002 0, 0.001 0.001, 0 0)"
                9,8,0,3,True,111.2,
                """);
        RoadGraph graph = GraphFolder.read(folder);
        assertThat(IntStream.range(0, graph.edgeCount()).mapToObj(e -> graph.lengthDm(e) + " " + graph.oneWay(e)))
                .containsExactlyInAnyOrder("1573 0", "1573 0", "1112 -1");
        assertThat(new Snapper(graph).snap(0.001, 0.001)).isNotEqualTo(Point.NONE);
    }

    @Test
    void readsGzippedFiles() throws IOException {
        for (var file : Map.of("nodes", "id,lat,lon\n1,0,0\n2,0,0.001", "edges", "id,from,to,length_m\n5,1,2,111.2")
                .entrySet()) {
            try (var out = new GZIPOutputStream(Files.newOutputStream(folder.resolve(file.getKey() + ".csv.gz")))) {
                out.write(file.getValue().getBytes(StandardCharsets.UTF_8));
            }
        }
        assertThat(GraphFolder.read(folder).lengthDm(0)).isEqualTo(1112);
        assertThat(GraphFolder.fingerprint(folder)).hasSize(32);
    }
}
