package io.tailwatch.consensus.ratis;

import static io.tailwatch.consensus.ratis.TestCluster.SHARD;
import static io.tailwatch.consensus.ratis.TestCluster.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import io.tailwatch.consensus.disk.ReplicaFolder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;

/** Real replicas whose votes or stamps are damaged, or are those of an earlier release. */
@Execution(CONCURRENT)
class SmallFilesTest {
    @TempDir
    Path folder;

    private TestCluster stoppedCluster(int servers) {
        var cluster = new TestCluster(folder, servers, 1, TestCluster.WHOLE_LOG).withStamps();
        int[] all = IntStream.range(0, servers).toArray();
        cluster.startAll();
        cluster.commit(SHARD, 3, 10);
        cluster.awaitWhole(SHARD, all);
        cluster.stop(all);
        return cluster;
    }

    @Test
    void aDamagedTermDoesNotSpread() throws IOException {
        try (var cluster = stoppedCluster(3)) {
            cluster.startAll();
            cluster.commit(SHARD, 1, 10);
            cluster.awaitWhole(SHARD, 0, 1, 2);
            long before = cluster.get(0).applied(SHARD).term();
            cluster.stop(2);
            Path vote = new ReplicaFolder(cluster.disk(2), cluster.config.clusterId(), SHARD).vote();
            byte[] bytes = Files.readAllBytes(vote);
            bytes["term=".length()] ^= 4;
            Files.write(vote, bytes);

            cluster.start(2);
            cluster.commit(SHARD, 1, 10);
            cluster.awaitWhole(SHARD, 0, 1, 2);
            assertThat(cluster.get(2).keeper(SHARD).status().orElseThrow().term())
                    .isLessThan(2 * before);
        }
    }

    @Test
    void aLostStampIsWrittenAgainOnlyAtTheWordOfAServerThatHasItsOwn() throws IOException {
        try (var cluster = stoppedCluster(3)) {
            for (int server : List.of(1, 2)) {
                Files.delete(cluster.disk(server).resolve("stamp"));
                Files.writeString(cluster.disk(server).resolve("stamp.spare"), "damaged");
            }

            cluster.start(1, 2);
            await("both wait", () -> cluster.reports(1, "lost its stamp") && cluster.reports(2, "lost its stamp"));
            assertThat(cluster.disk(1).resolve("stamp")).doesNotExist();

            cluster.start(0);
            cluster.commit(SHARD, 1, 10);
            cluster.awaitWhole(SHARD, 0, 1, 2);
            assertThat(cluster.disk(1).resolve("stamp"))
                    .hasSameBinaryContentAs(cluster.disk(0).resolve("stamp"));
        }
    }
}
