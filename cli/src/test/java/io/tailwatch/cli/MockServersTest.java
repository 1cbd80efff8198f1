package io.tailwatch.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.tailwatch.model.Schedule;
import io.tailwatch.model.wire.Json;
import io.tailwatch.tools.ClusterFolder;
import io.tailwatch.transport.ClusterConfig;
import io.tailwatch.transport.Member;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What commands make of two mock servers' words. */
@Timeout(30)
class MockServersTest {
    @TempDir
    Path folder;

    private final List<HttpServer> servers = new ArrayList<>();
    private final ObjectNode status = Json.MAPPER.createObjectNode();

    /** By a server's id and a path. */
    private final Map<String, Integer> failing = new ConcurrentHashMap<>();

    private final List<Long> orders = new CopyOnWriteArrayList<>();
    private volatile boolean isFounded = true;
    private ClusterFolder cluster;

    @BeforeEach
    void start() throws IOException {
        status.put("cluster_id", "c")
                .put("control_leader", 0)
                .put("majority", true)
                .put("tick_ms", 1000)
                .put("now_ms", 1_000_000);
        List<Member> members = new ArrayList<>();
        for (int id : List.of(0, 1)) {
            HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
            server.createContext("/", exchange -> answer(id, exchange));
            server.start();
            servers.add(server);
            members.add(new Member(id, "127.0.0.1", server.getAddress().getPort(), id + 1));
            status.withArrayProperty("servers")
                    .addObject()
                    .put("id", id)
                    .put("url", members.getLast().url(false))
                    .put("up", true);
        }
        cluster = new ClusterFolder(folder.resolve("c"));
        cluster.create(new ClusterConfig(
                ClusterConfig.FORMAT, "c", members.subList(0, 1), 1, 60, Schedule.WALL, "cost", null));
        cluster.add(members.getLast());
    }

    private void answer(int id, HttpExchange exchange) throws IOException {
        String path = exchange.getRequestURI().getPath();
        if (path.equals("/v1/founding")) {
            orders.add(Json.MAPPER
                    .readTree(exchange.getRequestBody())
                    .path("at_ms")
                    .asLong());
            isFounded = true;
        }
        byte[] body = Json.write(status.deepCopy().put("server", id).put("history", isFounded ? "h" : null));
        exchange.sendResponseHeaders(failing.getOrDefault(id + path, 200), body.length);
        exchange.getResponseBody().write(body);
        exchange.close();
    }

    @AfterEach
    void stop() {
        servers.forEach(server -> server.stop(0));
    }

    @ParameterizedTest
    @CsvSource({"1/v1/status,503,REFUSES", "0/v1/status,401,REFUSES", "1/readyz,503,UNREADY"})
    void statusNeedsEveryServersOwnWord(String resource, int reply, String state) {
        Run.succeeding(folder, "status --cluster @/c");
        failing.put(resource, reply);

        Run run = Run.of(folder, "status --cluster @/c");

        assertThat(run.exitCode()).isEqualTo(Main.FAILED);
        assertThat(run.out()).contains(state, "answered " + reply);
    }

    @Test
    void statusCallsNoServerDownThatAnswersAndNoTeamWholeThatLacksOne() {
        status.withObject("/servers/1").put("up", false);
        status.putObject("teams").put("count", 2).put("why", "that is the most").putPOJO("servers", new int[][] {
            {0}, {1}
        });
        status.putObject("fixes").put("received", 10).put("accepted", 10).put("partial", true);

        Run run = Run.of(folder, "status --cluster @/c");

        assertThat(run.exitCode()).isEqualTo(Main.FAILED);
        assertThat(run.out())
                .contains("Teams with all their servers up: 1", "may leave some out")
                .doesNotContain("DOWN");
        status.put("majority", false);
        servers.getLast().stop(0);
        assertThat(Run.of(folder, "status --cluster @/c").out()).contains("none is known to work", "DOWN");
    }

    @ParameterizedTest
    @CsvSource({"998,0", "900,1"})
    void aStandbyIsWellOnlyWhileItCopies(long copiedThrough, int exitCode) {
        status.putObject("tenure").put("role", "following");
        status.putObject("standby").put("copied_through", copiedThrough);
        failing.putAll(Map.of("0/readyz", 503, "1/readyz", 503));

        assertThat(Run.of(folder, "status --cluster @/c").exitCode()).isEqualTo(exitCode);
    }

    @Test
    void foundAsksTheServersThatHaveReplacedTheFounders() throws IOException {
        cluster.retire(0);
        failing.put("0/v1/status", 503);

        assertThat(Run.succeeding(folder, "found --cluster @/c --at 1970-01-01T00:00Z"))
                .contains("founded before");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", " --at 1970-01-01T00:01Z"})
    void aJobCannotChooseTheTime(String option) {
        isFounded = false;

        Run run = Run.of(folder, "found --cluster @/c" + option);

        assertThat(run.exitCode()).isEqualTo(Main.BAD_INPUT);
        assertThat(run.err()).contains("nothing was founded", "init --found-at");
        assertThat(orders).isEmpty();
    }

    @Test
    void everyCopyOfAFolderGivesTheSameOrder() throws IOException {
        for (String copy : List.of("first", "second")) {
            new ClusterFolder(folder.resolve(copy)).create(cluster.config().withFoundingTime(Instant.ofEpochMilli(5)));
            isFounded = false;
            assertThat(Run.succeeding(folder, "found --cluster @/" + copy)).contains("Founded the cluster");
            status.put("now_ms", 2_000_000);
        }

        assertThat(orders).containsExactly(5L, 5L);
    }
}
