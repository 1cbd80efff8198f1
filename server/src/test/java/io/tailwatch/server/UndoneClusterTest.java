package io.tailwatch.server;

import static io.tailwatch.transport.links.LocalNetworks.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.tailwatch.model.BadInputException;
import io.tailwatch.model.Schedule;
import io.tailwatch.model.wire.Json;
import io.tailwatch.roads.GraphFolder;
import io.tailwatch.roads.city.CityGenerator;
import io.tailwatch.runtime.disk.DurableFiles;
import io.tailwatch.transport.ClusterConfig;
import io.tailwatch.transport.Member;
import io.tailwatch.transport.links.LocalNetworks;
import io.tailwatch.transport.links.Relays;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Whole servers on real sockets and disks, whose disks go back to copies while something remembers what came later. */
class UndoneClusterTest {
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
    @Timeout(300)
    void aServerWithNoReplicaStopsAndEndsTheStreamsOfItsLostQueries() throws IOException, InterruptedException {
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
        int[] others = IntStream.of(all).filter(id -> id != bystander).toArray();
        for (int server : others) {
            copy(raft(server), folder.resolve("copy-" + server));
        }
        start(all);
        for (int query = 100; query < 130; query++) {
            addQuery(bystander, query);
        }
        HttpRequest results = request(bystander, "/v1/queries/100/results").build();
        HttpResponse<Stream<String>> stream = http.send(results, HttpResponse.BodyHandlers.ofLines());
        assertThat(stream.statusCode()).isEqualTo(200);

        stop(others);
        for (int server : others) {
            // Or it would tell them that their copies are outdated.
            relays.cut(server, bystander);
            relays.cut(bystander, server);
            DurableFiles.deleteTree(raft(server));
            copy(folder.resolve("copy-" + server), raft(server));
        }
        start(others);
        addQuery(others[0], 2);
        relays.heal();

        assertThat(running.get(bystander).whenStopped().join())
                .contains("has gone on without", "backup --data " + folder.resolve("data-" + bystander));
        assertThat(stream.body()).noneMatch(line -> line.startsWith("data:"));
        assertThat(get(bystander, "/v1/status").isMissingNode()).isTrue();
        assertThat(IntStream.of(others))
                .noneMatch(id -> running.get(id).whenStopped().isDone());
    }

    @Test
    @Timeout(300)
    void aListOfMembersThatTheControlGroupHasForgottenStopsItsServer() throws IOException {
        GraphFolder.write(CityGenerator.generate(200, 3), folder.resolve("graph"));
        start(0, 1, 2);
        addQuery(0, 1);
        stop(0, 1, 2);
        // As a server that was not rolled back would have spread it.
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
        assertThat(running.get(0).whenStopped().join()).contains("the control group has gone on without changes");
        stop(0);
        assertThatThrownBy(() -> start(0))
                .isInstanceOf(BadInputException.class)
                .hasMessageContaining("the control group has gone on without changes");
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
