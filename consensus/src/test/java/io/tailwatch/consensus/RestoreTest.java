package io.tailwatch.consensus;

import static io.tailwatch.consensus.TestCluster.SHARD;
import static io.tailwatch.consensus.TestCluster.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import io.tailwatch.runtime.disk.DurableFiles;
import io.tailwatch.transport.ListVersion;
import java.io.IOException;
import java.nio.file.Files;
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
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Backups, and losses that an operator accepts. */
class RestoreTest {
    @TempDir
    Path folder;

    @ParameterizedTest
    @Execution(CONCURRENT)
    @ValueSource(booleans = {false, true})
    void anAcceptedLossIsReportedAndItsFilesAreKept(boolean purged) throws Exception {
        try (var cluster = new TestCluster(folder, 3, 1, purged ? TestCluster.PURGING : TestCluster.WHOLE_LOG)) {
            begin(cluster);
            cluster.stop(0, 1, 2);
            List<Path> snapshots = List.of(cluster.snapshot(1), cluster.snapshot(2));
            long kept = cluster.acknowledged(SHARD);
            cluster.startAll();
            cluster.commit(SHARD, 40, 100);
            cluster.awaitWhole(SHARD, 0);
            cluster.stop(0, 1, 2);
            cluster.rollBack(1, snapshots.get(0));
            cluster.rollBack(2, snapshots.get(1));

            acceptLossAndStart(cluster, 1, 2);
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
            await("the report", () -> cluster.reports(0, "lost-group-1-"));
            await("the rebuilt replica", () -> cluster.tally(0, SHARD).count() == cluster.acknowledged(SHARD));
            await("the control group", () -> cluster.get(0).ready());

            cluster.stop(0);
            cluster.start(0);
            assertThat(cluster.reports(0, "saved data was lost")).isTrue();
            for (Path files : ReplicaFolder.setAsideIn(cluster.disk(0))) {
                assertThat(files.resolve("checkpoint")).exists();
                DurableFiles.deleteTree(files);
            }
            cluster.awaitWhole(SHARD, 0, 1, 2);
        }
    }

    @Test
    @Execution(CONCURRENT)
    void whatFollowsARestoreOutlivesAnEarlierRestartFromTheSameBackup() throws IOException {
        try (var cluster = new TestCluster(folder, 3, 1, TestCluster.WHOLE_LOG)) {
            begin(cluster);
            cluster.stop(0, 1, 2);
            List<Path> backups = List.of(backUp(cluster, 0), backUp(cluster, 1));
            long kept = cluster.acknowledged(SHARD);
            acceptLossAndStart(cluster, 1, 2);
            cluster.commit(SHARD, 30, 100);
            await("the entries", () -> cluster.tally(2, SHARD).count() == kept + 30);
            LogPlace lost = cluster.get(2).applied(SHARD);
            Optional<String> lostHistory = cluster.get(2).history();
            cluster.stop(1, 2);

            restore(cluster, 0, backups.get(0));
            restore(cluster, 1, backups.get(1));
            acceptLossAndStart(cluster, 0, 1);
            cluster.forgetAfter(SHARD, kept);
            cluster.commit(SHARD, 10, 8);
            cluster.start(2);

            await("the report", () -> cluster.reports(2, "lost-group-1-"));
            await("the rebuilt replica", () -> cluster.tally(2, SHARD).count() == kept + 10);
            assertThat(cluster.get(2).wasUndone(SHARD, lost)).isTrue();
            assertThat(cluster.get(2).wasUndone(SHARD, cluster.get(0).applied(SHARD)))
                    .isFalse();
            await(
                    "one history",
                    () -> cluster.get(2).history().equals(cluster.get(0).history()));
            assertThat(cluster.get(2).history()).isNotEqualTo(lostHistory);
        }
    }

    /** With one restart both histories would go on in the same term, and with more the lost one has the later. */
    @ParameterizedTest
    @Execution(CONCURRENT)
    @ValueSource(ints = {1, 3})
    void whatFollowsARestoreOfSnapshotsOutlivesTheServerThatHadNone(int restarts) throws IOException {
        int group = Groups.CONTROL;
        try (var cluster = new TestCluster(folder, 5, 1, TestCluster.WHOLE_LOG)) {
            int[] all = IntStream.range(0, 5).toArray();
            cluster.startAll();
            cluster.commit(group, 5, 8);
            cluster.awaitWhole(group, all);
            cluster.stop(all);
            List<Path> snapshots = new ArrayList<>();
            for (int server = 0; server < 4; server++) {
                snapshots.add(cluster.snapshot(server));
            }
            for (int restart = 0; restart < restarts; restart++) {
                cluster.startAll();
                cluster.commit(group, 10, 8);
                cluster.awaitWhole(group, all);
                cluster.stop(all);
            }
            for (int server = 0; server < 4; server++) {
                cluster.rollBack(server, snapshots.get(server));
            }

            long restoredAt = System.currentTimeMillis();
            cluster.start(0, 1, 2, 3);
            cluster.forgetAfter(group, 5);
            cluster.commit(group, 2, 8);
            cluster.start(4);
            await("the report", () -> cluster.reports(4, "lost-group-0-"));
            await(
                    "one history",
                    () -> IntStream.of(all)
                            .allMatch(id -> cluster.tally(id, group).count() == 7));
            assertThat(IntStream.range(0, 4)).noneMatch(server -> cluster.reports(server, "was lost"));
            assertThat(cluster.get(0).resumedAtMillis(group)).isGreaterThan(restoredAt - 1_000);
        }
    }

    @Test
    @Execution(CONCURRENT)
    void aShardRestoredFromSnapshotsOutlivesTheReplicaThatItGotLater() throws IOException {
        try (var cluster = new TestCluster(folder, 3, 1, TestCluster.WHOLE_LOG)) {
            begin(cluster);
            cluster.stop(0, 1, 2);
            List<Path> snapshots = List.of(cluster.snapshot(0), cluster.snapshot(1), cluster.snapshot(2));
            cluster.startAll();
            cluster.add();
            cluster.all().forEach(server -> server.place(Set.of(2), Set.of()));
            cluster.awaitWhole(SHARD, 3);
            cluster.stop(0, 1, 2, 3);
            cluster.startAll();
            cluster.all().forEach(server -> server.place(Set.of(2), Set.of()));
            cluster.commit(SHARD, 10, 8);
            cluster.awaitWhole(SHARD, 3);
            cluster.stop(0, 1, 2, 3);
            for (int server = 0; server < 3; server++) {
                cluster.rollBack(server, snapshots.get(server));
            }

            IntStream.range(0, 3).forEach(cluster::startUnaware);
            cluster.forgetAfter(SHARD, 20);
            cluster.commit(SHARD, 2, 8);
            cluster.start(3);
            await("the report", () -> cluster.reports(3, "lost-group-1-"));
            cluster.commit(SHARD, 1, 8);
            assertThat(cluster.tally(cluster.leader(SHARD), SHARD).count()).isEqualTo(23);
            assertThat(IntStream.range(0, 3)).noneMatch(server -> cluster.reports(server, "was lost"));
        }
    }

    @Test
    @Execution(CONCURRENT)
    void votersThatARestoreLeftBehindDoNotResumeAmongThemselves() throws IOException {
        try (var cluster = new TestCluster(folder, 3, 1, TestCluster.WHOLE_LOG)) {
            begin(cluster);
            cluster.stop(0, 1, 2);
            List<Path> backups = List.of(backUp(cluster, 0), backUp(cluster, 1), backUp(cluster, 2));
            cluster.startAll();
            IntStream.range(0, 3).forEach(_ -> cluster.add());
            cluster.all().forEach(server -> server.place(Set.of(0, 1, 2), Set.of()));
            await("the move", () -> cluster.get(3).voters(SHARD).equals(List.of(3, 4, 5)));
            cluster.commit(SHARD, 10, 8);
            cluster.awaitWhole(SHARD, 3, 4, 5);
            cluster.stop(0, 1, 2, 3, 4, 5);
            for (int server = 0; server < 3; server++) {
                restore(cluster, server, backups.get(server));
            }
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
            await("the reports", () -> IntStream.range(3, 6).allMatch(id -> cluster.reports(id, "lost-group-1-")));
            cluster.commit(SHARD, 1, 8);
            assertThat(cluster.tally(cluster.leader(SHARD), SHARD).count()).isEqualTo(23);
        }
    }

    @Test
    @Execution(CONCURRENT)
    void aRestoreOutlivesAHistoryThatResumedUnderAClockThatWasAhead() throws IOException {
        try (var cluster = new TestCluster(folder, 3, 1, TestCluster.WHOLE_LOG)) {
            begin(cluster);
            cluster.stop(0, 1, 2);
            List<Path> backups = List.of(backUp(cluster, 0), backUp(cluster, 1));
            long ahead = UnprovenRestart.leapVouchedFor(0, System.currentTimeMillis() + 3_600_000);
            new ReplicaFolder(cluster.disk(2), cluster.config.clusterId(), SHARD).restoreVote(ahead);
            cluster.startAll();
            cluster.commit(SHARD, 10, 8);
            cluster.awaitWhole(SHARD, 0, 1, 2);
            cluster.stop(0, 1, 2);
            restore(cluster, 0, backups.get(0));
            restore(cluster, 1, backups.get(1));
            acceptLossAndStart(cluster, 0, 1);
            cluster.forgetAfter(SHARD, 20);
            cluster.commit(SHARD, 2, 8);
            cluster.awaitWhole(SHARD, 0, 1);

            cluster.start(2);
            await("a report", () -> IntStream.range(0, 3).anyMatch(id -> cluster.reports(id, "lost-group-1-")));
            assertThat(IntStream.range(0, 2)).noneMatch(server -> cluster.reports(server, "was lost"));
            await(
                    "the rebuilt replica",
                    () -> cluster.tally(2, SHARD).count() == 22
                            && cluster.get(2).keeper(SHARD).isVouchedFor());

            // Nothing of the later term is left to undo the others as they restart.
            cluster.stop(0, 1, 2);
            cluster.startAll();
            cluster.commit(SHARD, 1, 8);
            cluster.awaitWhole(SHARD, 0, 1);
        }
    }

    @Test
    @Execution(CONCURRENT)
    @ExpectedToFail(
            value = "to them it is a power cut that one server did not survive",
            withExceptions = AssertionError.class)
    void aMajorityThatReachesNoRestoredServerDoesNotGoOn() throws IOException {
        try (var cluster = new TestCluster(folder, 1, 1, TestCluster.WHOLE_LOG)) {
            restoreTheFounderOfFourAndStopIt(cluster);
            cluster.start(1, 2, 3);
            await(
                    "a complaint or a leader",
                    () -> cluster.waits(1) || cluster.findLeader(SHARD).isPresent());
            assertThat(cluster.findLeader(SHARD))
                    .as("the lost history's leader")
                    .isEmpty();
        }
    }

    @Test
    @Execution(CONCURRENT)
    void aLostHistoryThatWentOnOutOfReachGivesWayToTheRestore() throws IOException {
        try (var cluster = new TestCluster(folder, 1, 1, TestCluster.WHOLE_LOG)) {
            restoreTheFounderOfFourAndStopIt(cluster);
            cluster.start(1, 2, 3);
            cluster.forgetAfter(SHARD, 5);
            cluster.commit(SHARD, 10, 8);
            cluster.awaitWhole(SHARD, 1, 2, 3);
            LogPlace lost = cluster.get(1).applied(SHARD);

            // The others wrote this, and the founder's machine has a folder of its own.
            Files.deleteIfExists(folder.resolve("grown"));
            cluster.startUnaware(0);
            await(
                    "an end to their part",
                    () -> IntStream.of(1, 2, 3)
                            .noneMatch(id -> cluster.get(id).keeper(SHARD).isVouchedFor()));
            await("the restored shard", () -> cluster.get(0).leads(SHARD));
            assertThat(cluster.get(0).wasUndone(SHARD, lost)).isTrue();
            cluster.networks
                    .get(0)
                    .liveness()
                    .setMembers(
                            101, IntStream.range(0, 4).mapToObj(cluster::member).toList());
            await("the reports", () -> IntStream.of(1, 2, 3).allMatch(id -> cluster.reports(id, "lost-group-1-")));
            cluster.forgetAfter(SHARD, 7);
            cluster.commit(SHARD, 1, 8);
            await(
                    "one history",
                    () -> IntStream.range(0, 4)
                            .allMatch(id -> cluster.get(id).leader(SHARD).isPresent()));
            assertThat(cluster.tally(cluster.leader(SHARD), SHARD).count()).isEqualTo(8);
        }
    }

    @Test
    @Execution(CONCURRENT)
    void aServerThatIsAddedAgainWhileItsLostHistoryWorksGivesWayToTheRestore() throws IOException {
        try (var cluster = new TestCluster(folder, 1, 1, TestCluster.WHOLE_LOG)) {
            restoreTheFounderOfFourAndStopIt(cluster);
            cluster.start(1, 2, 3);
            cluster.forgetAfter(SHARD, 5);
            cluster.commit(SHARD, 10, 8);
            cluster.awaitWhole(SHARD, 1, 2, 3);
            int added = cluster.leader(SHARD);

            long version = ListVersion.of(System.currentTimeMillis(), 0);
            var members = List.of(cluster.member(0), cluster.member(added).withJoining(true));
            cluster.networks.get(added).liveness().setMembers(version, members);
            await("an end to its part", () -> !cluster.get(added).keeper(SHARD).isVouchedFor());

            Files.deleteIfExists(folder.resolve("grown"));
            // The restored server is at work before it hears of the lost replica.
            cluster.mute(added);
            cluster.startUnaware(0);
            cluster.networks.get(0).liveness().setMembers(version, members);
            await("the restored shard", () -> cluster.get(0).leads(SHARD));
            cluster.unmute(added);
            cluster.networks
                    .get(0)
                    .liveness()
                    .setMembers(version + 1, List.of(cluster.member(0), cluster.member(added)));
            await("the report", () -> cluster.reports(added, "lost-group-1-"));
            await("the restored leader", () -> cluster.get(added).leader(SHARD).orElse(-1) == 0);
            cluster.forgetAfter(SHARD, 7);
            cluster.commit(SHARD, 1, 8);
            assertThat(cluster.tally(0, SHARD).count()).isEqualTo(8);
        }
    }

    @Test
    @Execution(CONCURRENT)
    void aBreakElsewhereDoesNotStopAGroupThatHasMostOfItsVoters() throws Exception {
        try (var cluster = new TestCluster(folder, 3, 1, TestCluster.WHOLE_LOG)) {
            begin(cluster);
            cluster.stop(2);
            long version = ListVersion.of(System.currentTimeMillis(), 0);
            var members = List.of(cluster.member(0), cluster.member(1));
            IntStream.of(0, 1).forEach(id -> cluster.networks.get(id).liveness().setMembers(version, members));
            // Time to act on the list.
            Thread.sleep(1_000);
            cluster.commit(SHARD, 5, 8);
            assertThat(cluster.tally(cluster.leader(SHARD), SHARD).count()).isEqualTo(cluster.acknowledged(SHARD));
        }
    }

    @Test
    @Execution(CONCURRENT)
    void aCopyThatRestartsBeforeTheRestoreHasEndedIsStillACopy() throws IOException {
        try (var cluster = new TestCluster(folder, 3, 1, TestCluster.WHOLE_LOG)) {
            begin(cluster);
            cluster.stop(0, 1, 2);
            for (int server = 0; server < 3; server++) {
                restore(cluster, server, backUp(cluster, server));
            }
            // The last copy is an hour younger.
            var last = new DiskRecord(cluster.disk(2), cluster.config.clusterId(), 2);
            for (int server = 0; server < 2; server++) {
                last.saw(server, SHARD, last.counter() + 7_200);
            }
            last.save();
            cluster.start(0, 1);
            await("the check of their disks", () -> cluster.waits(0) && cluster.waits(1));
            cluster.stop(0, 1);

            cluster.start(2, 0);
            await("the second check", () -> cluster.waits(0));
            assertThat(cluster.reports(0, "shard 0: " + Doubt.OLD_COPY.reason()))
                    .isTrue();
            cluster.start(1);
            cluster.awaitWhole(SHARD, 0, 1, 2);
        }
    }

    @Test
    @Execution(CONCURRENT)
    void aRestoreThatOnlyOneLedgerHasRecordedGoesOnAfterAPowerCut() throws IOException {
        try (var cluster = new TestCluster(folder, 3, 1, TestCluster.WHOLE_LOG)) {
            begin(cluster);
            LogPlace copied = cluster.get(0).applied(SHARD);
            cluster.stop(0, 1, 2);
            for (int server = 0; server < 3; server++) {
                restore(cluster, server, backUp(cluster, server));
            }
            begin(cluster);
            cluster.stop(0, 1, 2);
            for (int server = 0; server < 2; server++) {
                var ledger = new DiskRecord(cluster.disk(server), cluster.config.clusterId(), server);
                ledger.setMark(SHARD, new DiskRecord.Mark(Doubt.OLD_COPY, copied.term(), copied.index()));
                ledger.save();
            }

            cluster.startAll();
            cluster.awaitWhole(SHARD, 0, 1, 2);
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
            ledger.noteRestart(
                    SHARD, new UnprovenRestart(UnprovenRestart.leapVouchedFor(0, System.currentTimeMillis()), 5));
            ledger.save();
            cluster.start(2);
            cluster.awaitWhole(SHARD, 0, 1, 2);

            cluster.stop(0);
            cluster.start(0);
            await("its replica", () -> cluster.get(0).keeper(SHARD).isVouchedFor());
            assertThat(ReplicaFolder.setAsideIn(cluster.disk(0))).isEmpty();
        }
    }

    @Test
    void powerCutsDoNotPushARestoreOutOfTheLedger() throws IOException {
        var ledger = new DiskRecord(folder, "cluster", 0);
        var restore = new UnprovenRestart(UnprovenRestart.leap(0, 1_000, false), 5);
        ledger.noteRestart(SHARD, restore);
        for (int cut = 2; cut < 100; cut++) {
            ledger.noteRestart(SHARD, new UnprovenRestart(UnprovenRestart.leapVouchedFor(0, cut * 1_000L), cut * 5L));
        }
        assertThat(ledger.restarts(SHARD)).startsWith(restore).hasSize(17);
    }

    @Test
    @Execution(CONCURRENT)
    void aPowerCutAfterARestoreCondemnsNoDisk() throws IOException {
        try (var cluster = new TestCluster(folder, 3, 1, TestCluster.WHOLE_LOG)) {
            begin(cluster);
            cluster.stop(0, 1, 2);
            List<Path> backups = List.of(backUp(cluster, 0), backUp(cluster, 1));
            // An hour goes by.
            var third = new DiskRecord(cluster.disk(2), cluster.config.clusterId(), 2);
            for (int server = 0; server < 2; server++) {
                restore(cluster, server, backups.get(server));
                third.saw(server, SHARD, third.counter() + 7_200);
            }
            third.save();
            acceptLossAndStart(cluster, 0, 1);
            cluster.commit(SHARD, 5, 8);
            cluster.start(2);
            cluster.awaitWhole(SHARD, 0, 1, 2);

            cluster.stop(0, 1, 2);
            cluster.start(2, 0);
            await("the check of its disk", () -> cluster.waits(0));
            assertThat(cluster.reports(0, "shard 0: " + Doubt.NONE.reason())).isTrue();
            cluster.start(1);
            cluster.awaitWhole(SHARD, 0, 1, 2);
        }
    }

    @Test
    @Execution(CONCURRENT)
    void anAcceptedLossExcusesNoLaterOne() throws IOException {
        try (var cluster = new TestCluster(folder, 3, 1, TestCluster.WHOLE_LOG)) {
            begin(cluster);
            cluster.stop(0, 1, 2);
            acceptLossAndStart(cluster, 1, 2);
            cluster.commit(SHARD, 1, 8);
            assertThat(cluster.disk(1).resolve("accept-loss")).doesNotExist();

            cluster.stop(1, 2);
            cluster.start(1, 2);
            await("a complaint", () -> cluster.waits(1) && cluster.waits(2));
            assertThat(cluster.findLeader(SHARD)).isEmpty();
        }
    }

    @Test
    @Execution(CONCURRENT)
    void anAcceptedLossEndsOnceTheGroupWorksThoughItsServerRunsOn() throws IOException {
        try (var cluster = new TestCluster(folder, 3, 1, TestCluster.WHOLE_LOG)) {
            begin(cluster);
            cluster.stop(0, 1, 2);
            acceptLossAndStart(cluster, 1, 2);
            cluster.commit(SHARD, 1, 8);
            cluster.start(0);
            cluster.awaitWhole(SHARD, 0, 1, 2);
            cluster.stop(0);

            Files.writeString(cluster.disk(1).resolve("group-" + SHARD).resolve("checkpoint"), "damaged");
            cluster.get(1).replica(SHARD).machine().fail(new IOException("planted"));
            await(
                    "a complaint or a loss",
                    () -> cluster.reports(1, "It waits for servers [0]") || cluster.reports(1, "lost-group-1-"));
            assertThat(ReplicaFolder.setAsideIn(cluster.disk(1))).isEmpty();
        }
    }

    @Test
    @Execution(CONCURRENT)
    void aBackupOfOneServerAfterAnotherStartsFromItsNewestCopy() throws Exception {
        try (var cluster = new TestCluster(folder, 3, 1, TestCluster.WHOLE_LOG)) {
            begin(cluster);
            Optional<String> before = cluster.get(0).history();
            List<Path> backups = new ArrayList<>();
            for (int server = 0; server < 3; server++) {
                cluster.commit(SHARD, 5, 8);
                cluster.awaitWhole(SHARD, 0, 1, 2);
                // Two turns of the counters, so that each copy outdates those before it.
                Thread.sleep(1_200);
                cluster.stop(server);
                backups.add(backUp(cluster, server));
                cluster.start(server);
                cluster.awaitWhole(Groups.CONTROL, 0, 1, 2);
                cluster.awaitWhole(SHARD, 0, 1, 2);
            }
            assertThat(cluster.get(0).history()).isEqualTo(before);
            cluster.stop(0, 1, 2);
            for (int server = 0; server < 3; server++) {
                restore(cluster, server, backups.get(server));
            }

            cluster.start(2, 1, 0);
            cluster.awaitWhole(SHARD, 0, 1, 2);
            await(
                    "a new history",
                    () -> IntStream.range(0, 3)
                            .noneMatch(server -> cluster.get(server).history().equals(before)));
        }
    }

    /** A shard's newest copy may be older than what the control group remembers of it. */
    @Test
    @Execution(CONCURRENT)
    void aBackupOfFiveServersOneAfterAnotherWaitsForTheOperator() throws Exception {
        try (var cluster = new TestCluster(folder, 5, 1, TestCluster.WHOLE_LOG)) {
            int[] all = IntStream.range(0, 5).toArray();
            int[] voters = TargetPlacement.founding(cluster.config).get(SHARD).stream()
                    .mapToInt(server -> server)
                    .toArray();
            cluster.startAll();
            List<Path> backups = new ArrayList<>();
            long kept = 0;
            for (int server : all) {
                cluster.commit(SHARD, 5, 8);
                cluster.awaitWhole(SHARD, voters);
                cluster.awaitWhole(Groups.CONTROL, all);
                kept = cluster.get(server).replica(SHARD) == null ? kept : cluster.acknowledged(SHARD);
                // Two turns of the counters, so that each copy outdates those before it.
                Thread.sleep(1_200);
                cluster.stop(server);
                backups.add(backUp(cluster, server));
                cluster.start(server);
            }
            cluster.stop(all);
            for (int server : all) {
                restore(cluster, server, backups.get(server));
            }

            cluster.startAll();
            await(
                    "complaints or a leader",
                    () -> IntStream.of(voters).allMatch(cluster::waits)
                            || cluster.findLeader(SHARD).isPresent());
            assertThat(cluster.findLeader(SHARD)).isEmpty();
            for (int server : all) {
                Files.createFile(cluster.disk(server).resolve("accept-loss"));
            }
            cluster.forgetAfter(SHARD, kept);
            cluster.commit(SHARD, 1, 8);
            cluster.awaitWhole(SHARD, voters);
        }
    }

    @Test
    @Execution(CONCURRENT)
    void aShardThatHasLostEveryReplicaBeginsAnewOnceTheLossIsAccepted() throws IOException {
        try (var cluster = new TestCluster(folder, 3, 1, TestCluster.WHOLE_LOG)) {
            begin(cluster);
            cluster.stop(0, 1, 2);
            for (int server = 0; server < 3; server++) {
                DurableFiles.deleteTree(cluster.disk(server).resolve("group-" + SHARD));
            }
            cluster.startAll();
            await("a complaint", () -> IntStream.range(0, 3).anyMatch(cluster::waits));
            int first = IntStream.range(0, 3).filter(cluster::waits).findFirst().orElseThrow();

            Files.createFile(cluster.disk(first).resolve("accept-loss"));
            cluster.forgetAfter(SHARD, 0);
            cluster.commit(SHARD, 3, 8);
            await("the report", () -> cluster.reports(first, "saved data was lost"));
            await("three replicas", () -> cluster.get(first).replicas(SHARD).size() == 3);
        }
    }

    private static void begin(TestCluster cluster) {
        cluster.startAll();
        cluster.commit(SHARD, 20, 100);
        cluster.awaitWhole(SHARD, 0, 1, 2);
    }

    /** The shard has moved to the other three. The restored list of members gets version 100. */
    private void restoreTheFounderOfFourAndStopIt(TestCluster cluster) throws IOException {
        cluster.startAll();
        cluster.commit(SHARD, 5, 8);
        cluster.stop(0);
        Path backup = backUp(cluster, 0);
        cluster.start(0);
        IntStream.range(0, 3).forEach(_ -> cluster.add());
        cluster.all().forEach(server -> server.place(Set.of(0), Set.of()));
        await("the move", () -> cluster.get(1).voters(SHARD).equals(List.of(1, 2, 3)));
        cluster.awaitWhole(SHARD, 1, 2, 3);
        cluster.stop(0, 1, 2, 3);
        restore(cluster, 0, backup);
        Files.createFile(cluster.disk(0).resolve("accept-loss"));
        cluster.startUnaware(0);
        cluster.commit(SHARD, 2, 8);
        cluster.networks.get(0).liveness().setMembers(100, List.of(cluster.member(0)));
        cluster.stop(0);
    }

    private static void acceptLossAndStart(TestCluster cluster, int... servers) throws IOException {
        for (int server : servers) {
            Files.createFile(cluster.disk(server).resolve("accept-loss"));
        }
        cluster.start(servers);
    }

    private Path backUp(TestCluster cluster, int server) throws IOException {
        Path backup = folder.resolve("backup-" + server);
        TestCluster.copyTree(cluster.disk(server), backup);
        return backup;
    }

    private static void restore(TestCluster cluster, int server, Path backup) throws IOException {
        DurableFiles.deleteTree(cluster.disk(server));
        TestCluster.copyTree(backup, cluster.disk(server));
    }
}
