package io.tailwatch.transport;

import static io.tailwatch.transport.DetectorTimes.MILLI;
import static org.assertj.core.api.Assertions.assertThat;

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

    private final SteppedDetectors cluster;
    private final boolean wallToo;
    private final boolean undecidable;

    WrongClockTest(int servers, int down, boolean wallToo) {
        cluster = new SteppedDetectors(servers, servers);
        this.wallToo = wallToo;
        undecidable = wallToo && servers - down == 2;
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

    /** Two servers that disagree wait until the wrong wall clock is set. */
    private void requireRecovery() {
        if (undecidable) {
            assertThat(cluster.all.subList(0, 2)).noneMatch(Liveness::hasMajority);
            cluster.wallErrors[1] = 0;
        }
        watch(1_000);
        assertThat(cluster.all.subList(0, 2))
                .allMatch(liveness -> liveness.hasMajority() && !liveness.mayBeAhead() && !liveness.mayBeBehind());
    }
}
