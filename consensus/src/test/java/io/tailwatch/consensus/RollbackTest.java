package io.tailwatch.consensus;

import static io.tailwatch.consensus.TestCluster.SHARD;
import static io.tailwatch.consensus.TestCluster.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import io.tailwatch.runtime.disk.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.OptionalInt;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Server 1 returns from a snapshot of its volume, which nothing on it betrays, while server 0 stays away. */
class RollbackTest {
    enum Laggard {
        CUT_OFF_AS_THE_SNAPSHOT_IS_TAKEN,
        CUT_OFF_THEN_RESTARTED,
        KILLED_BEFORE_THE_SNAPSHOT
    }

    private static final Duration SNAPSHOT_AGE = Duration.ofSeconds(2);

    @TempDir
    Path folder;

    @ParameterizedTest
    @Execution(CONCURRENT)
    @EnumSource(Laggard.class)
    void aLaggardAndARolledBackDiskWaitForTheIntactReplica(Laggard laggard) throws Exception {
        try (var cluster = new TestCluster(folder, 3, 1, TestCluster.WHOLE_LOG).behindRelays()) {
            begin(cluster);
            if (laggard == Laggard.KILLED_BEFORE_THE_SNAPSHOT) {
                cluster.stop(2);
                commitFor(cluster, SNAPSHOT_AGE);
            } else {
                cluster.cutOff(2);
            }
            takeSnapshot(cluster);
            commitFor(cluster, SNAPSHOT_AGE);
            rollBack(cluster);
            if (laggard == Laggard.CUT_OFF_THEN_RESTARTED) {
                cluster.stop(2);
            }
            cluster.heal();
            cluster.start(1);
            if (laggard != Laggard.CUT_OFF_AS_THE_SNAPSHOT_IS_TAKEN) {
                cluster.start(2);
            }

            await(
                    "a complaint or a commit",
                    () -> cluster.get(1).problems().toString().contains("shard 0")
                            || cluster.tally(1, SHARD).count() > 0);
            OptionalInt early = cluster.findLeader(SHARD);
            String complaints = cluster.get(1).problems().toString();
            cluster.start(0);

            assertThat(cluster.tally(cluster.leader(SHARD), SHARD).count()).isEqualTo(cluster.acknowledged(SHARD));
            assertThat(early).isEmpty();
            assertThat(complaints).contains("waits for servers [0]");
            cluster.awaitWhole(SHARD, 0, 1, 2);
        }
    }

    /** The one case that looks exactly like a power cut. The loss must come out when the intact replica returns. */
    @ParameterizedTest
    @Execution(CONCURRENT)
    @ValueSource(booleans = {false, true})
    void aLossThatCouldNotBeKnownIsReportedAndItsFilesAreKept(boolean purged) throws Exception {
        var tuning = purged ? TestCluster.tuning(Duration.ofSeconds(1), Duration.ofHours(1)) : TestCluster.WHOLE_LOG;
        try (var cluster = new TestCluster(folder, 3, 1, tuning)) {
            begin(cluster);
            if (purged) {
                await(
                        "a checkpoint",
                        () -> cluster.get(1).replica(SHARD).machine().snapshot().state().length > 0);
            }
            cluster.stop(2);
            takeSnapshot(cluster);
            long kept = cluster.acknowledged(SHARD);
            commitFor(cluster, SNAPSHOT_AGE);
            rollBack(cluster);
            cluster.start(1, 2);
            cluster.forgetAfter(SHARD, kept);
            await("new entries", () -> {
                cluster.commit(SHARD, 10, 4_000);
                return !purged
                        || cluster.get(cluster.leader(SHARD))
                                        .replica(SHARD)
                                        .log()
                                        .getStartIndex()
                                > 200;
            });

            cluster.start(0);

            await("the report", () -> cluster.get(0).problems().toString().contains("saved data was lost"));
            await("the rebuilt replica", () -> cluster.tally(0, SHARD).count() == cluster.acknowledged(SHARD));
            cluster.stop(0);
            cluster.start(0);
            assertThat(cluster.get(0).problems().toString()).contains("saved data was lost");
            try (var lost = Files.newDirectoryStream(cluster.disk(0), "lost-group-1-*")) {
                for (Path files : lost) {
                    assertThat(files.resolve("checkpoint")).exists();
                    DurableFiles.deleteTree(files);
                }
            }
            cluster.awaitWhole(SHARD, 0, 1, 2);
        }
    }

    @Test
    @Execution(CONCURRENT)
    void theLastTwoResumeWithoutAServerThatWasLongGone() throws Exception {
        try (var cluster = new TestCluster(folder, 3, 1, TestCluster.WHOLE_LOG).behindRelays()) {
            begin(cluster);
            cluster.stop(0);
            commitFor(cluster, SNAPSHOT_AGE);
            cluster.stop(1);
            Thread.sleep(SNAPSHOT_AGE);
            cluster.start(1);
            cluster.commit(SHARD, 1, 8);
            cluster.stop(1, 2);
            cluster.start(1, 2);
            cluster.commit(SHARD, 1, 8);
            cluster.start(0);
            cluster.awaitWhole(SHARD, 0, 1, 2);
        }
    }

    @ParameterizedTest
    @Execution(CONCURRENT)
    @ValueSource(ints = {0, 1})
    void aSurvivorThatSawTwoProcessesEndResumesWithEither(int returning) throws Exception {
        try (var cluster = new TestCluster(folder, 3, 1, TestCluster.WHOLE_LOG)) {
            begin(cluster);
            cluster.stop(0);
            commitFor(cluster, SNAPSHOT_AGE);
            cluster.stop(1);
            Thread.sleep(SNAPSHOT_AGE);
            cluster.start(returning);
            cluster.commit(SHARD, 1, 8);
            cluster.awaitWhole(SHARD, returning, 2);
        }
    }

    private static void begin(TestCluster cluster) {
        cluster.startAll();
        cluster.commit(SHARD, 20, 100);
        cluster.awaitWhole(SHARD, 0, 1, 2);
    }

    private static void commitFor(TestCluster cluster, Duration time) throws InterruptedException {
        for (int i = 0; i < 40; i++) {
            cluster.commit(SHARD, 1, 100);
            Thread.sleep(time.dividedBy(40));
        }
    }

    /** The link keeps the record's inode and creation time, as a volume snapshot does. */
    private void takeSnapshot(TestCluster cluster) throws IOException {
        Path old = Files.createDirectory(folder.resolve("old"));
        Files.createLink(old.resolve("ledger"), cluster.disk(1).resolve("ledger"));
        for (String group : new String[] {"group-0", "group-1"}) {
            TestCluster.copyTree(cluster.disk(1).resolve(group), old.resolve(group));
        }
    }

    private void rollBack(TestCluster cluster) throws IOException {
        cluster.stop(0, 1);
        DurableFiles.deleteTree(cluster.disk(1));
        Files.move(folder.resolve("old"), cluster.disk(1));
    }
}
