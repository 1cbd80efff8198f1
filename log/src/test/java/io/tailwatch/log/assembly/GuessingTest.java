package io.tailwatch.log.assembly;

import static io.tailwatch.model.Outcome.ACCEPTED;
import static io.tailwatch.model.Outcome.CONFLICT;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.log.Overload;
import io.tailwatch.log.PositionLog;
import io.tailwatch.model.Schedule;
import io.tailwatch.roads.Point;
import java.util.Arrays;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Whoever may save positions must not be able to use their outcomes to find a vehicle. */
class GuessingTest {
    private static final long VEHICLE = 7;
    private static final int FLEET = 30_000;
    private static final long OWNER = 1;
    private static final long STRANGER = 3;
    private static final long PLACE = Point.of(1, 500);
    private static final byte WITHHELD = Overload.TOO_MANY_CONFLICTS.code();

    private final SimulatedLog cluster = new SimulatedLog(1, 3, 3, Schedule.WALL);

    GuessingTest() {
        cluster.advance(2000);
    }

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void pastItsRationARightGuessIsAnsweredLikeAWrongOne(boolean closed, boolean trusted) {
        long sender = trusted ? PositionLog.TRUSTED : OWNER;
        long tick = cluster.tick() + 1;
        assertThat(send(sender, 0, tick, PLACE)).containsExactly(ACCEPTED.code());
        cluster.advance(closed ? 5000 : 0);

        byte[] outcomes = send(sender, 1, tick, offsets(0, 1000));

        assertThat(Arrays.copyOf(outcomes, 200)).containsOnly(CONFLICT.code());
        assertThat(Arrays.copyOfRange(outcomes, 200, 1000)).containsOnly(WITHHELD);
        cluster.advance(100);
        assertThat(send(sender, 2, tick, PLACE))
                .as("once the guessing has ended")
                .containsExactly(ACCEPTED.code());
    }

    @Test
    void guessesShareOneRationOverRequestsTicksAndServers() {
        long start = cluster.time.wall().millis();
        long answered = 0;
        for (int second = 0; second < 20; second++) {
            long tick = cluster.tick() + 1;
            assertThat(save(0, tick, PLACE)).as("the vehicle's own").containsExactly(ACCEPTED.code());
            for (int request = 0; request < 9; request++) {
                byte[] outcomes = save(request % 3, tick - Math.min(second, request), offsets(0, 400));
                answered += answered(outcomes);
            }
            cluster.advance(Math.max(0, tick * 1000 - cluster.time.wall().millis()));
        }
        assertThat(answered).isBetween(200L, 200 + (cluster.time.wall().millis() - start) / 50);
    }

    @Test
    void aTrustedSenderHasOnlyTheRationThatRenews() {
        long start = cluster.time.wall().millis();
        long answered = 0;
        for (int second = 0; second < 20; second++) {
            long tick = cluster.tick() + 1;
            save(0, tick, PLACE);
            answered += answered(send(PositionLog.TRUSTED, second % 3, tick, offsets(0, 400)));
            cluster.advance(Math.max(0, tick * 1000 - cluster.time.wall().millis()));
        }
        assertThat(answered).isBetween(500L, 200 + (cluster.time.wall().millis() - start) / 50);
    }

    @Test
    void sendersThatConflictWithAWholeFleetWithholdNothingFromItsOwner() {
        long tick = fillWithFleet();
        conflictsAnsweredToFiveStrangers(tick);

        assertThat(answered(sendFleet(OWNER, tick, PLACE - 1)))
                .as("second reports")
                .isEqualTo(FLEET);
        assertThat(sendFleet(OWNER, tick, PLACE)).containsOnly(ACCEPTED.code());
    }

    @Test
    void aRequestsOwnDuplicatesAllGetTheirOutcomeButThoseOfARequestBesideItDoNot() {
        long tick = cluster.tick() + 1;
        long[] own = LongStream.concat(Arrays.stream(offsets(500, 800)), LongStream.of(PLACE))
                .toArray();
        var honest = cluster.log(0).save(tick, sameVehicle(own.length), own);
        var guesses = cluster.log(0).save(tick, sameVehicle(1000), offsets(0, 1000));

        byte[] outcomes = cluster.await(honest);
        assertThat(Arrays.copyOfRange(outcomes, 1, 300)).containsOnly(CONFLICT.code());
        assertThat(new byte[] {outcomes[0], outcomes[300]}).containsOnly(ACCEPTED.code());
        assertThat(cluster.await(guesses)).containsOnly(WITHHELD);
    }

    @Test
    void aDeviceThatReportsTenTimesASecondCanSendTenSecondsAgain() {
        long first = cluster.tick() + 1;
        for (long tick = first; tick < first + 20; tick++) {
            assertThat(save(0, tick, PLACE)).containsExactly(ACCEPTED.code());
            assertThat(save(1, tick, offsets(0, 9))).containsOnly(CONFLICT.code());
            cluster.advance(Math.max(0, tick * 1000 - cluster.time.wall().millis()));
        }
        for (int again = 0; again < 2; again++) {
            for (long tick = first + 10; tick < first + 20; tick++) {
                assertThat(save(2, tick, offsets(0, 9))).containsOnly(CONFLICT.code());
            }
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 400})
    void anHonestRepeatGetsItsOutcomeWhileAnotherSenderGuesses(int guessesBeforeIt) {
        long tick = cluster.tick() + 1;
        save(0, tick, PLACE);
        LongConsumer guess = point -> {
            var _ = cluster.log(1).save(STRANGER, tick, sameVehicle(1), new long[] {point});
        };

        Arrays.stream(offsets(0, guessesBeforeIt)).forEach(guess);
        var repeat = cluster.log(1).save(OWNER, tick, sameVehicle(1), new long[] {PLACE});
        Arrays.stream(offsets(guessesBeforeIt, 400)).forEach(guess);

        assertThat(cluster.await(repeat)).containsExactly(ACCEPTED.code());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aStrangerCannotRenewItsRationWhileADeviceIsServedThroughout(boolean savesPositionsOfItsOwn) {
        long answered = 0;
        for (int second = 0; second < 100; second++) {
            long tick = cluster.tick() + 1;
            if (savesPositionsOfItsOwn && second % 10 == 9) {
                assertThat(send(STRANGER, 0, tick, PLACE)).containsExactly(ACCEPTED.code());
                answered += answered(send(STRANGER, 1, tick - 1, offsets(0, 20)));
            } else {
                assertThat(send(OWNER, 0, tick, PLACE)).containsExactly(ACCEPTED.code());
                answered += answered(send(STRANGER, second % 3, tick, offsets(0, 20)));
                assertThat(send(OWNER, 1, tick, offsets(0, 9))).containsOnly(CONFLICT.code());
                assertThat(send(OWNER, 2, tick, PLACE)).containsExactly(ACCEPTED.code());
            }
            cluster.advance(Math.max(0, tick * 1000 - cluster.time.wall().millis()));
        }
        assertThat(answered).isBetween(300L, 302L);
        assertThat(send(STRANGER, 0, cluster.tick() - 5, PLACE)).containsExactly(WITHHELD);
    }

    @Test
    void aDeviceWhoseReportsShareAnEntryIsServedForEver() {
        for (int second = 0; second < 100; second++) {
            long tick = cluster.tick() + 1;
            var reports = IntStream.range(0, 3)
                    .mapToObj(server ->
                            cluster.log(server).save(OWNER, tick, sameVehicle(3), offsets(3 * server, 3 * server + 3)))
                    .toList();
            reports.forEach(report -> assertThat(cluster.await(report)).doesNotContain(WITHHELD));
            cluster.advance(Math.max(0, tick * 1000 - cluster.time.wall().millis()));
        }
    }

    @Test
    void theVehiclesOwnTokenGoesOnBeingAnsweredTwentyGuessesASecond() {
        assertThat(ownGuessesAnsweredInFiftySeconds()).isEqualTo(50 * 20);
    }

    private long ownGuessesAnsweredInFiftySeconds() {
        long answered = 0;
        for (int second = 0; second < 50; second++) {
            long tick = cluster.tick() + 1;
            send(OWNER, 0, tick, PLACE);
            answered += answered(send(OWNER, 1, tick, offsets(0, 20)));
            cluster.advance(Math.max(0, tick * 1000 - cluster.time.wall().millis()));
        }
        return answered;
    }

    @Test
    void aSenderThatIsKeptApartHasNoSecondRation() {
        long tick = cluster.tick() + 1;
        save(0, tick, PLACE);
        long answered = answered(save(0, tick, offsets(0, 400)));
        assertThat(answered(send(OWNER | PositionLog.APART, 0, tick, offsets(0, 400))))
                .isLessThan(answered / 10);
    }

    /** Returns the tick in which the owner has saved the fleet. */
    private long fillWithFleet() {
        cluster.shardVehicles = FLEET / 3 + 500L;
        long tick = cluster.tick() + 1;
        sendFleet(OWNER, tick, PLACE);
        return tick;
    }

    /** Each is the first of its sender and vehicle, and so takes a ration. */
    private long conflictsAnsweredToFiveStrangers(long tick) {
        return LongStream.iterate(STRANGER, sender -> sender + 8)
                .limit(5)
                .map(sender -> answered(sendFleet(sender, tick, 0)))
                .sum();
    }

    private byte[] sendFleet(long sender, long tick, long point) {
        long[] points = LongStream.generate(() -> point).limit(FLEET).toArray();
        return cluster.await(
                cluster.log(0).save(sender, tick, LongStream.range(0, FLEET).toArray(), points));
    }

    private static long answered(byte[] outcomes) {
        return IntStream.range(0, outcomes.length)
                .filter(i -> outcomes[i] != WITHHELD)
                .count();
    }

    private byte[] save(int server, long tick, long... points) {
        return send(OWNER, server, tick, points);
    }

    private byte[] send(long sender, int server, long tick, long... points) {
        return cluster.await(cluster.log(server).save(sender, tick, sameVehicle(points.length), points));
    }

    private static long[] sameVehicle(int count) {
        return LongStream.generate(() -> VEHICLE).limit(count).toArray();
    }

    private static long[] offsets(int from, int to) {
        return IntStream.range(from, to).mapToLong(dm -> Point.of(1, dm)).toArray();
    }

    @Test
    @ExpectedToFail(
            value = "a vehicle's reports renew the ration of their own token",
            withExceptions = AssertionError.class)
    void guessesWithTheVehiclesOwnTokenEnd() {
        assertThat(ownGuessesAnsweredInFiftySeconds()).isLessThan(500);
    }
}
