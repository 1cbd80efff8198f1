package io.tailwatch.consensus.ratis;

import static io.tailwatch.consensus.ratis.TestCluster.SHARD;
import static io.tailwatch.consensus.ratis.TestCluster.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import io.tailwatch.consensus.Groups;
import io.tailwatch.consensus.disk.ReplicaFolder;
import io.tailwatch.runtime.disk.DurableFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Disks that fail for a while cost only time, and files that do not work go only when others hold what they did. */
class DiskErrorTest {
    @TempDir
    Path folder;

    @Test
    @Execution(CONCURRENT)
    void followersThatCannotLoadForAWhileKeepTheirFiles() throws IOException {
        try (var cluster = started()) {
            int[] followers = followers(cluster);
            List<Path> markers = new ArrayList<>();
            var tries = new AtomicInteger();
            cluster.beforeOpening(() -> {
                tries.incrementAndGet();
                throw new UncheckedIOException(new IOException("planted"));
            });
            for (int follower : followers) {
                markers.add(Files.createFile(files(cluster, follower).root().resolve("marker")));
                replica(cluster, follower).machine().fail(new IOException("planted"));
            }
            await("both have been found damaged, and tried again", () -> tries.get() >= 8);
            assertThat(markers).allMatch(Files::exists);

            cluster.beforeOpening(() -> {});
            cluster.commit(SHARD, 1, 8);
            cluster.awaitWhole(SHARD, 0, 1, 2);
        }
    }

    @ParameterizedTest
    @Execution(CONCURRENT)
    @ValueSource(ints = {1, 3})
    void aGroupWhoseEveryReplicaCannotLoadForAWhileComesBack(int servers) {
        try (var cluster = new TestCluster(folder, servers, 1, TestCluster.WHOLE_LOG)) {
            int[] all = IntStream.range(0, servers).toArray();
            cluster.startAll();
            cluster.commit(SHARD, 20, 100);
            cluster.awaitWhole(SHARD, all);
            var tries = new AtomicInteger();
            cluster.beforeOpening(() -> {
                tries.incrementAndGet();
                throw new UncheckedIOException(new IOException("planted"));
            });
            IntStream.of(all)
                    .forEach(server -> replica(cluster, server).machine().fail(new IOException("planted")));
            await("each has been found damaged, and tried again", () -> tries.get() >= 4 * servers);

            cluster.beforeOpening(() -> {});
            cluster.commit(SHARD, 1, 8);
            cluster.awaitWhole(SHARD, all);
        }
    }

    @Test
    @Execution(CONCURRENT)
    void damagedFilesStayUntilBothOtherVotersAnswerAndGoOnceTheNewReplicaHasCaughtUp() throws IOException {
        try (var cluster = started()) {
            int[] followers = followers(cluster);
            cluster.stop(followers);
            Path checkpoint = files(cluster, followers[0]).root().resolve("checkpoint");
            Files.writeString(checkpoint, "damaged");
            cluster.start(followers[0]);
            await(
                    "it names the server that it waits for",
                    () -> cluster.get(followers[0])
                            .problems()
                            .toString()
                            .contains("nothing vouches for the replica of shard 0"));
            assertThat(checkpoint).hasContent("damaged");

            // Without a snapshot the new replica cannot catch up.
            cluster.lose((_, request) -> Messenger.kind(request).name().endsWith("SNAPSHOT"));
            cluster.start(followers[1]);
            Path replaced = cluster.disk(followers[0]).resolve("replaced-group-" + SHARD);
            await(
                    "they are set aside",
                    () -> cluster.get(followers[0]).keeper(SHARD).isEmpty());
            assertThat(replaced).isDirectoryRecursivelyContaining("glob:**/log_*");

            cluster.lose((_, _) -> false);
            cluster.awaitWhole(SHARD, 0, 1, 2);
            await("they are deleted", () -> Files.notExists(replaced));
        }
    }

    @Test
    @Execution(CONCURRENT)
    void damagedFilesAreKeptWhileTheNewReplicaWaitsForProof() throws IOException {
        try (var cluster = started()) {
            int leader = cluster.leader(SHARD);
            int damaged = followers(cluster)[0];
            cluster.stop(damaged);
            Files.writeString(files(cluster, damaged).root().resolve("checkpoint"), "damaged");
            cluster.lose((_, request) -> Messenger.kind(request).name().endsWith("SNAPSHOT"));
            cluster.start(damaged);
            await("they are set aside", () -> cluster.get(damaged).keeper(SHARD).isEmpty());
            cluster.stop(leader);
            cluster.lose((_, _) -> false);
            await(
                    "it waits",
                    () -> cluster.get(damaged)
                            .problems()
                            .toString()
                            .contains("nothing vouches for the replica of shard 0"));

            assertThat(cluster.disk(damaged).resolve("replaced-group-" + SHARD))
                    .isDirectoryRecursivelyContaining("glob:**/log_*");
        }
    }

    /** A shard in that state has no leader. So it is renewed, and the control log forgets it once its ticks have expired. */
    @Test
    @Execution(CONCURRENT)
    void damagedFilesGoOnceTheirPositionsHaveExpired() throws IOException {
        try (var cluster = new TestCluster(folder, 5, 1, TestCluster.WHOLE_LOG)) {
            cluster.startAll();
            cluster.commit(SHARD, 20, 100);
            int leader = cluster.leader(SHARD);
            int[] followers = replica(cluster, leader).voters().stream()
                    .filter(id -> id != leader)
                    .mapToInt(id -> id)
                    .toArray();
            cluster.awaitWhole(SHARD, followers);
            cluster.stop(followers);
            ReplicaFolder damaged = files(cluster, followers[0]);
            Files.writeString(damaged.root().resolve("checkpoint"), "damaged");
            cluster.start(followers[0]);
            await("it waits", () -> cluster.waits(followers[0]));
            assertThat(damaged.segments()).isNotEmpty();

            cluster.host(Map.of(Groups.of(0, 1), cluster.runsOf(leader, followers[0])), leader, followers[0]);

            Path replaced = cluster.disk(followers[0]).resolve("replaced-group-" + SHARD);
            await("the files have gone", () -> Files.notExists(damaged.root()) && Files.notExists(replaced));
        }
    }

    /** No other server can take its place, and only an open replica purges its positions. */
    @Test
    @Execution(CONCURRENT)
    void aLogThatStaysClosedGoesOnceItHasNoVoteAndAnotherDiskMayThenBeLost() throws IOException {
        try (var cluster =
                new TestCluster(folder, 3, 1, TestCluster.tuning(Duration.ofMillis(150), Duration.ofSeconds(3)))) {
            cluster.startAll();
            cluster.commit(SHARD, 20, 100);
            cluster.awaitWhole(SHARD, 0, 1, 2);
            int sick = followers(cluster)[0];
            int other = followers(cluster)[1];
            Path obstacle = cluster.disk(sick).resolve("probe-group-" + SHARD + ".draft");
            Files.createDirectories(obstacle.resolve("full"));
            replica(cluster, sick).machine().fail(new IOException("planted"));

            await(
                    "its files have gone",
                    () -> Files.notExists(files(cluster, sick).root()));
            cluster.stop(other);
            DurableFiles.deleteTree(cluster.disk(other));
            DurableFiles.deleteTree(obstacle);
            cluster.start(other);

            cluster.commit(SHARD, 1, 100);
            cluster.awaitWhole(SHARD, 0, 1, 2);
            assertThat(cluster.tally(sick, SHARD).count()).isEqualTo(21);
        }
    }

    @Test
    @Execution(CONCURRENT)
    void aReplicaThatIsStuckAgainAndAgainKeepsItsFiles() {
        try (var cluster = started()) {
            int follower = followers(cluster)[0];
            ReplicaKeeper keeper = cluster.get(follower).keeper(SHARD);
            for (int round = 0; round < 5; round++) {
                Replica stuck = replica(cluster, follower);
                stuck.machine().fail(new Watchdog.StuckException("planted"));
                await("its reopening", () -> {
                    assertThat(keeper.isDamaged()).isFalse();
                    Replica open = keeper.replica();
                    return open != null && open != stuck;
                });
            }
            cluster.awaitWhole(SHARD, 0, 1, 2);
        }
    }

    @Test
    @Execution(CONCURRENT)
    void aReplicaThatDoesNotFitTheHeapKeepsItsFiles() throws IOException {
        try (var cluster = started()) {
            int follower = followers(cluster)[0];
            Path marker = Files.createFile(files(cluster, follower).root().resolve("marker"));
            var tries = new AtomicInteger();
            cluster.beforeOpening(() -> {
                tries.incrementAndGet();
                throw new IllegalStateException(new OutOfMemoryError("planted"));
            });
            replica(cluster, follower).machine().fail(new OutOfMemoryError("planted"));
            await("four tries, or a rebuild", () -> tries.get() >= 4 || Files.notExists(marker));
            assertThat(cluster.get(follower).keeper(SHARD).isDamaged()).isFalse();

            cluster.beforeOpening(() -> {});
            cluster.awaitWhole(SHARD, 0, 1, 2);
            assertThat(marker).exists();
        }
    }

    @Test
    @Execution(CONCURRENT)
    void aReplicaWaitsForADiskThatFailsAndIsNotRebuilt() throws IOException {
        try (var cluster = started()) {
            int follower = followers(cluster)[0];
            Path marker = Files.createFile(files(cluster, follower).root().resolve("marker"));
            Path obstacle = cluster.disk(follower).resolve("probe-group-" + SHARD + ".draft");
            Files.createDirectories(obstacle.resolve("full"));
            replica(cluster, follower).machine().fail(new IOException("planted"));

            await("the server says so", () -> cluster.get(follower).diskFails());
            assertThat(cluster.get(follower).problems().toString()).contains("shard 0 waits because the disk fails");
            cluster.commit(SHARD, 20, 8);

            DurableFiles.deleteTree(obstacle);
            cluster.awaitWhole(SHARD, 0, 1, 2);
            assertThat(cluster.get(follower).diskFails()).isFalse();
            assertThat(marker).exists();
        }
    }

    @Test
    @Execution(CONCURRENT)
    void aGroupGoesOnOnceItsVotesCanBeSavedAgain() throws IOException {
        try (var cluster = started()) {
            List<Path> obstacles = new ArrayList<>();
            for (int server = 0; server < 3; server++) {
                // Ratis's draft, and ours.
                for (String draft : List.of("raft-meta.tmp", "raft-meta.draft")) {
                    obstacles.add(
                            Files.createDirectory(files(cluster, server).vote().resolveSibling(draft)));
                }
            }
            List<Replica> before = IntStream.range(0, 3)
                    .mapToObj(server -> replica(cluster, server))
                    .toList();
            long term = before.getFirst().info().getCurrentTerm();
            replica(cluster, cluster.leader(SHARD)).machine().fail(new IOException("planted"));
            await(
                    "a term that cannot be saved",
                    () -> before.stream()
                            .anyMatch(replica -> replica.info().getCurrentTerm() > term
                                    && replica.failure().isPresent()));
            for (int server = 0; server < 3; server++) {
                assertThat(files(cluster, server).vote()).content().contains("term=" + term);
            }

            for (Path obstacle : obstacles) {
                Files.deleteIfExists(obstacle);
            }
            cluster.commit(SHARD, 1, 8);
            cluster.awaitWhole(SHARD, 0, 1, 2);
        }
    }

    /** On a full disk, opening it needs the room that only deleting it gives. */
    @Test
    @Execution(CONCURRENT)
    void aReplicaThatHasNeverBeenOpenGoesOnceItsGroupHasMovedOn() throws IOException {
        try (var cluster = started()) {
            int leaving = followers(cluster)[0];
            cluster.stop(leaving);
            Path root = files(cluster, leaving).root();
            Files.writeString(root.resolve("checkpoint"), "damaged");
            Files.createDirectories(
                    root.resolveSibling("probe-group-" + SHARD + ".draft").resolve("full"));
            cluster.add();
            cluster.start(leaving);
            cluster.all().forEach(server -> server.place(Set.of(leaving), Set.of()));

            await("its files are deleted", () -> Files.notExists(root));
            cluster.awaitWhole(SHARD, 3);
        }
    }

    /** As 0.3.0 left them after all disks had been full. */
    @Test
    @Execution(CONCURRENT)
    void foldersWithEmptyVoteFilesOpenWhole() throws IOException {
        try (var cluster = started()) {
            long term = replica(cluster, 0).info().getCurrentTerm();
            cluster.stop(0, 1, 2);
            for (int server = 0; server < 3; server++) {
                ReplicaFolder files = files(cluster, server);
                files.restoreVote(0);
                assertThat(files.vote()).as("from the log alone").content().contains("term=" + term + "\n");
                Files.write(files.vote(), new byte[0]);
            }
            cluster.startAll();
            cluster.commit(SHARD, 1, 8);
            cluster.awaitWhole(SHARD, 0, 1, 2);
            assertThat(replica(cluster, 0).info().getCurrentTerm()).isGreaterThan(term);
        }
    }

    private TestCluster started() {
        var cluster = new TestCluster(folder, 3, 1, TestCluster.WHOLE_LOG);
        cluster.startAll();
        cluster.commit(SHARD, 20, 100);
        cluster.awaitWhole(SHARD, 0, 1, 2);
        return cluster;
    }

    private static int[] followers(TestCluster cluster) {
        int leader = cluster.leader(SHARD);
        return IntStream.range(0, 3).filter(server -> server != leader).toArray();
    }

    private static ReplicaFolder files(TestCluster cluster, int server) {
        return new ReplicaFolder(cluster.disk(server), cluster.config.clusterId(), SHARD);
    }

    private static Replica replica(TestCluster cluster, int server) {
        return Objects.requireNonNull(cluster.get(server).replica(SHARD));
    }
}
