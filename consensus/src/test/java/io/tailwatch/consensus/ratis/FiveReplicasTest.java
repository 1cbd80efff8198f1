package io.tailwatch.consensus.ratis;

import static io.tailwatch.consensus.ratis.TestCluster.SHARD;
import static io.tailwatch.consensus.ratis.TestCluster.await;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.consensus.Groups;
import io.tailwatch.model.Schedule;
import io.tailwatch.runtime.disk.DurableFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FiveReplicasTest {
    private static final Tuning IMPATIENT = TestCluster.tuning(Duration.ofMillis(500), Duration.ofSeconds(3));

    @TempDir
    Path folder;

    private TestCluster started(int servers, Tuning tuning) {
        var cluster = new TestCluster(folder, servers, 1, tuning, Schedule.WALL, 5);
        cluster.startAll();
        cluster.commit(SHARD, 5, 8);
        cluster.awaitWhole(SHARD, holders(cluster));
        return cluster;
    }

    private static int[] holders(TestCluster cluster) {
        return cluster.get(cluster.leader(SHARD)).voters(SHARD).stream()
                .mapToInt(id -> id)
                .toArray();
    }

    private static int[] allBut(int servers, List<Integer> left) {
        return IntStream.range(0, servers).filter(id -> !left.contains(id)).toArray();
    }

    @Test
    void twoServersAreLostWithTheirDisksAndTheOnlyOtherHolderKeepsEveryEntry() throws IOException {
        try (var cluster = started(5, TestCluster.WHOLE_LOG)) {
            int leader = cluster.leader(SHARD);
            int[] others = allBut(5, List.of(leader));
            cluster.lose((to, request) -> (to == others[2] || to == others[3])
                    && Messenger.kind(request) == Messenger.Kind.APPEND
                    && Messenger.group(request) == SHARD);
            cluster.commit(SHARD, 5, 8);
            cluster.stop(leader, others[0]);
            DurableFiles.deleteTree(cluster.disk(leader));
            DurableFiles.deleteTree(cluster.disk(others[0]));
            cluster.lose((_, _) -> false);
            cluster.start(leader, others[0]);

            cluster.commit(SHARD, 1, 8);
            cluster.awaitWhole(SHARD, 0, 1, 2, 3, 4);
            assertThat(cluster.tally(others[3], SHARD).count()).isEqualTo(11);
        }
    }

    @Test
    void afterAPowerCutThatOneDoesNotSurviveTheOthersGoOn() {
        try (var cluster = started(5, TestCluster.WHOLE_LOG)) {
            int[] others = allBut(5, List.of(cluster.leader(SHARD)));
            cluster.stop(0, 1, 2, 3, 4);
            cluster.start(others);

            cluster.commit(SHARD, 1, 8);
            cluster.commit(Groups.CONTROL, 1, 8);
            cluster.awaitWhole(SHARD, others);
        }
    }

    @Test
    void withTwoDeadAThirdMayRestartAndTheyAllGetTheirVotesBack() {
        try (var cluster = started(5, IMPATIENT)) {
            cluster.stop(0, 1);
            cluster.commit(SHARD, 1, 8);
            await("one seat less", () -> holders(cluster).length == 4);
            cluster.stop(2);
            cluster.start(2);
            cluster.commit(SHARD, 1, 8);

            cluster.start(0, 1);
            await("every seat", () -> holders(cluster).length == 5);
            cluster.awaitWhole(SHARD, 0, 1, 2, 3, 4);
        }
    }

    @Test
    void sparesTakeThePlacesOfADeadServerAndARetiringOne() {
        try (var cluster = started(7, IMPATIENT)) {
            int[] before = holders(cluster);
            assertThat(before).hasSize(5);
            cluster.stop(before[0]);
            cluster.all().forEach(server -> server.place(Set.of(before[1]), Set.of()));

            int[] after = allBut(7, List.of(before[0], before[1]));
            await("the new voters", () -> Arrays.equals(holders(cluster), after));
            cluster.commit(SHARD, 1, 8);
            cluster.awaitWhole(SHARD, after);
        }
    }
}
