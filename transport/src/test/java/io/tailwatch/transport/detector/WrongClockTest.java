package io.tailwatch.transport.detector;

import static io.tailwatch.transport.detector.DetectorTimes.MILLI;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.tailwatch.transport.Liveness;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Server 1's monotonic clock goes wrong, with or without its wall clock. All times are simulated. */
@ParameterizedClass
@CsvSource({"3, 0, false", "3, 0, true", "3, 1, false", "3, 1, true", "5, 2, true", "40, 0, false", "40, 0, true"})
class WrongClockTest {
    private static final long TOLERANCE_MILLIS = 250;
    private static final long HOUR_MILLIS = 3_600_000;

    private final SteppedDetectors cluster;
    private final int running;
    private final boolean wallToo;
    private final boolean undecidable;

    WrongClockTest(int servers, int down, boolean wallToo) {
        cluster = new SteppedDetectors(servers, servers);
        this.wallToo = wallToo;
        running = servers - down;
        undecidable = wallToo && running == servers / 2 + 1;
        for (int server = servers - down; server < servers; server++) {
            cluster.ended.add(server);
        }
        cluster.time.advance(Duration.ofSeconds(1));
    }

    @Test
    void aSuspendedServerNeverActsOnTheOldTime() {
        for (long millis : new long[] {300, 3_000}) {
            cluster.pause(1, millis);
            cluster.time.advance(Duration.ofMillis(millis).minusNanos(1));
            shift(-millis);
            if (wallToo) {
                // No clock of its own shows the gap, so only the first beat can.
                cluster.time.advance(Duration.ofMillis(1));
            }
            watch(3_000);
            requireRecovery();
        }
    }

    /** Both clocks stand still, and what was sent to it meanwhile is lost. */
    private Liveness thawAfterThreeSeconds() {
        cluster.cut = (from, to) -> from == 1 || to == 1;
        cluster.time.advance(Duration.ofMillis(10));
        cluster.pause(1, 3_000);
        cluster.time.advance(Duration.ofSeconds(3).minusNanos(1));
        cluster.monotonicErrors[1] -= 3_000 * MILLI;
        cluster.wallErrors[1] -= 3_000 * MILLI;
        return cluster.all.get(1);
    }

    @Test
    void aCheckOfTheTimePassesSoonButNeverOnAFrozenMachinesOldTime() {
        assertThat(cluster.millisUntil(cluster.all.get(1).checkTime())).isBetween(1L, 250L);

        Liveness thawed = thawAfterThreeSeconds();
        BooleanSupplier check = thawed.checkTime();
        cluster.time.advance(Duration.ofMillis(100));
        assertThat(check.getAsBoolean()).isFalse();
        cluster.cut = (_, _) -> false;
        cluster.millisUntil(() -> check.getAsBoolean() || !thawed.hasMajority());
        assertThat(!thawed.hasMajority()
                        || Math.abs(thawed.nowMillis() - cluster.time.wall().millis()) <= TOLERANCE_MILLIS)
                .isTrue();
    }

    @Test
    void aCheckOfTheTimeNeverPassesOnOneThatAPeerDisputes() {
        Liveness thawed = thawAfterThreeSeconds();
        cluster.wallErrors[1] -= 11_000 * MILLI;
        cluster.cut = (_, _) -> false;
        BooleanSupplier check = thawed.checkTime();
        for (int millis = 0; millis < 3_000; millis++) {
            cluster.time.advance(Duration.ofMillis(1));
            long error = Math.abs(thawed.nowMillis() - cluster.time.wall().millis());
            assertThat(check.getAsBoolean() ? error : 0)
                    .as("after %d ms", millis)
                    .isLessThanOrEqualTo(TOLERANCE_MILLIS);
        }
    }

    @Test
    @ExpectedToFail(value = "a frozen machine can write a late event as on time", withExceptions = AssertionError.class)
    void aMachineThatHasJustThawedJudgesNoEventByItsOldTime() {
        Liveness thawed = thawAfterThreeSeconds();
        assertThat(!thawed.hasMajority()
                        || thawed.mayBeBehind()
                        || cluster.time.wall().millis() - thawed.latestMillis() <= TOLERANCE_MILLIS)
                .isTrue();
    }

    @Test
    void aClockThatLeapsClosesNothingEarly() {
        for (long millis : new long[] {400, 1_000, 60_000}) {
            shift(millis);
            watch(3_000);
            requireRecovery();
        }
    }

    @Test
    void nobodyCanReadATimeThatHasLeaptAhead() {
        shift(HOUR_MILLIS);
        requireRightTimeThroughout(2_000);
        requireRecovery();
    }

    @Test
    void norWhileItIsCutOff() {
        cluster.cut = (from, to) -> from == 1 || to == 1;
        cluster.time.advance(Duration.ofMillis(1_500));
        shift(HOUR_MILLIS);
        requireRightTimeThroughout(1_000);
        cluster.cut = (_, _) -> false;
        requireRightTimeThroughout(2_000);
        requireRecovery();
    }

    @Test
    void norOneThatHasLeaptBack() {
        shift(-HOUR_MILLIS);
        assertThat(cluster.all.get(1).hasMajority()).isFalse();
        requireRightTimeThroughout(2_000);
        assertThat(cluster.all.get(1).hasMajority()).isFalse();
    }

    @Test
    void aServerThatHasJustStartedLearnsNoLeaptTime() {
        shift(HOUR_MILLIS);
        cluster.restart(0);
        requireRightTimeThroughout(2_000);
        requireRecovery();
    }

    @Test
    void aClockThatRanFastWhileCutOffIsSetBeforeTheMajorityIsBack() {
        cluster.cut = (from, to) -> from == 1 || to == 1;
        for (int step = 0; step < 30; step++) {
            cluster.time.advance(Duration.ofMillis(100));
            shift(100);
        }
        cluster.cut = (_, _) -> false;
        for (int look = 0; look < 400; look++) {
            cluster.time.advance(Duration.ofMillis(5));
            assertThat(!cluster.all.get(1).hasMajority() || Math.abs(errorOf(1)) <= TOLERANCE_MILLIS)
                    .isTrue();
        }
        requireRecovery();
    }

    @Test
    void aPauseCountsOnceTheOthersHaveShownThatItWasReal() {
        cluster.pause(1, 5_000);
        cluster.time.advance(Duration.ofSeconds(5).minusNanos(1));
        Liveness paused = cluster.all.get(1);
        assertThat(paused.mayBeBehind()).isTrue();
        assertThat(paused.latestMillis()).isCloseTo(cluster.time.wall().millis(), within(TOLERANCE_MILLIS));
        assertThat(cluster.millisUntil(paused::hasMajority)).isLessThanOrEqualTo(100);
        assertThat(Math.abs(errorOf(1))).isLessThanOrEqualTo(TOLERANCE_MILLIS);
    }

    @Test
    void aPauseWhileAnotherRestartsCostsOnlyTimeThoughOneOfTheirClocksIsWrong() {
        for (int restarted = 0; restarted < 2; restarted++) {
            int survivor = 1 - restarted;
            cluster.wallErrors[1] = 2_000 * MILLI;
            restartAround(restarted, () -> {
                cluster.pause(survivor, 2_000);
                cluster.time.advance(Duration.ofMillis(2_100));
            });
            watch(1_000);
            assertThat(cluster.all.subList(0, 2)).allMatch(Liveness::hasMajority);
            requireRightTimeThroughout(100);
        }
    }

    @Test
    void butALeapInItsPlaceIsNotBelieved() {
        for (long millis : new long[] {1_000, 2_000, HOUR_MILLIS}) {
            restartAround(0, () -> {
                // A step ahead matches one of the leaps, if that is of the monotonic clock alone.
                cluster.wallErrors[0] = (wallToo ? -2_000 : 2_000) * MILLI;
                shift(millis);
            });
            for (int look = 0; look < 200; look++) {
                cluster.time.advance(Duration.ofMillis(5));
                assertThat(errorOf(1)).isLessThanOrEqualTo(TOLERANCE_MILLIS);
                assertThat(!cluster.all.get(0).hasMajority() || Math.abs(errorOf(0)) <= TOLERANCE_MILLIS)
                        .isTrue();
            }
            cluster.wallErrors[0] = 0;
            cluster.wallErrors[1] = 0;
        }
    }

    private void restartAround(int server, Runnable whileDown) {
        cluster.time.advance(Duration.ofSeconds(1));
        assertThat(cluster.all.subList(0, 2)).allMatch(Liveness::hasMajority);
        cluster.cut = (from, to) -> from == server || to == server;
        cluster.time.advance(Duration.ofMillis(1_500));
        whileDown.run();
        cluster.restart(server);
        cluster.cut = (_, _) -> false;
    }

    @Test
    void stepsOfAWallClockAloneNeverMoveAnybodysTime() {
        for (long millis : new long[] {5_000, -5_000, 5_000}) {
            cluster.wallErrors[1] = millis * MILLI;
            for (int look = 0; look < 200; look++) {
                cluster.time.advance(Duration.ofMillis(5));
                assertThat(cluster.all.subList(0, 2))
                        .allMatch(liveness -> Math.abs(liveness.nowMillis()
                                        - cluster.time.wall().millis())
                                <= 100);
            }
        }
    }

    @Test
    void norDoesOneThatDrifts() {
        for (int step = 0; step < 2_000; step++) {
            shift(1);
            watch(5);
        }
        requireRecovery();
    }

    private void shift(long millis) {
        cluster.monotonicErrors[1] += millis * MILLI;
        cluster.wallErrors[1] += wallToo ? millis * MILLI : 0;
    }

    private long errorOf(int server) {
        return cluster.all.get(server).nowMillis() - cluster.time.wall().millis();
    }

    /** With no question asked first, since a leap can come between any question and the reading. */
    private void requireRightTimeThroughout(int millis) {
        for (int left = millis; left > 0; left -= 5) {
            assertThat(Math.abs(errorOf(0))).isLessThanOrEqualTo(TOLERANCE_MILLIS);
            assertThat(Math.abs(errorOf(1))).isLessThanOrEqualTo(TOLERANCE_MILLIS);
            cluster.time.advance(Duration.ofMillis(5));
        }
    }

    private void watch(int millis) {
        for (int left = millis; left > 0; left -= 5) {
            for (int server = 0; server < 2; server++) {
                Liveness liveness = cluster.all.get(server);
                long error = liveness.nowMillis() - cluster.time.wall().millis();
                if (liveness.hasMajority() && !(error > 0 ? liveness.mayBeAhead() : liveness.mayBeBehind())) {
                    assertThat(Math.abs(error))
                            .as("the error of server %d", server)
                            .isLessThanOrEqualTo(TOLERANCE_MILLIS);
                }
            }
            cluster.time.advance(Duration.ofMillis(5));
        }
    }

    /** A bare majority that disagrees waits until the wrong wall clock is set. */
    private void requireRecovery() {
        if (undecidable) {
            assertThat(cluster.all.subList(0, running)).noneMatch(Liveness::hasMajority);
            cluster.wallErrors[1] = 0;
        }
        watch(1_000);
        assertThat(cluster.all.subList(0, running))
                .allMatch(liveness -> liveness.hasMajority() && !liveness.mayBeAhead() && !liveness.mayBeBehind());
    }
}
