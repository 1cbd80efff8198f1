package io.tailwatch.transport.detector;

import static io.tailwatch.transport.detector.DetectorTimes.MILLI;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.tailwatch.transport.Liveness;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** The wall clocks of servers 0 and 1 are equally wrong, and 3 and 4 fall silent. */
@ParameterizedClass
@ValueSource(longs = {3_600_000, -3_600_000, 600})
class TwoWrongClocksTest {
    private final SteppedDetectors cluster = new SteppedDetectors(5, 1);

    TwoWrongClocksTest(long errorMillis) {
        cluster.wallErrors[0] = errorMillis * MILLI;
        cluster.wallErrors[1] = errorMillis * MILLI;
        requireRightTimeFor(2000);
        cluster.pause(3, 6000);
        cluster.pause(4, 6000);
    }

    @Test
    void theRestKeepTheirTimeAndTheirMajority() {
        requireRightTimeFor(5000);
        assertThat(cluster.all.subList(0, 3)).allMatch(Liveness::hasMajority);
    }

    @Test
    void oneThatRestartsLearnsThatTime() {
        for (int server : new int[] {2, 0}) {
            cluster.restart(server);
            requireRightTimeFor(2500);
            assertThat(cluster.all.subList(0, 3)).allMatch(Liveness::hasMajority);
        }
    }

    @Test
    void soDoTwoThatRestartTogetherWithUnlikeClocks() {
        cluster.wallErrors[1] *= 2;
        requireRightTimeFor(1000);
        cluster.restart(0);
        cluster.restart(1);
        requireRightTimeFor(2500);
        assertThat(cluster.all.subList(0, 3)).allMatch(Liveness::hasMajority);
    }

    @Test
    void ifAllThreeRestartTheyWaitForAFourthClock() {
        for (int server = 0; server < 3; server++) {
            cluster.restart(server);
        }
        requireRightTimeFor(9000);
        assertThat(cluster.all).allMatch(Liveness::hasMajority);
    }

    @Test
    void onTheManualClockTheyServeButDoNotKnowTheTime() {
        cluster.needsTime = false;
        for (int server = 0; server < 3; server++) {
            cluster.restart(server);
        }
        cluster.time.advance(Duration.ofSeconds(4));
        assertThat(cluster.all.subList(0, 3)).allMatch(Liveness::hasMajority).noneMatch(Liveness::knowsTime);
        cluster.time.advance(Duration.ofSeconds(5));
        assertThat(cluster.all).allMatch(Liveness::knowsTime);
    }

    private void requireRightTimeFor(int millis) {
        for (int left = millis; left > 0; left -= 5) {
            cluster.time.advance(Duration.ofMillis(5));
            for (Liveness server : cluster.all.subList(0, 3)) {
                if (server.hasMajority()) {
                    assertThat(server.nowMillis()).isCloseTo(cluster.time.wall().millis(), within(250L));
                }
            }
        }
    }
}
