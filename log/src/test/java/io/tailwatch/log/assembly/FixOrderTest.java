package io.tailwatch.log.assembly;

import static io.tailwatch.log.PositionLog.NEWER_THAN_LATER;
import static io.tailwatch.log.PositionLog.OLDER_THAN_EARLIER;
import static io.tailwatch.paths.store.Stamp.Kind.FOR_ANY_TICK;
import static io.tailwatch.paths.store.Stamp.Kind.FOR_ITS_TICK;
import static io.tailwatch.paths.store.Stamp.Kind.TOO_OLD;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.log.Overload;
import io.tailwatch.log.PositionLog;
import io.tailwatch.log.batch.Entry;
import io.tailwatch.log.batch.PackedPositions;
import io.tailwatch.log.lease.Generations;
import io.tailwatch.log.lease.Lease;
import io.tailwatch.log.lease.ShardLine;
import io.tailwatch.log.lease.Tenure;
import io.tailwatch.model.Outcome;
import io.tailwatch.model.Schedule;
import io.tailwatch.model.VehicleNames;
import io.tailwatch.paths.store.Stamp;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

@Timeout(120)
class FixOrderTest {
    static final long VEHICLE = 7;
    private static final byte ACCEPTED = Outcome.ACCEPTED.code();
    private static final byte CONFLICT = Outcome.CONFLICT.code();
    private static final byte LATE = Outcome.LATE.code();

    private final SimulatedLog cluster = new SimulatedLog(1, 3, 1, Schedule.WALL);
    private final long tick = cluster.tick();
    private final long now = tick * 1000;
    private int sent;

    static CompletableFuture<byte[]> send(PositionLog log, long tick, long millis, long point, Stamp.Kind kind) {
        return log.save(
                PositionLog.TRUSTED, tick, new long[] {VEHICLE}, new long[] {point}, VehicleNames.NONE, new long[] {
                    Stamp.of(millis, kind)
                });
    }

    /** Through each gateway in turn. */
    private byte save(long tick, long millis, long point, Stamp.Kind kind) {
        return cluster.await(send(cluster.log(sent++ % 3), tick, millis, point, kind))[0];
    }

    @Test
    void aFixThatWouldMoveItsVehicleBackIsLateAndStaysSoUnderTheNextLeader() {
        assertThat(save(tick + 1, now - 2000, 1, FOR_ITS_TICK)).isEqualTo(ACCEPTED);
        Runnable outOfOrder = () -> {
            assertThat(save(tick + 2, now - 2001, 2, FOR_ITS_TICK)).isEqualTo(OLDER_THAN_EARLIER);
            assertThat(save(tick, now - 1999, 3, FOR_ITS_TICK)).isEqualTo(NEWER_THAN_LATER);
        };
        outOfOrder.run();

        assertThat(save(tick, now - 3000, 4, FOR_ITS_TICK)).isEqualTo(ACCEPTED);
        assertThat(save(tick + 2, now - 2000, 1, FOR_ITS_TICK)).isEqualTo(ACCEPTED);
        outOfOrder.run();
        cluster.elect(0, 1);
        cluster.advance(5000);
        outOfOrder.run();

        assertThat(save(cluster.tick(), now - 2001, 2, FOR_ITS_TICK)).isEqualTo(OLDER_THAN_EARLIER);
        assertThat(cluster.await(cluster.log(0).recent(VEHICLE)))
                .map(PositionLog.Saved::point)
                .containsExactly(4L, 1L, 1L);
        assertThat(Overload.outcomeOf(OLDER_THAN_EARLIER))
                .isEqualTo(Overload.outcomeOf(NEWER_THAN_LATER))
                .isEqualTo(Outcome.LATE);
    }

    @Test
    void aRepeatWithNoTickIsKnownByItsTimeAndPlaceAndSavesNothing() {
        save(tick, now - 2000, 1, FOR_ANY_TICK);
        save(tick + 1, now - 1000, 2, FOR_ANY_TICK);
        assertThat(save(tick + 1, now - 2000, 1, FOR_ANY_TICK))
                .as("in a tick that is taken")
                .isEqualTo(ACCEPTED);
        cluster.advance(20_000);
        long later = cluster.tick();

        assertThat(save(later, now - 2000, 1, FOR_ANY_TICK)).isEqualTo(ACCEPTED);
        assertThat(save(later, now - 1000, 2, TOO_OLD)).isEqualTo(ACCEPTED);
        assertThat(save(later - 5, now - 2000, 1, FOR_ANY_TICK))
                .as("in a closed tick")
                .isEqualTo(ACCEPTED);
        assertThat(save(later, now - 2000, 9, FOR_ANY_TICK)).isEqualTo(CONFLICT);
        assertThat(save(later, now - 2001, 1, FOR_ANY_TICK)).isEqualTo(OLDER_THAN_EARLIER);
        assertThat(save(later, now - 999, 2, TOO_OLD)).isEqualTo(LATE);
        assertThat(cluster.replica(0, Generations.FIRST.newestGroup(0)).table().positions(VEHICLE, 0))
                .containsOnlyKeys(tick, tick + 1);
    }

    @Test
    void aFixOfAnotherTimeIsNoRepeatThoughItsVehicleStandsStill() {
        assertThat(save(tick + 1, now - 3000, 1, FOR_ANY_TICK)).isEqualTo(ACCEPTED);
        assertThat(save(tick + 1, now - 1000, 1, FOR_ANY_TICK)).isEqualTo(CONFLICT);
        cluster.advance(5000);

        assertThat(save(tick + 1, now - 1000, 1, FOR_ITS_TICK)).isEqualTo(CONFLICT);
        assertThat(save(tick + 1, now - 3000, 1, FOR_ITS_TICK)).isEqualTo(ACCEPTED);
    }

    @Test
    void aFixThatRepeatsAPositionWithNoTimeKeepsOlderOnesOut() {
        cluster.await(cluster.log(0).save(tick + 1, new long[] {VEHICLE}, new long[] {1}));
        byte newer = save(tick + 1, now - 1000, 1, FOR_ITS_TICK);
        byte older = save(tick + 2, now - 2000, 2, FOR_ITS_TICK);

        assertThat(new byte[] {newer, older}).isNotEqualTo(new byte[] {ACCEPTED, ACCEPTED});
    }

    @Test
    void itIsAConflictAfterTheCloseTooUnlessAnotherTickHasIt() {
        save(tick, now - 2000, 1, FOR_ANY_TICK);
        cluster.await(cluster.log(0).save(tick + 1, new long[] {VEHICLE}, new long[] {1}));
        cluster.advance(5000);

        assertThat(save(tick + 1, now - 1000, 1, FOR_ITS_TICK)).isEqualTo(CONFLICT);
        assertThat(save(tick + 1, now - 2000, 1, FOR_ANY_TICK)).isEqualTo(ACCEPTED);
        assertThat(cluster.await(cluster.log(0).save(tick, new long[] {VEHICLE}, new long[] {1})))
                .as("a position with no time repeats a fix")
                .containsExactly(ACCEPTED);
    }

    @Test
    void butItMayBeTheFixItselfIfAPredecessorSavedIt() {
        cluster.await(cluster.log(0).save(tick, new long[] {VEHICLE}, new long[] {1}));
        cluster.advance(5000);
        succeed(tick + 1, 0, true);

        assertThat(save(tick, now - 1000, 1, FOR_ITS_TICK)).isEqualTo(ACCEPTED);
    }

    @Test
    void orIfItWasLoggedBeforeFormat5() {
        byte[] entry = new Entry(
                        -1, false, -1, List.of(PackedPositions.pack(tick, new long[] {VEHICLE}, new long[] {1}, 1)))
                .write();
        entry[0] = 4;
        cluster.advance(1);
        cluster.await(cluster.servers.getFirst().propose(Generations.FIRST.newestGroup(0), entry));

        assertThat(save(tick, now - 1000, 1, FOR_ITS_TICK)).isEqualTo(ACCEPTED);
    }

    /** Makes this the successor of a cluster whose ticks it has copied from that one on. */
    private void succeed(long firstTick, long knownFrom, boolean alike) {
        Tenure tenure = Tenure.standbyOf("old", List.of())
                .copying("old", firstTick - 1, knownFrom, alike, null)
                .succeeding(firstTick);
        cluster.servers.forEach(server -> server.clock.grant(new Lease(2 * tick, Generations.FIRST, tenure)));
    }

    @ParameterizedTest
    @CsvSource({"true, -21, EXPIRED", "true, -9, LATE", "false, 9, EXPIRED", "false, 11, LATE"})
    void aSuccessorDoesNotRefuseForGoodWhatItsPredecessorMayHave(boolean alike, long madeAfter, Outcome outcome) {
        succeed(tick, tick - 20, alike);
        cluster.advance(20_000);
        assertThat(save(cluster.tick(), now + 1000 * madeAfter, 1, TOO_OLD)).isEqualTo(outcome.code());

        cluster.advance(300_000);
        assertThat(save(cluster.tick(), now + 1000 * madeAfter, 1, TOO_OLD)).isEqualTo(LATE);
    }

    /** Saves a fix in the first generation's last tick, and gives the second one's first tick. */
    private long renewAfterAFix() {
        cluster.renew(ShardLine.FIRST.suspending(0, tick + 1 - Lease.TICKS).renewing(0, List.of(), tick + 1));
        save(tick + 1, now - 1000, 1, FOR_ANY_TICK);
        return tick + 2;
    }

    @Test
    void aRepeatThatNamesItsTickIsAcceptedAfterARenewal() {
        long renewed = renewAfterAFix();

        assertThat(cluster.replica(0, Generations.FIRST.newestGroup(0)).table().positions(VEHICLE, 0))
                .containsOnlyKeys(renewed - 1);
        assertThat(save(renewed - 1, now - 1000, 1, FOR_ITS_TICK)).isEqualTo(ACCEPTED);
    }

    @Test
    void aRepeatWithNoTickIsNotLateAfterARenewal() {
        long renewed = renewAfterAFix();

        assertThat(save(renewed, now - 1000, 1, TOO_OLD)).isEqualTo(ACCEPTED);
        assertThat(save(renewed, now - 1000, 2, TOO_OLD)).isEqualTo(CONFLICT);
        assertThat(save(renewed, now - 999, 1, TOO_OLD)).isEqualTo(LATE);
        assertThat(save(renewed, now, 3, FOR_ANY_TICK)).isEqualTo(ACCEPTED);
        assertThat(save(renewed, now - 1000, 1, FOR_ANY_TICK))
                .as("in a tick that is taken")
                .isEqualTo(ACCEPTED);
    }

    @Test
    void norWhileTheLostGenerationCannotBeAsked() {
        long renewed = renewAfterAFix();
        cluster.withoutQuorum.add(Generations.FIRST.newestGroup(0) - 1);
        cluster.advance(20_000);

        assertThat(save(cluster.tick(), now - 1000, 1, TOO_OLD)).isEqualTo(Outcome.UNAVAILABLE.code());
        assertThat(save(cluster.tick(), (renewed + 11) * 1000, 1, TOO_OLD))
                .as("a fix that is too new for it")
                .isEqualTo(LATE);

        ShardLine line = cluster.servers.getFirst().clock.lease().generations().of(0);
        IntStream.range(0, 3).forEach(server -> cluster.show(server, line.forgettingBefore(renewed + 1)));
        assertThat(save(cluster.tick(), now - 1000, 1, TOO_OLD))
                .as("once it is forgotten")
                .isEqualTo(LATE);
    }

    @Test
    @ExpectedToFail(value = "journal/bugs/inputs/older-fix-follows-a-renewal.md", withExceptions = AssertionError.class)
    void anOlderFixIsLateAfterARenewal() {
        assertThat(save(renewAfterAFix(), now - 2000, 2, FOR_ITS_TICK)).isEqualTo(OLDER_THAN_EARLIER);
    }

    @Test
    void aFixOfAnyAgeIsSoughtBesideNewOnes() {
        save(tick, 1, 1, FOR_ANY_TICK);
        long[] stamps = {Stamp.of(1, TOO_OLD), Stamp.of(2, TOO_OLD), Stamp.of(1_800_000_000_000L, FOR_ANY_TICK)};

        byte[] codes = cluster.await(cluster.log(0)
                .save(
                        PositionLog.TRUSTED,
                        tick + 1,
                        new long[] {VEHICLE, 8, 9},
                        new long[] {1, 1, 1},
                        VehicleNames.NONE,
                        stamps));

        assertThat(codes).containsExactly(ACCEPTED, LATE, ACCEPTED);
    }

    @Test
    void guessesAtTheSavedPlaceComeOutOfTheSendersRation() {
        save(tick, now - 2000, 1, FOR_ANY_TICK);
        long[] vehicles = new long[1000];
        long[] stamps = new long[vehicles.length];
        Arrays.fill(vehicles, VEHICLE);
        Arrays.fill(stamps, Stamp.of(now - 2000, TOO_OLD));
        long[] guesses = LongStream.range(0, vehicles.length)
                .map(i -> vehicles.length - i)
                .toArray();

        byte[] codes = cluster.await(cluster.log(0).save(11, tick + 1, vehicles, guesses, VehicleNames.NONE, stamps));

        assertThat(codes).endsWith(Overload.TOO_MANY_CONFLICTS.code()).doesNotContain(ACCEPTED);
    }

    @Test
    void timesTakeAQuarterOfAVehiclesRoomAndCostOtherBatchesNoByte() {
        long[] fleet = LongStream.range(100, 4100).toArray();
        long[] points = new long[fleet.length];
        long before = cluster.entryBytes;
        cluster.await(cluster.log(0).save(tick + 1, fleet, points));
        cluster.await(cluster.log(0).save(tick + 2, fleet, points));
        long alone = cluster.entryBytes - before;
        cluster.advance(5000);
        assertThat(cluster.log(0).roomOfNames()).isZero();

        long next = cluster.tick() + 16 - cluster.tick() % 16 + (tick + 1) % 16;
        cluster.advance((next - 1) * 1000 - cluster.time.wall().millis());
        before = cluster.entryBytes;
        for (long own : new long[] {next, next + 1}) {
            var untimed = cluster.log(0).save(own, fleet, points);
            cluster.await(send(cluster.log(0), own, own * 1000, 1, FOR_ITS_TICK));
            cluster.await(untimed);
        }
        assertThat(cluster.entryBytes - before).isLessThan(alone + 200);

        long[] stamps = IntStream.range(0, fleet.length)
                .mapToLong(i -> Stamp.of(next * 1000 - i, FOR_ITS_TICK))
                .toArray();
        long last = cluster.tick() + 2;
        cluster.advance(1000);
        cluster.await(cluster.log(0).save(PositionLog.TRUSTED, last + 1, fleet, points, VehicleNames.NONE, stamps));
        cluster.advance(5000);
        assertThat(cluster.log(0).roomOfNames()).isBetween(1000L, 1050L);
    }
}
