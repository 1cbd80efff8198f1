package io.tailwatch.consensus.ratis;

import static io.tailwatch.consensus.ratis.TestCluster.SHARD;
import static io.tailwatch.consensus.ratis.TestCluster.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import io.tailwatch.consensus.Groups;
import io.tailwatch.transport.Drain;
import java.nio.file.Path;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;

/** A server that gives up its leads loses them, with its help or without. */
class DrainedLeaderTest {
    private static final Drain SLOW = new Drain(Drain.Cause.SLOW_DISK, Set.of(Drain.Work.LEADS));

    @TempDir
    Path folder;

    @Test
    @Execution(CONCURRENT)
    void itHandsOverTheControlGroupToo() {
        try (var cluster = started()) {
            int slow = cluster.leader(Groups.CONTROL);
            SLOW.announce(cluster.networks.get(slow).liveness());

            await("others lead", () -> cluster.leader(Groups.CONTROL) != slow && cluster.leader(SHARD) != slow);
            cluster.commit(SHARD, 5, 8);
            cluster.awaitWhole(SHARD, 0, 1, 2);
        }
    }

    @Test
    @Execution(CONCURRENT)
    void itsFollowersTakeTheLeadIfItsHandoverNeverReachesThem() {
        try (var cluster = started()) {
            cluster.lose((_, request) -> Messenger.kind(request) == Messenger.Kind.CAMPAIGN);
            int slow = cluster.leader(SHARD);
            SLOW.announce(cluster.networks.get(slow).liveness());

            await("another leads", () -> {
                cluster.commit(SHARD, 1, 8);
                return cluster.leader(SHARD) != slow;
            });
            cluster.awaitWhole(SHARD, 0, 1, 2);
        }
    }

    @Test
    @Execution(CONCURRENT)
    void itLeadsOnIfNobodyElseWould() {
        try (var cluster = started()) {
            IntStream.range(0, 3)
                    .forEach(
                            server -> SLOW.announce(cluster.networks.get(server).liveness()));

            cluster.commit(SHARD, 50, 8);
            cluster.awaitWhole(SHARD, 0, 1, 2);
            assertThat(cluster.tally(cluster.leader(SHARD), SHARD).count()).isEqualTo(51);
        }
    }

    private TestCluster started() {
        var cluster = new TestCluster(folder, 3, 1, TestCluster.WHOLE_LOG);
        cluster.startAll();
        cluster.commit(SHARD, 1, 8);
        cluster.awaitWhole(SHARD, 0, 1, 2);
        return cluster;
    }
}
