package io.tailwatch.control;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class OverdueFixTest {
    private final SimulatedControl cluster = new SimulatedControl();
    private final SimulatedControl.Server follower = cluster.servers.get(1);

    @Test
    void theGroupIsHurriedOnlyForAMomentAfterATickShouldHaveBeenFixed() {
        for (long tick = 1000; tick < 1003; tick++) {
            var _ = follower.control.submit(new Command.Fix(tick));
            cluster.advanceMillis(1000);
        }
        cluster.advanceMillis(OverdueFix.AFTER_MILLIS - 10);
        assertThat(follower.hurries).isZero();

        cluster.advanceMillis(200);
        assertThat(follower.hurries).isGreaterThan(10);

        cluster.advanceMillis(2000);
        follower.hurries = 0;
        cluster.advanceMillis(5000);
        assertThat(follower.hurries).isZero();
    }
}
