package io.tailwatch.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tailwatch.model.wire.Json;
import io.tailwatch.testkit.Clashes;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NamedReplayTest {
    private static final String RECORDING = " --graph @ --positions @/p.csv --queries @/q.csv --window 4";

    @TempDir
    Path folder;

    @Test
    void namesComeBackInTheResultsAndCheckComparesThem() throws IOException {
        Files.writeString(folder.resolve("nodes.csv"), "id,lat,lon\n1,0,0\n2,0,0.009\n");
        Files.writeString(folder.resolve("edges.csv"), "id,from,to,length_m\n1,1,2,1001\n");
        String tick = """
                T,phone 1,1,500
                T,own-taxi,1,500
                T,"B\u00e4r, ""7\"\"",1,480
                T,007,1,470
                T,7.0,1,460
                T,%s,1,450
                T,%s,1,499
                """.formatted(Clashes.ONE.first(), Clashes.ONE.second());
        Files.writeString(
                folder.resolve("p.csv"),
                IntStream.range(0, 30)
                        .mapToObj(t -> tick.replace("T,", t + ","))
                        .collect(Collectors.joining("", "tick,vehicle,edge,offset_m\n", "")));
        Files.writeString(
                folder.resolve("q.csv"),
                "query,rider,k,from_tick,until_tick,exclude\nride/1,phone 1,10,0,35,own-taxi\n2,7,1,9,9,\n");
        Path results = folder.resolve("r");

        assertThat(Run.succeeding(folder, "replay" + RECORDING + " --servers 1 --out @/r"))
                .contains("30 invalid", "same number");

        JsonNode first = Json.MAPPER.readTree(Files.readAllLines(results).getFirst());
        assertThat(first.path("query_name").asText()).isEqualTo("ride/1");
        assertThat(first.path("rider_name").asText()).isEqualTo("phone 1");
        assertThat(first.path("matches")
                        .valueStream()
                        .map(match -> match.path("vehicle_name").asText("none")))
                .containsExactly("B\u00e4r, \"7\"", "007", "none", Clashes.ONE.first());
        assertThat(Run.succeeding(folder, "check" + RECORDING + " --results @/r"))
                .contains("Compared 37 results");

        Files.writeString(results, Files.readString(results).replace(Clashes.ONE.first(), Clashes.ONE.second()));
        Run check = Run.of(folder, "check" + RECORDING + " --results @/r");
        assertThat(check.exitCode()).isEqualTo(Main.FAILED);
        assertThat(check.out()).contains("got the names");
    }
}
