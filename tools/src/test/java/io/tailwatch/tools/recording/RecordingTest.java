package io.tailwatch.tools.recording;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tailwatch.model.BadInputException;
import io.tailwatch.model.PositionBatch;
import io.tailwatch.model.Query;
import io.tailwatch.model.wire.PositionBatchCodec;
import io.tailwatch.roads.GraphFolder;
import io.tailwatch.roads.RoadGraph;
import io.tailwatch.tools.Faults;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RecordingTest {
    /** One straight road of 100 m, with the id 9. */
    private static final RoadGraph ROAD = new RoadGraph(
            new RoadGraph.Nodes(new long[] {1, 2}, new double[] {0, 0}, new double[] {0, 0.0009}),
            new RoadGraph.Edges(new int[] {9}, new int[] {0}, new int[] {1}, new int[] {1000}));

    @TempDir
    Path folder;

    private Path text(String name, String content) throws IOException {
        return Files.writeString(folder.resolve(name), content);
    }

    private Path binary(int bytesCut, long... ticks) throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        for (int i = 0; i < ticks.length; i++) {
            bytes.write(PositionBatchCodec.encode(
                    new PositionBatch(ticks[i], new long[] {i}, new int[] {9}, new int[] {0})));
        }
        return Files.write(
                folder.resolve("positions.bin"), Arrays.copyOf(bytes.toByteArray(), bytes.size() - bytesCut));
    }

    @Test
    void aGzippedFileWithTimesAndABadRowIsReadWithTheRowCounted() throws IOException {
        Path file = folder.resolve("p.csv.gz");
        try (var out = new GZIPOutputStream(Files.newOutputStream(file))) {
            out.write("""
                    # tick,vehicle,edge,offset_m,lat,lon
                    1970-01-01T01:00:08.9+01:00,2.000000e+00,9,1.5,,
                    1970-01-01 00:00:08Z,3,,,,
                    """.getBytes(StandardCharsets.UTF_8));
        }
        try (Positions positions = Positions.open(file, ROAD)) {
            PositionBatch batch = positions.read(8);
            assertThat(batch.vehicles()).containsExactly(2, 3);
            assertThat(batch.edgeIds()).containsExactly(9, -1);
            assertThat(positions.whyInvalid()).contains("1 of 2 rows", "line 3: a position needs");
        }
    }

    @Test
    void coordinatesAreRefusedOnAGraphWithCurvedRoads() throws IOException {
        GraphFolder.write(ROAD, folder);
        text("edges.csv", "id,from,to,length_m,geometry\n9,1,2,400,\"LINESTRING (0 0, 0 0.0013, 0.0009 0)\"\n");
        RoadGraph curved = GraphFolder.read(folder);
        Path file = text("p.csv", "tick,vehicle,lat,lon\n0,1,0,0.0004\n");
        assertThatThrownBy(() -> Positions.open(file, curved).close())
                .isInstanceOf(BadInputException.class)
                .hasMessageContaining("edge 9 has a curved geometry");
    }

    @Test
    void positionsYearsFromEveryQueryAreNamed() throws IOException {
        Path file = text("p.csv", "tick,vehicle,edge,offset_m\n1700000000,1,9,1\n1080684800,2,9,1\n");
        List<Query> queries = List.of(new Query(7, 1, 10, Query.DEFAULT_FEED, List.of(), 1_700_000_000, 1_700_000_004));
        try (Positions positions = Positions.open(file, ROAD)) {
            assertThat(new RecordingCheck(positions, queries, ROAD, 60)
                            .strayTicks()
                            .orElseThrow())
                    .contains("7168 days");
        }
    }

    @Test
    void csvRowsAreGroupedByTickAndOtherwiseKeepTheirOrder() throws IOException {
        Path file = text("p.csv", "tick,vehicle,edge,offset_m\n8,2,9,1.25\n3,1,9,2\n8,1,4294967305,3\n");
        try (Positions positions = Positions.open(file, ROAD)) {
            assertThat(positions.ticks()).containsExactly(3, 8);
            assertThat(positions.read(5).size()).isZero();
            PositionBatch batch = positions.read(8);
            assertThat(batch.vehicles()).containsExactly(2, 1);
            assertThat(batch.edgeIds())
                    .as("an id beyond 32 bits must not wrap round to edge 9")
                    .containsExactly(9, -1);
            assertThat(batch.offsetsDm()).containsExactly(13, 30);
        }
    }

    @Test
    void coordinatesAreSnappedOrLeftInvalid() throws IOException {
        try (Positions positions =
                Positions.open(text("p.csv", "tick,vehicle,lat,lon\n0,1,0.0001,0.00045\n0,2,1,1\n"), ROAD)) {
            PositionBatch batch = positions.read(0);
            assertThat(batch.edgeIds()).containsExactly(9, -1);
            assertThat(batch.offsetsDm()[0]).isEqualTo(500);
        }
    }

    @Test
    void aTicksBinaryBatchesAreJoined() throws IOException {
        try (Positions positions = Positions.open(binary(0, 4, 4, 6), ROAD)) {
            assertThat(positions.read(4).vehicles()).containsExactly(0, 1);
            assertThat(positions.read(5).vehicles()).isEmpty();
            assertThat(positions.read(6).vehicles()).containsExactly(2);
        }
    }

    @Test
    void aDamagedBinaryFileIsRefusedWhenOpened() {
        assertThatThrownBy(() -> Positions.open(binary(1, 4, 5), ROAD))
                .hasMessageContaining("byte 28: the file is cut off");
        assertThatThrownBy(() -> Positions.open(binary(20, 4, 5), ROAD))
                .hasMessageContaining("cut off in a batch's header");
        assertThatThrownBy(() -> Positions.open(binary(0, 5, 4), ROAD)).hasMessageContaining("tick 4 follows tick 5");
    }

    @Test
    void aQueryThatIsBackwardsOrRedefinedIsRefused() {
        String header = "query,rider,k,from_tick,until_tick\n";
        assertThatThrownBy(() -> QueriesFile.read(text("q.csv", header + "1,1,1,5,4\n")))
                .hasMessageContaining("line 2: until_tick");
        assertThatThrownBy(() -> QueriesFile.read(text("q.csv", header + "1,1,1,4,5\n1,2,1,4,5\n")))
                .hasMessageContaining("line 3: query 1");
    }

    @Test
    void aQueryLeavesOutTheVehiclesOfItsExcludeColumn() throws IOException {
        String header = "query,rider,k,from_tick,until_tick,exclude\n";
        List<Query> queries = QueriesFile.read(text("q.csv", header + "1,1,1,4,5,9  8\n2,1,1,4,5,\n3,1,1,4,5,7.0\n"));
        assertThat(queries).extracting(Query::exclude).containsExactly(List.of(9L, 8L), List.of(), List.of(7L));
        QueriesFile.write(queries, folder.resolve("again.csv"));
        assertThat(QueriesFile.read(folder.resolve("again.csv"))).isEqualTo(queries);
        assertThatThrownBy(() -> QueriesFile.read(text("q.csv", header.replace("exclude", "excluded_ids"))))
                .hasMessageContaining("no column is named exclude");
        for (String bad : List.of("1.2E+15", "-4", "5 ".repeat(17))) {
            assertThatThrownBy(() -> QueriesFile.read(text("q.csv", header + "1,1,1,4,5," + bad)))
                    .hasMessageContaining("line 2: exclude");
        }
    }

    @ParameterizedTest
    @CsvSource({"3, '', cut off", "30, '', cut off", "0, '9,3,9,1', bytes follow"})
    void aGzipFileMustEndWhereItsDataDoes(int bytesCut, String appended, String cause) throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (var out = new GZIPOutputStream(bytes)) {
            out.write("tick,vehicle,edge,offset_m\n8,2,9,1\n".getBytes(StandardCharsets.UTF_8));
        }
        Path file =
                Files.write(folder.resolve("p.csv.gz"), Arrays.copyOf(bytes.toByteArray(), bytes.size() - bytesCut));
        Files.writeString(file, appended, StandardOpenOption.APPEND);
        assertThatThrownBy(() -> Positions.open(file, ROAD)).hasMessageContaining(cause);
    }

    @Test
    void twoDecimalMarksRefuseTheFile() {
        assertThatThrownBy(() -> Positions.open(
                        text("p.csv", "tick;vehicle;edge;offset_m\n0;1;9;1,5\n1;1;9;2,5\n0;2;9;1.234"), ROAD))
                .hasMessageContainingAll("line 4", "decimal mark");
    }

    @ParameterizedTest
    @ValueSource(strings = {"8;3;9;n.a.", ";3;9;1", "8;;;", "8;3", "soon;3;9;1", "8;-1;9;1"})
    void oneBadRowIsCountedAndTheOthersAreRead(String row) throws IOException {
        Path file = text("p.csv", "tick;vehicle;edge;offset_m\n" + row + "\n8;1;9;1,5\n8;2;9;2,5\n");
        try (Positions positions = Positions.open(file, ROAD)) {
            assertThat(positions.read(8).offsetsDm()).endsWith(15, 25);
            assertThat(positions.whyInvalid()).contains("1 of 3 rows", "line 2");
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "1800000000.75",
                "1800000000.000",
                "1.80000000025e9",
                "2027-01-15T08:00:00.750+0000",
                "2027-01-15 09:00:00+01",
                "2027-01-15T03:00-05:00",
                "2027-01-15 08:00:00 UTC",
                "2027-01-15 08:00:00 +0000",
                "20270115T080000Z",
                "2027-01-15t08:00:00z",
                "2027-01-15T09:00:00+01:00[Europe/Paris]"
            })
    void aTimeIsInTheTickThatHoldsIt(String time) throws IOException {
        try (Positions positions =
                Positions.open(text("p.csv", "tick,vehicle,edge,offset_m\n" + time + ",1,9,1"), ROAD)) {
            assertThat(positions.ticks()).containsExactly(1_800_000_000);
        }
    }

    @Test
    void theTimelineVisitsOnlyTicksWithPositionsOrQueries() throws IOException {
        List<Query> queries = QueriesFile.read(text(
                "q.csv",
                "query,rider,k,from_tick,until_tick\n1,1,1,4,6\n2,1,1,5,5\n3,1,1,7,7\n4,1,1,9000000000,9000000000\n"));
        Timeline timeline = new Timeline(new long[] {0, 5, 20}, queries);
        assertThat(LongStream.iterate(timeline.first(), tick -> tick != Timeline.END, timeline::after))
                .containsExactly(0L, 4L, 5L, 6L, 7L, 20L, 9_000_000_000L);
        assertThat(timeline.size()).isEqualTo(7);
        assertThat(timeline.stretchFrom(4)).hasValue(7);
    }

    @Test
    void theCheckFindsWrongMissingRepeatedAndSurplusLines() throws IOException {
        String first = line(0, 10);
        String second = line(1, 10);
        assertThat(faultsIn(first + second)).isEmpty();
        assertThat(faultsIn(first + line(1, 11))).singleElement().asString().contains("but the oracle has");
        assertThat(faultsIn(first + second.replace("}]", ",\"silent_ticks\":9}]")))
                .hasSize(1);
        assertThat(faultsIn(first)).singleElement().asString().contains("missing");
        assertThat(faultsIn(first + second + second)).singleElement().asString().contains("tick 1 after tick 1");
        assertThat(faultsIn(first + second + line(2, 10)))
                .singleElement()
                .asString()
                .contains("no query asked");
    }

    private static String line(int tick, int metres) {
        return "{'query':7,'tick':%d,'status':'exact','rider_silent_ticks':%d,'matches':[{'vehicle':2,'score_m':%d}]}\n"
                .formatted(tick, tick, metres)
                .replace('\'', '"');
    }

    private List<String> faultsIn(String results) throws IOException {
        Faults faults = new Faults();
        List<Query> queries = QueriesFile.read(text("q.csv", "query,rider,k,from_tick,until_tick\n7,1,3,0,1\n"));
        try (Positions positions =
                Positions.open(text("p.csv", "tick,vehicle,edge,offset_m\n0,1,9,0\n0,2,9,5\n"), ROAD)) {
            ResultsCheck.run(ROAD, 2, positions, queries, text("results.jsonl", results), faults);
        }
        return faults.examples();
    }
}
