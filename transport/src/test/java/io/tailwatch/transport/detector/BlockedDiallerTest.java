package io.tailwatch.transport.detector;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.transport.Liveness;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A firewall stops one server's connections to another. The other's connections work, and bring it replies. */
class BlockedDiallerTest {
    /** Among twenty, servers 1 and 11 are no neighbours. */
    @ParameterizedTest
    @CsvSource({"3, 1, 2", "3, 2, 1", "20, 1, 11", "20, 11, 1"})
    void theHigherIdStandsAsideUntilTheFirewallIsMended(int servers, int blocked, int target) {
        var cluster = new SteppedDetectors(servers, 1);
        cluster.cut = (from, to) -> from == blocked && to == target;
        replyFor(20_000, cluster, blocked, target);
        int higher = Math.max(blocked, target);
        assertThat(IntStream.range(0, servers).filter(id -> !cluster.all.get(id).hasMajority()))
                .containsExactly(higher);
        assertThat(cluster.othersSay(Liveness.Verdict.LOST, higher)).isTrue();
        cluster.cut = (_, _) -> false;
        replyFor(3_000, cluster, blocked, target);
        assertThat(cluster.allUp()).isTrue();
    }

    @Test
    void repliesExcuseBeatsThatAreHeldUpAgainAndAgain() {
        var cluster = new SteppedDetectors(3, 1);
        for (int round = 0; round < 10; round++) {
            cluster.cut = (from, to) -> from == 1 && to == 2;
            for (int millis = 0; millis < 1_400; millis += 25) {
                cluster.all.get(1).answered(2);
                replyFor(25, cluster, 1, 2);
            }
            cluster.cut = (_, _) -> false;
            replyFor(100, cluster, 1, 2);
        }
        assertThat(cluster.suspected).isEmpty();
        assertThat(cluster.lost).isEmpty();
    }

    private static void replyFor(int millis, SteppedDetectors cluster, int replier, int caller) {
        for (int passed = 0; passed < millis; passed += 25) {
            cluster.time.advance(Duration.ofMillis(25));
            cluster.all.get(caller).answered(replier);
        }
    }
}
