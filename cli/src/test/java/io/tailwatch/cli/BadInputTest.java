package io.tailwatch.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class BadInputTest {
    @TempDir
    static Path folder;

    @BeforeAll
    static void writeInputs() throws IOException {
        Run.succeeding(folder, "graph generate --intersections 1000 --out @/g");
        Run.succeeding(folder, "record --graph @/g --vehicles 10 --queries 1 --ticks 3 --out @");
        Run.succeeding(folder, "init --hosts a,b,c --window 20 --out @/made");
        Files.createDirectories(folder.resolve("part/server-1/raft"));
        Files.createDirectories(folder.resolve("grown/server-3/raft"));
        Files.copy(folder.resolve("made/config.json"), folder.resolve("grown/config.json"));
        Files.createFile(Files.createDirectory(folder.resolve("half")).resolve("ca.pem"));
        byte[] whole = Files.readAllBytes(folder.resolve("positions.bin"));
        Files.write(folder.resolve("cut.bin"), Arrays.copyOf(whole, whole.length - 5));
        Files.writeString(folder.resolve("bad.csv"), "tick,vehicle,edge,offset_m\n0,1.5,1,0\n0,-2,1,0\n");
        Files.writeString(folder.resolve("astray.csv"), "tick,vehicle,edge,offset_m\n0,1,1,0\n0,2,1,99999\nx,3,1,0\n");
        Files.writeString(folder.resolve("swapped.csv"), "tick,vehicle,lat,lon\n0,1,139.7,35.7\n");
        Files.writeString(
                folder.resolve("millis.csv"),
                "tick,vehicle,edge,offset_m\n250,1,1,0\n1250,1,1,5\n2250,1,1,10\n3250,1,1,15\n");
        Files.createDirectory(folder.resolve("piped"));
        Files.copy(folder.resolve("g/nodes.csv"), folder.resolve("piped/nodes.csv"));
        var pipes = new ProcessBuilder("mkfifo", "pipe", "pipe.csv", "pipe.csv.gz", "pipe.osm.pbf", "piped/edges.csv");
        assertThat(pipes.directory(folder.toFile()).start().onExit().join().exitValue())
                .isZero();
        Files.writeString(folder.resolve("stranger.csv"), "query,rider,k,from_tick,until_tick\n1,999999,3,0,1\n");
    }

    private static void assertRefused(String command, String cause) {
        Run run = Run.of(folder, command);
        assertThat(run.err().lines())
                .singleElement()
                .asString()
                .startsWith("tailwatch: ")
                .contains(cause);
        assertThat(run.exitCode()).isEqualTo(Main.BAD_INPUT);
    }

    @ParameterizedTest
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    @ValueSource(
            strings = {
                "replay --graph @/g --positions @/pipe.csv --queries @/queries.csv --out @/r",
                "replay --graph @/g --positions @/pipe.csv.gz --queries @/queries.csv --out @/r",
                "replay --graph @/g --positions @/pipe --queries @/queries.csv --out @/r",
                "replay --graph @/g --positions @/positions.bin --queries @/pipe --out @/r",
                "check --graph @/g --positions @/pipe.csv --queries @/queries.csv --results @/r",
                "graph import @/pipe.osm.pbf --out @/imported",
                "graph index @/piped",
                "graph largest-part @/piped --out @/largest",
                "cluster --graph @/piped --data @/unused",
                "init --hosts a,b,c --restore @/pipe --out @/restored",
                "status --url https://127.0.0.1:1 --ca @/pipe"
            })
    void aPipeIsRefusedBeforeItIsOpened(String command) {
        Run run = Run.of(folder, command);

        assertThat(run.err().lines())
                .last()
                .asString()
                .startsWith("tailwatch: ")
                .contains(" pipe ");
        assertThat(run.exitCode()).isEqualTo(Main.BAD_INPUT);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            replay --graph @/g --positions @/cut.bin --queries @/queries.csv --out @/r | cut off
            replay --graph @/g --positions @/bad.csv --queries @/queries.csv --out @/r | bad.csv, line 2: vehicle
            replay --graph @/none --positions @/cut.bin --queries @/queries.csv --out @/r | none
            replay --graph @/g --positions @/positions.bin --queries @/queries.csv --out @/queries.csv | overwritten
            replay --graph @/g --positions @/swapped.csv --queries @/queries.csv --out @/r | may be swapped
            replay --graph @/g --positions @/millis.csv --queries @/stranger.csv --out @/r | milliseconds
            incident --archive @/a --graph @/g --from 0 --until 1 --out @/i | either --query or --rider
            incident --archive @/a --graph @/g --from 0 --until 1 --out @/i --query 1 --rider 1 | either --query or --rider
            incident --archive @/a --graph @/g --from 0 --until 1 --out @/i --query 1 --k 3 | its own k and measure
            incident --archive @/a --graph @/g --from 0 --until 1 --out @/i --rider 1 --k 101 | --k is 101
            incident --archive @/a --graph @/g --from 0 --until 1 --out @/i --query 1 --exclude 3 | its own exclusions
            incident --archive @/a --graph @/g --from 2026-09-21T22:15 --until 1 --out @/i --rider 1 | a time with a zone
            incident --archive @/a --graph @/g --from 2 --until 1 --out @/i --rider 1 | with from first
            incident --archive @/a --graph @/g --from 0 --until 1 --out @/i --rider 1 --measure near | same_tick or trail
            cluster --graph @/g --data @/c --servers 0 | --servers is 0
            cluster --graph @/g --data @/c --clock sundial | wall or manual
            cluster --graph @/g --data @/made --window 30 | created with --window 20, not 30
            cluster --graph @/g --data @/made | made by init
            cluster --graph @/g | --data
            cluster --graph @/none --data @/part | data of server 1, but no config.json
            cluster --graph @/none --data @/grown | data of server 3, but no server-3.json
            record --graph @/g --out @/r --scenario picnic | rush-hour
            init --hosts a --out @/i --tick-ms 60 | --tick-ms is 60, but must be from 100
            init --hosts a,a --out @/i | share a port
            init --hosts a,http://b --out @/i | not a host
            init --hosts a --out @/made | already holds
            init --hosts a --out @/half | has keys but no config.json
            retire-server --cluster @/made --id 7 | no server 7
            """)
    void badInputIsOneClearLine(String command, String cause) {
        assertRefused(command, cause);
    }

    @Test
    void aReplayWithNoLiveRiderWritesItsResultsAndFails() {
        Run run = Run.of(
                folder,
                "replay --servers 1 --graph @/g --positions @/millis.csv --queries @/stranger.csv --out @/none.jsonl --accept ticks");
        assertThat(run.err()).contains("no query's rider is ever live");
        assertThat(run.exitCode()).isEqualTo(Main.BAD_INPUT);
        assertThat(folder.resolve("none.jsonl")).content().contains("no_path").hasLineCount(2);
    }

    @Test
    void aReplayOfMostlyInvalidRowsFailsUnlessTheUserInsists() throws IOException {
        Files.writeString(folder.resolve("first.csv"), "query,rider,k,from_tick,until_tick\n1,1,3,0,0\n");
        String replay =
                "replay --servers 1 --graph @/g --positions @/astray.csv --queries @/first.csv --out @/few.jsonl";
        Run run = Run.of(folder, replay);
        assertThat(run.err()).contains("2 of the 3 positions are invalid", "line 4");
        assertThat(run.exitCode()).isEqualTo(Main.BAD_INPUT);
        Run.succeeding(folder, replay + " --accept invalid");
    }

    @Test
    void insistingOnAGraphHoldsForItsOwnFolderAlone() throws IOException {
        for (String name : new String[] {"km", "copy"}) {
            Path graph = Files.createDirectory(folder.resolve(name));
            Files.writeString(graph.resolve("nodes.csv"), "id,lat,lon\n1,10,10\n2,10.01,10\n");
            Files.writeString(graph.resolve("edges.csv"), "id,from,to,length_m\n1,1,2,1.112\n");
        }
        assertRefused("graph index @/km", "looks like kilometres");
        Run.succeeding(folder, "graph index @/km --accept lengths");
        Run.succeeding(folder, "graph index @/km");
        assertRefused("graph index @/copy", "looks like kilometres");
    }

    @Test
    void aPortInUseIsNamed() throws IOException {
        try (ServerSocket taken = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            int port = taken.getLocalPort();
            assertRefused("cluster --graph @/g --data @/c --servers 1 --port " + port, "port " + port + " is in use");
        }
    }
}
