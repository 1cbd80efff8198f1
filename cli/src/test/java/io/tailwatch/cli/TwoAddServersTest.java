package io.tailwatch.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.tailwatch.model.wire.Json;
import io.tailwatch.tools.ClusterFolder;
import io.tailwatch.tools.ClusterSettings;
import io.tailwatch.transport.Member;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Two processes, since a file's lock is the process's, against a server that is slow to answer the first. */
@Timeout(180)
class TwoAddServersTest {
    /** Ample for a command that does not wait its turn. One that does passes however short this is. */
    private static final int HELD_SECONDS = 4;

    private final Set<Integer> askedIds = ConcurrentHashMap.newKeySet();
    private final CompletableFuture<Void> answered = new CompletableFuture<>();

    private void answer(HttpExchange exchange, String clusterId) throws IOException {
        if (exchange.getRequestMethod().equals("POST")) {
            JsonNode member = Json.read(exchange.getRequestBody().readAllBytes(), JsonNode.class);
            askedIds.add(member.path("id").asInt());
            answered.completeOnTimeout(null, HELD_SECONDS, TimeUnit.SECONDS).join();
        }
        exchange.sendResponseHeaders(200, 0);
        exchange.getResponseBody().write(Json.write(Map.of("cluster_id", clusterId)));
        exchange.close();
    }

    @Test
    void theyTakeTurnsAndSoTakeTwoIds(@TempDir Path folder) throws IOException, InterruptedException {
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.setExecutor(Thread::startVirtualThread);
        ClusterFolder cluster = new ClusterFolder(folder);
        Member founder = new Member(0, "127.0.0.1", server.getAddress().getPort(), 2000);
        cluster.create(ClusterSettings.of(1).newConfig(List.of(founder)));
        String clusterId = cluster.config().clusterId();
        server.createContext("/", exchange -> answer(exchange, clusterId));
        server.start();

        // Nothing listens on these ports, or calls them.
        List<Process> commands = List.of(
                Run.start(folder, "add-server --cluster @ --host 127.0.0.1:2002"),
                Run.start(folder, "add-server --cluster @ --host 127.0.0.1:2004"));
        try {
            for (Process command : commands) {
                int exitCode = command.waitFor();
                assertThat(exitCode)
                        .as(new String(command.getInputStream().readAllBytes(), UTF_8))
                        .isZero();
            }
        } finally {
            commands.forEach(Process::destroyForcibly);
            server.stop(0);
        }

        assertThat(askedIds).containsExactlyInAnyOrder(1, 2);
        assertThat(cluster.members()).extracting(Member::id).containsExactly(0, 1, 2);
    }
}
