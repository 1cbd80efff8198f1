package io.tailwatch.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tailwatch.client.TailwatchClient;
import io.tailwatch.model.Measure;
import io.tailwatch.model.wire.Json;
import io.tailwatch.server.Server;
import io.tailwatch.server.ServerOptions;
import io.tailwatch.tools.ClusterFolder;
import io.tailwatch.tools.ClusterSettings;
import io.tailwatch.tools.LocalCluster;
import io.tailwatch.tools.PlannedLoad;
import io.tailwatch.tools.Ports;
import io.tailwatch.tools.recording.QueriesFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The commands, against real server processes. */
@Timeout(300)
class EndToEndTest {
    @TempDir
    static Path folder;

    @BeforeAll
    static void generateCity() {
        Run.succeeding(folder, "graph generate --intersections 1000 --seed 3 --out @/g");
    }

    @Test
    void replayEqualsTheOracleOnEveryLine() throws IOException {
        Run.succeeding(
                folder, "record --graph @/g --scenario dirty --vehicles 400 --queries 20 --ticks 70 --out @/day");
        String recording = " --graph @/g --window 12 --positions @/day/positions.bin --queries @/day/queries.csv";

        Run.succeeding(
                folder, "replay" + recording + " --servers 3 --out @/day/results.jsonl --report @/day/report.json");

        assertThat(Run.succeeding(folder, "check" + recording + " --results @/day/results.jsonl"))
                .contains("1,400 results", "no fault");
        JsonNode ticks =
                Json.MAPPER.readTree(folder.resolve("day/report.json").toFile()).path("ticks");
        assertThat(ticks.valueStream().map(tick -> tick.path("tick").asInt()))
                .containsExactlyElementsOf(IntStream.range(0, 70).boxed().toList());
        assertThat(ticks).allSatisfy(tick -> {
            assertThat(tick.path("lookups").asLong()).isPositive();
            assertThat(tick.path("match_cpu_ms")).hasSize(3);
        });
    }

    @Test
    void replayAndCheckTakeTrailQueries() throws IOException {
        Run.succeeding(
                folder, "record --graph @/g --scenario dirty --vehicles 400 --queries 20 --ticks 70 --out @/trail");
        Path queries = folder.resolve("trail/queries.csv");
        QueriesFile.write(
                QueriesFile.read(queries).stream()
                        .map(query -> query.id() % 4 == 0 ? query : query.by(Measure.TRAIL))
                        .toList(),
                queries);
        String recording = " --graph @/g --window 12 --positions @/trail/positions.bin --queries @/trail/queries.csv";

        Run.succeeding(folder, "replay" + recording + " --servers 3 --out @/trail/results.jsonl");

        assertThat(folder.resolve("trail/results.jsonl")).content().contains("\"lag_ticks\":");
        assertThat(Run.succeeding(folder, "check" + recording + " --results @/trail/results.jsonl"))
                .contains("1,400 results", "no fault");
    }

    @Test
    void replayTakesMoreRecordsOfOneVehicleAndTickThanARequestHolds() throws IOException {
        Files.writeString(
                folder.resolve("stuck.csv"), "tick,vehicle,edge,offset_m\n5,1,0,0\n" + "5,1,0,1\n".repeat(70_000));
        Files.writeString(folder.resolve("stuck-queries.csv"), "query,rider,k,from_tick,until_tick\n1,1,5,5,5\n");

        assertThat(Run.succeeding(
                        folder,
                        "replay --graph @/g --positions @/stuck.csv --queries @/stuck-queries.csv --accept ticks,offsets"
                                + " --servers 1 --shards 1 --out @/stuck.jsonl"))
                .contains("70000 conflict");
    }

    @Test
    void replayKeepsTheEarlierRecordAndCrossesHugeGaps() throws IOException {
        Files.writeString(folder.resolve("gaps.csv"), """
                tick,vehicle,edge,offset_m
                9000000001,1,0,0
                5,1,0,0
                5,2,0,99999
                5,2,0,1
                5,2,0,2
                5,2,0,1
                9000000000,2,0,3
                """);
        Files.writeString(folder.resolve("gap-queries.csv"), """
                query,rider,k,from_tick,until_tick
                1,1,5,0,12
                2,1,5,70000,70001
                3,1,5,8999999999,9000000007
                """);
        String recording = " --graph @/g --window 4 --positions @/gaps.csv --queries @/gap-queries.csv";

        assertThat(Run.succeeding(folder, "replay" + recording + " --servers 1 --shards 2 --out @/gaps.jsonl"))
                .contains("Accepted 5 positions; refused: 1 invalid, 1 conflict");

        assertThat(Files.readAllLines(folder.resolve("gaps.jsonl")).get(5))
                .contains("\"tick\":5", "{\"vehicle\":2,\"score_m\":4.0,\"silent_ticks\":0}");
        assertThat(Run.succeeding(folder, "check" + recording + " --results @/gaps.jsonl"))
                .contains("24 results", "no fault");
    }

    @Test
    void replayStartsAndEndsQueriesInsideAStrideOfTicks() throws IOException {
        Run.succeeding(folder, "record --graph @/g --vehicles 60 --queries 1 --ticks 210 --out @/long");
        String rider =
                Files.readAllLines(folder.resolve("long/queries.csv")).get(1).split(",", -1)[1];
        Files.writeString(folder.resolve("long/queries.csv"), """
                query,rider,k,from_tick,until_tick
                1,R,3,2,4
                2,R,3,6,6
                3,R,3,8,30
                4,R,2,11,13
                5,R,4,31,33
                6,R,3,125,215
                """.replace("R", rider));
        String recording = " --graph @/g --window 5 --positions @/long/positions.bin --queries @/long/queries.csv";

        Run.succeeding(folder, "replay" + recording + " --servers 2 --out @/long/results.jsonl --report @/long/report");

        assertThat(Run.succeeding(folder, "check" + recording + " --results @/long/results.jsonl"))
                .contains("124 results", "no fault");
        assertThat(Json.MAPPER.readTree(folder.resolve("long/report").toFile()).path("ticks"))
                .hasSize(216)
                .filteredOn(tick -> tick.path("tick").asInt() >= 125)
                .allSatisfy(tick ->
                        assertThat(tick.path("match_cpu_ms").valueStream()).allMatch(millis -> millis.asDouble() > 0));
    }

    @Test
    void aLocalClusterHasFinishedATickWhenItIsListed() throws IOException, InterruptedException {
        try (LocalCluster cluster =
                        LocalCluster.startTemporary(folder.resolve("g"), ClusterSettings.of(1), 1, PlannedLoad.HEAVY);
                TailwatchClient client = new TailwatchClient(cluster.clientOptions())) {
            assertThat(client.status().path("ticks")).isNotEmpty();
        }
    }

    @Test
    void demoShowsThePlantedFollower() {
        assertThat(Run.succeeding(folder, "demo --seconds 6 --port " + Ports.freeRun(3, 0, 0)))
                .contains("/?query=", "<- the planted follower")
                .containsPattern("(?m)^ +1 +\\d+ .* s behind");
    }

    @Test
    void positionsThatComeJustBeforeTheCloseCount() {
        String report = Run.succeeding(
                folder,
                "bench --graph @/g --servers 3 --shards 3 --window 6 --vehicles 600 --queries 100 --batch 4"
                        + " --mobile-delay --warmup 2 --ticks 6 --samples 400");

        assertThat(report).contains(" 400 against the oracle: no fault");
    }

    @Test
    void addServerReplacesTheKeysOfAnInterruptedAttempt() throws IOException {
        int port = Ports.freeRun(6, 0, 0);
        Run.succeeding(folder, "init --hosts 127.0.0.1:%d,127.0.0.1:%d --out @/grown".formatted(port, port + 4));
        ClusterFolder grown = new ClusterFolder(folder.resolve("grown"));
        Path key = Files.writeString(grown.path().resolve("server-2.key"), "cut off");
        Path cert = Files.writeString(grown.path().resolve("server-2.pem"), "");
        try (var _ = Server.start(new ServerOptions(
                        grown.configFile(), 0, folder.resolve("g"), folder.resolve("grown-0"), 1, null));
                var _ = Server.start(new ServerOptions(
                        grown.configFile(), 1, folder.resolve("g"), folder.resolve("grown-1"), 1, null))) {
            assertThat(Run.succeeding(folder, "add-server --cluster @/grown --host 127.0.0.1:" + (port + 2)))
                    .contains("Added server 2");
        }
        assertThat(grown.members()).hasSize(3);
        assertThat(key).content().contains("END PRIVATE KEY");
        assertThat(cert).content().contains("END CERTIFICATE");
    }

    @Test
    void benchChecksAClusterWithTlsAndTokens() throws IOException, InterruptedException {
        Run.succeeding(
                folder, "init --hosts 127.0.0.1:" + Ports.freeRun(3, 0, 0) + " --shards 2 --window 2 --out @/secure");
        ClusterFolder secure = new ClusterFolder(folder.resolve("secure"));
        try (var _ = Server.start(new ServerOptions(
                        secure.configFile(), 0, folder.resolve("g"), folder.resolve("data"), 1, null));
                TailwatchClient client = new TailwatchClient(Credentials.clientOptions(secure))) {
            while (!client.isReady(client.servers().getFirst())) {
                Thread.sleep(50);
            }
            String report = Run.succeeding(
                    folder,
                    "bench --graph @/g --cluster @/secure --vehicles 300 --queries 20 --streams 2 --churn 2 --json --warmup 2 --ticks 3");

            assertThat(report).contains("no fault").doesNotContain(", 0 against the oracle");
            assertThat(Run.succeeding(folder, "status --cluster @/secure")).contains("https://127.0.0.1");
            assertThat(Run.of(folder, "status --url " + client.servers().getFirst())
                            .err())
                    .contains("certificate is not trusted");
            assertThat(Run.of(folder, "status --cluster @/secure --token wrong").err())
                    .contains("401");
        }
    }
}
