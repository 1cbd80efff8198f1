package io.tailwatch.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.tools.ClusterFolder;
import io.tailwatch.tools.Ports;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Names that Java's URLs or TLS do not take. Every process has them from a file, and asks no name server. */
@Timeout(300)
class HostNamesTest {
    private static final List<String> HOSTS = List.of("stack_tw0", "tw-1.tw.prod.test.", "web.2");

    @TempDir
    Path folder;

    private final List<Process> running = new ArrayList<>();

    @AfterEach
    void killAll() {
        running.forEach(process -> process.destroyForcibly().onExit().join());
    }

    private ProcessBuilder prepare(String command) {
        return Run.prepare(
                folder,
                command,
                "-Xmx512m",
                "-XX:TieredStopAtLevel=1",
                "-Djdk.net.hosts.file=" + folder.resolve("hosts"));
    }

    private Run run(String command) throws IOException, InterruptedException {
        Process process = prepare(command).start();
        running.add(process);
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        return new Run(process.waitFor(), output, "");
    }

    private void succeed(String command) throws IOException, InterruptedException {
        Run run = run(command);
        assertThat(run.exitCode()).as(run.out()).isZero();
    }

    @Test
    void serversAndCommandsReachEachOtherAndStillCheckTheName() throws Exception {
        Files.writeString(
                folder.resolve("hosts"),
                "127.0.0.1 localhost other_name tw-1.tw.prod.test " + String.join(" ", HOSTS) + "\n");
        int port = Ports.freeRun(2 * HOSTS.size(), 0, 0);
        Run.succeeding(folder, "graph generate --intersections 100 --out @/g");
        Run.succeeding(
                folder,
                "init --clock manual --shards 1 --out @/c --hosts %s:%d,%s:%d,%s:%d"
                        .formatted(HOSTS.get(0), port, HOSTS.get(1), port + 2, HOSTS.get(2), port + 4));
        for (int id = 0; id < HOSTS.size(); id++) {
            running.add(prepare("server --config @/c/config.json --graph @/g --listen 127.0.0.1 --id %d --data @/d%d"
                            .formatted(id, id))
                    .redirectOutput(folder.resolve("log-" + id).toFile())
                    .start());
        }

        for (Run status = run("status --cluster @/c"); status.exitCode() != 0; status = run("status --cluster @/c")) {
            assertThat(status.out()).doesNotContain("Exception", "not trusted");
        }
        succeed("backup --cluster @/c --out @/saved");
        succeed("add-server --cluster @/c --host stack_tw.3.9zk3x");

        String token = Credentials.secretWith(new ClusterFolder(folder.resolve("c")));
        assertThat(run("status --ca @/c/ca.pem --token %s --url https://other_name:%d".formatted(token, port))
                        .out())
                .contains("not trusted");
    }
}
