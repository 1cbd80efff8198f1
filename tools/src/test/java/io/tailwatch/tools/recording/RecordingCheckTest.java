package io.tailwatch.tools.recording;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tailwatch.model.BadInputException;
import io.tailwatch.model.PositionBatch;
import io.tailwatch.model.Query;
import io.tailwatch.model.wire.PositionBatchCodec;
import io.tailwatch.roads.RoadGraph;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDateTime;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Set;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RecordingCheckTest {
    private static final RoadGraph ROAD = new RoadGraph(
            new RoadGraph.Nodes(new long[] {1, 2}, new double[] {40, 40}, new double[] {3, 3.001}),
            new RoadGraph.Edges(new int[] {9}, new int[] {0}, new int[] {1}, new int[] {852}));

    private final Path folder;

    RecordingCheckTest(@TempDir Path folder) {
        this.folder = folder;
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            1800000000000 | 1000    | 1800000000000 | 1800000009000 | under 0.1 m a tick
            1800000000000 | 100     | 1800000000000 | 1800000000900 | under 0.1 m a tick
            0             | 5000    | 0             | 45000         | under 0.1 m a tick
            1800000000    | 1       | 1800000000000 | 1800000009000 | query 7's ticks
            1800000000    | 1       | 1800000000    | 1800000009000 | query 7's ticks
            """)
    void ticksInMillisecondsAreRefused(long first, long step, long from, long until, String cause) throws IOException {
        try (Positions positions = reports(first, step, step == 100 ? 20 : 80)) {
            assertThatThrownBy(() -> check(positions, 1, from, until).requireCredible(Set.of()))
                    .isInstanceOf(BadInputException.class)
                    .hasMessageContainingAll("milliseconds", cause, "--accept ticks");
        }
    }

    @ParameterizedTest
    @CsvSource({"0, 1", "1800000000, 300", "1800000000000, 1", "1800000000000, 61", "5, 1000000000"})
    void largeTicksAndLongGapsAreValidAndTheRecordingIsStillWhole(long first, long step) throws IOException {
        try (Positions positions = reports(first, step, 1)) {
            RecordingCheck check = check(positions, 1, first + 59, first + 70);
            check.requireCredible(Set.of());
            check.requireLiveRider();
            assertThat(positions.read(first).vehicles()).containsExactly(1, 2);
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            lat,lon       | 3.0005,40 | 1 | 100 | 1 of them would be on one if lat and lon were swapped
            lat,lon       | 41,3      | 1 | 100 | 1 of 1 rows are over 50 m from every road.
            edge,offset_m | 8,0       | 1 | 100 | another graph
            edge,offset_m | 9,0       | 2 | 100 | no rider, such as 2, is a vehicle
            edge,offset_m | 9,0       | 1 | 160 | the positions run from tick 100 to 100
            edge,offset_m | 9,0       | 1 | 99  | asks for ticks 99 to 99
            """)
    void aRecordingWithNoLiveRiderIsRefusedWithItsCause(
            String columns, String place, long rider, long tick, String cause) throws IOException {
        Path file = Files.writeString(folder.resolve("p.csv"), "tick,vehicle," + columns + "\n100,1," + place);
        try (Positions positions = Positions.open(file, ROAD)) {
            assertThatThrownBy(check(positions, rider, tick, tick)::requireLiveRider)
                    .isInstanceOf(BadInputException.class)
                    .hasMessageContaining(cause);
        }
    }

    private static RecordingCheck check(Positions positions, long rider, long from, long until) throws IOException {
        return new RecordingCheck(
                positions, List.of(new Query(7, rider, 10, Query.DEFAULT_FEED, List.of(), from, until)), ROAD, 60);
    }

    private Positions reports(long first, long step, int stepDm) throws IOException {
        Path file = folder.resolve("positions.bin");
        try (OutputStream out = Files.newOutputStream(file)) {
            for (int i = 0; i < 10; i++) {
                out.write(PositionBatchCodec.encode(new PositionBatch(
                        first + i * step, new long[] {1, 2}, new int[] {9, 9}, new int[] {i * stepDm, 50})));
            }
        }
        return Positions.open(file, ROAD);
    }

    @ParameterizedTest
    @CsvSource({"0, 100", "0, 20", "1800000000000, 50"})
    void millisecondsAreRefusedHoweverOftenVehiclesReport(long first, long step) throws IOException {
        assertRefused(rows(3000 / step, i -> (first + i * step) + ",1,9," + i * step / 100.0), "milliseconds");
    }

    @ParameterizedTest
    @ValueSource(strings = {"yyyyMMddHHmmss", "yyMMddHHmmss", "HHmmss"})
    void theDigitsOfAClockAreRefused(String pattern) throws IOException {
        var digits = DateTimeFormatter.ofPattern(pattern);
        LocalDateTime start = LocalDateTime.of(2027, 3, 9, 14, 59, 50);
        assertRefused(rows(20, i -> digits.format(start.plusSeconds(i)) + ",1,9," + 4 * i), "digits of a clock");
    }

    @ParameterizedTest
    @ValueSource(doubles = {85.2, 1000})
    void offsetsAsSharesOfAnEdgeOrKilometresAreRefused(double metres) throws IOException {
        assertRefused(rows(12, i -> i + ",1,9," + 7 * i / metres), "offset");
    }

    @Test
    void parkedVehiclesThatSeldomReportAreValid() throws IOException {
        String parked = rows(400, i -> (1_800_000_000 + i / 20 * 600) + "," + (10 + i % 20) + ",9," + (40 + i % 7));
        String walking = rows(20, i -> (1_800_012_000 + i) + ",1,9," + i);
        try (Positions positions = csv(parked + walking)) {
            check(positions, 1, 1_800_012_010, 1_800_012_010).requireCredible(Set.of());
            assertThat(positions.count()).isEqualTo(420);
        }
    }

    private void assertRefused(String rows, String cause) throws IOException {
        try (Positions positions = csv(rows)) {
            long last = positions.ticks()[positions.ticks().length - 1];
            assertThatThrownBy(() -> check(positions, 1, last, last).requireCredible(Set.of()))
                    .isInstanceOf(BadInputException.class)
                    .hasMessageContainingAll(cause, "--accept");
        }
    }

    private static String rows(long count, LongFunction<String> row) {
        return LongStream.range(0, count).mapToObj(row).collect(Collectors.joining("\n", "", "\n"));
    }

    private Positions csv(String rows) throws IOException {
        return Positions.open(Files.writeString(folder.resolve("p.csv"), "tick,vehicle,edge,offset_m\n" + rows), ROAD);
    }
}
