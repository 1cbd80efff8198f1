package io.tailwatch.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tailwatch.client.ClientOptions;
import io.tailwatch.client.TailwatchClient;
import io.tailwatch.model.Query;
import io.tailwatch.model.wire.Json;
import io.tailwatch.server.Server;
import io.tailwatch.server.ServerOptions;
import io.tailwatch.tools.ClusterFolder;
import io.tailwatch.tools.Ports;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Tokens and certificates are replaced in two running servers. */
@Timeout(120)
class RenewalTest {
    @TempDir
    Path folder;

    private final int port = Ports.freeRun(4, 0, 0);
    private final Server[] servers = new Server[2];
    private ClusterFolder cluster;

    @BeforeEach
    void start() {
        Run.succeeding(folder, "graph generate --intersections 300 --seed 1 --out @/g");
        Run.succeeding(
                folder,
                "init --hosts 127.0.0.1:%d,127.0.0.1:%d --clock manual --shards 1 --out @/c".formatted(port, port + 2));
        cluster = new ClusterFolder(folder.resolve("c"));
        Arrays.setAll(servers, id -> startServer(id, cluster.configFile()));
    }

    private Server startServer(int id, Path config) {
        return Server.start(new ServerOptions(config, id, folder.resolve("g"), folder.resolve("data-" + id), 1, null));
    }

    @AfterEach
    void stop() {
        Stream.of(servers).forEach(Server::close);
    }

    /** The command waits only briefly for the servers, so this asks until they have the folder's files. */
    private String run(String command) {
        String out = Run.succeeding(folder, command + " --cluster @/c");
        Run list;
        do {
            list = Run.of(folder, command.replaceFirst(" .*", " list --cluster @/c"));
        } while (list.exitCode() != 0);
        return out;
    }

    @Test
    void everySecretIsReplacedAndAClientGoesOn() throws IOException, InterruptedException {
        Path oldAuthority = Files.copy(cluster.caCert(), folder.resolve("old-ca.pem"));
        ClientOptions first = Credentials.clientOptions(cluster);
        try (TailwatchClient client = new TailwatchClient(first)) {
            client.addQuery(Query.of(7, 5, 1));
            BlockingQueue<Long> ticks = new LinkedBlockingQueue<>();
            client.subscribeToQuery(7, 0, (event, _) -> ticks.add(event.tick()));

            run("certificate new-authority");
            assertThat(Run.of(folder, "certificate drop-old-authority --cluster @/c")
                            .err())
                    .contains("renew it first");
            run("certificate renew --days 29");
            run("certificate drop-old-authority");
            client.useToken(run("token rotate --name all").lines().findFirst().orElseThrow());
            run("token remove --name all.old");
            // Server 0 must take, and make, new connections with the keys that it did not start with.
            servers[1].close();
            servers[1] = startServer(1, cluster.configFile());
            client.closeTick(1);

            assertThat(List.of(ticks.take(), ticks.take())).containsExactly(0L, 1L);
            assertThat(Run.of(folder, "status --cluster @/c").out()).contains(": the server certificate expires at");
        }
        try (TailwatchClient oldToken = new TailwatchClient(first);
                TailwatchClient oldTrust = new TailwatchClient(first.withCredentials(oldAuthority, null))) {
            assertThatThrownBy(oldToken::status).hasMessageContaining("401");
            assertThatThrownBy(oldTrust::status).hasMessageContaining("not trusted");
        }
    }

    private Path copyForOperator() throws IOException {
        Path operators = Files.createDirectory(folder.resolve("operator"));
        try (Stream<Path> files = Files.list(cluster.path())) {
            for (Path file : files.toList()) {
                Files.copy(file, operators.resolve(file.getFileName()));
            }
        }
        return operators;
    }

    @Test
    void aPublicCertificateOrAnEmptiedListThatNoServerHasDoesNotPass() throws IOException {
        Path operators = copyForOperator();
        Files.copy(operators.resolve("server-0.pem"), operators.resolve("https.pem"));
        assertThat(Run.of(folder, "certificate list --cluster @/operator").out())
                .contains("Copy https.pem", "server 1 at");

        Path tokens = operators.resolve("tokens.json");
        ObjectNode emptied = (ObjectNode) Json.MAPPER.readTree(tokens.toFile());
        emptied.putArray("tokens");
        Files.write(tokens, Json.write(emptied));
        assertThat(Run.of(folder, "token list --cluster @/operator").out()).contains("cannot be asked");
    }

    @Test
    void aStepThatWouldCutOffAServerWithItsOwnFilesIsRefused() throws IOException {
        Path operators = copyForOperator();

        assertThat(Run.succeeding(folder, "certificate new-authority --cluster @/operator"))
                .contains("Copy ca.pem", "server 0", "server 1");
        Run renewal = Run.of(folder, "certificate renew --cluster @/operator");

        assertThat(renewal.exitCode()).isEqualTo(Main.BAD_INPUT);
        assertThat(renewal.err()).contains("would cut off");
        assertThat(operators.resolve("server-0.pem"))
                .hasSameTextualContentAs(cluster.path().resolve("server-0.pem"));
    }
}
