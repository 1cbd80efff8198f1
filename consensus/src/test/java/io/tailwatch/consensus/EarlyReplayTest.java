package io.tailwatch.consensus;

import static io.tailwatch.consensus.TestCluster.await;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.apache.ratis.server.protocol.TermIndex;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class EarlyReplayTest {
    private static final int SHARD = 1;
    private static final int ENTRIES = 60;
    private static final Tuning NO_CHECKPOINTS = TestCluster.tuning(Duration.ofHours(1), Duration.ofHours(1));

    @Test
    void aReplicaAppliesItsLogBeforeThereIsALeaderAndNothingTwice(@TempDir Path folder) {
        try (var cluster = new TestCluster(folder, 3, 1, NO_CHECKPOINTS)) {
            cluster.replaysEarly = true;
            cluster.startAll();
            cluster.commit(SHARD, ENTRIES, 2000);
            cluster.awaitWhole(SHARD, 0, 1, 2);
            cluster.stop(0, 1, 2);

            cluster.lose((_, request) -> request.length > 0 && Messenger.kind(request) == Messenger.Kind.VOTE);
            cluster.start(0, 1, 2);
            await(
                    "the replay",
                    () -> IntStream.range(0, 3)
                            .allMatch(server -> cluster.tally(server, SHARD).count() == ENTRIES));
            assertThat(cluster.findLeader(SHARD)).isEmpty();

            cluster.lose((_, _) -> false);
            cluster.commit(SHARD, 5, 2000);
            cluster.awaitWhole(SHARD, 0, 1, 2);
        }
    }

    @Test
    void itStopsAtTheCommittedEntryAndAppliesNothingOfALogThatLacksIt(@TempDir Path folder) {
        try (var cluster = new TestCluster(folder, 1, 1, NO_CHECKPOINTS)) {
            cluster.startAll();
            cluster.commit(SHARD, ENTRIES, 2000);
            TermIndex last =
                    Objects.requireNonNull(cluster.get(0).replica(SHARD)).last();
            var files = new ReplicaFolder(cluster.disk(0), folder.toString(), SHARD);

            assertThat(replayed(files, last)).isEqualTo(ENTRIES);
            assertThat(replayed(files, TermIndex.valueOf(last.getTerm(), last.getIndex() - 25)))
                    .isEqualTo(ENTRIES - 25);
            assertThat(replayed(files, TermIndex.valueOf(last.getTerm() + 1, last.getIndex())))
                    .isZero();
            assertThat(replayed(files, TermIndex.valueOf(last.getTerm(), last.getIndex() + 1)))
                    .isZero();
        }
    }

    private static long replayed(ReplicaFolder files, TermIndex committed) {
        var tally = new Tally();
        var machine = new HostedMachine(files, Snapshot.founding(List.of(0)), tally, _ -> {}, () -> {});
        new EarlyReplay(files, machine, committed).run();
        assertThat(tally.wrong()).isZero();
        return tally.count();
    }
}
