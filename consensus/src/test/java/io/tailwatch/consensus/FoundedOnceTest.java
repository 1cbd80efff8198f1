package io.tailwatch.consensus;

import static io.tailwatch.consensus.TestCluster.SHARD;
import static io.tailwatch.consensus.TestCluster.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import io.tailwatch.runtime.disk.DurableFiles;
import io.tailwatch.transport.LocalNetworks;
import io.tailwatch.transport.Member;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Founders whose disks are empty, or from before the cluster grew. */
class FoundedOnceTest {
    @TempDir
    Path folder;

    @ParameterizedTest
    @Execution(CONCURRENT)
    @ValueSource(booleans = {false, true})
    void aLoneFounderThatStartsFirstWaitsForTheServersThatWereAdded(boolean rolledBack) throws IOException {
        try (var cluster = new TestCluster(folder, 1, 1, TestCluster.WHOLE_LOG)) {
            cluster.startAll();
            cluster.commit(SHARD, 5, 8);
            cluster.stop(0);
            Path snapshot = cluster.snapshot(0);
            cluster.start(0);
            growToThree(cluster);
            cluster.stop(0, 1, 2);
            if (rolledBack) {
                cluster.rollBack(0, snapshot);
            } else {
                DurableFiles.deleteTree(cluster.disk(0));
            }

            cluster.startUnaware(0);
            await(
                    "a complaint or a leader",
                    () -> cluster.reports(0, rolledBack ? "may be from before" : "the cluster was founded")
                            || cluster.findLeader(SHARD).isPresent());
            assertThat(cluster.findLeader(SHARD)).isEmpty();
            cluster.start(1, 2);
            cluster.awaitWhole(SHARD, 0, 1, 2);
        }
    }

    @Test
    @Execution(CONCURRENT)
    void onlyAnOrderOnEveryFounderBeginsAgainAndItServesOnce() throws IOException {
        try (var cluster = new TestCluster(folder, 2, 1, TestCluster.WHOLE_LOG)) {
            cluster.startAll();
            cluster.commit(SHARD, 5, 8);
            String first = cluster.get(0).history().orElseThrow();
            restartEmpty(cluster);

            Files.createFile(order(cluster, 0));
            await("the wait for the other", () -> cluster.reports(0, "servers [1] to agree"));
            Files.createFile(order(cluster, 1));
            cluster.forgetAfter(SHARD, 0);
            cluster.commit(SHARD, 1, 8);
            assertThat(cluster.get(0).history()).isEqualTo(cluster.get(1).history());
            assertThat(cluster.get(0).history().orElseThrow()).isNotEqualTo(first);

            restartEmpty(cluster);
        }
    }

    @Test
    @Execution(CONCURRENT)
    void aSecondFoundingByMistakeNeverMeetsTheFirst() throws IOException {
        try (var cluster = new TestCluster(folder, 1, 1, TestCluster.WHOLE_LOG)) {
            cluster.startAll();
            growToThree(cluster);
            long saved = cluster.acknowledged(SHARD);
            cluster.stop(0, 1, 2);
            DurableFiles.deleteTree(cluster.disk(0));
            Files.createFile(order(cluster, 0));
            cluster.startUnaware(0);
            cluster.forgetAfter(SHARD, 0);
            cluster.commit(SHARD, 100, 8);

            cluster.start(1, 2);
            await("reports", () -> IntStream.range(0, 3).allMatch(id -> cluster.reports(id, "another history")));
            cluster.stop(0);
            DurableFiles.deleteTree(cluster.disk(0));
            cluster.start(0);
            cluster.forgetAfter(SHARD, saved);
            cluster.commit(SHARD, 1, 8);
            await("the first history", () -> cluster.tally(0, SHARD).count() == saved + 1);
        }
    }

    @Test
    @Execution(CONCURRENT)
    void aLoneServerRestartsWithoutOneThatWasAddedAndNeverStarted() {
        try (var cluster = new TestCluster(folder, 1, 1, TestCluster.WHOLE_LOG)) {
            cluster.startAll();
            List<Member> members = List.of(
                    cluster.config.members().getFirst(), LocalNetworks.member(1).withJoining(true));
            // Only a cluster that has been founded can add a server.
            cluster.commit(SHARD, 5, 8);
            cluster.networks.get(0).liveness().setMembers(1, members);
            await("the saved list", () -> Files.exists(cluster.disk(0).resolve("members.json")));
            cluster.stop(0);

            cluster.start(0);
            cluster.commit(SHARD, 1, 8);
            assertThat(cluster.tally(0, SHARD).count()).isEqualTo(6);
        }
    }

    /** The files that a server is given never change, so a copy for a replaced machine looks like the first. */
    @Test
    @Execution(CONCURRENT)
    void aFreshCopyOfTheConfigurationFoundsNothingWithoutAnOrder() throws IOException {
        Files.createFile(folder.resolve("ca.pem"));
        try (var cluster = new TestCluster(folder, 1, 1, TestCluster.WHOLE_LOG)) {
            cluster.startAll();
            await(
                    "a complaint or a leader",
                    () -> cluster.reports(0, "new-cluster")
                            || cluster.findLeader(SHARD).isPresent());
            assertThat(cluster.findLeader(SHARD)).isEmpty();

            Files.createFile(order(cluster, 0));
            cluster.commit(SHARD, 1, 8);
        }
    }

    @Test
    @Execution(CONCURRENT)
    void aReplacedFounderWithABackupFromBeforeTheGrowthUndoesNothing() throws IOException {
        Files.createFile(folder.resolve("ca.pem"));
        try (var cluster = new TestCluster(folder, 1, 1, TestCluster.WHOLE_LOG)) {
            cluster.startAll();
            Files.createFile(order(cluster, 0));
            cluster.commit(SHARD, 5, 8);
            cluster.stop(0);
            TestCluster.copyTree(cluster.disk(0), folder.resolve("backup"));
            cluster.start(0);
            growToThree(cluster);
            cluster.stop(0, 1, 2);
            cluster.rollBack(0, folder.resolve("backup"));
            // Its configuration is copied afresh too.
            Files.deleteIfExists(folder.resolve("founded"));
            Files.deleteIfExists(folder.resolve("grown"));

            cluster.startUnaware(0);
            await(
                    "a complaint or a leader",
                    () -> cluster.reports(0, "may be from before")
                            || cluster.findLeader(SHARD).isPresent());
            assertThat(cluster.findLeader(SHARD)).isEmpty();
            cluster.start(1, 2);
            cluster.awaitWhole(SHARD, 0, 1, 2);
        }
    }

    @Test
    @Execution(CONCURRENT)
    @ExpectedToFail(
            value = "nothing tells a lone founder that it was rolled back",
            withExceptions = AssertionError.class)
    void aLoneFounderThatIsRolledBackWithItsConfigurationLeadsNothing() throws IOException {
        try (var cluster = new TestCluster(folder, 1, 1, TestCluster.WHOLE_LOG)) {
            cluster.startAll();
            cluster.commit(SHARD, 5, 8);
            Path snapshot = cluster.snapshot(0);
            growToThree(cluster);
            cluster.stop(0, 1, 2);
            cluster.rollBack(0, snapshot);
            Files.deleteIfExists(folder.resolve("grown"));

            cluster.startUnaware(0);
            await(
                    "a complaint or a leader",
                    () -> cluster.reports(0, "may be from before")
                            || cluster.findLeader(SHARD).isPresent());
            assertThat(cluster.findLeader(SHARD)).as("the leader").isEmpty();
        }
    }

    /** The fork's log is the longer, and has the later term. */
    @ParameterizedTest
    @Execution(CONCURRENT)
    @ValueSource(booleans = {false, true})
    void aLoneFounderThatRanOnARolledBackDiskGivesWayAndReportsTheLoss(boolean restartsFirst) throws IOException {
        try (var cluster = new TestCluster(folder, 1, 1, TestCluster.WHOLE_LOG)) {
            cluster.startAll();
            cluster.commit(SHARD, 5, 8);
            Path snapshot = cluster.snapshot(0);
            growToThree(cluster);
            long saved = cluster.acknowledged(SHARD);
            Optional<String> history = cluster.get(0).history();
            cluster.stop(0, 1, 2);
            cluster.rollBack(0, snapshot);
            Files.deleteIfExists(folder.resolve("grown"));
            cluster.startUnaware(0);
            cluster.forgetAfter(SHARD, 5);
            cluster.commit(SHARD, 200, 8);

            if (restartsFirst) {
                cluster.stop(0);
                cluster.start(0);
            }
            cluster.start(1, 2);
            await("the report", () -> cluster.reports(0, "lost-group-1-"));
            assertThat(cluster.get(0).leads(SHARD)).isFalse();
            assertThat(cluster.get(0).ready()).isFalse();
            assertThat(ReplicaFolder.setAsideIn(cluster.disk(0)))
                    .allSatisfy(files -> assertThat(files).isDirectoryRecursivelyContaining("glob:**/log_*"));

            await("its beats", () -> cluster.networks.get(1).liveness().isUp(0));
            assertThat(cluster.get(1).replicas(Groups.CONTROL))
                    .as("to read from")
                    .doesNotContain(0);

            // Its process ends here.
            cluster.stop(0);
            cluster.start(0);
            cluster.forgetAfter(SHARD, saved);
            cluster.commit(SHARD, 1, 8);
            cluster.awaitWhole(SHARD, 1, 2);
            await("the true history", () -> cluster.tally(0, SHARD).count() == saved + 1);
            await("a new name for it", () -> !cluster.get(1).history().equals(history));
            assertThat(cluster.reports(0, "saved data was lost")).isTrue();
        }
    }

    @Test
    @Execution(CONCURRENT)
    void aLoneFounderWhoseLossWasAcceptedKeepsWhatItSavesAfterwards() throws IOException {
        try (var cluster = new TestCluster(folder, 1, 1, TestCluster.WHOLE_LOG)) {
            cluster.startAll();
            cluster.commit(SHARD, 5, 8);
            Path snapshot = cluster.snapshot(0);
            growToThree(cluster);
            cluster.stop(0, 1, 2);
            cluster.rollBack(0, snapshot);
            Files.createFile(cluster.disk(0).resolve("accept-loss"));
            cluster.startUnaware(0);
            cluster.forgetAfter(SHARD, 5);
            cluster.commit(SHARD, 3, 8);

            cluster.start(1, 2);
            await(
                    "the others' reports",
                    () -> cluster.reports(1, "lost-group-1-") && cluster.reports(2, "lost-group-1-"));
            await(
                    "its history",
                    () -> IntStream.range(0, 3)
                            .allMatch(id -> cluster.tally(id, SHARD).count() == 8));
            assertThat(ReplicaFolder.setAsideIn(cluster.disk(0))).isEmpty();
        }
    }

    @Test
    @Execution(CONCURRENT)
    void aFileBackupOfALoneFounderWithItsConfigurationWaitsForTheOthers() throws IOException {
        try (var cluster = new TestCluster(folder, 1, 1, TestCluster.WHOLE_LOG)) {
            cluster.startAll();
            cluster.commit(SHARD, 5, 8);
            cluster.stop(0);
            TestCluster.copyTree(cluster.disk(0), folder.resolve("backup"));
            cluster.start(0);
            growToThree(cluster);
            cluster.stop(0, 1, 2);
            rollBackWithConfiguration(cluster, folder.resolve("backup"));

            cluster.startUnaware(0);
            await(
                    "a complaint or a leader",
                    () -> cluster.reports(0, "may be from before")
                            || cluster.findLeader(SHARD).isPresent());
            assertThat(cluster.findLeader(SHARD)).isEmpty();
            cluster.start(1, 2);
            cluster.awaitWhole(SHARD, 0, 1, 2);
        }
    }

    @Test
    @Execution(CONCURRENT)
    void aRepairOfARolledBackFounderIsNoRestore() throws IOException {
        try (var cluster = new TestCluster(folder, 1, 1, TestCluster.WHOLE_LOG)) {
            Path snapshot = beginAlone(cluster);
            growToThree(cluster);
            cluster.stop(0, 1, 2);
            rollBackWithConfiguration(cluster, snapshot);
            Files.write(new ReplicaFolder(cluster.disk(0), cluster.config.clusterId(), SHARD).vote(), new byte[0]);
            runAlone(cluster);

            cluster.start(1, 2);
            assertFounderGivesWay(cluster);
        }
    }

    @Test
    @Execution(CONCURRENT)
    void aServerThatLostPowerAsItGotItsFirstReplicaExposesARolledBackFounder() throws IOException {
        try (var cluster = new TestCluster(folder, 1, 1, TestCluster.WHOLE_LOG)) {
            Path snapshot = beginAlone(cluster);
            cluster.leader(Groups.CONTROL);
            var ledger = new CompletableFuture<byte[]>();
            cluster.beforeOpening(() -> ledger.completeAsync(() -> ledgerOf(cluster, 1), Runnable::run));
            cluster.add();
            cluster.awaitWhole(SHARD, 0, 1);
            cluster.stop(0, 1);
            Files.write(cluster.disk(1).resolve("ledger"), ledger.join());
            rollBackWithConfiguration(cluster, snapshot);
            runAlone(cluster);

            cluster.start(1);
            assertFounderGivesWay(cluster);
        }
    }

    /** The replacement makes the founder's counter leap, and a fork is found by comparing that with a time. */
    @Test
    @Execution(CONCURRENT)
    void aFounderWhoseDiskWasOnceReplacedStillFindsItsFork() throws Exception {
        try (var cluster = new TestCluster(folder, 1, 1, TestCluster.WHOLE_LOG)) {
            Path snapshot = beginAlone(cluster);
            growToThree(cluster);
            cluster.stop(0);
            DurableFiles.deleteTree(cluster.disk(0));
            cluster.start(0);
            cluster.awaitWhole(SHARD, 0, 1, 2);
            cluster.awaitWhole(Groups.CONTROL, 0, 1, 2);
            // Two turns of the counters, so that the others have seen the new one.
            Thread.sleep(1_200);
            cluster.stop(0, 1, 2);
            rollBackWithConfiguration(cluster, snapshot);
            runAlone(cluster);
            cluster.stop(0);

            cluster.start(1, 2, 0);
            assertFounderGivesWay(cluster);
        }
    }

    /** Both histories have replicated entries, so one must go. Their terms would be the same, and the logs spliced. */
    @Test
    @Execution(CONCURRENT)
    void aRolledBackFounderThatGrowsAgainIsARestore() throws IOException {
        try (var cluster = new TestCluster(folder, 1, 1, TestCluster.WHOLE_LOG)) {
            Path snapshot = beginAlone(cluster);
            cluster.stop(0);
            cluster.start(0);
            growToThree(cluster);
            cluster.stop(0, 1, 2);
            rollBackWithConfiguration(cluster, snapshot);
            long restoredAt = System.currentTimeMillis();
            runAlone(cluster);
            assertThat(cluster.get(0).resumedAtMillis(SHARD))
                    .as("what would outdate the others' list of members")
                    .isZero();
            DurableFiles.deleteTree(cluster.disk(1));
            cluster.networks.get(0).liveness().setMembers(2, List.of(cluster.member(0), cluster.member(1)));
            cluster.startUnaware(1);
            cluster.awaitWhole(SHARD, 0, 1);

            cluster.start(2);
            await("the report", () -> cluster.reports(2, "lost-group-1-"));
            await("one history", () -> cluster.tally(2, SHARD).count() == cluster.acknowledged(SHARD));
            assertThat(cluster.get(0).resumedAtMillis(SHARD)).isGreaterThan(restoredAt - 1_000);
        }
    }

    /** The repair of a replica saves the ledger before the disk has been checked. */
    @Test
    @Execution(CONCURRENT)
    void aBackupThatNeedsRepairIsStillACopyAtItsSecondStart() throws IOException {
        Files.createFile(folder.resolve("ca.pem"));
        try (var cluster = new TestCluster(folder, 1, 1, TestCluster.WHOLE_LOG)) {
            cluster.startAll();
            Files.createFile(order(cluster, 0));
            cluster.commit(SHARD, 5, 8);
            cluster.stop(0);
            TestCluster.copyTree(cluster.disk(0), folder.resolve("backup"));
            cluster.rollBack(0, folder.resolve("backup"));
            Path vote = new ReplicaFolder(cluster.disk(0), cluster.config.clusterId(), SHARD).vote();
            Files.write(vote, new byte[0]);

            for (int start = 0; start < 2; start++) {
                cluster.start(0);
                await(
                        "a complaint or a leader",
                        () -> cluster.reports(0, "may be from before")
                                || cluster.findLeader(SHARD).isPresent());
                assertThat(cluster.findLeader(SHARD)).isEmpty();
                await("the repair", () -> cluster.get(0).replica(SHARD) != null);
                cluster.stop(0);
            }
        }
    }

    /** Ratis elects a sole voter on a timer of 1.5 s at most, and asks nobody. */
    @Test
    @Execution(CONCURRENT)
    void aFounderRefilledFromWhenItWasTheSoleVoterDoesNotElectItself() throws Exception {
        try (var cluster = new TestCluster(folder, 1, 1, TestCluster.WHOLE_LOG)) {
            cluster.startAll();
            growToThree(cluster);
            cluster.stop(0);
            DurableFiles.deleteTree(cluster.disk(0));
            cluster.commit(SHARD, 5, 8);
            cluster.lose((server, request) -> server != 0 && Messenger.kind(request) == Messenger.Kind.STATUS);

            cluster.start(0);
            await("the checkpoint", () -> cluster.get(0).replica(SHARD) != null);
            assertThat(cluster.get(0).replica(SHARD).voters()).containsExactly(0);
            Thread.sleep(3_000);
            assertThat(cluster.get(0).replica(SHARD).last().getIndex()).isZero();
            cluster.lose((_, _) -> false);
            cluster.commit(SHARD, 5, 8);
            cluster.awaitWhole(SHARD, 0, 1, 2);
        }
    }

    /** Returns a snapshot of the founder's volume. */
    private static Path beginAlone(TestCluster cluster) throws IOException {
        cluster.startAll();
        cluster.commit(SHARD, 5, 8);
        return cluster.snapshot(0);
    }

    private void rollBackWithConfiguration(TestCluster cluster, Path to) throws IOException {
        cluster.rollBack(0, to);
        Files.deleteIfExists(folder.resolve("grown"));
    }

    private static void runAlone(TestCluster cluster) {
        cluster.startUnaware(0);
        cluster.forgetAfter(SHARD, 5);
        cluster.commit(SHARD, 3, 8);
    }

    private static void assertFounderGivesWay(TestCluster cluster) {
        await(
                "a report",
                () -> cluster.all().stream()
                        .anyMatch(server -> server.problems().toString().contains("lost-group-1-")));
        assertThat(cluster.reports(0, "lost-group-1-"))
                .as("the founder's report")
                .isTrue();
    }

    private static byte[] ledgerOf(TestCluster cluster, int server) {
        try {
            return Files.readAllBytes(cluster.disk(server).resolve("ledger"));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static void growToThree(TestCluster cluster) {
        cluster.commit(SHARD, 20, 8);
        cluster.add();
        cluster.add();
        cluster.commit(SHARD, 20, 8);
        cluster.awaitWhole(SHARD, 0, 1, 2);
        cluster.awaitWhole(Groups.CONTROL, 0, 1, 2);
    }

    private static void restartEmpty(TestCluster cluster) throws IOException {
        cluster.stop(0, 1);
        DurableFiles.deleteTree(cluster.disk(0));
        DurableFiles.deleteTree(cluster.disk(1));
        cluster.startAll();
        await("both refusals", () -> cluster.reports(0, "new-cluster") && cluster.reports(1, "new-cluster"));
    }

    private static Path order(TestCluster cluster, int server) {
        return cluster.disk(server).resolveSibling("new-cluster");
    }
}
