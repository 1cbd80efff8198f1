package io.tailwatch.consensus.ratis;

import static io.tailwatch.consensus.ratis.TestCluster.SHARD;
import static io.tailwatch.consensus.ratis.TestCluster.await;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.model.Schedule;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A follower that is far behind is fed in spare time, unless its group needs it. */
class BacklogTest {
    private final AtomicInteger askedForTime = new AtomicInteger();

    @TempDir
    Path folder;

    private TestCluster started() {
        var cluster = new TestCluster(folder, 3, 1, TestCluster.WHOLE_LOG, Schedule.MANUAL);
        cluster.startAll();
        cluster.commit(SHARD, 1, 8);
        cluster.awaitWhole(SHARD, 0, 1, 2);
        return cluster;
    }

    /** Eight batches. */
    private void leaveBehind(TestCluster cluster, int follower) {
        cluster.keepBusy(follower);
        cluster.refuse((to, request) ->
                to == follower && Messenger.kind(request) == Messenger.Kind.APPEND && request.length > 1_000);
        cluster.commit(SHARD, 100, 40_000);
    }

    private void feedAgain(TestCluster cluster) {
        cluster.refuse((_, request) -> {
            if (Messenger.kind(request) == Messenger.Kind.SPARE_TIME) {
                askedForTime.incrementAndGet();
            }
            return false;
        });
    }

    @Test
    void oneThatIsAlwaysBusyIsAskedAndCatchesUpAllTheSame() {
        try (var cluster = started()) {
            int follower = (cluster.leader(SHARD) + 1) % 3;
            // A slow disk may leave no time to ask in.
            while (askedForTime.get() == 0) {
                assertThat(cluster.acknowledged(SHARD)).isLessThan(1_000);
                leaveBehind(cluster, follower);
                feedAgain(cluster);
                cluster.awaitWhole(SHARD, 0, 1, 2);
            }
        }
    }

    @Test
    void aServerThatIsBackHasReplayedBeforeItIsReady() {
        try (var cluster = started()) {
            int follower = (cluster.leader(SHARD) + 1) % 3;
            cluster.stop(follower);
            cluster.commit(SHARD, 3, 8);
            await(
                    "it is missed",
                    () -> !cluster.get(cluster.leader(SHARD)).replicas(SHARD).contains(follower));
            cluster.refuse((to, request) -> to == follower
                    && Messenger.group(request) == SHARD
                    && Messenger.kind(request) == Messenger.Kind.APPEND);

            cluster.start(follower);
            await("it has replayed", cluster.get(follower)::hasReplayed);
            assertThat(cluster.get(follower).ready()).isFalse();

            feedAgain(cluster);
            await("it is ready", cluster.get(follower)::ready);
        }
    }

    @Test
    void oneThatTheGroupNeedsWaitsForNothing() {
        try (var cluster = started()) {
            int leader = cluster.leader(SHARD);
            int follower = (leader + 1) % 3;
            int other = (leader + 2) % 3;
            leaveBehind(cluster, follower);
            cluster.stop(other);
            await("it is missed", () -> !cluster.networks.get(leader).liveness().isUp(other));

            feedAgain(cluster);
            cluster.commit(SHARD, 1, 8);

            assertThat(askedForTime).hasValue(0);
        }
    }
}
