package io.tailwatch.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.roads.GraphFolder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OutputsTest {
    private static final String RECORDING = "--graph @/g --positions @/day/positions.bin --queries @/day/queries.csv";
    private static final String RECORD = "record --graph @/g --vehicles 20 --queries 1 --out @/day --ticks ";

    @TempDir
    Path folder;

    @BeforeEach
    void makeInputs() throws IOException {
        Run.succeeding(folder, "graph generate --intersections 100 --out @/g");
        Run.succeeding(folder, RECORD + 3);
        Files.writeString(folder.resolve("good"), "results");
        Files.writeString(folder.resolve("other.osm"), """
                <osm><node id='1' lat='10' lon='20'/><node id='2' lat='10.004' lon='20'/>
                <way id='1'><nd ref='1'/><nd ref='2'/><tag k='highway' v='road'/></way></osm>""");
    }

    @ParameterizedTest
    @CsvSource({
        "replay " + RECORDING + " --out @/g/edges.csv, one of the inputs",
        "replay " + RECORDING + " --out @/good --report @/day/queries.csv, one of the inputs",
        "replay " + RECORDING + " --out @/new --report @/./new, two outputs",
        "graph generate --intersections 200 --out @/g, --force",
        "graph largest-part @/g --out @/g, is the input",
        "graph import @/other.osm --out @/g, lacks most roads",
        RECORD + "4, --force"
    })
    void nothingIsOverwrittenUnasked(String command, String cause) throws IOException {
        String graph = GraphFolder.fingerprint(folder.resolve("g"));
        byte[] positions = Files.readAllBytes(folder.resolve("day/positions.bin"));

        Run run = Run.of(folder, command);

        assertThat(run.exitCode()).isEqualTo(2);
        assertThat(run.err()).contains(cause);
        assertThat(GraphFolder.fingerprint(folder.resolve("g"))).isEqualTo(graph);
        assertThat(folder.resolve("day/positions.bin")).hasBinaryContent(positions);
        assertThat(folder.resolve("good")).hasContent("results");
    }

    @Test
    void aCommandMayBeRepeatedOrForced() {
        assertThat(Run.of(folder, RECORD + 3).exitCode()).isZero();
        assertThat(Run.of(folder, RECORD + "4 --force").exitCode()).isZero();
        assertThat(folder.resolve("day").toFile().list()).containsOnly("positions.bin", "queries.csv");
    }

    @Test
    void anImportThatKeepsAnotherFoldersIdsReplacesAGraphOnlyIfForced() {
        Run.succeeding(folder, "graph import @/other.osm --out @/earlier");
        String command = "graph import @/other.osm --keep-ids-from @/earlier --out @/g";
        String graph = GraphFolder.fingerprint(folder.resolve("g"));

        assertThat(Run.of(folder, command).err()).contains("--force");
        assertThat(GraphFolder.fingerprint(folder.resolve("g"))).isEqualTo(graph);

        Run.succeeding(folder, command + " --force");
        Run.succeeding(folder, command);
        assertThat(GraphFolder.fingerprint(folder.resolve("g")))
                .isEqualTo(GraphFolder.fingerprint(folder.resolve("earlier")));
    }

    @Test
    void anUnfinishedFileLeavesTheEarlierOne() throws IOException {
        try (OutputFile file = OutputFile.create(folder.resolve("good"))) {
            file.stream().write(new byte[1 << 20]);
        }
        assertThat(folder.resolve("good")).hasContent("results");
        assertThat(folder).isDirectoryNotContaining("glob:**.part");
    }

    @Test
    void checkTakesABlankLineButNotTwoResultsOnOne() throws IOException {
        Files.writeString(folder.resolve("day/queries.csv"), "query,rider,k,from_tick,until_tick\n1,999999,1,0,0\n");
        String line = "{\"query\":1,\"tick\":0,\"status\":\"no_path\",\"rider_silent_ticks\":null,\"matches\":[]}";
        String check = "check " + RECORDING + " --results @/good";

        Files.writeString(folder.resolve("good"), line + "\n\n");
        assertThat(Run.of(folder, check).exitCode()).isZero();
        Files.writeString(folder.resolve("good"), line + line);
        assertThat(Run.of(folder, check).err()).contains("line 1: not a result");
    }
}
