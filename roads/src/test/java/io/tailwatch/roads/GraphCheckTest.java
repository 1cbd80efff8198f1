package io.tailwatch.roads;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tailwatch.model.BadInputException;
import io.tailwatch.roads.city.CityGenerator;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GraphCheckTest {
    private static final RoadGraph TOWN = CityGenerator.generate(600, 5);

    private final Path folder;

    GraphCheckTest(@TempDir Path folder) {
        this.folder = folder;
        GraphFolder.write(TOWN, folder);
    }

    @ParameterizedTest
    @CsvSource({
        "kilometres, 1000, 3", "kilometres, 1000, 2", "miles, 1609.344, 4", "degrees, 100000, 7",
        "feet, 0.3048, 0", "decimetres, 0.1, 0", "centimetres, 0.01, 0", "millimetres, 0.001, 0"
    })
    void lengthsInAnotherUnitAreRefused(String unit, double metres, int decimals) throws IOException {
        saveEdges("", edge -> row(edge, String.format(Locale.ROOT, "%." + decimals + "f", metres(edge) / metres)));
        assertRefusedUntilWaived(GraphCheck.LENGTHS, "looks like " + unit);
    }

    @Test
    void lengthsThatFitNoUnitAreValid() throws IOException {
        Random random = new Random(1);
        for (double longest : new double[] {0, 0.3, 5, 500, 5000, 1e6}) {
            saveEdges("", edge -> row(edge, String.format(Locale.ROOT, "%.1f", longest * random.nextDouble())));
            assertThat(GraphFolder.read(folder).edgeCount()).isEqualTo(TOWN.edgeCount());
        }
    }

    @Test
    void twoWayStreetsListedTwiceAreRefused() throws IOException {
        saveEdges("", edge -> row(edge, metres(edge)) + (edge % 3 == 0 ? mirror(edge) : ""));
        assertRefusedUntilWaived(GraphCheck.MIRRORS, "rows are mirrored");
    }

    @Test
    void aFewMirrorsAreParallelRoadsUnlessTheColumnsSayOtherwise() throws IOException {
        saveEdges("", edge -> row(edge, metres(edge)) + (edge == 7 ? mirror(edge) : ""));
        assertThat(GraphFolder.read(folder).edgeCount()).isEqualTo(TOWN.edgeCount() + 1);
        saveEdges(",reversed", edge -> row(edge, metres(edge)) + ",False" + (edge == 7 ? mirror(edge) + ",True" : ""));
        assertRefusedUntilWaived(GraphCheck.MIRRORS, "rows are mirrored");
    }

    @Test
    void coordinatesAreRefusedOnlyWhereGeometryLeavesTheStraightLine() throws IOException {
        String bent = ",\"LINESTRING (0 0, 0 1, 1 1)\"";
        saveEdges(
                ",geometry",
                edge -> edge % 2 == 0
                        ? row(edge, TOWN.straightMetres(edge)) + bent
                        : row(edge, metres(edge) + 40) + ",\"LINESTRING (0 0, 1 1)\"");
        assertThat(snapsAJunction()).isTrue();
        saveEdges(",geometry", edge -> edge == 9 ? row(edge, metres(edge) + 40) + bent : row(edge, metres(edge)) + ",");
        assertThat(GraphFolder.read(folder).whyNoSnapping().orElseThrow())
                .contains("edge " + TOWN.edgeId(9) + " has a curved geometry", "--accept geometry");
        assertThat(snapsAJunction()).isFalse();
        GraphCheck.GEOMETRY.waive(folder);
        assertThat(snapsAJunction()).isTrue();
    }

    private boolean snapsAJunction() {
        return new Snapper(GraphFolder.read(folder)).snap(TOWN.lat(0), TOWN.lon(0)) != Point.NONE;
    }

    private void assertRefusedUntilWaived(GraphCheck check, String cause) throws IOException {
        String fingerprint = GraphFolder.fingerprint(folder);
        for (GraphCheck other : GraphCheck.values()) {
            if (other != check) {
                other.waive(folder);
            }
        }
        assertThatThrownBy(() -> GraphFolder.read(folder))
                .isInstanceOf(BadInputException.class)
                .hasMessageContainingAll(cause, "--accept " + check.word());
        check.waive(folder);
        assertThat(GraphFolder.read(folder).nodeCount()).isEqualTo(TOWN.nodeCount());
        assertThat(GraphFolder.fingerprint(folder)).isEqualTo(fingerprint);
    }

    private static double metres(int edge) {
        return TOWN.lengthDm(edge) / 10.0;
    }

    private static String row(int edge, Object length) {
        return "\n" + TOWN.edgeId(edge) + "," + TOWN.nodeId(TOWN.from(edge)) + "," + TOWN.nodeId(TOWN.to(edge)) + ","
                + length;
    }

    private static String mirror(int edge) {
        return "\n" + (1_000_000 + edge) + "," + TOWN.nodeId(TOWN.to(edge)) + "," + TOWN.nodeId(TOWN.from(edge)) + ","
                + metres(edge);
    }

    private void saveEdges(String moreColumns, IntFunction<String> rows) throws IOException {
        Files.writeString(
                folder.resolve("edges.csv"),
                IntStream.range(0, TOWN.edgeCount())
                        .mapToObj(rows)
                        .collect(Collectors.joining("", "id,from,to,length_m" + moreColumns, "")));
    }

    @Test
    void mirrorsNeedNotBeEquallyLong() throws IOException {
        saveEdges("", edge -> row(edge, metres(edge) + 0.4) + mirror(edge));
        assertRefusedUntilWaived(GraphCheck.MIRRORS, "rows are mirrored");
    }

    @Test
    void twoOneWayRoadsRoundAnIslandAreNoMirrors() throws IOException {
        saveEdges(",oneway", edge -> row(edge, metres(edge)) + (edge == 7 ? ",YES" + mirror(edge) + ",YES" : ",NO"));
        assertThat(GraphFolder.read(folder).edgeCount()).isEqualTo(TOWN.edgeCount() + 1);
        saveEdges(",osmid", edge -> row(edge, metres(edge) + 0.2) + (edge == 7 ? ",1" + mirror(edge) + ",2" : ",3"));
        assertThat(GraphFolder.read(folder).edgeCount()).isEqualTo(TOWN.edgeCount() + 1);
    }

    @Test
    void roadsThatAreTooLongForAScoreAreRefused() {
        GraphBuilder road = new GraphBuilder();
        road.addNode(0, 0, 0);
        for (int edge = 0; edge < 50_000; edge++) {
            road.addNode(edge + 1, 0, 0);
            road.addEdge(edge, edge, edge + 1, Integer.MAX_VALUE);
        }
        assertThatThrownBy(() -> GraphCheck.checked(folder, road.build()))
                .isInstanceOf(BadInputException.class)
                .hasMessageContaining("more than scores can hold");
    }
}
