package io.tailwatch.roads;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tailwatch.model.EarlierRoads;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class MisreadGraphTest {
    @TempDir
    Path folder;

    /** A road north, with a node after each of these distances. */
    private void road(String separator, String metres, String lengths) throws IOException {
        StringBuilder nodes = new StringBuilder("id,lat,lon\n0,0,0\n90,1,0\n91,1.001,0\n");
        StringBuilder edges = new StringBuilder(String.join(separator, "id", "from", "to", "length_m\n"));
        double north = 0;
        String[] steps = metres.split(" ", -1);
        for (int i = 0; i < steps.length; i++) {
            north += Double.parseDouble(steps[i]) / Earth.METRES_PER_DEGREE;
            nodes.append("%d,%s,0\n".formatted(i + 1, north));
            edges.append(String.join(separator, "" + i, "" + i, "" + (i + 1), lengths.split(" ", -1)[i] + "\n"));
        }
        Files.writeString(folder.resolve("nodes.csv"), nodes);
        Files.writeString(folder.resolve("edges.csv"), edges);
    }

    private static int totalDm(RoadGraph graph) {
        return IntStream.range(0, graph.edgeCount()).map(graph::lengthDm).sum();
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "'\t' | 400 300 1250 | 400 300 1,250 | thousands separator",
                "; | 400 300 1250 | 400 300 1.250 | thousands separator",
                ", | 150 150 150 150 150 | 18 18 6 6 11 | travel times in seconds",
                ", | 111.2 111.2 111.2 | 0.001 0.001 0.001 | degrees"
            })
    void misreadLengthsAreRefusedAlsoWhereAPartIsTaken(String separator, String metres, String lengths, String cause)
            throws IOException {
        road(separator, metres, lengths);
        assertThatThrownBy(() -> GraphFolder.read(folder)).hasMessageContaining(cause);
        assertThatThrownBy(() -> GraphFolder.readLargestPart(folder)).hasMessageContaining(cause);
    }

    @Test
    void threeDecimalsAreReadWhereTheNodesBearThemOut() throws IOException {
        road(";", "400 12.5", "400 12,500");
        assertThat(totalDm(GraphFolder.read(folder))).isEqualTo(4125);
    }

    @Test
    void aPartIsNotTakenOfCurvedRoadsUnlessTheOwnerInsists() throws IOException {
        road(",", "100", "300");
        Path edges = folder.resolve("edges.csv");
        Files.writeString(edges, """
                id,from,to,length_m,geometry
                0,0,1,300,"LINESTRING (0 0, 0.001 0, 0 0.0009)"
                7,90,91,111,
                """);
        assertThatThrownBy(() -> GraphFolder.readLargestPart(folder)).hasMessageContaining("curved geometry");

        GraphCheck.GEOMETRY.waive(folder);

        assertThat(GraphFolder.readLargestPart(folder).edgeCount()).isEqualTo(1);
    }

    private RoadGraph osmnx(String... points) throws IOException {
        Files.writeString(folder.resolve("nodes.csv"), "osmid,y,x\n1,0,0\n2,0,0.004\n");
        Files.writeString(
                folder.resolve("edges.csv"),
                "u,v,from,to,length,geometry\n1,2,2,1,667,\"LINESTRING (%s)\"\n".formatted(String.join(", ", points)));
        return GraphFolder.read(folder);
    }

    @Test
    void anOsmnxLineMayRunFromEitherEnd() throws IOException {
        assertThat(totalDm(osmnx("0 0", "0 0.001", "0.004 0.001", "0.004 0"))).isEqualTo(6672);
        assertThat(totalDm(osmnx("0.004 0", "0.004 0.001", "0 0.001", "0 0"))).isEqualTo(6672);
        assertThatThrownBy(() -> osmnx("1 0", "1 0.001", "1.004 0")).hasMessageContaining("between the nodes u and v");
    }

    @Test
    void onlyTablesThatEarlierReleasesMisreadHaveAnotherFingerprint() throws Exception {
        osmnx("0 0", "0 0.001", "0.004 0.001", "0.004 0");
        assertThat(GraphFolder.fingerprint(folder)).isEqualTo(earlierFingerprint());
        osmnx("0.004 0", "0 0");
        assertThat(GraphFolder.fingerprint(folder)).isEqualTo(earlierFingerprint());

        osmnx("0.004 0", "0.004 0.001", "0 0.001", "0 0");
        String earlier = earlierFingerprint();
        String now = GraphFolder.fingerprint(folder);
        assertThatThrownBy(() -> EarlierRoads.requireSameReading(folder, earlier, now))
                .hasMessageContaining(EarlierRoads.MARKER);
        EarlierRoads.requireSameReading(folder, now, now);

        Files.createFile(folder.resolve(EarlierRoads.MARKER));
        assertThat(GraphFolder.fingerprint(folder)).isEqualTo(earlier);
        assertThat(totalDm(GraphFolder.read(folder))).isEqualTo(2 * 4585 + 4448);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "id,from,to,length_m,oneway/1,1,2,111,/2,2,3,111,,/",
                "id;from;to;length_m;name/1;1;2;111;x/2;2;3;111;\"Old Mill/3;1;3;222;Pier 9\"/"
            })
    void rowsInDoubtAreReadAsBeforeForTheDataOfAnEarlierRelease(String edges) throws Exception {
        Files.writeString(folder.resolve("nodes.csv"), "id,lat,lon\n1,0,0\n2,0.001,0\n3,0.002,0\n");
        Files.writeString(folder.resolve("edges.csv"), edges.replace('/', '\n'));
        assertThatThrownBy(() -> GraphFolder.read(folder)).hasMessageContaining(EarlierRoads.MARKER);

        Files.createFile(folder.resolve(EarlierRoads.MARKER));
        assertThat(GraphFolder.fingerprint(folder)).isEqualTo(earlierFingerprint());
        assertThat(totalDm(GraphFolder.read(folder))).isEqualTo(2220);
    }

    @Test
    void straightLinesAreNotLookedAtForTheDataOfAnEarlierRelease() throws IOException {
        Files.writeString(folder.resolve("nodes.csv"), "osmid,y,x\n1,0,0\n2,0.001,0\n");
        Files.writeString(
                folder.resolve("edges.csv"), "u,v,length,geometry\n1,2,111,\"LINESTRING (166021 0, 166021 111)\"\n");
        Files.createFile(folder.resolve(EarlierRoads.MARKER));
        assertThat(totalDm(GraphFolder.read(folder))).isEqualTo(1110);
    }

    private String earlierFingerprint() throws Exception {
        MessageDigest digest = MessageDigest.getInstance("SHA-256");
        digest.update(Files.readAllBytes(folder.resolve("nodes.csv")));
        return HexFormat.of().formatHex(digest.digest(Files.readAllBytes(folder.resolve("edges.csv"))), 0, 16);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                ", | 0.003 | 0.012 | degrees",
                ", | 0.334 | 1.334 | kilometres",
                "; | 334 | 1.334 | thousands separator"
            })
    void osmnxLengthsAreCheckedToo(String separator, String first, String second, String cause) throws IOException {
        Files.writeString(folder.resolve("nodes.csv"), "osmid,y,x\n1,50,0\n2,50.003,0\n3,50.015,0\n");
        Files.writeString(
                folder.resolve("edges.csv"),
                "u|v|length\n1|2|%s\n2|3|%s\n".formatted(first, second).replace("|", separator));
        assertThatThrownBy(() -> GraphFolder.read(folder)).hasMessageContaining(cause);

        GraphCheck.LENGTHS.waive(folder);

        assertThat(GraphFolder.read(folder).edgeCount()).isEqualTo(2);
    }

    /** Streets of 111 m in a row, and then crescents that are twice as long as their chords. */
    private void osmnxStreets(String separator, int straight, String length, String crescentLength) throws IOException {
        StringBuilder nodes = new StringBuilder("osmid,y,x\n0,50,0\n");
        StringBuilder edges = new StringBuilder("u|v|length|geometry\n");
        for (int i = 0; i < straight + 20; i++) {
            double south = 50 + i / 1000.0;
            double north = 50 + (i + 1) / 1000.0;
            double east = i % 2 == 0 ? 0.0009 : -0.0009;
            String crescent =
                    "\"LINESTRING (0 %s, %s %s, %s %s, 0 %s)\"".formatted(south, east, south, east, north, north);
            nodes.append("%s,%s,0\n".formatted(i + 1, north));
            edges.append(
                    "%s|%s|%s\n".formatted(i, i + 1, i < straight ? length + "|" : crescentLength + "|" + crescent));
        }
        Files.writeString(folder.resolve("nodes.csv"), nodes);
        Files.writeString(folder.resolve("edges.csv"), edges.toString().replace("|", separator));
    }

    @ParameterizedTest
    @CsvSource({
        "30, 0.001, 0.0028, degrees",
        "30, 0.111, 0.24, kilometres",
        "2, 0.12, 0.24, kilometres",
        "2, 8, 60, seconds"
    })
    void windingStreetsHideNoUnit(int straight, String length, String crescentLength, String unit) throws IOException {
        osmnxStreets(",", straight, length, crescentLength);
        assertThatThrownBy(() -> GraphFolder.read(folder)).hasMessageContaining(unit);
    }

    @ParameterizedTest
    @CsvSource({"',', 30, ''", "';', 30, ''", "',', 2, NA", "',', 0, 0.001"})
    void theLengthOfARowWithBendsIsNotRead(String separator, int straight, String crescentLength) throws IOException {
        osmnxStreets(separator, straight, "111.2", crescentLength);
        assertThat(totalDm(GraphFolder.read(folder))).isEqualTo(straight * 1112L + 20 * (1112 + 2 * 643));
    }

    @Test
    void aWriteThatWasCutOffBetweenItsRenamesIsFinished() throws IOException {
        road(",", "100", "100");
        Files.move(folder.resolve("edges.csv"), folder.resolve("edges.csv.part"));

        GraphFolder.finishWriting(folder);

        assertThat(totalDm(GraphFolder.read(folder))).isEqualTo(1000);
    }
}
