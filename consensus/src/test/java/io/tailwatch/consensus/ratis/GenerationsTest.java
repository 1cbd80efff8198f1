package io.tailwatch.consensus.ratis;

import static io.tailwatch.consensus.ratis.TestCluster.SHARD;
import static io.tailwatch.consensus.ratis.TestCluster.WHOLE_LOG;
import static io.tailwatch.consensus.ratis.TestCluster.await;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.consensus.Groups;
import io.tailwatch.consensus.KeptShards;
import io.tailwatch.consensus.Run;
import io.tailwatch.consensus.ShardRange;
import io.tailwatch.model.Schedule;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class GenerationsTest {
    private static final int NEXT = Groups.of(0, 1);

    @TempDir
    Path folder;

    private static Map<Integer, List<Run>> both(List<Run> founders) {
        return Map.of(SHARD, List.of(), NEXT, founders);
    }

    @Test
    void aShardThatHasLostItsMajorityGoesOnInANewGroupThatAloneCounts() {
        try (var cluster = new TestCluster(folder, 5, 1, WHOLE_LOG)) {
            cluster.startAll();
            cluster.commit(SHARD, 3, 10);
            List<Integer> old = cluster.get(0).voters(SHARD);
            cluster.awaitWhole(SHARD, old.get(2));
            cluster.stop(old.get(0), old.get(1));
            int[] live = IntStream.range(0, 5)
                    .filter(server -> !old.subList(0, 2).contains(server))
                    .toArray();
            List<Run> runs = cluster.runsOf(live);
            RatisGroups survivor = cluster.get(old.get(2));
            await("only live runs are offered", () -> survivor.foundersFor(0).containsAll(runs));
            assertThat(survivor.runOf(old.get(0))).isEmpty();

            cluster.host(both(runs), live);
            cluster.commit(NEXT, 3, 10);
            cluster.awaitWhole(NEXT, live);

            assertThat(survivor.current(1)).containsExactly(Groups.CONTROL, NEXT);
            assertThat(cluster.tally(old.get(2), SHARD).count()).isEqualTo(3);
            await("all are ready", () -> cluster.all().stream().allMatch(RatisGroups::ready));
        }
    }

    @Test
    void threeServersOfFiveBeginAGenerationThatTheOthersJoinWhenTheyReturn() {
        try (var cluster = new TestCluster(folder, 5, 1, WHOLE_LOG, Schedule.WALL, 5)) {
            cluster.startAll();
            cluster.commit(SHARD, 1, 10);
            cluster.stop(3, 4);
            List<Run> runs = cluster.runsOf(0, 1, 2);
            await("three founders", () -> {
                List<Run> offered = cluster.get(0).foundersFor(0);
                return offered.size() == 4
                        && offered.containsAll(runs)
                        && cluster.get(0).runOf(3).isEmpty()
                        && cluster.get(0).runOf(4).isEmpty();
            });
            var named = both(cluster.get(0).foundersFor(0));

            cluster.host(named, 0, 1, 2);
            cluster.commit(NEXT, 3, 10);
            assertThat(cluster.get(cluster.leader(NEXT)).replica(NEXT).voters()).hasSize(4);

            cluster.start(3, 4);
            cluster.host(named, 3, 4);
            cluster.awaitWhole(NEXT, 0, 1, 2, 3, 4);
            assertThat(cluster.tally(3, NEXT).count()).isEqualTo(3);
        }
    }

    @Test
    void newShardsOutliveARestartAndTheOldOnesFilesGoWhenTheyAreForgotten() {
        try (var cluster = new TestCluster(folder, 3, 1, WHOLE_LOG)) {
            cluster.startAll();
            cluster.commit(SHARD, 3, 10);
            List<Run> founders = cluster.runsOf(0, 1, 2);
            var old = new ShardRange(0, 1);
            var next = new ShardRange(1, 2);
            int first = Groups.of(1, 1);
            int second = Groups.of(2, 1);
            var copying = new KeptShards(1, List.of(old, next), List.of(), 3);
            var all = Map.of(SHARD, List.<Run>of(), first, founders, second, founders);
            cluster.host(copying, all, 0, 1, 2);
            cluster.commit(second, 2, 10);
            cluster.awaitWhole(second, 0, 1, 2);
            assertThat(cluster.get(0).current(1)).containsExactly(Groups.CONTROL, SHARD, first, second);

            cluster.stop(0, 1, 2);
            cluster.startAll();
            cluster.host(
                    new KeptShards(4, List.of(next), List.of(), 3), Map.of(first, founders, second, founders), 0, 1, 2);
            cluster.commit(second, 1, 10);
            cluster.awaitWhole(second, 0, 1, 2);
            assertThat(cluster.tally(0, second).count()).isEqualTo(3);
            await(
                    "the old files are gone",
                    () -> Files.notExists(cluster.disk(0).resolve("group-" + SHARD)));

            cluster.host(copying, all, 0);
            cluster.commit(second, 1, 10);
            assertThat(cluster.get(0).current(1)).as("after late news").containsExactly(Groups.CONTROL, first, second);
        }
    }

    @Test
    void aServerIsNeededWhileAGenerationThatIsKeptHasItAsAVoter() {
        try (var cluster = new TestCluster(folder, 4, 1, WHOLE_LOG)) {
            cluster.startAll();
            cluster.commit(SHARD, 3, 10);
            int retiring = cluster.get(0).voters(SHARD).getFirst();
            int[] others = IntStream.range(0, 4).filter(id -> id != retiring).toArray();
            cluster.lose((_, request) -> Messenger.group(request) == SHARD);
            List<Run> founders = cluster.runsOf(others);
            cluster.host(both(founders), 0, 1, 2, 3);
            cluster.all().forEach(server -> server.place(Set.of(retiring), Set.of()));

            RatisGroups asked = cluster.get(others[0]);
            await(
                    "it has left the other groups",
                    () -> asked.replicas(NEXT).size() == 3
                            && asked.leader(NEXT).isPresent()
                            && !asked.voters(Groups.CONTROL).contains(retiring));
            cluster.commit(NEXT, 1, 10);
            cluster.awaitWhole(NEXT, others);
            assertThat(asked.holdsReplicas(retiring)).isTrue();

            cluster.host(Map.of(NEXT, founders), 0, 1, 2, 3);
            await("it is let go", () -> !asked.holdsReplicas(retiring));
        }
    }

    @Test
    void aViewDeletesNothingUntilTheControlReplicaHasBeenCompared() throws InterruptedException {
        try (var cluster = new TestCluster(folder, 3, 1, WHOLE_LOG)) {
            cluster.startAll();
            cluster.commit(SHARD, 3, 10);
            cluster.awaitWhole(SHARD, 0, 1, 2);
            List<Run> founders = cluster.runsOf(0, 1);
            cluster.stop(2);
            cluster.lose((_, request) -> Messenger.kind(request) == Messenger.Kind.STATUS);
            cluster.start(2);
            cluster.host(Map.of(NEXT, founders), 2);

            Thread.sleep(2_000);
            assertThat(cluster.disk(2).resolve("group-" + SHARD)).exists();
        }
    }

    @Test
    void aMajorityOfTheNamedRunsBeginsAndALaterRunOfTheThirdCatchesUpFromThem() {
        try (var cluster = new TestCluster(folder, 3, 1, WHOLE_LOG)) {
            cluster.startAll();
            var named = both(cluster.runsOf(0, 1, 2));
            cluster.stop(2);
            cluster.host(named, 0, 1);
            cluster.commit(NEXT, 3, 10);

            cluster.start(2);
            cluster.host(named, 2);
            cluster.awaitWhole(NEXT, 0, 1, 2);
        }
    }

    @Test
    void laterRunsNeverBeginAGroupAgainThoughTheirDisksShowNothingOfIt() throws Exception {
        try (var cluster = new TestCluster(folder, 3, 1, WHOLE_LOG)) {
            cluster.startAll();
            cluster.commit(SHARD, 1, 10);
            List<Path> before = List.of(cluster.snapshot(0), cluster.snapshot(1));
            var named = both(cluster.runsOf(0, 1, 2));
            cluster.host(named, 0, 1, 2);
            cluster.commit(NEXT, 3, 10);
            cluster.stop(0, 1, 2);
            cluster.rollBack(0, before.get(0));
            cluster.rollBack(1, before.get(1));

            cluster.start(0, 1);
            cluster.host(named, 0, 1);
            cluster.runsOf(0, 1);
            Thread.sleep(3_000);

            assertThat(cluster.findLeader(NEXT)).isEmpty();
            assertThat(cluster.disk(0).resolve("group-" + NEXT)).doesNotExist();
            assertThat(cluster.disk(1).resolve("group-" + NEXT)).doesNotExist();
        }
    }

    @Test
    void aGenerationNewerThanTheViewRunsFromItsFiles() {
        try (var cluster = new TestCluster(folder, 3, 1, WHOLE_LOG)) {
            cluster.startAll();
            cluster.host(both(cluster.runsOf(0, 1, 2)), 0, 1, 2);
            cluster.commit(NEXT, 3, 10);
            cluster.awaitWhole(NEXT, 0, 1, 2);
            cluster.stop(0, 1, 2);

            cluster.startAll();
            cluster.host(Map.of(SHARD, List.of()), 0, 1, 2);
            cluster.commit(NEXT, 2, 10);
            cluster.awaitWhole(NEXT, 0, 1, 2);
        }
    }

    @Test
    void aForgottenGenerationLeavesEveryDiskAlsoOfAServerThatReturnsLater() throws IOException {
        try (var cluster = new TestCluster(folder, 3, 1, WHOLE_LOG)) {
            cluster.startAll();
            cluster.commit(SHARD, 3, 10);
            cluster.awaitWhole(SHARD, 0, 1, 2);
            List<Run> founders = cluster.runsOf(0, 1, 2);
            cluster.host(both(founders), 0, 1, 2);
            cluster.commit(NEXT, 1, 10);
            cluster.stop(2);
            Files.createDirectories(cluster.disk(2).resolve("replaced-group-" + SHARD));

            cluster.host(Map.of(NEXT, founders), 0, 1);
            cluster.start(2);
            cluster.host(Map.of(NEXT, founders), 2);
            for (int server = 0; server < 3; server++) {
                Path disk = cluster.disk(server);
                await(
                        "the files have gone",
                        () -> Stream.of("group-", "replaced-group-")
                                .map(prefix -> disk.resolve(prefix + SHARD))
                                .noneMatch(Files::exists));
            }

            cluster.host(both(founders), 0, 1, 2);
            cluster.commit(NEXT, 1, 10);
            cluster.awaitWhole(NEXT, 0, 1, 2);
            assertThat(cluster.all()).allSatisfy(server -> {
                assertThat(server.leader(SHARD)).isEmpty();
                assertThat(server.voters(SHARD)).isEmpty();
                assertThat(server.propose(SHARD, new byte[1])).isCompletedExceptionally();
            });
        }
    }

    @Test
    void aLogThatNoneCouldVouchForHoldsUpNoRenewal() {
        var opened = new CompletableFuture<Void>();
        try (var cluster = new TestCluster(folder, 3, 1, WHOLE_LOG)) {
            cluster.startAll();
            cluster.commit(SHARD, 3, 10);
            cluster.stop(1, 2);
            cluster.beforeOpening(opened::join);
            try {
                cluster.start(1);
                await("its word is heard", () -> cluster.get(0).runOf(1).isPresent());
                assertThat(cluster.get(0).isReplaying(SHARD)).isFalse();
            } finally {
                opened.complete(null);
            }
        }
    }

    @Test
    void othersHearThatLogsAreBeingReadUntilTheGroupHasALeader() {
        var opened = new CompletableFuture<Void>();
        try (var cluster = new TestCluster(folder, 3, 1, WHOLE_LOG)) {
            cluster.startAll();
            cluster.commit(SHARD, 3, 10);
            cluster.stop(1, 2);
            cluster.beforeOpening(opened::join);
            try {
                cluster.start(1, 2);
                await("the replay is heard of", () -> cluster.get(0).isReplaying(SHARD));
            } finally {
                opened.complete(null);
            }
            cluster.commit(SHARD, 1, 10);
            await("its end is heard of", () -> !cluster.get(0).isReplaying(SHARD));
        }
    }
}
