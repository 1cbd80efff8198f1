package io.tailwatch.consensus.ratis;

import static io.tailwatch.consensus.ratis.TestCluster.SHARD;
import static io.tailwatch.consensus.ratis.TestCluster.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import io.tailwatch.transport.Topic;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;

/** A replica joins its group however slowly it starts, and one that does not is reported. */
class JoiningTest {
    @TempDir
    Path folder;

    @Test
    @Execution(CONCURRENT)
    void aReplicaJoinsThoughRequestsFilledItsQueueWhileItOpened() {
        byte status = (byte) Arrays.binarySearch(Messenger.Kind.values(), Messenger.Kind.STATUS);
        byte[] request =
                ByteBuffer.allocate(Messenger.HEADER).put(status).putInt(SHARD).array();
        try (var cluster = new TestCluster(folder, 1, 1, TestCluster.WHOLE_LOG)) {
            cluster.beforeOpening(() -> {
                for (int i = 0; i < 100; i++) {
                    var _ = cluster.networks.get(0).call(0, Topic.REPLICAS, request, Duration.ofSeconds(5));
                }
            });
            cluster.startAll();

            // A sole voter leads without one, but no other replica would.
            await("a fence", () -> cluster.get(0).keeper(SHARD).gate().hasFence());
            cluster.commit(SHARD, 1, 8);
            assertThat(cluster.tally(0, SHARD).count()).isEqualTo(1);
        }
    }

    @Test
    @Execution(CONCURRENT)
    void aServerThatIsUpButOutOfItsGroupIsNamed() {
        try (var cluster = new TestCluster(folder, 3, 1, TestCluster.WHOLE_LOG)) {
            cluster.startAll();
            cluster.commit(SHARD, 1, 8);
            cluster.awaitWhole(SHARD, 0, 1, 2);
            int leader = cluster.leader(SHARD);
            int follower = (leader + 1) % 3;
            await("none is named", () -> cluster.get(leader).absentFrom(SHARD).isEmpty());

            cluster.mute(follower);
            await(
                    "all name it",
                    () -> cluster.all().stream()
                            .allMatch(server -> server.absentFrom(SHARD).equals(List.of(follower))));
        }
    }

    @Test
    void aFailureIsAProblemOnlyWhileItKeepsComing() {
        var now = new AtomicLong();
        var failures = new RepeatedFailure("shard 0", now::get);
        for (int i = 0; i < 5; i++) {
            failures.note(new IOException("now and then"));
            now.addAndGet(4_000);
        }
        assertThat(failures.problem()).isEmpty();

        for (int i = 0; i < 6; i++) {
            failures.note(new IOException("at every step"));
            now.addAndGet(1_000);
        }
        assertThat(failures.problem().orElseThrow()).contains("shard 0", "at every step");
        now.addAndGet(3_000);
        assertThat(failures.problem()).isEmpty();
    }
}
