package io.tailwatch.consensus.ratis;

import static io.tailwatch.consensus.ratis.TestCluster.SHARD;
import static io.tailwatch.consensus.ratis.TestCluster.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import io.tailwatch.consensus.Groups;
import io.tailwatch.consensus.disk.DiskRecord;
import io.tailwatch.consensus.disk.ReplicaFolder;
import io.tailwatch.consensus.proof.UnprovenRestart;
import io.tailwatch.runtime.disk.DurableFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Disks that go back together, which their servers take for a power cut, and then meet one that did not. */
class DivergenceCheckTest {
    @TempDir
    Path folder;

    /** With one restart both histories would go on in the same term, and with more the server that is ahead has the later. */
    @ParameterizedTest
    @Execution(CONCURRENT)
    @CsvSource({"1, false", "3, false", "1, true"})
    void aServerThatHasSeenMoreStopsAndKeepsItsFiles(int restarts, boolean purges) throws IOException {
        int group = Groups.CONTROL;
        try (var cluster = new TestCluster(folder, 5, 1, purges ? TestCluster.PURGING : TestCluster.WHOLE_LOG)) {
            int[] all = IntStream.range(0, 5).toArray();
            cluster.startAll();
            cluster.commit(group, 5, 8);
            cluster.awaitWhole(group, all);
            cluster.stop(all);
            List<Path> snapshots = snapshots(cluster, 4);
            for (int restart = 0; restart < restarts; restart++) {
                cluster.startAll();
                cluster.commit(group, 10, 8);
                cluster.awaitWhole(group, all);
                cluster.stop(all);
            }
            long seen = cluster.acknowledged(group);
            rollBack(cluster, snapshots);

            cluster.start(0, 1, 2, 3);
            cluster.forgetAfter(group, 5);
            cluster.commit(group, purges ? 100 : 2, 4_000);
            cluster.start(4);
            assertThat(cluster.awaitTrip(4)).contains("has gone on without entry");
            cluster.commit(group, 1, 8);

            await("its replica", () -> cluster.get(4).replica(group) != null);
            Replica kept = cluster.get(4).replica(group);
            kept.applyThrough(kept.last());
            await("its own entries", () -> cluster.tally(4, group).count() == seen);

            cluster.stop(4);
            DurableFiles.deleteTree(cluster.disk(4));
            cluster.start(4);
            await("a new replica", () -> cluster.tally(4, group).count() == cluster.acknowledged(group));
        }
    }

    @Test
    @Execution(CONCURRENT)
    @ExpectedToFail(
            value = "journal/bugs/replication/disks-that-go-back-together.md",
            withExceptions = AssertionError.class)
    void disksThatAllGoBackShowThatSomethingWasLost() throws IOException {
        try (var cluster = new TestCluster(folder, 3, 1, TestCluster.WHOLE_LOG)) {
            begin(cluster);
            cluster.stop(0, 1, 2);
            List<Path> snapshots = snapshots(cluster, 3);
            begin(cluster);
            Optional<String> history = cluster.get(0).history();
            cluster.stop(0, 1, 2);
            rollBack(cluster, snapshots);

            cluster.startAll();
            await("a leader", () -> cluster.findLeader(SHARD).isPresent());
            assertThat(cluster.get(0).history()).isNotEqualTo(history);
        }
    }

    /** It has a fence from before, so only the leader's entries can tell it. */
    @Test
    @Execution(CONCURRENT)
    void soDoesOneThatRanOnMeanwhile() throws IOException {
        int group = Groups.CONTROL;
        try (var cluster = new TestCluster(folder, 5, 1, TestCluster.WHOLE_LOG).behindRelays()) {
            int[] all = IntStream.range(0, 5).toArray();
            cluster.startAll();
            cluster.commit(group, 5, 8);
            cluster.awaitWhole(group, all);
            cluster.stop(all);
            List<Path> snapshots = snapshots(cluster, 4);
            cluster.startAll();
            cluster.commit(group, 10, 8);
            cluster.awaitWhole(group, all);
            cluster.cutOff(4);
            cluster.stop(0, 1, 2, 3);
            rollBack(cluster, snapshots);
            cluster.start(0, 1, 2, 3);
            cluster.forgetAfter(group, 5);
            await(
                    "a leader of theirs",
                    () -> IntStream.range(0, 4).anyMatch(id -> cluster.get(id).leads(group)));

            cluster.lose((server, request) -> server != 4 && Messenger.kind(request) == Messenger.Kind.STATUS);
            cluster.heal();
            assertThat(cluster.awaitTrip(4)).contains("has gone on without entry");
            assertThat(cluster.tally(4, group).count()).isEqualTo(15);
        }
    }

    @Test
    @Execution(CONCURRENT)
    void soDoesOneWhoseHistoryResumedUnderAClockThatWasAhead() throws IOException {
        try (var cluster = new TestCluster(folder, 3, 1, TestCluster.WHOLE_LOG)) {
            begin(cluster);
            cluster.stop(0, 1, 2);
            List<Path> snapshots = snapshots(cluster, 3);
            long ahead = UnprovenRestart.bump(0, System.currentTimeMillis() + 3_600_000);
            new ReplicaFolder(cluster.disk(2), cluster.config.clusterId(), SHARD).restoreVote(ahead);
            cluster.startAll();
            cluster.commit(SHARD, 10, 8);
            cluster.awaitWhole(SHARD, 0, 1, 2);
            cluster.stop(0, 1, 2);
            Path other = cluster.snapshot(2);
            var ledger = new DiskRecord(other, cluster.config.clusterId(), 2);
            ledger.setMark(Groups.CONTROL, DiskRecord.Mark.LOST);
            ledger.save();
            DurableFiles.deleteTree(other.resolve("group-0"));
            rollBack(cluster, snapshots);
            cluster.startAll();
            cluster.forgetAfter(SHARD, 20);
            cluster.commit(SHARD, 2, 8);
            cluster.awaitWhole(SHARD, 0, 1, 2);

            cluster.stop(2);
            cluster.rollBack(2, other);
            cluster.start(2);
            assertThat(cluster.awaitTrip(2)).startsWith("shard 0 has gone on without");
            cluster.commit(SHARD, 1, 8);
            assertThat(cluster.tally(cluster.leader(SHARD), SHARD).count()).isEqualTo(23);
        }
    }

    @Test
    @Execution(CONCURRENT)
    void formerVotersDoNotResumeAmongThemselves() throws IOException {
        try (var cluster = new TestCluster(folder, 3, 1, TestCluster.WHOLE_LOG)) {
            begin(cluster);
            cluster.stop(0, 1, 2);
            List<Path> snapshots = snapshots(cluster, 3);
            cluster.startAll();
            IntStream.range(0, 3).forEach(_ -> cluster.add());
            cluster.all().forEach(server -> server.place(Set.of(0, 1, 2), Set.of()));
            await("the move", () -> cluster.get(3).voters(SHARD).equals(List.of(3, 4, 5)));
            cluster.commit(SHARD, 10, 8);
            cluster.awaitWhole(SHARD, 3, 4, 5);
            cluster.stop(0, 1, 2, 3, 4, 5);
            rollBack(cluster, snapshots);
            IntStream.range(0, 3).forEach(cluster::startUnaware);
            cluster.forgetAfter(SHARD, 20);
            cluster.commit(SHARD, 2, 8);
            cluster.all().forEach(server -> server.place(Set.of(3, 4, 5), Set.of()));

            // They hear each other first.
            cluster.lose((server, request) -> server < 3 && Messenger.kind(request) == Messenger.Kind.STATUS);
            cluster.start(3, 4, 5);
            long until = LocalServer.millis() + 3_000;
            await("some surveys", () -> {
                assertThat(IntStream.range(3, 6))
                        .noneMatch(server -> cluster.get(server).leads(SHARD));
                return LocalServer.millis() > until;
            });
            cluster.lose((_, _) -> false);
            IntStream.range(3, 6).forEach(cluster::awaitTrip);
            assertThat(cluster.tally(0, SHARD).count()).isEqualTo(22);
        }
    }

    @Test
    @Execution(CONCURRENT)
    void aNewReplicaPassesOnNoRestartOfAHistoryThatItsServerOnceHeld() throws IOException {
        try (var cluster = new TestCluster(folder, 3, 1, TestCluster.WHOLE_LOG)) {
            begin(cluster);
            cluster.stop(2);
            DurableFiles.deleteTree(cluster.disk(2).resolve("group-" + SHARD));
            var ledger = new DiskRecord(cluster.disk(2), cluster.config.clusterId(), 2);
            ledger.setMark(SHARD, DiskRecord.Mark.LOST);
            ledger.noteRestart(SHARD, new UnprovenRestart(UnprovenRestart.bump(0, System.currentTimeMillis()), 5));
            ledger.save();
            cluster.start(2);
            cluster.awaitWhole(SHARD, 0, 1, 2);

            cluster.stop(0);
            cluster.start(0);
            cluster.awaitWhole(SHARD, 0, 1, 2);
        }
    }

    private static void begin(TestCluster cluster) {
        cluster.startAll();
        cluster.commit(SHARD, 20, 100);
        cluster.awaitWhole(SHARD, 0, 1, 2);
    }

    /** Of the first so many servers. */
    private static List<Path> snapshots(TestCluster cluster, int servers) throws IOException {
        List<Path> snapshots = new ArrayList<>();
        for (int server = 0; server < servers; server++) {
            snapshots.add(cluster.snapshot(server));
        }
        return snapshots;
    }

    private static void rollBack(TestCluster cluster, List<Path> snapshots) throws IOException {
        for (int server = 0; server < snapshots.size(); server++) {
            cluster.rollBack(server, snapshots.get(server));
        }
    }
}
