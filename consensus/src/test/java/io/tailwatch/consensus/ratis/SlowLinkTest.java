package io.tailwatch.consensus.ratis;

import static io.tailwatch.consensus.ratis.TestCluster.SHARD;

import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SlowLinkTest {
    @Test
    void aRestartedReplicaGetsItsProofFromADistantVoter(@TempDir Path folder) {
        try (var cluster = new TestCluster(folder, 3, 1, TestCluster.WHOLE_LOG).behindRelays()) {
            cluster.startAll();
            cluster.commit(SHARD, 3, 10);
            cluster.awaitWhole(SHARD, 0, 1, 2);
            int leader = cluster.leader(SHARD);
            int restarted = (leader + 1) % 3;

            cluster.slow((leader + 2) % 3, Duration.ofMillis(110));
            cluster.stop(restarted);
            cluster.start(restarted);

            cluster.commit(SHARD, 3, 10);
            cluster.awaitWhole(SHARD, restarted);
        }
    }
}
