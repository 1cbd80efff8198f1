package io.tailwatch.transport;

import static io.tailwatch.transport.DetectorTimes.MILLI;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.CsvSource;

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

    @Test
    void aClockThatLeapsClosesNothingEarly() {
        for (long millis : new long[] {400, 1_000, 60_000}) {
            shift(millis);
            watch(3_000);
            requireRecovery();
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
