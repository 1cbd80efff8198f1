package io.tailwatch.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tailwatch.client.TailwatchClient;
import io.tailwatch.consensus.disk.DataLock;
import io.tailwatch.server.Server;
import io.tailwatch.server.ServerOptions;
import io.tailwatch.tools.ClusterFolder;
import io.tailwatch.tools.Ports;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What an update of a container does: two processes share a volume for a moment, and a name gets a new address. */
@Timeout(180)
class ReplacedContainerTest {
    private static final String SERVER = "server --config @/c/config.json --id 0 --graph @/g --data @/data";

    @TempDir
    Path folder;

    private final int port = Ports.freeRun(4, 0, 0);

    @BeforeEach
    void generateGraph() {
        Run.succeeding(folder, "graph generate --intersections 100 --out @/g");
    }

    @Test
    void aSecondProcessOnTheDataFolderTouchesNothing() throws IOException, InterruptedException {
        Run.succeeding(folder, "init --clock manual --shards 1 --out @/c --hosts 127.0.0.1:" + port);
        Path data = folder.resolve("data");
        try (Server _ = start(0, data);
                var client = new TailwatchClient(Credentials.clientOptions(new ClusterFolder(folder.resolve("c"))))) {
            while (!client.isReady(client.servers().getFirst())) {
                Thread.sleep(50);
            }
            // Neither may drop the lock by closing a descriptor of its own.
            assertThatThrownBy(() -> start(0, data)).hasMessageContaining("is in use");
            assertThatThrownBy(() -> DataLock.forReading(data)).hasMessageContaining("is in use");
            assertThat(refusalOfSecondProcess()).contains(data + " is in use");

            // As under an earlier release, which had only its replicas' locks.
            Files.delete(data.resolve("lock"));
            assertThat(refusalOfSecondProcess()).contains(data + " is in use");
            assertThat(openFiles()).noneMatch(file -> file.matches(".*log_inprogress.*deleted.*"));
        }
        try (DataLock _ = DataLock.forReading(data)) {
            assertThat(refusalOfSecondProcess()).contains(data + " is in use");
        }
    }

    /** The JVM is told to keep answers for ever, so that the test needs no time limit. */
    @Test
    void aNameIsLookedUpAgain() throws IOException, InterruptedException {
        Run.succeeding(
                folder,
                "init --clock manual --shards 1 --out @/c --hosts 127.0.0.1:%d,localhost:%d".formatted(port, port + 2));
        Path hosts = Files.writeString(folder.resolve("hosts"), "127.0.0.2 localhost\n");
        Process server = Run.start(folder, SERVER, "-Djdk.net.hosts.file=" + hosts, "-Dsun.net.inetaddr.ttl=-1");
        try (Server _ = start(1, folder.resolve("data-1"));
                var client = new TailwatchClient(Credentials.clientOptions(new ClusterFolder(folder.resolve("c"))))) {
            assertThat(server.inputReader(UTF_8).lines().anyMatch(line -> line.contains("Server 0 listens")))
                    .isTrue();
            assertThat(client.isReady(client.servers().getFirst())).isFalse();

            Files.writeString(hosts, "127.0.0.1 localhost\n");
            while (!client.isReady(client.servers().getFirst())) {
                Thread.sleep(50);
            }
        } finally {
            server.destroyForcibly().waitFor();
        }
    }

    private Server start(int id, Path data) {
        return Server.start(new ServerOptions(folder.resolve("c/config.json"), id, folder.resolve("g"), data, 1, null));
    }

    private String refusalOfSecondProcess() throws IOException, InterruptedException {
        Process second = Run.start(folder, SERVER + " --listen 127.0.0.2");
        try {
            assertThat(second.waitFor()).isEqualTo(Main.BAD_INPUT);
            return new String(second.getInputStream().readAllBytes(), UTF_8);
        } finally {
            second.destroyForcibly();
        }
    }

    private static List<String> openFiles() throws IOException {
        try (Stream<Path> descriptors = Files.list(Path.of("/proc/self/fd"))) {
            return descriptors.map(ReplacedContainerTest::target).toList();
        }
    }

    private static String target(Path descriptor) {
        try {
            return Files.readSymbolicLink(descriptor).toString();
        } catch (IOException closed) {
            return "";
        }
    }
}
