package io.tailwatch.log.assembly;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.model.Schedule;
import io.tailwatch.paths.Window;
import io.tailwatch.paths.Workers;
import io.tailwatch.paths.handoff.PathRoster;
import io.tailwatch.paths.handoff.PathSink;
import io.tailwatch.paths.map.RegionMap;
import io.tailwatch.paths.map.RegionView;
import io.tailwatch.runtime.Futures;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A region reads a tick's step from four shards. Shard s is led by server s, and has a follower on the next. */
class ChoiceOfReplicaTest {
    private static final int SHARDS = 4;
    private static final long TICK = SimulatedLog.FIRST_TICK + 1;

    private SimulatedLog cluster;
    private SimulatedLog.Server reader;
    private Window window;
    private PathRoster roster;

    /** In a window this small, no keys are copied. */
    @BeforeEach
    void start() {
        start(6);
    }

    private void start(int windowSize) {
        cluster = new SimulatedLog(1, SHARDS + 2, SHARDS, Schedule.WALL, 4L << 30, windowSize);
        reader = cluster.servers.getLast();
        window = new Window(windowSize);
        roster = new PathRoster(window, SHARDS, 0);
    }

    private CompletableFuture<List<byte[]>> read(long tick) {
        return Futures.all(IntStream.range(0, SHARDS)
                .mapToObj(shard -> reader.log.readPaths(shard, tick, roster.request(shard, viewAt(tick))))
                .toList());
    }

    private RegionView viewAt(long tick) {
        return new RegionView(tick, window.epochOf(tick), RegionMap.even(1, new int[] {0}));
    }

    /** On the simulated clock, from the close. */
    private long millisForAStep(Runnable trouble) {
        roster.apply(
                viewAt(TICK - 1),
                cluster.await(read(TICK - 1)).toArray(byte[][]::new),
                PathSink.DISCARD,
                Workers.INLINE);
        cluster.advance(500);
        cluster.servers.forEach(server -> server.readsServed = 0);
        trouble.run();
        roster.apply(viewAt(TICK), cluster.await(read(TICK)).toArray(byte[][]::new), PathSink.DISCARD, Workers.INLINE);
        return reader.clock.millisSinceClose(TICK);
    }

    private List<Integer> readsServed() {
        return cluster.servers.stream().map(server -> server.readsServed).toList();
    }

    @Test
    void leadersAloneServeAHealthyTick() {
        millisForAStep(() -> {});

        assertThat(readsServed()).containsExactly(1, 1, 1, 1, 0, 0);
    }

    @Test
    void aFollowerIsAskedWhenItsLeaderHasSealedButServesSlowly() {
        assertThat(millisForAStep(() -> cluster.servers.get(3).servingMillis = 700))
                .isLessThan(200);
    }

    @Test
    void aFollowerThatIsStillWaitingForItsLeadersKeysDeclines() {
        start(60);
        cluster.servers.get(3).servingMillis = 3000;

        // The tick before takes as long, so this read begins 2,500 ms after its close.
        assertThat(millisForAStep(() -> {})).isGreaterThan(5500);
    }

    @Test
    void oneThatHasCopiedThemServes() {
        start(60);

        assertThat(millisForAStep(() -> cluster.servers.get(3).servingMillis = 700))
                .isLessThan(200);
    }

    @Test
    void noneIsAskedWhenAllLeadersAreAboutAsSlow() {
        millisForAStep(() -> {
            cluster.servers.forEach(server -> server.servingMillis = 250);
            cluster.servers.get(3).servingMillis = 400;
        });

        assertThat(readsServed()).containsExactly(1, 1, 1, 1, 0, 0);
    }

    @Test
    void aNearFollowerServesInPlaceOfADistantLeader() {
        millisForAStep(() -> reader.distanceToLeaderMillis = 30);

        assertThat(readsServed()).containsExactly(0, 2, 1, 1, 0, 0);
    }

    @Test
    void theDistantLeaderIsAskedOnceThatIsOverdue() {
        long millis = millisForAStep(() -> {
            reader.distanceToLeaderMillis = 30;
            cluster.servers.get(1).servingMillis = 700;
        });

        assertThat(readsServed().getFirst()).isOne();
        assertThat(millis).isBetween(190L, 600L);
    }
}
