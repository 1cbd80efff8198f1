package io.tailwatch.tools.recording;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tailwatch.model.Names;
import io.tailwatch.model.PositionBatch;
import io.tailwatch.model.Query;
import io.tailwatch.model.QueryNames;
import io.tailwatch.roads.RoadGraph;
import io.tailwatch.testkit.Clashes;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class NamedRecordingTest {
    /** One straight road of 100 m, with the id 9. */
    private static final RoadGraph ROAD = new RoadGraph(
            new RoadGraph.Nodes(new long[] {1, 2}, new double[] {0, 0}, new double[] {0, 0.0009}),
            new RoadGraph.Edges(new int[] {9}, new int[] {0}, new int[] {1}, new int[] {1000}));

    private static final String QUERIES = "query;rider;k;from_tick;until_tick;exclude\n";

    @TempDir
    Path folder;

    private Positions positionsOf(String... vehicles) throws IOException {
        String rows = "vehicle;tick;edge;offset_m\n" + String.join(";8;9;1\n", vehicles) + ";8;9;1\n";
        return Positions.open(Files.writeString(folder.resolve("p.csv"), rows), ROAD);
    }

    private List<Query> queriesOf(String rows) throws IOException {
        return QueriesFile.read(Files.writeString(folder.resolve("q.csv"), QUERIES + rows));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            5.0                  | 5
            5,0                  | 5
            1e+05                | 100000
            007                  | 007
            +4915112345678       | +4915112345678
            3E1234               | 3E1234
            89014103211118510720 | 89014103211118510720
            B\u00e4r.7,a         | B\u00e4r.7,a
            """)
    void aCellIsTheSameIdInEveryColumn(String cell, String id) throws IOException {
        try (Positions positions = positionsOf(cell)) {
            assertThat(positions.read(8).vehicles()).containsExactly(Names.number(id));
            assertThat(positions.read(8).name(0)).isEqualTo(Names.nameOf(id));
        }
        Query query = queriesOf(cell + ";" + cell + ";1;8;8;4 " + cell.replace("5,0", "5"))
                .getFirst();

        assertThat(List.of(query.id(), query.rider(), query.exclude().getLast()))
                .containsOnly(Names.number(id));
        assertThat(query.names())
                .isEqualTo(Names.nameOf(id) == null ? QueryNames.NONE : new QueryNames(id, id, List.of(id)));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"1.23457E+18", "1,23457E+18", "1.234", "1.234.567", "1\u00A0234", "12'345", "-1", "5.5", "NULL"})
    void aNumberThatIsNoIdNeverBecomesAName(String cell) throws IOException {
        try (Positions positions = positionsOf(cell, "cab")) {
            assertThat(positions.inNoTick()).isEqualTo(1);
        }
        assertThatThrownBy(() -> queriesOf("1;" + cell + ";1;8;8;")).hasMessageContaining("line 2: rider");
    }

    @Test
    void theNameColumnTakesAnyTextButIsALabelBesideASmallNumber() throws IOException {
        Path file = Files.writeString(
                folder.resolve("p.csv"), "tick,vehicle,vehicle_name,edge,offset_m\n8,,5.5,9,1\n8,5,Truck,9,1\n");
        try (Positions positions = Positions.open(file, ROAD)) {
            assertThat(positions.read(8).vehicles()).containsExactly(Names.number("5.5"), 5);
            assertThat(positions.read(8).names()).containsExactly("5.5", null);
        }
    }

    @Test
    void twoNamesWithOneNumberAreNeverMerged() throws IOException {
        Clashes.Pair pair = Clashes.ONE;
        try (Positions positions = positionsOf(pair.first(), pair.second(), Long.toString(pair.number()))) {
            assertThat(positions.read(8).names()).containsExactly(pair.first(), pair.first());
            assertThat(positions.whyInvalid()).contains("line 3", pair.second(), "same number");
            for (String row : List.of("1;%s;1;8;8;", "1;5;1;8;8;%s")) {
                assertThatThrownBy(() -> NamesCheck.require(queriesOf(row.formatted(pair.second())), positions))
                        .hasMessageContaining("same number");
            }
        }
        assertThatThrownBy(() -> queriesOf(pair.first() + ";1;1;8;8;\n" + pair.second() + ";1;1;8;8;"))
                .hasMessageContainingAll("line 3", "same number");
    }

    @Test
    void namesInAnotherEncodingAreNotMerged() throws IOException {
        Path file = Files.writeString(
                folder.resolve("p.csv"), "tick,vehicle,edge,offset_m\n8,B\u00e4r,9,1\n9,B\u00f6r,9,1\n", ISO_8859_1);

        assertThatThrownBy(() -> Positions.open(file, ROAD)).hasMessageContainingAll("line 2", "UTF-8");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '/', textBlock = """
            4 AB 123      / write its number
            [9, 12]       / only spaces
            cab,van       / only spaces
            auth0|1 AB NA /
            """)
    void anExcludedVehicleIsNotLostToTheFormOfItsList(String exclude, String cause) throws IOException {
        try (Positions positions = positionsOf("AB 123", "auth0|1", "cab")) {
            List<Query> queries = queriesOf("1;5;1;8;8;" + exclude);
            if (cause == null) {
                NamesCheck.require(queries, positions);
            } else {
                assertThatThrownBy(() -> NamesCheck.require(queries, positions)).hasMessageContaining(cause);
            }
        }
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "accuracy | 7,5 | 2000,5",
                "Horizontal Accuracy | NA | -1",
                "valid | TRUE | FALSE",
                "gps_valid | 1 | 0"
            })
    void aRowThatDisownsItsFixClaimsNothing(String column, String good, String bad) throws IOException {
        String rows = "tick;vehicle;edge;offset_m;%s\n8;cab;9;1;%s\n8;cab;9;2;%s\n".formatted(column, bad, good);
        try (Positions positions = Positions.open(Files.writeString(folder.resolve("p.csv"), rows), ROAD)) {
            PositionBatch batch = positions.read(8);

            assertThat(batch.offsetsDm()).containsExactly(-1, 20);
            assertThat(positions.whyInvalid()).contains("1 of 2 rows", "line 2: its own");
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '/', textBlock = """
            ann / 12.0            / 12 has no position        / "12.0" nearly
            ann / NA 123          / 123 has no position       / "NA 123" nearly
            ann / MU\u0308-TX-12 / has no position           / "M\u00dc-TX-12" nearly
            ann / M\u00dc-TX-21x / has no position           / changes nothing
            ann / cab-91          / "cab-91" has no position  / "cab-9" nearly
            ann / 005             / "005" has no position     / Vehicle 5 nearly
            Ann / 5               / rider "Ann" has no        / "ann" nearly
            ann / NA 7            / "NA 7" would mean another / write its number
            ann / 5\u00a0cab-9\u00a0 /                     /
            """)
    void anIdThatMatchesNoVehicleIsQuestioned(String rider, String exclude, String cause, String hint)
            throws IOException {
        String rows = Stream.of("ann", "5", "7", "NA 7", "12.0", "NA 123", "M\u00dc-TX-12", "cab-9")
                .collect(Collectors.joining(";8;9;1\n", "vehicle_name;tick;edge;offset_m\n", ";8;9;1\n"));
        try (Positions positions = Positions.open(Files.writeString(folder.resolve("p.csv"), rows), ROAD)) {
            List<String> warnings =
                    NamesCheck.warnings(queriesOf("1;%s;1;8;8;%s".formatted(rider, exclude)), positions);

            assertThat(warnings)
                    .hasSize(cause == null ? 0 : 1)
                    .allSatisfy(line -> assertThat(line).contains(cause, hint));
        }
    }
}
