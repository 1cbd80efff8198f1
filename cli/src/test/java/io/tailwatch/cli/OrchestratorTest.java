package io.tailwatch.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tailwatch.client.TailwatchClient;
import io.tailwatch.model.Query;
import io.tailwatch.tools.ClusterFolder;
import io.tailwatch.tools.Ports;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Servers that have only variables and mounted secrets, and a job that orders their founding again and again. */
@Timeout(300)
class OrchestratorTest {
    private static final int SERVERS = 2;
    private static final String FOUND = "found --cluster @/secrets";

    @TempDir
    Path folder;

    private final List<Process> running = new ArrayList<>();

    @AfterEach
    void killAll() {
        running.forEach(process -> process.destroyForcibly().onExit().join());
    }

    private Process start(String command, Map<String, String> variables) throws IOException {
        ProcessBuilder process = Run.prepare(folder, command, "-Xmx512m", "-XX:TieredStopAtLevel=1");
        variables.forEach(
                (name, value) -> process.environment().put("TAILWATCH_" + name, value.replace("@", folder.toString())));
        running.add(process.start());
        return running.getLast();
    }

    private void restartServersOn(String disks) throws IOException {
        killAll();
        for (int id = 0; id < SERVERS; id++) {
            start(
                    id == 0 ? "server" : "server --id " + id,
                    Map.of(
                            "CONFIG",
                            "@/secrets/config.json",
                            "ID",
                            "0",
                            "GRAPH",
                            "@/g",
                            "DATA",
                            "@/" + disks + id,
                            "LISTEN",
                            "",
                            "VERSION",
                            "0.5.0"));
        }
    }

    @Test
    void oneOrderFoundsOnce() throws Exception {
        int port = Ports.freeRun(2 * SERVERS, 0, 0);
        Run.succeeding(folder, "graph generate --intersections 100 --out @/g");
        Run.succeeding(
                folder,
                "init --clock manual --shards 1 --out @/c --hosts 127.0.0.1:%d,127.0.0.1:%d".formatted(port, port + 2));
        ClusterFolder secrets = new ClusterFolder(Files.createDirectory(folder.resolve("secrets")));
        for (String name : List.of(
                "config.json",
                "ca.pem",
                "tokens.json",
                "server-0.pem",
                "server-0.key",
                "server-1.pem",
                "server-1.key")) {
            Files.createSymbolicLink(
                    secrets.path().resolve(name), folder.resolve("c").resolve(name));
        }
        try (var client = new TailwatchClient(Credentials.clientOptions(secrets));
                var impatient = new TailwatchClient(
                        Credentials.clientOptions(secrets).withGiveUpAfter(Duration.ofSeconds(3)))) {
            restartServersOn("first");
            assertThat(Run.of(folder, FOUND).err()).contains("nothing was founded", "init --found-at");
            // Such an order would also be for processes that are yet to start.
            var early =
                    Map.of("cluster", secrets.config().clusterId(), "at_ms", System.currentTimeMillis() + 3_600_000);
            assertThatThrownBy(() -> impatient.request("POST", "/v1/founding", early))
                    .hasMessageContaining("yet on this server");
            assertThatThrownBy(() -> client.request(
                            "POST", "/v1/founding", Map.of("cluster", "another", "at_ms", System.currentTimeMillis())))
                    .hasMessageContaining("this cluster's id");

            // As the refusal says, for a folder that has no time.
            Instant at = Instant.now().plusSeconds(10);
            new ClusterFolder(folder.resolve("c")).create(secrets.config().withFoundingTime(at));
            restartServersOn("first");
            Process job = start("found", Map.of("CLUSTER", "@/secrets"));
            assertThat(new String(job.getInputStream().readAllBytes(), UTF_8)).contains("with history");
            assertThat(Instant.now()).isAfter(at);
            assertThat(job.waitFor()).isZero();
            client.addQuery(Query.of(7, 1, 10));
            String history = client.status().path("history").asText();

            restartServersOn("empty");
            Run again = Run.of(folder, FOUND);
            assertThat(again.exitCode()).isEqualTo(Main.BAD_INPUT);
            assertThat(again.err()).contains("have lost their disks");
            for (URI server : client.servers()) {
                assertThat(client.status(server).hasNonNull("history")).isFalse();
            }

            restartServersOn("first");
            assertThat(Run.succeeding(folder, FOUND + " --at " + at)).contains("founded before", history);
        }
    }
}
