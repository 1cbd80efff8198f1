package io.tailwatch.region.tick;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.model.Schedule;
import io.tailwatch.server.Core;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class LeftBehindTest {
    @Test
    void aServerThatGetsNoNewsFromTheControlLeaderIsUnreadyUntilItDoes() {
        SteppedCores cluster = new SteppedCores(3, Schedule.MANUAL, 1);
        Core follower = cluster.cores.getLast();
        assertThat(follower.ready()).isTrue();

        cluster.network.silent.add(2);
        cluster.time.advance(Duration.ofSeconds(6));
        assertThat(follower.ready()).isFalse();
        assertThat(follower.problems()).anyMatch(problem -> problem.contains("news from the control group"));
        assertThat(cluster.gateway.ready()).isTrue();

        cluster.network.silent.clear();
        cluster.time.advance(Duration.ofSeconds(10));
        assertThat(follower.ready()).isTrue();
    }
}
