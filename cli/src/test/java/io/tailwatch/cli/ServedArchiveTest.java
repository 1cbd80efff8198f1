package io.tailwatch.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tailwatch.client.TailwatchClient;
import io.tailwatch.gateway.http.tokens.Tokens;
import io.tailwatch.gateway.http.tokens.Tokens.Right;
import io.tailwatch.model.Outcome;
import io.tailwatch.model.PositionBatch;
import io.tailwatch.model.Query;
import io.tailwatch.model.wire.Json;
import io.tailwatch.roads.GraphFolder;
import io.tailwatch.roads.RoadGraph;
import io.tailwatch.roads.city.CityGenerator;
import io.tailwatch.server.Server;
import io.tailwatch.server.ServerOptions;
import io.tailwatch.tools.ClusterFolder;
import io.tailwatch.tools.Ports;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** {@code archive --serve} as a process of its own, which follows a server in this JVM. */
@Timeout(240)
class ServedArchiveTest {
    private static final int TICK_MS = 200;
    private static final String RIDER = "télé/1";

    @TempDir
    Path folder;

    private RoadGraph graph;
    private int port;

    @BeforeEach
    void makeGraph() {
        graph = CityGenerator.generate(300, 1);
        GraphFolder.write(graph, folder.resolve("g"));
    }

    @Test
    void givesARidesCaseByItsNameAndClockTimesOverTls() throws Exception {
        int first = Ports.freeRun(3, 0, 0);
        port = first + 2;
        Run.succeeding(
                folder,
                "init --hosts 127.0.0.1:%d --out @/a --tick-ms %d --window 4 --shards 2".formatted(first, TICK_MS));
        var cluster = new ClusterFolder(folder.resolve("a"));
        Process archive = Run.prepare(
                        folder,
                        "archive --cluster @/a --out @/archive --serve 127.0.0.1:" + port
                                + " --graph @/g --tokens @/agents.json --cert @/a/server-0.pem --key @/a/server-0.key")
                .redirectOutput(folder.resolve("log").toFile())
                .start();
        try (Server _ = Server.start(new ServerOptions(
                        cluster.configFile(), 0, folder.resolve("g"), folder.resolve("data"), 1, null));
                var client = new TailwatchClient(Credentials.clientOptions(cluster))) {
            awaitLine(archive, "Archiving from tick");
            long tick =
                    play(client, client.addQuery(Query.of("trip/7", RIDER, 2)).firstTick());
            awaitArchived(archive, tick);
            String time = Instant.ofEpochMilli(tick * TICK_MS + TICK_MS - 1)
                    .atOffset(ZoneOffset.ofHours(2))
                    .toString();
            String times = "&from=" + encoded(time) + "&until=" + encoded(time);

            JsonNode ride = caseOf("query=" + encoded("trip/7") + times);
            assertThat(ride.get("from_tick").asLong()).isEqualTo(tick);
            assertThat(ride.findValuesAsText("vehicle_name")).containsExactly(RIDER, "own-car", "follower");

            JsonNode rider = caseOf("rider=" + encoded(RIDER) + "&exclude=own-car" + times);
            assertThat(rider.findValuesAsText("vehicle_name")).containsExactly(RIDER, "follower");
            assertThat(rider.get("report").asText()).contains("Left out of the results: own-car.");
            assertThat(caseOf("rider=" + encoded(RIDER) + "&exclude=own-cat" + times)
                            .get("report")
                            .asText())
                    .contains("\"own-cat\" has no position", "\"own-car\" nearly matches")
                    .doesNotContain("Left out");
            Run.succeeding(
                    folder,
                    "incident --archive @/archive --graph @/g --out @/case --rider %s --exclude own-car --from %s --until %2$s"
                            .formatted(RIDER, time));
            assertThat(Json.MAPPER
                            .readTree(folder.resolve("case/paths.geojson").toFile())
                            .get("features"))
                    .isEqualTo(rider.get("features"));

            assertThat(caseOf("query=other" + times).get("error").asText())
                    .contains("has no query \"other\"", "+02:00");
            String tomorrow = encoded(Instant.now().plus(Duration.ofDays(1)).toString());
            assertThat(caseOf("rider=1&partial=true&from=" + tomorrow + "&until=" + tomorrow)
                            .get("error")
                            .asText())
                    .startsWith("the archive is missing the time")
                    .contains("has not happened yet");
            assertThat(caseOf("rider=1&from=0&until=" + CaseProcess.MOST_TICKS)
                            .get("error")
                            .asText())
                    .contains("at most 7200 ticks");
            assertThat(archive.children()).isEmpty();

            String metrics = get("/metrics", Right.METRICS);
            assertThat(Pattern.compile("tailwatch_\\w+")
                            .matcher(Files.readString(Path.of("../examples/alerts-archive.yml")))
                            .results()
                            .map(MatchResult::group))
                    .isNotEmpty()
                    .allSatisfy(name -> assertThat(metrics).contains("\n" + name + " "));
            assertThat(metrics)
                    .contains("tailwatch_archive_since_gap_seconds +Inf")
                    .doesNotContain("tailwatch_archive_positions_total 0.0");
        } finally {
            archive.destroyForcibly().waitFor();
        }
    }

    @Test
    void servesBeyondLoopbackOnlyWithTlsAndNeverWithoutTokens() {
        String archive = "archive --cluster @/none --out @/archive --graph @/g --serve ";

        assertThat(Run.of(folder, archive + "0.0.0.0:0 --tokens @/agents.json").err())
                .contains("needs a certificate");
        assertThat(Run.of(folder, archive + "127.0.0.1:0").err()).contains("Missing required", "--tokens");
        assertThat(Run.of(folder, archive + "127.0.0.1 --tokens @/agents.json").err())
                .contains("a host and port");
    }

    /** Sends until a tick has taken all three, late enough for the archive to have the windows before it. */
    private long play(TailwatchClient client, long earliest) throws InterruptedException {
        while (true) {
            long tick = System.currentTimeMillis() / TICK_MS + 1;
            var batch = new PositionBatch.Builder(tick);
            batch.add(RIDER, graph.edgeId(0), 0);
            batch.add("own-car", graph.edgeId(0), 0);
            batch.add("follower", graph.edgeId(0), 1);
            if (tick > earliest + 20 && client.send(batch.build()).join().count(Outcome.ACCEPTED) == 3) {
                return tick;
            }
            Thread.sleep(TICK_MS);
        }
    }

    private void awaitLine(Process archive, String line) throws IOException, InterruptedException {
        for (String log = ""; !log.contains(line); log = Files.readString(folder.resolve("log"))) {
            assertThat(archive.isAlive()).as(log).isTrue();
            Thread.sleep(50);
        }
    }

    private void awaitArchived(Process archive, long tick) throws InterruptedException {
        String command = "incident --archive @/archive --graph @/g --out @/case --query trip/7 --from %d --until %1$d";
        for (Run run = Run.of(folder, command.formatted(tick));
                run.exitCode() != 0;
                run = Run.of(folder, command.formatted(tick))) {
            assertThat(archive.isAlive()).as(run.err()).isTrue();
            Thread.sleep(100);
        }
    }

    private JsonNode caseOf(String parameters) throws IOException, InterruptedException {
        return Json.MAPPER.readTree(get("/v1/case?" + parameters, Right.VEHICLES));
    }

    private String get(String target, Right right) throws IOException, InterruptedException {
        String secret =
                Tokens.read(folder.resolve("agents.json")).secretWith(right).orElseThrow();
        Process curl = new ProcessBuilder(List.of(
                        "curl",
                        "--silent",
                        "--show-error",
                        "--noproxy",
                        "127.0.0.1",
                        "--cacert",
                        folder.resolve("a/ca.pem").toString(),
                        "--header",
                        "Authorization: Bearer " + secret,
                        "https://127.0.0.1:" + port + target))
                .redirectErrorStream(true)
                .start();
        String body = new String(curl.getInputStream().readAllBytes(), UTF_8);
        assertThat(curl.waitFor()).as(body).isZero();
        return body;
    }

    private static String encoded(String text) {
        return URLEncoder.encode(text, UTF_8);
    }
}
