package io.tailwatch.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.model.Schedule;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Shard 1 is away from the first tick on, where an export then waits. Servers 0 and 1 have shard 0. */
class AbsentShardTest {
    private static final int FLEET = 100;
    private static final long FIRST = SimulatedLog.FIRST_TICK;

    private final SimulatedLog cluster = new SimulatedLog(1, 3, 2, Schedule.WALL);

    @BeforeEach
    void saveTheFirstTick() {
        cluster.await(
                cluster.log(2).save(FIRST, LongStream.range(0, FLEET).toArray(), Town.points(cluster.random, FLEET)));
    }

    @Test
    void theTickAtWhichItLeftCanBeReadWholeForAMinuteAfterItsReturn() {
        beAwayFor(530);
        passTicks(55);
        assertThat(positionsOfTheFirstTick()).isEqualTo(FLEET);

        passTicks(15);
        assertThat(positionsOfTheFirstTick()).isZero();
    }

    @Test
    @ExpectedToFail(value = "the other shards keep their ticks for 600 at most", withExceptions = AssertionError.class)
    void howeverLongItWasAway() {
        beAwayFor(700);
        passTicks(2);
        assertThat(positionsOfTheFirstTick()).isEqualTo(FLEET);
    }

    @Test
    void theOthersKeepNoTickForOver600() {
        cluster.withoutLeader.add(1);
        passTicks(595);
        assertThat(positionsIn(0)).isPositive();
        passTicks(10);
        assertThat(positionsIn(0)).isZero();
    }

    @Test
    void aShortAbsenceKeepsNothingLonger() {
        passTicks(200);
        beAwayFor(20);
        passTicks(10);
        assertThat(positionsIn(0)).isZero();
    }

    @Test
    void oldTicksGoBeforeVehiclesLackRoom() {
        beAwayFor(300);
        int vehicles = positionsIn(0);
        assertThat(vehicles).isPositive();
        cluster.shardVehicles = 2L * vehicles;
        passTicks(2);
        assertThat(positionsIn(0)).isZero();
    }

    @Test
    void oldTicksGoBeforeAFollowersDiskIsShort() {
        beAwayFor(300);
        assertThat(positionsIn(0)).isPositive();
        cluster.servers.get(1).freeBytes = LogCluster.DISK_BYTES / 11;
        passTicks(2);
        assertThat(positionsIn(0)).isZero();
        assertThat(cluster.log(1).isShortOfDisk()).isFalse();
    }

    @Test
    void holdingTicksBackTakesNoMoreEntries() {
        beAwayFor(100);
        passTicks(2);
        int before = cluster.entries;
        passTicks(100);
        assertThat(cluster.entries - before).isBetween(200, 202);
    }

    private void beAwayFor(int ticks) {
        cluster.withoutLeader.add(1);
        passTicks(ticks);
        cluster.withoutLeader.clear();
    }

    private void passTicks(int ticks) {
        cluster.advance(ticks * Schedule.WALL.tickMillis());
    }

    private int positionsOfTheFirstTick() {
        return IntStream.range(0, 2).map(this::positionsIn).sum();
    }

    /** None once the tick has expired. */
    private int positionsIn(int shard) {
        CompletableFuture<Integer> count =
                cluster.log(2).readTick(shard, FIRST).thenApply(tick -> tick.vehicles().length);
        return cluster.await(count.exceptionally(failure -> {
            assertThat(failure).hasCauseInstanceOf(PositionLog.ExpiredException.class);
            return 0;
        }));
    }
}
