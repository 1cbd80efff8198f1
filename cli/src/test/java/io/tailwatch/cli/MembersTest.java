package io.tailwatch.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tailwatch.client.ClientException;
import io.tailwatch.client.TailwatchClient;
import io.tailwatch.model.Query;
import io.tailwatch.server.Server;
import io.tailwatch.server.ServerOptions;
import io.tailwatch.tools.ClusterFolder;
import io.tailwatch.tools.Ports;
import io.tailwatch.transport.Member;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Adding and retiring servers, on the manual clock, where no tick helps either along. */
@Timeout(180)
class MembersTest {
    @TempDir
    Path folder;

    private final Map<Integer, Server> servers = new HashMap<>();
    private final int port = Ports.freeRun(12, 0, 0);

    @AfterEach
    void stopAll() {
        servers.values().forEach(Server::close);
    }

    @Test
    void aDeadServerOfThreeIsReplacedWhileTheOthersServe() throws IOException, InterruptedException {
        Run.succeeding(folder, "graph generate --intersections 500 --out @/g");
        Run.succeeding(
                folder,
                "init --clock manual --shards 2 --out @/c --hosts %s,%s,%s".formatted(host(0), host(1), host(2)));
        ClusterFolder cluster = new ClusterFolder(folder.resolve("c"));
        start(cluster, 0, 1, 2);
        try (var client = new TailwatchClient(Credentials.clientOptions(cluster))) {
            while (!client.isReady(client.servers().getLast())) {
                Thread.sleep(50);
            }
            servers.remove(2).close();

            // Each of these is committed with the ones before it still to start.
            Run.succeeding(folder, "add-server --cluster @/c --host " + host(3));
            Run.succeeding(folder, "add-server --cluster @/c --host " + host(3));
            Run.succeeding(folder, "add-server --cluster @/c --host " + host(4));
            Run.succeeding(folder, "retire-server --cluster @/c --id 4");
            assertThatThrownBy(() -> client.addMember(new Member(5, "127.0.0.1", port + 10, port + 1)))
                    .isInstanceOfSatisfying(
                            ClientException.class,
                            refused -> assertThat(refused.status()).isEqualTo(400));

            // The cluster has had this id, and the folder does not know it.
            client.addMember(new Member(5, "127.0.0.1", port + 10, port + 11));
            client.retireMember(5);
            awaitText(client, cluster, 0, "/retired", "5");
            assertThat(Run.of(folder, "add-server --cluster @/c --host " + host(5))
                            .toString())
                    .contains("is or was in use");
            assertThat(cluster.path()).isDirectoryNotContaining("glob:**/server-5.*");

            start(cluster, 3);
            Run.succeeding(folder, "retire-server --cluster @/c --id 2");
            Run.succeeding(folder, "retire-server --cluster @/c --id 2");
            assertThat(cluster.members()).extracting(Member::id).containsExactly(0, 1, 3);

            start(cluster, 2);
            awaitText(client, cluster, 2, "/problems", "has been retired");

            // Server 3 has come to count, or server 1 would be left without a majority.
            servers.remove(0).close();
            awaitText(client, cluster, 1, "/servers/0/up", "false");
            client.setZones(Map.of(0, "a", 1, "b", 3, "c"));
            awaitText(client, cluster, 1, "/servers/2/zone", "c");
            awaitText(client, cluster, 1, "/majority", "true");
        }
    }

    @Test
    void aServerWithARegionIsRetiredThoughNoTickCloses() throws IOException, InterruptedException {
        Run.succeeding(folder, "graph generate --intersections 500 --out @/g");
        Run.succeeding(
                folder,
                "init --clock manual --shards 2 --out @/c --hosts %s,%s,%s,%s"
                        .formatted(host(0), host(1), host(2), host(3)));
        ClusterFolder cluster = new ClusterFolder(folder.resolve("c"));
        start(cluster, 0, 1, 2, 3);
        try (var client = new TailwatchClient(Credentials.clientOptions(cluster))) {
            awaitText(client, cluster, 0, "/map/servers", "[0,");

            Run.succeeding(folder, "retire-server --cluster @/c --id 0");
            awaitText(client, cluster, 0, "/problems", "has been retired");

            Run.succeeding(folder, "set-zones --cluster @/c --zones a,b,c");
            awaitText(client, cluster, 1, "/survives_zone_loss", "true");
        }
    }

    @Test
    void theReplicasChangeWhileItRunsAndItsSuccessorsKeepTheCount() throws IOException, InterruptedException {
        Run.succeeding(folder, "graph generate --intersections 500 --out @/g");
        String hosts = " --hosts " + IntStream.range(0, 5).mapToObj(this::host).collect(Collectors.joining(","));
        Run.succeeding(folder, "init --shards 2 --out @/c" + hosts);
        ClusterFolder cluster = new ClusterFolder(folder.resolve("c"));
        start(cluster, 0, 1, 2, 3, 4);
        try (var client = new TailwatchClient(Credentials.clientOptions(cluster))) {
            awaitText(client, cluster, 0, "/replicas_in_place", "true");

            Run.succeeding(folder, "set-replicas --cluster @/c --replicas 5");
            awaitText(client, cluster, 4, "/shards/1/replicas", "[0,1,2,3,4]");
            assertThat(Run.of(folder, "retire-server --cluster @/c --id 4").err())
                    .contains("fewer than five");
            Run.succeeding(folder, "backup --cluster @/c --out @/five.backup");
            Run.succeeding(folder, "init --standby-of @/c --out @/standby" + hosts);
            stopAll();
            assertThat(Run.of(folder, "init --standby-of @/c --out @/guessed" + hosts)
                            .err())
                    .contains("does not say how many replicas");
            Run.succeeding(folder, "backup --data @/data-0 @/data-1 @/data-2 --out @/stopped.backup");

            start(cluster, 0, 1, 2, 3, 4);
            awaitText(client, cluster, 0, "/replicas", "5");
            Run.succeeding(folder, "set-replicas --cluster @/c --replicas 3");
            Run.succeeding(folder, "backup --cluster @/c --out @/three.backup");
        }
        for (String backup : List.of("five", "stopped", "three")) {
            Run.succeeding(folder, "init --restore @/%s.backup --out @/%s".formatted(backup, backup) + hosts);
        }
        Run.succeeding(folder, "init --restore @/five.backup --replicas 3 --out @/told" + hosts);
        assertThat(Run.of(folder, "init --restore @/five.backup --out @/few --hosts a,b,c")
                        .err())
                .contains("--replicas 3");

        assertThat(List.of("standby", "five", "stopped", "three", "told"))
                .map(name -> new ClusterFolder(folder.resolve(name)).config().shardReplicas())
                .containsExactly(5, 5, 5, 3, 3);
    }

    @Test
    void aClusterOfOneIsToldHowToGrow() {
        ClusterFolder cluster = startOne();

        Run refused = Run.of(folder, "add-server --cluster @/c --host " + host(1));

        assertThat(refused.exitCode()).isNotZero();
        assertThat(refused.err()).contains("--standby-of", "--restore");
        assertThat(cluster.path()).isDirectoryNotContaining("glob:**/server-1.*");
    }

    /** Of two commands at once, the one that is refused deletes the keys that the other wrote under the same id. */
    @Test
    void aRepeatIssuesTheKeysThatARefusedRivalDeleted() throws IOException, InterruptedException {
        ClusterFolder cluster = startThree();
        Run.succeeding(folder, "add-server --cluster @/c --host " + host(3));
        Path key = cluster.path().resolve("server-3.key");
        Files.delete(key);
        Files.delete(cluster.path().resolve("server-3.pem"));

        Run.succeeding(folder, "add-server --cluster @/c --host " + host(3));
        assertThat(key).exists();
    }

    /** A restore with {@code --keys-from} on the same hosts leaves such a folder. */
    @Test
    void theFolderOfAnotherClusterWithTheSameKeysChangesNoServer() throws IOException, InterruptedException {
        ClusterFolder cluster = startThree();
        Path old = Files.createDirectory(folder.resolve("old"));
        try (Stream<Path> files = Files.list(cluster.path())) {
            for (Path file : files.toList()) {
                Files.copy(file, old.resolve(file.getFileName()));
            }
        }
        Files.writeString(
                old.resolve("config.json"),
                Files.readString(cluster.configFile()).replace(cluster.config().clusterId(), "an-earlier-one"));

        for (String command : List.of(
                "add-server --host " + host(3),
                "retire-server --id 2",
                "set-zones --zones a,b,c",
                "set-replicas --replicas 3")) {
            Run refused = Run.of(folder, command + " --cluster @/old");
            assertThat(refused.exitCode()).as(command).isEqualTo(2);
            assertThat(refused.err()).contains(cluster.config().clusterId(), "an-earlier-one");
        }
        assertThat(Run.of(folder, "backup --cluster @/old --out @/saved").err()).contains("409", "an-earlier-one");
        try (var stale = new TailwatchClient(Credentials.clientOptions(cluster).withCluster("an-earlier-one"))) {
            assertThatThrownBy(() -> stale.request("DELETE", "/v1/members/2", null))
                    .isInstanceOfSatisfying(
                            ClientException.class, e -> assertThat(e.status()).isEqualTo(409));
        }
    }

    @Test
    void aFoundersAddressIsRefused() {
        startOne();
        assertThat(Run.of(folder, "add-server --cluster @/c --host " + host(0)).toString())
                .contains("would share a port")
                .doesNotContain("Added server");
    }

    private ClusterFolder startOne() {
        Run.succeeding(folder, "graph generate --intersections 500 --out @/g");
        Run.succeeding(folder, "init --clock manual --shards 1 --out @/c --hosts " + host(0));
        ClusterFolder cluster = new ClusterFolder(folder.resolve("c"));
        start(cluster, 0);
        return cluster;
    }

    private ClusterFolder startThree() throws IOException, InterruptedException {
        Run.succeeding(folder, "graph generate --intersections 500 --out @/g");
        Run.succeeding(
                folder,
                "init --clock manual --shards 2 --out @/c --hosts %s,%s,%s".formatted(host(0), host(1), host(2)));
        ClusterFolder cluster = new ClusterFolder(folder.resolve("c"));
        start(cluster, 0, 1, 2);
        try (var client = new TailwatchClient(Credentials.clientOptions(cluster))) {
            for (int id = 0; id < 3; id++) {
                awaitReady(client, cluster, id);
            }
        }
        return cluster;
    }

    private static void awaitReady(TailwatchClient client, ClusterFolder cluster, int server)
            throws IOException, InterruptedException {
        while (!client.isReady(cluster.url(cluster.everyMember().get(server)))) {
            Thread.sleep(50);
        }
    }

    private String host(int id) {
        return "127.0.0.1:" + (port + 2 * id);
    }

    private void start(ClusterFolder cluster, int... ids) {
        for (int id : ids) {
            servers.put(
                    id,
                    Server.start(new ServerOptions(
                            cluster.configFile(), id, folder.resolve("g"), folder.resolve("data-" + id), 1, null)));
        }
    }

    private static void awaitText(TailwatchClient client, ClusterFolder cluster, int server, String field, String text)
            throws IOException, InterruptedException {
        var url = cluster.url(cluster.everyMember().get(server));
        while (!client.status(url).at(field).toString().contains(text)) {
            Thread.sleep(50);
        }
    }

    @Test
    void aYoungClusterThatHasAddedAServerIsBackedUpFromItsFolders() throws IOException, InterruptedException {
        ClusterFolder cluster = startThree();
        Run.succeeding(folder, "add-server --cluster @/c --host " + host(3));
        Run.succeeding(folder, "retire-server --cluster @/c --id 3");
        long version;
        try (var client = new TailwatchClient(Credentials.clientOptions(cluster))) {
            client.setZones(Map.of(0, "a", 1, "b", 2, "c"));
            version = client.addQuery(Query.of(7, 5, 3)).addedVersion();
        }
        stopAll();
        servers.clear();

        Run.succeeding(folder, "backup --data @/data-0 @/data-1 @/data-2 --out @/backup");

        assertThat(folder.resolve("backup")).content().contains("\"added_version\":" + version);
    }
}
