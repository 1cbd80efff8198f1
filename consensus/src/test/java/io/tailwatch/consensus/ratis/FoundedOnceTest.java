package io.tailwatch.consensus.ratis;

import static io.tailwatch.consensus.ratis.TestCluster.SHARD;
import static io.tailwatch.consensus.ratis.TestCluster.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import io.tailwatch.consensus.Groups;
import io.tailwatch.model.BadInputException;
import io.tailwatch.runtime.disk.DurableFiles;
import io.tailwatch.transport.Member;
import io.tailwatch.transport.links.LocalNetworks;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
            Files.createFile(folder.resolve("server-1.json"));
            if (rolledBack) {
                cluster.rollBack(0, snapshot);
            } else {
                DurableFiles.deleteTree(cluster.disk(0));
            }

            cluster.startUnaware(0);
            await(
                    "a complaint or a leader",
                    () -> cluster.reports(0, rolledBack ? "the cluster has had more" : "the cluster was founded")
                            || cluster.findLeader(SHARD).isPresent());
            assertThat(cluster.findLeader(SHARD)).isEmpty();
            cluster.start(1, 2);
            if (rolledBack) {
                assertItStopsAndIsRefilled(cluster);
            }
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

            order(cluster, 0);
            await("the wait for the other", () -> cluster.reports(0, "servers [1] to agree"));
            order(cluster, 1);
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
            cluster.startUnaware(0);
            order(cluster, 0);
            cluster.forgetAfter(SHARD, 0);
            cluster.commit(SHARD, 100, 8);

            cluster.start(1, 2);
            await("reports", () -> IntStream.range(0, 3).allMatch(id -> cluster.reports(id, "another history")));
            assertThat(cluster.awaitTrip(0)).contains("founded twice");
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
                    () -> cluster.reports(0, "tailwatch found")
                            || cluster.findLeader(SHARD).isPresent());
            assertThat(cluster.findLeader(SHARD)).isEmpty();

            Files.createFile(cluster.disk(0).resolveSibling("new-cluster"));
            await("its refusal", () -> cluster.reports(0, "new-cluster is no longer an order"));
            assertThat(cluster.findLeader(SHARD)).isEmpty();

            order(cluster, 0);
            cluster.commit(SHARD, 1, 8);
        }
    }

    /** Its configuration was rolled back too. The fork's log is the longer, and has the later term. */
    @Test
    @Execution(CONCURRENT)
    void aLoneFounderThatRanOnARolledBackDiskStopsAndUndoesNothing() throws IOException {
        try (var cluster = new TestCluster(folder, 1, 1, TestCluster.WHOLE_LOG)) {
            cluster.startAll();
            cluster.commit(SHARD, 5, 8);
            Path snapshot = cluster.snapshot(0);
            growToThree(cluster);
            long saved = cluster.acknowledged(SHARD);
            cluster.stop(0, 1, 2);
            cluster.rollBack(0, snapshot);
            cluster.startUnaware(0);
            cluster.forgetAfter(SHARD, 5);
            cluster.commit(SHARD, 200, 8);

            cluster.start(1, 2);
            assertItStopsAndIsRefilled(cluster);
            cluster.forgetAfter(SHARD, saved);
            cluster.awaitWhole(SHARD, 0, 1, 2);
        }
    }

    @Test
    @Execution(CONCURRENT)
    void suchAFounderDoesNotPassForTheClusterUntilItIsCalled() throws IOException {
        try (var cluster = new TestCluster(folder, 1, 1, TestCluster.WHOLE_LOG)) {
            cluster.startAll();
            cluster.commit(SHARD, 5, 8);
            Path snapshot = cluster.snapshot(0);
            growToThree(cluster);
            cluster.stop(0, 1, 2);
            cluster.rollBack(0, snapshot);
            cluster.makeOld(0);

            assertThatThrownBy(() -> cluster.startUnaware(0))
                    .isInstanceOf(BadInputException.class)
                    .hasMessageContaining("before other servers came");
        }
    }

    @Test
    @Execution(CONCURRENT)
    void anOldClusterOfOneOpensOnceItsOperatorHasSaidThatItNeverGrew() throws IOException {
        try (var cluster = new TestCluster(folder, 1, 1, TestCluster.WHOLE_LOG)) {
            cluster.startAll();
            cluster.commit(SHARD, 5, 8);
            cluster.stop(0);
            cluster.makeOld(0);
            Files.createFile(cluster.disk(0).resolve("never-grew"));

            cluster.startUnaware(0);
            cluster.awaitWhole(SHARD, 0);
        }
    }

    @Test
    @Execution(CONCURRENT)
    void aClusterThatHasGrownFromOneServerOpens() {
        try (var cluster = new TestCluster(folder, 1, 1, TestCluster.WHOLE_LOG)) {
            cluster.startAll();
            growToThree(cluster);
            cluster.stop(0, 1, 2);

            IntStream.range(0, 3).forEach(cluster::startUnaware);
            cluster.commit(SHARD, 1, 8);
            cluster.awaitWhole(SHARD, 0, 1, 2);
        }
    }

    @Test
    @Execution(CONCURRENT)
    void aServerThatAnEarlierReleaseFoundDisplacedDoesNotStart() throws IOException {
        try (var cluster = new TestCluster(folder, 1, 1, TestCluster.WHOLE_LOG)) {
            cluster.startAll();
            cluster.commit(SHARD, 5, 8);
            String founding = cluster.networks.get(0).founding().id();
            cluster.stop(0);
            Path displaced = Files.writeString(cluster.disk(0).resolve("displaced"), founding);

            assertThatThrownBy(() -> cluster.start(0))
                    .isInstanceOf(BadInputException.class)
                    .hasMessageContaining("delete " + displaced);

            Files.writeString(displaced, "of an earlier founding");
            cluster.start(0);
            cluster.awaitWhole(SHARD, 0);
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

    private static void assertItStopsAndIsRefilled(TestCluster cluster) throws IOException {
        assertThat(cluster.awaitTrip(0)).contains("before the cluster grew");
        assertThat(cluster.get(0).leads(SHARD)).isFalse();
        cluster.stop(0);
        DurableFiles.deleteTree(cluster.disk(0));
        cluster.startUnaware(0);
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
        await("both refusals", () -> cluster.reports(0, "tailwatch found") && cluster.reports(1, "tailwatch found"));
    }

    private static void order(TestCluster cluster, int server) {
        assertThat(cluster.get(server).agreeToFound(Instant.now())).isTrue();
    }
}
