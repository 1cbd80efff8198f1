package io.tailwatch.consensus.ratis;

import static io.tailwatch.consensus.ratis.TestCluster.SHARD;
import static io.tailwatch.consensus.ratis.TestCluster.await;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.consensus.SetLiveness;
import io.tailwatch.testkit.SimulatedTime;
import io.tailwatch.transport.Liveness;
import io.tailwatch.transport.detector.SteppedNetwork;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LeaderProbeTest {
    private static final int LEADER = 1;
    private static final int STEP = 10;

    private final SetLiveness liveness = new SetLiveness(List.of());
    private final List<CompletableFuture<Void>> asked = new ArrayList<>();
    private final LeaderProbe probe = new LeaderProbe(liveness, _ -> {
        asked.add(new CompletableFuture<>());
        return asked.getLast();
    });

    @Test
    void aLeaderThatDoesNotAnswerHasStalled() {
        assertThat(firstVerdict(1, 1000)).isEqualTo(1000 + LeaderProbe.PATIENCE_MILLIS);
        assertThat(asked).hasSize(1);
    }

    @Test
    void oneThatAnswersOrSendsEntriesIsOnlyLate() {
        for (long now = 1000; now < 3000; now += STEP) {
            assertThat(probe.findsStalled(LEADER, 1, now < 2000 ? 0 : now - now % 50, now))
                    .isFalse();
            if (now < 2000 && now % 50 == 0) {
                asked.getLast().complete(null);
            }
        }
    }

    @Test
    void aFollowersOwnPauseIsNotHeldAgainstItsLeader() {
        assertThat(probe.findsStalled(LEADER, 1, 0, 1000)).isFalse();

        assertThat(firstVerdict(1, 5000))
                .isGreaterThanOrEqualTo(5000 + LeaderProbe.PATIENCE_MILLIS - LeaderProbe.LONGEST_STEP_MILLIS);
    }

    @Test
    void oneThatTheFailureDetectorMissesAlreadyIsNotAwaited() {
        liveness.down.add(LEADER);

        assertThat(firstVerdict(1, 1000)).isEqualTo(1000);
    }

    @Test
    void leadersThatStallAtEveryCloseAreReplacedOnlyNowAndThen() {
        long verdicts = LongStream.rangeClosed(1, 60)
                .filter(tick -> firstVerdict(tick, 1000 * tick) >= 0)
                .count();

        assertThat(verdicts).isEqualTo(LeaderProbe.VERDICTS_TOGETHER + 59_000 / LeaderProbe.VERDICT_EVERY_MILLIS);
    }

    @Test
    void aLongStallCountsOnce() {
        assertThat(LongStream.rangeClosed(1, 9).map(second -> firstVerdict(1, 1000 * second)))
                .allMatch(at -> at >= 0);
    }

    @Test
    void falseAlarmsAboutSeveralLeadersMakeEveryFollowerMorePatientForAMinute() {
        var time = new SimulatedTime(1, Instant.EPOCH);
        var network = new SteppedNetwork(time, 5);
        List<Long> waits = new ArrayList<>();
        for (int leader : new int[] {1, 1, 2, 3, 4}) {
            waits.add(waitForAStallThatEndsAtOnce(network.ends.get(waits.size()), leader));
        }
        time.advance(Duration.ofMillis(FalseAlarms.KEPT_MILLIS));
        waits.add(waitForAStallThatEndsAtOnce(network.ends.getFirst(), 1));

        assertThat(waits).containsExactly(80L, 80L, 80L, 160L, 320L, 80L);
    }

    private static long waitForAStallThatEndsAtOnce(Liveness follower, int leader) {
        var answer = new CompletableFuture<Void>();
        var own = new LeaderProbe(follower, _ -> answer);
        long waited = LongStream.iterate(0, now -> now + STEP)
                .filter(now -> own.findsStalled(leader, 1, 0, now))
                .findFirst()
                .orElseThrow();
        answer.complete(null);
        return waited;
    }

    /** Enough of its heartbeats get through that neither the failure detector nor Ratis would replace it. */
    @Test
    void followersThatWaitInVainElectOneOfThemselves(@TempDir Path folder) {
        try (var cluster = new TestCluster(folder, 3, 1, TestCluster.WHOLE_LOG)) {
            cluster.startAll();
            cluster.commit(SHARD, 5, 8);
            cluster.awaitWhole(SHARD, 0, 1, 2);
            int stalled = cluster.leader(SHARD);

            cluster.lose((to, request) -> to == stalled
                    ? Messenger.kind(request) == Messenger.Kind.STATUS
                    : Messenger.kind(request) == Messenger.Kind.APPEND
                            && Messenger.group(request) == SHARD
                            && cluster.get(stalled).leads(SHARD)
                            && LocalServer.millis() % 700 < 400);

            await("another leads", () -> {
                cluster.all().forEach(groups -> groups.hurry(SHARD));
                return cluster.findLeader(SHARD).orElse(stalled) != stalled;
            });
            cluster.commit(SHARD, 5, 8);
            cluster.awaitWhole(SHARD, 0, 1, 2);
        }
    }

    /** Within half a second, or -1. */
    private long firstVerdict(long term, long from) {
        return LongStream.iterate(from, now -> now < from + 500, now -> now + STEP)
                .filter(now -> probe.findsStalled(LEADER, term, 0, now))
                .findFirst()
                .orElse(-1);
    }
}
