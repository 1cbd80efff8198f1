package io.tailwatch.tools.recording;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tailwatch.model.PositionBatch;
import io.tailwatch.model.Query;
import io.tailwatch.model.wire.PositionBatchCodec;
import io.tailwatch.roads.GraphBuilder;
import io.tailwatch.roads.RoadGraph;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MisreadRecordingTest {
    private static final long START = 1_800_000_011;
    private static final int CROSS_STREET = 99;

    /** Twenty edges of 150 m run east, and the odd ones are drawn backwards. A cross street goes north at the start. */
    private static final RoadGraph AVENUE = avenue();

    private final Path folder;

    MisreadRecordingTest(@TempDir Path folder) {
        this.folder = folder;
    }

    private static RoadGraph avenue() {
        GraphBuilder roads = new GraphBuilder();
        IntStream.rangeClosed(0, 20).forEach(node -> roads.addNode(node, 0, node * 0.001349));
        IntStream.range(0, 20).forEach(edge -> roads.addEdge(edge, edge + edge % 2, edge + 1 - edge % 2, 1500));
        roads.addEdge(CROSS_STREET, 0, roads.addNode(21, 0.001349, 0), 1500);
        return roads.build();
    }

    private static String place(int second) {
        int edge = second * 12 / 150;
        return edge + "," + (edge % 2 == 0 ? second * 12 % 150 : 150 - second * 12 % 150);
    }

    private Path drive(IntFunction<Object> tick, IntFunction<String> place) throws IOException {
        return Files.writeString(
                folder.resolve("drive.csv"),
                IntStream.range(0, 240)
                        .mapToObj(i -> tick.apply(i) + ",1," + place.apply(i))
                        .collect(Collectors.joining("\n", "tick,vehicle,edge,offset_m\n", "\n")));
    }

    private static void check(Path file, long tick) throws IOException {
        try (Positions positions = Positions.open(file, AVENUE)) {
            var query = new Query(7, 1, 10, Query.DEFAULT_FEED, List.of(), tick, tick);
            new RecordingCheck(positions, List.of(query), AVENUE, 10).requireCredible(Set.of());
            assertThat(positions.count()).isPositive();
        }
    }

    private static void assertRefused(Path file, long tick, String cause) {
        assertThatThrownBy(() -> check(file, tick)).hasMessageContaining(cause);
    }

    @Test
    void offsetsFromTheWrongEndAreRefused() throws IOException {
        check(drive(i -> START + i, MisreadRecordingTest::place), START);
        assertRefused(
                drive(i -> START + i, i -> i * 12 / 150 + "," + i * 12 % 150), START, "where the vehicle entered");
        assertRefused(
                drive(i -> START + i, i -> i * 12 / 150 + "," + (150 - Integer.parseInt(place(i).split(",", 2)[1]))),
                START,
                "the edge's to end");
    }

    @Test
    void offsetsInDegreesAreRefused() throws IOException {
        assertRefused(drive(i -> START + i, i -> "0," + i / 200_000.0), START, "degrees");
    }

    @Test
    void roundedTimesAreRefusedButTenReportsASecondAreNot() throws IOException {
        assertRefused(drive(i -> (long) (float) (START + i), MisreadRecordingTest::place), START, "32-bit float");
        assertRefused(drive(i -> (START + i) / 60 * 60, MisreadRecordingTest::place), START, "whole minutes");
        check(drive(i -> START + i / 10, MisreadRecordingTest::place), START);
    }

    @Test
    void anExportThatLacksTicksIsRefusedOnlyForQueriesThatNeedThem() throws IOException {
        Path joined = ticks(true);
        check(joined, 19);
        check(joined, 30 + 18);
        assertRefused(joined, 20, "ticks 20 to 29 are missing");
        assertRefused(joined, 30 + 17, "ticks 20 to 29 are missing");
        assertRefused(joined, 59, "ticks 59 to 59 are missing or cut off");
        check(ticks(false), 25);
    }

    @ParameterizedTest
    @CsvSource({"100, 100, ticks 82 to 99", "83, 130, ticks 82 to 82", "70, 99, ticks 100 to 100", "82, 100, ''"})
    void anExportMustReachBothEndsOfWhatAQueryNeeds(int first, int last, String missing) throws IOException {
        Path file = folder.resolve("positions.bin");
        try (OutputStream out = Files.newOutputStream(file)) {
            for (int tick = first; tick <= last; tick++) {
                out.write(PositionBatchCodec.encode(
                        new PositionBatch(tick, new long[] {1}, new int[] {0}, new int[] {500})));
                out.write(PositionBatchCodec.encode(new PositionBatch.Builder(tick).build()));
            }
        }
        if (missing.isEmpty()) {
            check(file, 100);
        } else {
            assertThatThrownBy(() -> check(file, 100)).hasMessageContainingAll(missing, "from=82&until=100");
        }
    }

    /** Lines are parted by slashes. */
    private Path file(String lines) throws IOException {
        return Files.writeString(folder.resolve("p.csv"), lines.replace('/', '\n'));
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "tick,vehicle,edge,offset_m/1.250,1,0,50 | 500",
                "tick;vehicle;edge;offset_m/1,250;1;0;50/0,250;2;0;50 | 500",
                "tick;vehicle;edge;offset_m/1;1;0;50,000 | 500",
                "tick,vehicle,edge,offset_m,lat,lon/1,1,NA,NA,0,0.00045 | 500",
                "tick,vehicle,edge,offset_m,speed/1,1,0,50,9,/1,2,0,50,9, | 500",
                "tick,vehicle,edge,offset_m/1,1,0,50,/1,2,0,50 | 500"
            })
    void areReadRightly(String lines, int offsetDm) throws IOException {
        check(file(lines), 1);
        try (Positions positions = Positions.open(file(lines), AVENUE)) {
            assertThat(positions.read(1).offsetsDm()).startsWith(offsetDm);
        }
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "tick;vehicle;edge;offset_m/999;1;0;50/1.250;1;0;50 | thousands separator",
                "tick,vehicle,edge,offset_m,note/1,1,1,0,50,x/2,1,2,0,50,/3,2,1,0,50, | a row name",
                "tick,vehicle,edge,offset_m,lat,lon/1,1,1,0,50,,/2,1,2,0,50,, | a row name",
                "tick,vehicle,edge,offset_m/1,1,0,50/vehicle,tick,edge,offset_m/2,1,0,50 | line 3: a second header",
                "tick,vehicle,edge,offset_m,note/1,1,0,1,200,/1,2,0,50, | line 2: more fields",
                "tick\tvehicle\tedge\toffset_m\tnote/1\t1\t0\t5\t\"/2\t1\t0\t5\t/3\t1\t0\t5\t\" | line 2: a quote",
                "tick,vehicle,edge,offset_m/2027-02-31T00:00:59Z,1,0,50 | 2027-02-31"
            })
    void areRefusedWithTheirCause(String lines, String cause) throws IOException {
        assertRefused(file(lines), 1, cause);
    }

    @Test
    void anOffsetThatFitsItsEdgeAsThousandsIsInDoubt() throws IOException {
        GraphBuilder bridge = new GraphBuilder();
        bridge.addEdge(0, bridge.addNode(0, 0, 0), bridge.addNode(1, 0, 0.012), 13_000);
        try (Positions positions =
                Positions.open(file("tick;vehicle;edge;offset_m/1;1;0;1.200/1;2;0;900"), bridge.build())) {
            assertThat(positions.sign(RecordingCheck.Doubt.OFFSETS).orElseThrow())
                    .contains("line 2", "thousands");
        }
    }

    @Test
    void gzipUnderAPlainNameIsNamed() throws IOException {
        try (OutputStream out = new GZIPOutputStream(Files.newOutputStream(folder.resolve("p.csv")))) {
            out.write('t');
        }
        assertRefused(folder.resolve("p.csv"), 1, "it is gzipped");
    }

    /** A car goes east along the avenue, so far north of it. */
    private Path eastwards(double lat, String bearing) throws IOException {
        return file(IntStream.range(0, 30)
                .mapToObj(i -> "%d,1,%s,%s,%s".formatted(i, lat, 0.001 + i * 0.0001, bearing))
                .collect(Collectors.joining("/", "tick,vehicle,lat,lon,bearing/", "")));
    }

    @Test
    void bearingsAndPlacesMustFitTheTravel() throws IOException {
        check(eastwards(0.0001, "92"), 29);
        check(eastwards(0, "-1"), 29);
        assertRefused(eastwards(0, "1.571"), 29, "radians");
        assertRefused(eastwards(0, "-90"), 29, "do not point the way");
        assertRefused(eastwards(0.0003, "90"), 29, "shifted against the graph");
    }

    private Path ticks(boolean marked) throws IOException {
        Path file = folder.resolve("positions.bin");
        try (OutputStream out = Files.newOutputStream(file)) {
            for (int tick = 0; tick < 60; tick += tick == 19 ? 11 : 1) {
                out.write(PositionBatchCodec.encode(
                        new PositionBatch(tick, new long[] {1}, new int[] {0}, new int[] {500})));
                if (marked && tick < 59) {
                    out.write(PositionBatchCodec.encode(new PositionBatch.Builder(tick).build()));
                }
            }
        }
        return file;
    }

    /** The car waits on the avenue, 6 m from the cross street. */
    @ParameterizedTest
    @CsvSource({"NEAREST, 0, 0", "NEAREST, 9, 99", "NEAREST, '', 99", "TRACKS, '', 0"})
    void aBearingOfZeroAtRestMeansNone(Snapping snapping, String speed, int edge) throws IOException {
        Path file = Files.writeString(
                folder.resolve("wait.csv"),
                "tick,vehicle,lat,lon,speed,bearing\n1,1,0,0.000054,%s,0\n2,1,0,0.000054,%s,0\n"
                        .formatted(speed, speed));
        try (Positions positions = Positions.open(file, AVENUE, snapping)) {
            assertThat(positions.read(1).edgeIds()).containsExactly(edge);
        }
    }

    @ParameterizedTest
    @CsvSource({
        "Heading, 0, 99",
        "cog, 0, 99",
        "altitude, 0, 0",
        "'edge,offset_m', '0,0.0', 0",
        "'edge,offset_m', '0,90', -1"
    })
    void aBearingCountsUnderAnyNameAndTwoPlacesMustAgree(String columns, String values, int edge) throws IOException {
        Path file = Files.writeString(
                folder.resolve("forms.csv"),
                "tick,vehicle,lat,lon,%s\n1,1,0,0.000054,%s\n2,1,0,0.000054,%s\n"
                        .formatted(columns, values, values.replace("90", "0")));
        try (Positions positions = Positions.open(file, AVENUE, Snapping.NEAREST)) {
            assertThat(positions.read(1).edgeIds()).containsExactly(edge);
        }
    }
}
