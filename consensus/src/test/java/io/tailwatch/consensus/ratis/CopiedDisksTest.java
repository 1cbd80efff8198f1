package io.tailwatch.consensus.ratis;

import static io.tailwatch.consensus.ratis.TestCluster.SHARD;
import static io.tailwatch.consensus.ratis.TestCluster.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import io.tailwatch.consensus.Groups;
import io.tailwatch.consensus.disk.DiskRecord;
import io.tailwatch.consensus.proof.Doubt;
import io.tailwatch.runtime.disk.DurableFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Servers that start from copies of their files. */
class CopiedDisksTest {
    @TempDir
    Path folder;

    @ParameterizedTest
    @Execution(CONCURRENT)
    @ValueSource(ints = {1, 3, 5})
    void aStoppedClusterOpensFromCopiesUnderItsName(int servers) throws IOException {
        try (var cluster = new TestCluster(folder, servers, 1, TestCluster.WHOLE_LOG)) {
            int[] all = IntStream.range(0, servers).toArray();
            cluster.startAll();
            cluster.commit(SHARD, 20, 100);
            cluster.commit(Groups.CONTROL, 20, 100);
            cluster.awaitWhole(Groups.CONTROL, all);
            Optional<String> history = cluster.get(0).history();
            cluster.stop(all);
            for (int server : all) {
                copyOut(cluster, server);
                copyBack(cluster, server);
            }

            cluster.startAll();
            cluster.commit(SHARD, 1, 8);
            cluster.awaitWhole(Groups.CONTROL, all);
            assertThat(cluster.tally(cluster.leader(SHARD), SHARD).count()).isEqualTo(21);
            assertThat(cluster.all()).allMatch(server -> server.history().equals(history));
        }
    }

    @Test
    @Execution(CONCURRENT)
    void copiesThatWereTakenInTurnWaitAndNameTheCommands() throws Exception {
        try (var cluster = new TestCluster(folder, 3, 1, TestCluster.WHOLE_LOG)) {
            cluster.startAll();
            for (int server = 0; server < 3; server++) {
                cluster.commit(SHARD, 5, 8);
                cluster.awaitWhole(SHARD, 0, 1, 2);
                cluster.awaitWhole(Groups.CONTROL, 0, 1, 2);
                // Two turns of the counters, so that each copy outdates those before it.
                Thread.sleep(1_200);
                cluster.stop(server);
                copyOut(cluster, server);
                cluster.start(server);
            }
            cluster.stop(0, 1, 2);
            for (int server = 0; server < 3; server++) {
                copyBack(cluster, server);
            }

            cluster.startAll();
            await("the commands", () -> IntStream.range(0, 3).allMatch(id -> cluster.reports(id, "--restore FILE")));
            assertThat(cluster.reports(0, Doubt.OLD_COPY.reason())).isTrue();
            assertThat(cluster.findLeader(SHARD)).isEmpty();
            assertThat(cluster.findLeader(Groups.CONTROL)).isEmpty();
        }
    }

    /** Release 0.4.0 gave the history a new name at each restore, and archives know the cluster by the last. */
    @Test
    @Execution(CONCURRENT)
    void theNameThatAnEarlierReleaseLeftReachesAnEmptyDisk() throws IOException {
        try (var cluster = new TestCluster(folder, 2, 1, TestCluster.WHOLE_LOG)) {
            cluster.startAll();
            cluster.commit(SHARD, 1, 8);
            cluster.stop(0, 1);
            var ledger = new DiskRecord(cluster.disk(0), cluster.config.clusterId(), 0);
            ledger.noteBreak(3_200);
            ledger.save();
            DurableFiles.deleteTree(cluster.disk(1));

            cluster.startAll();
            cluster.awaitWhole(SHARD, 0, 1);
            assertThat(cluster.get(1).history().orElseThrow()).endsWith("-3200");
        }
    }

    private void copyOut(TestCluster cluster, int server) throws IOException {
        TestCluster.copyTree(cluster.disk(server), folder.resolve("copy-" + server));
    }

    private void copyBack(TestCluster cluster, int server) throws IOException {
        DurableFiles.deleteTree(cluster.disk(server));
        TestCluster.copyTree(folder.resolve("copy-" + server), cluster.disk(server));
    }
}
