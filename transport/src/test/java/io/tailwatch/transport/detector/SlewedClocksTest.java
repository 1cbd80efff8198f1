package io.tailwatch.transport.detector;

import static io.tailwatch.transport.detector.DetectorTimes.MILLI;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.tailwatch.transport.Liveness;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.CsvSource;

/** Both clocks of the first servers, a minority, go wrong together while the last ones are away. */
@ParameterizedClass
@CsvSource({"3, 2, 1", "3, 2, -1", "5, 4, 1", "5, 4, -1", "5, 3, 1", "5, 3, -1", "7, 5, 1"})
class SlewedClocksTest {
    private final SteppedDetectors cluster;
    private final int wrong;
    private final int up;
    private final int sign;

    SlewedClocksTest(int servers, int up, int sign) {
        cluster = new SteppedDetectors(servers, 1);
        wrong = servers / 2;
        this.up = up;
        this.sign = sign;
        run(2000, 0);
        connectFirst(up);
        run(4000, 0);
        assertThat(thoseUp()).allMatch(Liveness::hasMajority);
    }

    @Test
    void nobodyServesByThem() {
        run(20_000, 8);
        requireRecovery();
    }

    @Test
    void norAfterTheRightServersRestart() {
        run(20_000, 8);
        restartTheRightOnes();
        requireRecovery();
    }

    @Test
    void norIfThoseWereDownMeanwhile() {
        connectFirst(wrong);
        run(3000, 0);
        run(20_000, 8);
        connectFirst(up);
        restartTheRightOnes();
        requireRecovery();
    }

    @Test
    void norIfThoseHadLearnedTheTimeFromThem() {
        for (int server = 0; server < wrong; server++) {
            cluster.wallErrors[server] = sign * 5000L * MILLI;
        }
        run(1000, 0);
        restartTheRightOnes();
        assertThat(thoseUp()).allMatch(Liveness::hasMajority);
        run(20_000, 8);
        requireRecovery();
    }

    private void connectFirst(int servers) {
        cluster.cut = (from, to) -> from >= servers || to >= servers;
    }

    private void restartTheRightOnes() {
        for (int server = wrong; server < up; server++) {
            cluster.restart(server);
        }
        run(5000, 0);
    }

    private void requireRecovery() {
        connectFirst(cluster.all.size());
        run(5000, 0);
        assertThat(cluster.all).allMatch(Liveness::hasMajority);
    }

    private List<FailureDetector> thoseUp() {
        return cluster.all.subList(0, up);
    }

    private void run(int millis, int slewPercent) {
        long slew = sign * 5L * MILLI * slewPercent / 100;
        for (int left = millis; left > 0; left -= 5) {
            for (int server = 0; server < wrong; server++) {
                cluster.monotonicErrors[server] += slew;
                cluster.wallErrors[server] += slew;
            }
            cluster.time.advance(Duration.ofMillis(5));
            for (Liveness server : cluster.all) {
                if (server.hasMajority()) {
                    assertThat(server.nowMillis()).isCloseTo(cluster.time.wall().millis(), within(250L));
                }
            }
        }
    }
}
