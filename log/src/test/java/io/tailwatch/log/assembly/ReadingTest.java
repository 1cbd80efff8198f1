package io.tailwatch.log.assembly;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tailwatch.log.PositionLog;
import io.tailwatch.log.replica.ShardMachine;
import io.tailwatch.model.Outcome;
import io.tailwatch.model.Schedule;
import io.tailwatch.paths.Window;
import io.tailwatch.paths.Workers;
import io.tailwatch.paths.handoff.PathRoster;
import io.tailwatch.paths.handoff.PathSink;
import io.tailwatch.paths.map.RegionMap;
import io.tailwatch.paths.map.RegionView;
import io.tailwatch.runtime.TickTrace.Step;
import io.tailwatch.testkit.ArrayBytes;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Reads of one shard, which server 0 leads and server 1 follows, by server 2. */
class ReadingTest {
    private static final Window MINUTE = new Window(60);
    private static final int FLEET = 100;
    private static final long FIRST = SimulatedLog.FIRST_TICK;

    private final SimulatedLog cluster = new SimulatedLog(1, 3, 1, Schedule.WALL);
    private final PositionLog log = cluster.log(2);
    private final Window window = new Window(cluster.config.window());

    @Test
    void aReadWaitsForItsSealHoweverLongAndNoLonger() {
        long tick = FIRST + 30;
        CompletableFuture<byte[]> read = log.readPaths(0, tick, Town.allPaths(cluster.config, 0, tick));
        untilCloseOf(tick, -1);
        assertThat(read).isNotDone();
        cluster.advance(10);
        assertThat(read).isCompleted();
    }

    @Test
    void aRegionThatAsksLateDoesNotMakeItsLeaderSeemLate() {
        save(FIRST, 0, FLEET);
        var roster = new PathRoster(window, 1, 0);
        RegionMap map = RegionMap.even(1, new int[] {0});
        var held = new RegionView(FIRST, window.epochOf(FIRST), map);
        roster.apply(
                held,
                new byte[][] {cluster.await(log.readPaths(0, FIRST, roster.request(0, held)))},
                PathSink.DISCARD,
                Workers.INLINE);
        byte[] step = roster.request(0, new RegionView(FIRST + 1, window.epochOf(FIRST + 1), map));
        byte[] reply = cluster.await(log.readPaths(0, FIRST + 1, step));
        cluster.advance(600);

        assertThat(cluster.await(log.readPaths(0, FIRST + 1, step))).isEqualTo(reply);
        assertThat(cluster.trace.millisSinceEnds(FIRST + 1).get(Step.SERVE)).isGreaterThanOrEqualTo(600);
    }

    @Test
    void aReadMovesOnWhenItsReplicaIsLostAtAnyMoment() {
        for (int beforeClose = 900; beforeClose > -10; beforeClose -= 37) {
            var test = new ReadingTest();
            test.save(FIRST, 0, FLEET);
            byte[] request = Town.allPaths(cluster.config, 0, FIRST);
            CompletableFuture<byte[]> read = test.log.readPaths(0, FIRST, request);
            test.untilCloseOf(FIRST, -beforeClose);
            test.cluster.cutOff(0);
            test.untilCloseOf(FIRST, 500);
            assertThat(read).isCompleted();
            assertThat(read.join()).isEqualTo(test.cluster.await(test.log.readPaths(0, FIRST, request)));
            assertThat(read.join().length).isGreaterThan(FLEET * window.size());
        }
    }

    @Test
    void aFollowerAlwaysHasTheKeysWithoutWorkingThemOut() {
        SimulatedLog three = threeShards();
        for (int tick = 0; tick < 20; tick++) {
            drive(three, 1);
            ShardMachine follower = replica(three, 1);
            assertThat(follower.paths().hasKeys(MINUTE.epochOf(follower.table().sealed() + 1)))
                    .isTrue();
            assertThat(keys(follower)).isFalse();
        }
        long tick = replica(three, 1).table().sealed();
        byte[] request = Town.allPaths(three.config, 0, tick);
        assertThat(replica(three, 1).paths().answer(request))
                .isEqualTo(three.await(three.log(2).readPaths(0, tick, request)));
    }

    @Test
    void theLeaderBeforeKeysUntilTheNewOneHasLearntTo() {
        SimulatedLog three = threeShards();
        three.elect(0, 1);
        drive(three, 36);
        assertThat(keys(replica(three, 0))).isTrue();
        drive(three, 40);
        assertThat(keys(replica(three, 0))).isFalse();
        assertThat(keys(replica(three, 1))).isTrue();
    }

    @Test
    void aNewLeaderKeysAheadOfTheEpochWhenTheOneBeforeIsGone() {
        SimulatedLog three = threeShards();
        three.cutOff(0);
        for (int tick = 0; tick < 20; tick++) {
            drive(three, 1);
            ShardMachine leader = replica(three, 1);
            assertThat(leader.paths().hasKeys(MINUTE.epochOf(leader.table().sealed() + 1)))
                    .isTrue();
        }
    }

    @Test
    void aSealedTickIsReadWhileItsLeaderStalls() {
        save(FIRST, 0, FLEET);
        untilCloseOf(FIRST, 20);
        cluster.stall(0, 500);
        CompletableFuture<byte[]> read = log.readPaths(0, FIRST, Town.allPaths(cluster.config, 0, FIRST));
        cluster.advance(200);
        assertThat(read).isCompleted();
    }

    @Test
    void aSealGoesAheadOfTheBacklogOfAStall() {
        untilCloseOf(FIRST, -200);
        cluster.stall(0, 300);
        long[] vehicles = LongStream.range(0, 50_000).toArray();
        CompletableFuture<byte[]> open = log.save(FIRST + 1, vehicles, Town.points(cluster.random, vehicles.length));
        CompletableFuture<byte[]> closing = log.save(FIRST, new long[] {1}, Town.points(cluster.random, 1));
        assertThat(cluster.await(open)).containsOnly(Outcome.ACCEPTED.code());
        assertThat(cluster.await(closing)).containsOnly(Outcome.ACCEPTED.code());
        assertThat(cluster.sealBytes.get(FIRST)).isLessThan(1000);
    }

    private static SimulatedLog threeShards() {
        var three = new SimulatedLog(1, 3, 3, Schedule.WALL, 4L << 30, MINUTE.size());
        drive(three, 20);
        return three;
    }

    private static void drive(SimulatedLog three, int ticks) {
        long[] vehicles = LongStream.range(0, 3000).toArray();
        for (int tick = 0; tick < ticks; tick++) {
            var _ = three.log(2).save(three.tick(), vehicles, Town.points(three.random, vehicles.length));
            three.advance(1000);
        }
    }

    private static ShardMachine replica(SimulatedLog three, int server) {
        return (ShardMachine)
                Objects.requireNonNull(three.servers.get(server).machines.get(0));
    }

    /** Only a replica that keys has the 56 bytes a vehicle which that takes. */
    private static boolean keys(ShardMachine replica) {
        return ArrayBytes.of(replica.paths(), replica.table())
                > 56L * replica.table().vehicleCount();
    }

    @Test
    void aReadFromFarBehindTheOtherRegionsIsRefused() {
        long now = FIRST + PathRoster.MOST_STEPS + 1;
        untilCloseOf(now, 50);
        cluster.await(log.readPaths(0, FIRST, Town.allPaths(cluster.config, 0, FIRST)));
        cluster.await(log.readPaths(0, now, Town.allPaths(cluster.config, 0, now)));
        cluster.await(log.readPaths(0, FIRST + 1, Town.allPaths(cluster.config, 0, FIRST + 1)));
        assertThatThrownBy(() -> cluster.await(log.readPaths(0, FIRST, Town.allPaths(cluster.config, 0, FIRST))))
                .hasCauseInstanceOf(PositionLog.ExpiredException.class);
    }

    @Test
    void aFloodOfReadsThatYieldLeavesRoomForLiveOnes() {
        save(FIRST, 0, FLEET);
        for (int i = 0; i < 9000; i++) {
            var _ = log.readTick(0, FIRST + 1);
        }
        cluster.advance(50);
        CompletableFuture<byte[]> live = log.readPaths(0, FIRST, Town.allPaths(cluster.config, 0, FIRST));
        untilCloseOf(FIRST, 10);
        assertThat(live).isCompleted();
    }

    @Test
    void aSealedTickIsReadWholeUntilItExpires() {
        Map<Long, Long> saved = save(FIRST, 0, 60_000);
        saved.putAll(save(FIRST, 60_000, 10_000));
        save(FIRST + 1, 0, FLEET);
        CompletableFuture<PositionLog.TickPositions> read = log.readTick(0, FIRST);
        untilCloseOf(FIRST, -20);
        saved.putAll(save(FIRST, 100_000, 1));
        PositionLog.TickPositions tick = cluster.await(read);
        save(FIRST, 200_000, 1);

        var found = new HashMap<Long, Long>();
        for (int i = 0; i < tick.vehicles().length; i++) {
            found.put(tick.vehicles()[i], tick.points()[i]);
        }
        assertThat(tick.vehicles().length).isEqualTo(saved.size());
        assertThat(found.equals(saved)).isTrue();
        assertThat(cluster.await(log.readTick(0, FIRST + 2)).vehicles()).isEmpty();
        untilCloseOf(FIRST + 220, 0);
        assertThat(cluster.await(log.readTick(0, FIRST)).vehicles().length).isEqualTo(saved.size());
        untilCloseOf(FIRST + 240, 300);
        assertThatThrownBy(() -> cluster.await(log.readTick(0, FIRST)))
                .cause()
                .isInstanceOfSatisfying(PositionLog.ExpiredException.class, gone -> {
                    assertThatThrownBy(() -> cluster.await(log.readTick(0, gone.keptFrom() - 1)))
                            .hasMessageContaining("expired");
                    assertThat(cluster.await(log.readTick(0, gone.keptFrom())).vehicles())
                            .isEmpty();
                });
    }

    private Map<Long, Long> save(long tick, long firstVehicle, int count) {
        long[] vehicles = LongStream.range(firstVehicle, firstVehicle + count).toArray();
        long[] points = Town.points(cluster.random, count);
        var sent = new HashMap<Long, Long>();
        for (int i = 0; i < count; i++) {
            sent.put(vehicles[i], points[i]);
        }
        cluster.await(log.save(tick, vehicles, points));
        return sent;
    }

    private void untilCloseOf(long tick, long plusMillis) {
        cluster.advance(Math.max(
                0,
                Schedule.WALL.closeMillis(tick)
                        + plusMillis
                        - cluster.time.wall().millis()));
    }
}
