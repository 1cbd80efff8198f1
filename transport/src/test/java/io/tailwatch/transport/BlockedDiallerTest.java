package io.tailwatch.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A firewall stops one server's connections to another. The other's connections work, and bring it replies. */
class BlockedDiallerTest {
    @Test
    void oneStandsAsideIfTheBlockedServerHasTheHigherId() {
        assertOneStandsAside(2, 1);
    }

    @Test
    @ExpectedToFail(value = "replies excuse the missing beats for ever", withExceptions = AssertionError.class)
    void oneStandsAsideIfTheBlockedServerHasTheLowerId() {
        assertOneStandsAside(1, 2);
    }

    private static void assertOneStandsAside(int blocked, int target) {
        var cluster = new SteppedDetectors(3, 1);
        cluster.cut = (from, to) -> from == blocked && to == target;
        for (int reply = 0; reply < 800; reply++) {
            cluster.time.advance(Duration.ofMillis(25));
            cluster.all.get(target).answered(blocked);
        }
        assertThat(cluster.all.stream().map(Liveness::hasMajority)).containsExactlyInAnyOrder(true, true, false);
    }
}
