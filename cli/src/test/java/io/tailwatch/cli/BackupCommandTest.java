package io.tailwatch.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.net.httpserver.HttpServer;
import io.tailwatch.client.ClientException;
import io.tailwatch.client.ClientOptions;
import io.tailwatch.client.TailwatchClient;
import io.tailwatch.control.QueryFile;
import io.tailwatch.control.Restorer;
import io.tailwatch.gateway.http.tokens.Tokens;
import io.tailwatch.log.lease.Enlistment;
import io.tailwatch.log.lease.Tenure;
import io.tailwatch.model.Outcome;
import io.tailwatch.model.PositionBatch;
import io.tailwatch.model.Query;
import io.tailwatch.model.Schedule;
import io.tailwatch.model.StandingQuery;
import io.tailwatch.model.Status;
import io.tailwatch.model.wire.ApiNames;
import io.tailwatch.model.wire.Json;
import io.tailwatch.roads.GraphFolder;
import io.tailwatch.roads.RoadGraph;
import io.tailwatch.roads.city.CityGenerator;
import io.tailwatch.server.Server;
import io.tailwatch.server.ServerOptions;
import io.tailwatch.tools.ClusterFolder;
import io.tailwatch.tools.Ports;
import java.io.BufferedReader;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Clusters of one server in this JVM. The old one has closed ticks 100 to 104 on the manual clock. */
@Timeout(120)
class BackupCommandTest {
    @TempDir
    Path folder;

    private final List<AutoCloseable> started = new ArrayList<>();
    private final String host = "127.0.0.1:" + Ports.freeRun(2, 0, 0);
    private RoadGraph graph;
    private ClientOptions oldOptions;
    private TailwatchClient client;
    private StandingQuery ride;

    @BeforeEach
    void backUpARunningCluster() throws Exception {
        graph = CityGenerator.generate(300, 1);
        GraphFolder.write(graph, folder.resolve("g"));
        Run.succeeding(folder, "init --hosts " + host + " --clock manual --window 3 --shards 2 --out @/old");
        oldOptions = Credentials.clientOptions(new ClusterFolder(folder.resolve("old")));
        start("old");
        play(100, 102);
        ride = client.addQuery(Query.of(7, 5, 3));
        client.addQuery(Query.of(8, 6, 3));
        play(103, 104);
        client.endQuery(8);
        assertThat(Run.succeeding(folder, "backup --cluster @/old --out @/backup"))
                .contains("1 standing query", " s old");
    }

    @AfterEach
    void stop() throws Exception {
        while (!started.isEmpty()) {
            started.removeLast().close();
        }
    }

    /** The client has the old cluster's authority and token. */
    private void start(String name) {
        start(name, null);
    }

    private void start(String name, @Nullable Path restoreFile) {
        started.add(Server.start(new ServerOptions(
                folder.resolve(name + "/config.json"),
                0,
                folder.resolve("g"),
                folder.resolve(name + "-data"),
                1,
                null,
                restoreFile)));
        client = new TailwatchClient(oldOptions);
        started.add(client);
    }

    private void awaitReady() throws InterruptedException {
        while (!client.isReady(client.servers().getFirst())) {
            Thread.sleep(20);
        }
    }

    private void play(long from, long through) throws InterruptedException {
        for (long tick = from; tick <= through; tick++) {
            PositionBatch.Builder batch = new PositionBatch.Builder(tick);
            for (int vehicle = 0; vehicle < 10; vehicle++) {
                batch.add(vehicle, graph.edgeId(vehicle), 0);
            }
            assertThat(client.send(batch.build()).join().count(Outcome.ACCEPTED))
                    .isEqualTo(10);
            client.closeTick(tick);
        }
    }

    private String restoring(String file, String more) {
        return "init --hosts %s --restore @/%s --keys-from @/old --out @/new%s".formatted(host, file, more);
    }

    @Test
    void theFileToRestoreMayBeOnAnotherVolume() throws Exception {
        stop();
        Run.succeeding(folder, restoring("backup", ""));
        start("new", Files.move(folder.resolve("new/restore.jsonl"), folder.resolve("elsewhere")));
        awaitReady();

        assertThat(client.request("GET", "/v1/queries/7", null).path("rider").asLong())
                .isEqualTo(5);
    }

    @Test
    void theRestoredClusterGoesOnWithTheOldQueriesKeysAndTokens() throws Exception {
        JsonNode shown = client.request("GET", "/v1/queries/7", null);
        String phone = client.request("POST", "/v1/queries/7/token", null)
                .path("token")
                .asText();
        long lost = client.addQuery(Query.of(9, 1, 3)).addedVersion();
        String oldId = client.status().path("cluster_id").asText();
        assertThat(Run.of(folder, "backup --data @/old-data --out @/other").err())
                .contains("in use");
        assertThat(Files.readString(folder.resolve("backup"))).doesNotContain("tw_");
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(folder.resolve("backup"))))
                .isEqualTo("rw-------");
        stop();

        assertThat(Run.succeeding(folder, restoring("backup", " --shards 3"))).contains("Stop the old", "revived");
        start("new");
        awaitReady();

        JsonNode status = client.status();
        assertThat(status.path("cluster_id").asText()).isNotEqualTo(oldId);
        assertThat(status.path("window").asInt()).isEqualTo(3);
        assertThat(status.path("shards")).hasSize(3);
        assertThat(client.request("GET", "/v1/queries/7", null)).isEqualTo(shown);
        assertThatThrownBy(() -> client.request("DELETE", "/v1/queries/7?unchanged_since=" + lost, null))
                .isInstanceOfSatisfying(
                        ClientException.class,
                        refusal -> assertThat(refusal.status()).isEqualTo(412));
        assertThat(client.addQuery(Query.of(9, 2, 3)).addedVersion()).isGreaterThan(lost);

        play(105, 110);
        List<Status> got = new CopyOnWriteArrayList<>();
        try (var onPhone = new TailwatchClient(oldOptions.withCredentials(oldOptions.caCert(), phone))) {
            onPhone.subscribeToQuery(
                            7,
                            ride.firstTick(),
                            110,
                            (event, _) -> got.add(event.results().getFirst().status()))
                    .done()
                    .join();
        }
        // Ticks 103 and 104 were the old cluster's, and a window of 3 needs five ticks.
        assertThat(got).hasSize(8).endsWith(Status.EXACT, Status.EXACT);
        assertThat(got.subList(0, 6)).containsOnly(Status.INCOMPLETE);

        client.endQuery(7);
        stop();
        assertThat(folder.resolve("new/" + Restorer.FILE)).doesNotExist();
        assertThat(Run.succeeding(folder, restoring("backup", " --shards 3"))).contains("left as it is");
        assertThat(Run.succeeding(folder, "backup --data @/new-data --out @/second"))
                .contains("1 standing query");
        assertThat(Files.readString(folder.resolve("second"))).contains("\"lineage\":\"" + oldId);
        assertThat(Run.of(folder, restoring("second", "")).err()).contains("not restored from this backup");
    }

    @Test
    void aResumeNeverPassesToTheRiderThatARestoreRevives() throws Exception {
        client.replaceQuery(ride, Query.of(7, 9, 3));
        play(105, 106);
        stop();
        Run.succeeding(folder, restoring("backup", ""));
        start("new");
        awaitReady();

        HttpRequest resume = HttpRequest.newBuilder(client.servers().getFirst().resolve("/v1/queries/7/results"))
                .header("Authorization", "Bearer " + oldOptions.token())
                .header("Last-Event-ID", "106")
                .build();
        try (HttpClient http = oldOptions.newHttpClient()) {
            var reply = http.send(resume, BodyHandlers.ofInputStream());
            reply.body().close();
            assertThat(reply.headers().allValues(ApiNames.RIDER_HEADER)).doesNotContain("5");
            assertThat(reply.statusCode()).isEqualTo(428);
        }
    }

    @Test
    void aServerWaitsForAWholeFileAndThenGoesOnByItself() throws Exception {
        stop();
        List<String> lines = Files.readAllLines(folder.resolve("backup"));
        Files.write(folder.resolve("cut"), lines.subList(0, 2));
        assertThat(Run.of(folder, restoring("cut", "")).err()).contains("cut short");
        assertThat(Run.of(folder, restoring("old/config.json", "")).err()).contains("not a Tailwatch backup");
        assertThat(Run.of(folder, "backup --data @/old-data --out @/old-data/raft/ledger")
                        .err())
                .contains("would be overwritten");

        Run.succeeding(folder, restoring("backup", " --clock wall --tick-ms 200"));
        Path file = folder.resolve("new/" + Restorer.FILE);
        byte[] whole = Files.readAllBytes(file);
        Files.delete(file);
        start("new");
        URI server = client.servers().getFirst();
        while (!client.status(server).path("problems").toString().contains("waiting for the backup")) {
            Thread.sleep(20);
        }
        assertThat(client.isReady(server)).isFalse();
        assertThat(Run.of(folder, "status --cluster @/new").exitCode()).isEqualTo(Main.FAILED);
        assertThat(Run.of(folder, "backup --cluster @/new --out @/other").err()).contains("being restored");

        Files.write(file, whole);
        awaitReady();
        assertThat(client.request("GET", "/v1/queries", null).findValuesAsText("query"))
                .containsExactly("7");
    }

    @Test
    void replacesOnlyABackup() throws Exception {
        String command =
                "backup --url https://%s --ca @/old/ca.pem --token %s --out @/".formatted(host, oldOptions.token());

        assertThat(Run.of(folder, command + "old/ca.key").err()).contains("would be overwritten");
        Run.succeeding(folder, command + "backup");
    }

    @ParameterizedTest
    @ValueSource(ints = {401, 404, 200})
    void oneAddressThatRefusesOrIsAnothersStopsNoBackup(int status) throws Exception {
        HttpServer other = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        other.createContext("/", exchange -> {
            exchange.sendResponseHeaders(status, -1);
            exchange.close();
        });
        other.start();
        started.add(() -> other.stop(0));

        assertThat(Run.succeeding(
                        folder,
                        "backup --cluster @/old --url http://127.0.0.1:%d,https://%s --out @/second"
                                .formatted(other.getAddress().getPort(), host)))
                .contains("1 standing query");
    }

    private static byte[] headerAtTick901(long leasedThrough) {
        var leased = new Tenure(
                Tenure.Role.OWNING,
                0,
                0,
                null,
                null,
                new Enlistment("new", List.of(), 1, leasedThrough, true, 0, false));
        var settings = QueryFile.Settings.of(1, 3, Schedule.WALL, "cost");
        return Json.write(new QueryFile.Header(
                QueryFile.FORMAT_WITHOUT_ROWS,
                "old",
                "old",
                901_000,
                1,
                0,
                900,
                0,
                -1,
                null,
                leased,
                "graph",
                settings,
                null));
    }

    private Run backUpAtTick901(long leasedThrough) throws Exception {
        HttpServer replaced = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        replaced.createContext("/", exchange -> {
            exchange.getResponseHeaders().add("Content-Type", QueryFile.MEDIA_TYPE);
            exchange.sendResponseHeaders(200, 0);
            exchange.getResponseBody().write(headerAtTick901(leasedThrough));
            exchange.getResponseBody().write("\n{\"end\":0}\n".getBytes(UTF_8));
            exchange.close();
        });
        replaced.start();
        started.add(() -> replaced.stop(0));

        return Run.of(
                folder,
                "backup --url http://127.0.0.1:%d --out @/backup"
                        .formatted(replaced.getAddress().getPort()));
    }

    @Test
    void aSiteWhoseLeaseStillHoldsGivesABackup() throws Exception {
        assertThat(backUpAtTick901(901).exitCode()).isZero();
    }

    @Test
    void aSiteThatMayHaveBeenReplacedByForceGivesNoBackup() throws Exception {
        Run backup = backUpAtTick901(900);

        assertThat(backup.err()).contains("may have taken over");
        assertThat(backup.exitCode()).isEqualTo(2);
    }

    @Test
    void variablesMayBeEmptyOrEndALine() throws Exception {
        for (String command : List.of("backup --cluster @/old --out @/second", "found")) {
            ProcessBuilder builder = Run.prepare(folder, command);
            builder.environment()
                    .putAll(Map.of(
                            "TAILWATCH_TOKEN",
                            "",
                            "TAILWATCH_CLUSTER",
                            folder + "/old\n",
                            "TAILWATCH_AT",
                            "2027-01-01T00:00:00+0000\r\n"));
            Process process = builder.start();
            String said = new String(process.getInputStream().readAllBytes(), UTF_8);

            assertThat(process.waitFor()).as(said).isZero();
        }
    }

    @Test
    void aPhonesTokenWorksAfterItsTicksAreRenumbered() throws Exception {
        String phone = client.request("POST", "/v1/queries/7/token", null)
                .path("token")
                .asText();
        stop();
        Run.succeeding(folder, restoring("backup", " --clock wall --tick-ms 200"));
        start("new");
        awaitReady();

        try (var onPhone = new TailwatchClient(oldOptions.withCredentials(oldOptions.caCert(), phone));
                InputStream results =
                        onPhone.open(client.servers().getFirst(), "/v1/queries/7/results", "text/event-stream")) {
            assertThat(results.read()).isPositive();
        }
    }

    @Test
    void aRestoredFileThatCannotBeDeletedIsAProblemUntilItIsGone() throws Exception {
        stop();
        Run.succeeding(folder, restoring("backup", ""));
        start("new");
        awaitReady();
        stop();
        // Not even root deletes a folder that has something in it.
        Path file = folder.resolve("new/" + Restorer.FILE);
        Files.deleteIfExists(file);
        Path obstacle = Files.createDirectories(file.resolve("obstacle"));

        start("new");

        while (!client.status().path("problems").toString().contains("names riders")) {
            Thread.sleep(20);
        }
        Files.delete(obstacle);
        while (client.status().path("problems").toString().contains("names riders")) {
            Thread.sleep(20);
        }
        assertThat(file).doesNotExist();
    }

    @Test
    void everyExportOnOneConnectionIsAuditedUnlessItOnlyGoesOn() throws Exception {
        Tokens tokens = Tokens.read(folder.resolve("old/tokens.json"));
        URI server = client.servers().getFirst();
        try (HttpClient http = oldOptions.newHttpClient();
                Socket socket = http.sslContext().getSocketFactory().createSocket(server.getHost(), server.getPort())) {
            var replies = new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
            String version = "";
            for (String step : List.of(
                    "all 0", "all LAST", "export LAST", "export LAST", "export 0", "export " + Long.MAX_VALUE)) {
                String[] words = step.replace("LAST", version).split(" ", -1);
                String secret = tokens.tokens().stream()
                        .filter(token -> token.name().equals(words[0]))
                        .findAny()
                        .orElseThrow()
                        .secret();
                socket.getOutputStream()
                        .write("GET /v1/log/queries?since=%s HTTP/1.1\r\nHost: %s\r\nAuthorization: Bearer %s\r\n\r\n"
                                .formatted(words[1], host, secret)
                                .getBytes(UTF_8));
                for (String line = replies.readLine(); !line.equals("0"); line = replies.readLine()) {
                    version = line.contains("taken_at_ms")
                            ? Json.MAPPER.readTree(line).path("version").asText()
                            : version;
                }
            }
        }
        stop();

        List<String> audited = new ArrayList<>();
        try (Stream<Path> files = Files.list(folder.resolve("old-data/audit"))) {
            for (Path file : files.toList()) {
                Files.readAllLines(file).stream()
                        .filter(line -> line.contains("since"))
                        .forEach(line -> audited.add(line.replaceAll(".*\"token\":\"(\\w+).*", "$1")));
            }
        }
        assertThat(audited).containsExactlyInAnyOrder("all", "export", "export", "export");
    }
}
