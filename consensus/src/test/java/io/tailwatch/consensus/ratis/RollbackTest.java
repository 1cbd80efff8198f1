package io.tailwatch.consensus.ratis;

import static io.tailwatch.consensus.ratis.TestCluster.SHARD;
import static io.tailwatch.consensus.ratis.TestCluster.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import io.tailwatch.consensus.Groups;
import io.tailwatch.consensus.LogPlace;
import io.tailwatch.consensus.disk.DiskRecord;
import io.tailwatch.consensus.proof.Fence;
import io.tailwatch.model.Schedule;
import io.tailwatch.runtime.disk.DurableFiles;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.OptionalInt;
import java.util.stream.IntStream;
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
        KILLED_BEFORE_THE_SNAPSHOT,
        /** This leaves the same disks as a power cut. */
        KILLED_AS_THE_SNAPSHOT_IS_TAKEN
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
            } else if (laggard == Laggard.KILLED_AS_THE_SNAPSHOT_IS_TAKEN) {
                cluster.stop(2);
            } else {
                cluster.cutOff(2);
            }
            Path snapshot = cluster.snapshot(1);
            commitFor(cluster, SNAPSHOT_AGE);
            cluster.stop(0, 1);
            cluster.rollBack(1, snapshot);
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

    /** Release 0.4.0 let a shard go on without proof, in a term that has one more bit set. */
    @Test
    @Execution(CONCURRENT)
    void aLogWithAnExpiryOfAnEarlierReleaseOpensWhole() throws Exception {
        try (var cluster = new TestCluster(folder, 3, 1, TestCluster.WHOLE_LOG)) {
            begin(cluster);
            cluster.stop(0, 1, 2);

            startWithAnExpiry(cluster);

            cluster.stop(0, 1, 2);
            cluster.startAll();
            cluster.commit(SHARD, 1, 8);
            cluster.awaitWhole(SHARD, 0, 1, 2);
        }
    }

    @Test
    @Execution(CONCURRENT)
    void aServerThatMissedSuchAnExpiryStopsAndKeepsItsFiles() throws Exception {
        try (var cluster = new TestCluster(folder, 3, 1, TestCluster.WHOLE_LOG)) {
            begin(cluster);
            cluster.stop(0, 1, 2);
            Path[] snapshots = {cluster.snapshot(0), cluster.snapshot(1), cluster.snapshot(2)};
            begin(cluster);
            long seen = cluster.acknowledged(SHARD);
            cluster.stop(0, 1, 2);
            Path missedIt = cluster.snapshot(0);
            for (int server = 0; server < 3; server++) {
                cluster.rollBack(server, snapshots[server]);
            }
            startWithAnExpiry(cluster);

            cluster.stop(0);
            // So that only the shard can stop it.
            DurableFiles.deleteTree(missedIt.resolve("group-0"));
            var ledger = new DiskRecord(missedIt, cluster.config.clusterId(), 0);
            ledger.setMark(Groups.CONTROL, DiskRecord.Mark.LOST);
            ledger.save();
            cluster.rollBack(0, missedIt);
            cluster.start(0);

            assertThat(cluster.awaitTrip(0)).contains("shard 0", "has gone on without entry");
            await("its replica", () -> cluster.get(0).replica(SHARD) != null);
            Replica kept = cluster.get(0).replica(SHARD);
            kept.applyThrough(kept.last());
            await("its own entries", () -> cluster.tally(0, SHARD).count() == seen);
        }
    }

    private static void startWithAnExpiry(TestCluster cluster) throws Exception {
        long expiredAt = System.currentTimeMillis();
        long term = (2 * expiredAt + 1) << 19;
        cluster.lose((_, request) -> Messenger.kind(request) == Messenger.Kind.STATUS);
        cluster.startAll();
        for (RatisGroups server : cluster.all()) {
            await("the replica", () -> server.replica(SHARD) != null);
            server.replica(SHARD).raiseTerm(term);
            server.keeper(SHARD).gate().setFence(new Fence(term, new LogPlace(1, 0)));
        }
        cluster.lose((_, _) -> false);
        cluster.forgetAfter(SHARD, 20);
        cluster.commit(SHARD, 1, 8);
        cluster.awaitWhole(SHARD, 0, 1, 2);
    }

    /** Nothing tells this from a power cut that server 0 did not survive. */
    @Test
    @Execution(CONCURRENT)
    void aShardWaitsOnThoughAllThatIsInDoubtHasExpired() throws Exception {
        var quick = new Schedule(false, 5, 2);
        try (var cluster = new TestCluster(folder, 3, 1, TestCluster.WHOLE_LOG, quick)) {
            begin(cluster);
            cluster.stop(2);
            Path snapshot = cluster.snapshot(1);
            cluster.commit(SHARD, 40, 100);
            cluster.stop(0, 1);
            cluster.rollBack(1, snapshot);

            cluster.start(1, 2);
            await("a complaint", () -> cluster.waits(1));
            Thread.sleep(600 * quick.tickMillis());
            assertThat(cluster.findLeader(SHARD)).isEmpty();

            cluster.start(0);
            cluster.awaitWhole(SHARD, 0, 1, 2);
        }
    }

    @Test
    @Execution(CONCURRENT)
    void theLastTwoWaitForAServerThatWasLongGone() throws Exception {
        try (var cluster = new TestCluster(folder, 3, 1, TestCluster.WHOLE_LOG).behindRelays()) {
            begin(cluster);
            cluster.stop(0);
            commitFor(cluster, SNAPSHOT_AGE);
            cluster.stop(1);
            cluster.start(1);
            await("a complaint", () -> cluster.waits(1));
            cluster.stop(1, 2);
            cluster.start(1, 2);
            await("complaints", () -> cluster.waits(1) && cluster.waits(2));
            assertThat(cluster.findLeader(SHARD)).isEmpty();
            cluster.start(0);
            cluster.commit(SHARD, 1, 8);
            cluster.awaitWhole(SHARD, 0, 1, 2);
        }
    }

    @ParameterizedTest
    @Execution(CONCURRENT)
    @ValueSource(ints = {0, 1})
    void aSurvivorThatSawTwoProcessesEndResumesWithBoth(int first) throws Exception {
        try (var cluster = new TestCluster(folder, 3, 1, TestCluster.WHOLE_LOG)) {
            begin(cluster);
            cluster.stop(0);
            commitFor(cluster, SNAPSHOT_AGE);
            cluster.stop(1);
            cluster.start(first);
            await("a complaint", () -> cluster.waits(first) && cluster.reports(first, "servers [" + (1 - first) + "]"));
            assertThat(cluster.findLeader(SHARD)).isEmpty();
            cluster.start(1 - first);
            cluster.commit(SHARD, 1, 8);
            cluster.awaitWhole(SHARD, 0, 1, 2);
        }
    }

    @ParameterizedTest
    @Execution(CONCURRENT)
    @ValueSource(ints = {4, 5})
    void theControlGroupOfFourOrFiveResumesWithoutOneAndLosesNothing(int servers) throws Exception {
        try (var cluster = new TestCluster(folder, servers, 1, TestCluster.WHOLE_LOG)) {
            int[] all = IntStream.range(0, servers).toArray();
            int[] rest = IntStream.range(1, servers).toArray();
            cluster.startAll();
            cluster.commit(Groups.CONTROL, 20, 100);
            cluster.awaitWhole(Groups.CONTROL, all);
            cluster.stop(2);
            cluster.commit(Groups.CONTROL, 20, 100);
            cluster.stop(Arrays.stream(all).filter(server -> server != 2).toArray());

            cluster.start(rest);
            cluster.commit(Groups.CONTROL, 1, 8);
            await(
                    "all 41",
                    () -> Arrays.stream(rest)
                            .allMatch(server ->
                                    cluster.tally(server, Groups.CONTROL).count() == 41));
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
}
