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
}
