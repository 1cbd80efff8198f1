package io.tailwatch.log.leader;

import static io.tailwatch.model.Outcome.ACCEPTED;
import static io.tailwatch.model.Outcome.LATE;
import static io.tailwatch.model.Outcome.UNAVAILABLE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tailwatch.log.Overload;
import io.tailwatch.log.PositionLog;
import io.tailwatch.log.assembly.SimulatedLog;
import io.tailwatch.log.assembly.Town;
import io.tailwatch.model.Outcome;
import io.tailwatch.model.Schedule;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ShardAdmissionTest {
    private static final int FLEET = 30_000;

    private final SimulatedLog cluster = new SimulatedLog(1, 1, 1, Schedule.WALL);

    @Test
    void aFleetArrivesAtOnceUpToTheLimitExactly() {
        cluster.shardVehicles = 100_000;
        var requests = IntStream.range(0, 100)
                .mapToObj(request -> start(cluster.tick(), request * 1500L, 1500))
                .toList();
        cluster.advance(200);
        assertThat(requests.stream().mapToInt(ShardAdmissionTest::accepted).sum())
                .isEqualTo(100_000);
    }

    @Test
    void knownVehiclesCarryOnWhenItIsFullAndNewOnesAreToldWhy() {
        cluster.shardVehicles = FLEET;
        assertThat(save(0, FLEET)).containsOnly(ACCEPTED);
        cluster.shardVehicles = FLEET / 2;
        cluster.advance(1000);
        assertThatThrownBy(() -> save(FLEET, 1000)).hasMessageContaining("memory is full");
        List<Outcome> mixed = save(FLEET - 900, 1000);
        assertThat(mixed.subList(0, 900)).containsOnly(ACCEPTED);
        assertThat(mixed.subList(900, 1000)).containsOnly(UNAVAILABLE);
        assertThat(cluster.refusedVehicles).isEqualTo(1100);
        assertThat(save(0, FLEET)).containsOnly(ACCEPTED);

        cluster.shardVehicles = 2 * FLEET;
        assertThat(save(FLEET, 1000)).containsOnly(ACCEPTED);
    }

    @Test
    void aRiderGetsInAmidAFloodAndOthersAsSoonAsItEnds() {
        cluster.shardVehicles = FLEET;
        long next = 0;
        for (int request = 0; request < 100; request++, next += FLEET) {
            cluster.riders.add(next + FLEET - 1);
            assertThat(save(next, FLEET).getLast()).isEqualTo(ACCEPTED);
        }
        cluster.advance(1000);
        assertThat(save(next, 20)).containsOnly(ACCEPTED);
        cluster.advance(20_000);
        // A reserve of 7,500 flows over 258 s.
        assertThat(save(next + 20, 570)).containsOnly(ACCEPTED);
    }

    @Test
    void aRealFleetsNewcomersGetInAmidAFloodAtAnyMoment() {
        cluster.shardVehicles = FLEET;
        assertThat(save(0, FLEET)).containsOnly(ACCEPTED);
        cluster.advance(1000);
        for (int round = 1; round <= 40; round++) {
            var _ = start(cluster.tick(), round * 100_000L, 5000);
            cluster.advance(100);
            assertThat(save(FLEET + round, 1)).as("round %d", round).containsOnly(ACCEPTED);
        }
    }

    @Test
    void aKnownFloodLeavesRoomForManyNewcomersAtOnce() {
        cluster.shardVehicles = FLEET;
        assertThat(save(0, FLEET)).containsOnly(ACCEPTED);
        for (int round = 1; round <= 40; round++) {
            long[] vehicles =
                    LongStream.range(round * 100_000L, round * 100_000L + 5000).toArray();
            var _ = cluster.log(0).save(PositionLog.APART, cluster.tick(), vehicles, new long[vehicles.length]);
            cluster.advance(100);
        }
        assertThat(save(FLEET, 50)).containsOnly(ACCEPTED);
    }

    @Test
    void aStrangersNewVehiclesGetInGraduallyAndKeepOutNobody() {
        int perSecond = 4000;
        cluster.shardVehicles = (long) NewcomerPace.SECONDS_TO_FILL * perSecond;
        assertThat(save(0, FLEET)).containsOnly(ACCEPTED);
        cluster.advance(1000);
        assertThat(saveApart(cluster, cluster.tick(), 0)).as("known vehicles").containsOnly(ACCEPTED.code());

        cluster.riders.add(2L * FLEET - 1);
        byte[] first = saveApart(cluster, cluster.tick(), FLEET);
        assertThat(first).containsOnly(ACCEPTED.code(), Overload.TOO_SUDDEN.code());
        assertThat(first).as("a rider").endsWith(ACCEPTED.code());
        assertThat(cluster.log(0).fullestShard()).isBetween(FLEET + 2, FLEET + perSecond);
        assertThat(save(2L * FLEET, FLEET)).as("another sender").containsOnly(ACCEPTED);

        for (int attempt = 0; attempt < 8 * FLEET / perSecond; attempt++) {
            var _ = saveApart(cluster, cluster.tick(), FLEET);
            cluster.advance(250);
        }
        assertThat(cluster.log(0).fullestShard()).isEqualTo(3 * FLEET);
        assertThat(cluster.refusedVehicles).as("refusals for memory").isZero();
    }

    @Test
    void theManualClockHasNoDeadlinesForAStrangerToSpoil() {
        var manual = new SimulatedLog(1, 1, 1, Schedule.MANUAL);
        manual.shardVehicles = FLEET;
        assertThat(saveApart(manual, 0, 0)).containsOnly(ACCEPTED.code());
    }

    private static byte[] saveApart(SimulatedLog log, long tick, long firstVehicle) {
        long[] vehicles = LongStream.range(firstVehicle, firstVehicle + FLEET).toArray();
        return log.await(log.log(0).save(PositionLog.APART, tick, vehicles, new long[FLEET]));
    }

    @Test
    void aFloodThatNeverEndsStaysWithinTheReserveAndNeverEmptiesIt() {
        cluster.shardVehicles = 4000;
        for (int second = 0; second < 400; second++) {
            var flood = start(cluster.tick(), second * 10_000L, 5000);
            cluster.advance(1000);
            assertThat(accepted(flood)).isPositive();
            assertThat(cluster.log(0).fullestShard()).isLessThanOrEqualTo(5000);
        }
    }

    @Test
    void theLastRoomGoesToSmallRequestsFirst() {
        cluster.shardVehicles = FLEET;
        var requests = List.of(
                start(cluster.tick(), 0, 10), start(cluster.tick(), 100, FLEET), start(cluster.tick(), 100_000, 1));
        cluster.advance(200);
        assertThat(requests.stream().map(ShardAdmissionTest::accepted)).containsExactly(10, FLEET - 11, 1);
    }

    @Test
    void aFloodOfRepeatsIsRationedAndKeepsOutNobody() {
        long tick = cluster.tick();
        var flood = new ArrayList<CompletableFuture<byte[]>>();
        for (int request = 0; request < 40; request++) {
            flood.add(start(tick, 0, FLEET));
            cluster.advance(10);
        }
        cluster.advance(150);
        assertThat(flood.stream().mapToInt(ShardAdmissionTest::accepted).sum()).isBetween(3 * FLEET, 22 * FLEET);
        assertThat(save(FLEET, FLEET)).as("others").containsOnly(ACCEPTED);
        assertThat(save(5, 1)).as("a rider's repeat").containsOnly(ACCEPTED);
        assertThat(Town.outcomes(cluster.await(start(tick - 5, 5, 1)))).containsOnly(LATE);

        cluster.advance(1000);
        assertThat(Town.outcomes(cluster.await(start(tick, 0, FLEET)))).containsOnly(ACCEPTED);
    }

    @Test
    void aPartialRefusalNamesMemory() {
        cluster.shardVehicles = 1;
        assertThat(cluster.await(start(cluster.tick(), 0, 2)))
                .containsExactly(ACCEPTED.code(), Overload.NO_MEMORY.code());
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 1000})
    void ticksThatAreNeverClosedAreRefusedUntilEarlierOnesClose(int perTick) {
        var manual = new SimulatedLog(1, 1, 1, Schedule.MANUAL);
        manual.shardVehicles = 10_000;
        long[] vehicles = LongStream.range(0, perTick).toArray();
        LongFunction<CompletableFuture<byte[]>> send = tick -> manual.log(0).save(tick, vehicles, new long[perTick]);
        assertThat(accepted(manual, send.apply(0))).isEqualTo(perTick);
        var flood = LongStream.range(10, 1000).mapToObj(send).toList();
        manual.advance(200);
        assertThat(flood.stream().filter(request -> accepted(request) > 0).count())
                .isBetween(20L, 500L);
        assertThatThrownBy(flood.getLast()::join).hasMessageContaining("close earlier ticks");
        assertThat(accepted(manual, send.apply(1))).as("the next tick").isEqualTo(perTick);

        manual.servers.getFirst().clock.advance(900, -1);
        manual.advance(200);
        assertThat(accepted(manual, send.apply(999))).isEqualTo(perTick);
    }

    @Test
    void soAreTheTicksBeforeTheFirstThatWasNamed() {
        var manual = new SimulatedLog(1, 1, 1, Schedule.MANUAL);
        manual.shardVehicles = 10_000;
        manual.servers.getFirst().clock.nameFirst(3600);
        long[] vehicles = LongStream.range(0, 1000).toArray();
        LongFunction<CompletableFuture<byte[]>> send = tick -> manual.log(0).save(tick, vehicles, new long[1000]);
        assertThat(accepted(manual, send.apply(0))).isEqualTo(1000);
        var flood = LongStream.range(1, 1000).mapToObj(send).toList();
        manual.advance(200);
        assertThatThrownBy(flood.getLast()::join).hasMessageContaining("close earlier ticks");
        assertThat(accepted(manual, send.apply(3600))).as("the current tick").isEqualTo(1000);
    }

    private static int accepted(SimulatedLog log, CompletableFuture<byte[]> request) {
        log.await(request);
        return accepted(request);
    }

    private List<Outcome> save(long firstVehicle, int count) {
        return Town.outcomes(cluster.await(start(cluster.tick(), firstVehicle, count)));
    }

    private CompletableFuture<byte[]> start(long tick, long firstVehicle, int count) {
        return cluster.log(0)
                .save(tick, LongStream.range(firstVehicle, firstVehicle + count).toArray(), new long[count]);
    }

    private static int accepted(CompletableFuture<byte[]> request) {
        return request.isCompletedExceptionally()
                ? 0
                : Collections.frequency(Town.outcomes(request.resultNow()), ACCEPTED);
    }
}
