package io.tailwatch.consensus.ratis;

import static io.tailwatch.consensus.ratis.TestCluster.SHARD;
import static io.tailwatch.consensus.ratis.TestCluster.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import io.tailwatch.consensus.LogPlace;
import io.tailwatch.consensus.proof.ReplicaStatus;
import io.tailwatch.runtime.disk.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLog;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A server whose disk falls sick still knows what its replicas have promised, so it vouches for others and keeps its votes. */
@Execution(CONCURRENT)
class WordFromMemoryTest {
    @TempDir
    Path folder;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void itHoldsUpNoRestartAndLaterStandsInForADeadServer(boolean emptied) throws IOException {
        try (var cluster = started()) {
            Path obstacle = failDisk(cluster, 0);
            cluster.stop(1);
            if (emptied) {
                DurableFiles.deleteTree(cluster.disk(1));
            }
            cluster.start(1);
            cluster.commit(SHARD, 2, 10);
            cluster.awaitWhole(SHARD, 1, 2);
            assertThat(cluster.get(1).replica(SHARD).voters()).containsExactly(0, 1, 2);

            cluster.stop(2);
            DurableFiles.deleteTree(obstacle);
            cluster.commit(SHARD, 2, 10);
            cluster.awaitWhole(SHARD, 0, 1);
        }
    }

    @Test
    void itsWordKeepsARolledBackDiskFromUndoingWhatOnlyTheTwoHeld() throws IOException {
        try (var cluster = started()) {
            Path before = cluster.snapshot(1);
            cluster.mute(2);
            cluster.commit(SHARD, 5, 10);
            LogPlace acknowledged = cluster.get(cluster.leader(SHARD)).applied(SHARD);
            Path obstacle = failDisk(cluster, 0);
            cluster.stop(1);
            cluster.rollBack(1, before);
            cluster.unmute(2);
            cluster.start(1);

            ReplicaGate gate = cluster.get(1).keeper(SHARD).gate();
            await("it has proof", gate::hasFence);
            assertThat(gate.fence().orElseThrow().last()).isGreaterThanOrEqualTo(acknowledged);

            DurableFiles.deleteTree(obstacle);
            cluster.commit(SHARD, 1, 10);
            cluster.awaitWhole(SHARD, 0, 1, 2);
        }
    }

    @Test
    void theWordOfALeaderOrAFollowerNeedsNoLockThatAHungDiskMayHold() {
        try (var cluster = started()) {
            for (RatisGroups server : cluster.all()) {
                Replica replica = server.replica(SHARD);
                synchronized (replica.division()) {
                    try (var _ = ((SegmentedRaftLog) replica.log()).writeLock()) {
                        ReplicaStatus word = CompletableFuture.supplyAsync(
                                        server.keeper(SHARD)::statusFromMemory, Thread::startVirtualThread)
                                .orTimeout(1, TimeUnit.MINUTES)
                                .join()
                                .orElseThrow();
                        assertThat(word.last()).isGreaterThanOrEqualTo(server.applied(SHARD));
                    }
                }
            }
        }
    }

    /** Until what it returns is deleted. */
    private static Path failDisk(TestCluster cluster, int server) throws IOException {
        Path probe = cluster.disk(server).resolve("probe-group-" + SHARD + ".draft");
        Files.createDirectories(probe.resolve("in-the-way"));
        cluster.get(server).replica(SHARD).machine().fail(new IOException("planted"));
        await("its disk fails", () -> cluster.get(server).diskFails());
        return probe;
    }

    private TestCluster started() {
        var cluster = new TestCluster(folder, 3, 1, TestCluster.WHOLE_LOG);
        cluster.startAll();
        cluster.commit(SHARD, 3, 10);
        cluster.awaitWhole(SHARD, 0, 1, 2);
        return cluster;
    }
}
