package io.tailwatch.server;

import static io.tailwatch.transport.LocalNetworks.await;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tailwatch.control.ControlView;
import io.tailwatch.model.Schedule;
import io.tailwatch.model.wire.Json;
import io.tailwatch.roads.GraphFolder;
import io.tailwatch.roads.city.CityGenerator;
import io.tailwatch.runtime.disk.DurableFiles;
import io.tailwatch.transport.ClusterConfig;
import io.tailwatch.transport.LocalNetworks;
import io.tailwatch.transport.Member;
import io.tailwatch.transport.Relays;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Whole servers on real sockets and disks, of which two are restored from a backup while the third runs on. */
class RestoredClusterTest {
    private ClusterConfig config = LocalNetworks.config(3, 1, 6, Schedule.MANUAL);
    private final Map<Integer, Server> running = new TreeMap<>();
    private final Relays relays = new Relays();
    private final HttpClient http = HttpClient.newHttpClient();

    @TempDir
    Path folder;

    @AfterEach
    void stopAll() {
        running.values().parallelStream().forEach(Server::close);
        relays.close();
        http.shutdownNow();
    }

    @Test
    void aServerThatWasOnlyCutOffEndsOnTheSurvivingHistory() throws IOException {
        GraphFolder.write(CityGenerator.generate(200, 3), folder.resolve("graph"));
        start(0, 1, 2);
        addQuery(0, 1);
        String before = get(2, "/v1/status").path("history").asText();
        stop(0, 1, 2);
        for (int server = 0; server < 2; server++) {
            copy(raft(server), folder.resolve("backup-" + server));
        }
        start(0, 1, 2);
        for (int query = 100; query < 130; query++) {
            addQuery(2, query);
        }
        assertThat(get(2, "/v1/status").path("history").asText()).isEqualTo(before);

        stop(0, 1);
        for (int server = 0; server < 2; server++) {
            relays.cut(server, 2);
            relays.cut(2, server);
            DurableFiles.deleteTree(raft(server));
            copy(folder.resolve("backup-" + server), raft(server));
            Files.createFile(raft(server).resolve("accept-loss"));
        }
        start(0, 1);
        addQuery(0, 2);
        relays.heal();

        // Not by HTTP, where each read commits an entry, until the versions have met.
        await("a view without the lost queries", () -> {
            ControlView view = running.get(2).core().control().view();
            return view.isRider(2) && !view.isRider(100);
        });
        await("the new query on server 2", () -> get(2, "/v1/queries/2").has("rider"));
        assertThat(get(2, "/v1/queries").findValuesAsText("query")).containsExactlyInAnyOrder("1", "2");
        addQuery(2, 3);
        await("one new history", () -> {
            JsonNode history = get(2, "/v1/status").path("history");
            return history.equals(get(0, "/v1/status").path("history"))
                    && !history.asText().equals(before);
        });
        await("the report", () -> get(2, "/v1/status").toString().contains("saved data was lost"));
    }

    @Test
    @Timeout(300)
    void aServerWithNoReplicaReportsItsLostQueriesAndEndsTheirStreams() throws IOException, InterruptedException {
        config = LocalNetworks.config(6, 1, 6, Schedule.MANUAL);
        GraphFolder.write(CityGenerator.generate(200, 3), folder.resolve("graph"));
        int[] all = IntStream.range(0, 6).toArray();
        start(all);
        addQuery(0, 1);
        stop(all);
        int bystander = IntStream.of(all)
                .filter(server -> Files.notExists(raft(server).resolve("group-0")))
                .findFirst()
                .orElseThrow();
        int[] restored = IntStream.of(all).filter(id -> id != bystander).toArray();
        for (int server : restored) {
            copy(raft(server), folder.resolve("backup-" + server));
        }
        start(all);
        for (int query = 100; query < 130; query++) {
            addQuery(bystander, query);
        }
        assertThat(get(bystander, "/v1/status").path("restored_ms").asLong(-1)).isZero();
        HttpRequest results = request(bystander, "/v1/queries/100/results").build();
        HttpResponse<Stream<String>> stream = http.send(results, HttpResponse.BodyHandlers.ofLines());
        assertThat(stream.statusCode()).isEqualTo(200);

        stop(restored);
        for (int server : restored) {
            DurableFiles.deleteTree(raft(server));
            copy(folder.resolve("backup-" + server), raft(server));
            Files.createFile(raft(server).resolve("accept-loss"));
        }
        start(restored);

        // 204 would say that the query had run its course.
        await("the stream's refusal", () -> {
            int status = http.sendAsync(results, HttpResponse.BodyHandlers.discarding())
                    .handle((reply, failure) -> failure == null ? reply.statusCode() : 503)
                    .join();
            assertThat(status).isIn(404, 503, 504);
            return status == 404;
        });
        assertThat(stream.body()).noneMatch(line -> line.startsWith("data:"));
        Supplier<String> problems =
                () -> get(bystander, "/v1/status").path("problems").toString();
        await("the report", () -> problems.get().matches(".*saved data was lost[^\"]*lost-queries-.*"));
        await(
                "the time of the restore",
                () -> get(bystander, "/v1/status").path("restored_ms").asLong() > 0);

        try (var kept = Files.newDirectoryStream(raft(bystander), "lost-*")) {
            for (Path lost : kept) {
                Files.move(lost, folder.resolve(lost.getFileName()));
            }
        }
        await("the end of the report", () -> problems.get().equals("[]"));
    }

    @Test
    void theControlGroupTakesUpMembersThatOnlyTheServersRemember() throws IOException {
        GraphFolder.write(CityGenerator.generate(200, 3), folder.resolve("graph"));
        start(0, 1, 2);
        addQuery(0, 1);
        stop(0, 1, 2);
        // As a server that was not restored would have spread it.
        List<Member> remembered = Stream.concat(
                        config.members().stream(),
                        Stream.of(LocalNetworks.member(3).withJoining(true)))
                .toList();
        try (var networks = new LocalNetworks(folder)) {
            networks.start(config, config.members().getFirst()).liveness().setMembers(7, remembered);
            await("the saved list", () -> Files.exists(networks.dataDir(0).resolve("raft/members.json")));
            Files.copy(networks.dataDir(0).resolve("raft/members.json"), raft(0).resolve("members.json"));
        }

        start(0, 1, 2);
        String added = new String(Json.write(LocalNetworks.member(4)), StandardCharsets.UTF_8);
        await("server 4 among the members", () -> {
            var _ = call(request(0, "/v1/members").POST(HttpRequest.BodyPublishers.ofString(added)));
            return get(1, "/v1/status").path("servers").findValuesAsText("id").equals(List.of("0", "1", "2", "3", "4"));
        });
    }

    private void addQuery(int server, int query) {
        var body = HttpRequest.BodyPublishers.ofString("{\"rider\":" + query + "}");
        await(
                "query " + query,
                () -> call(request(server, "/v1/queries/" + query).PUT(body)).has("query"));
    }

    private JsonNode get(int server, String path) {
        return call(request(server, path));
    }

    private HttpRequest.Builder request(int server, String path) {
        return HttpRequest.newBuilder(URI.create(config.members().get(server).url(false) + path))
                .timeout(Duration.ofSeconds(10));
    }

    /** Missing unless the call succeeds. */
    private JsonNode call(HttpRequest.Builder request) {
        return http.sendAsync(request.build(), HttpResponse.BodyHandlers.ofByteArray())
                .handle((reply, failure) -> failure == null && reply.statusCode() == 200
                        ? Json.read(reply.body(), JsonNode.class)
                        : Json.MAPPER.missingNode())
                .join();
    }

    private Path raft(int server) {
        return folder.resolve("data-" + server).resolve("raft");
    }

    private void start(int... servers) throws IOException {
        for (int server : servers) {
            Path configFile =
                    Files.createDirectories(folder.resolve("config-" + server)).resolve("config.json");
            Files.write(configFile, Json.write(relays.seenBy(server, config)));
            running.put(
                    server,
                    Server.start(new ServerOptions(
                            configFile, server, folder.resolve("graph"), folder.resolve("data-" + server), 1, null)));
        }
    }

    private void stop(int... servers) {
        for (int server : servers) {
            running.remove(server).close();
        }
    }

    private static void copy(Path from, Path to) throws IOException {
        try (Stream<Path> paths = Files.walk(from)) {
            for (Path path : paths.toList()) {
                Files.copy(path, to.resolve(from.relativize(path)));
            }
        }
    }
}
