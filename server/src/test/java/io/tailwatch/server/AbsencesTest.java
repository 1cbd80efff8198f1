package io.tailwatch.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.consensus.SoleVoter;
import io.tailwatch.testkit.SimulatedTime;
import io.tailwatch.transport.detector.SteppedNetwork;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

class AbsencesTest {
    private final SimulatedTime time = new SimulatedTime(1, Instant.EPOCH);
    private final SteppedNetwork network = new SteppedNetwork(time, 3);
    private final List<Absences> servers = network.ends.stream()
            .map(end -> new Absences(end.self(), 1, end, new SoleVoter(end.self(), 2), time::nanos))
            .toList();

    @Test
    void anotherServerReportsOneThatStaysUnreadyOrDown() {
        assertThat(problemsAfter(5, false)).isEmpty();
        assertThat(problemsAfter(20, false)).containsExactly("server 2 is not ready");
        network.down.add(2);
        assertThat(problemsAfter(1, false)).containsExactly("server 2 is down");
        assertThat(servers.get(2).problems()).noneMatch(line -> line.contains("is down"));
        network.down.clear();
        assertThat(problemsAfter(1, true)).isEmpty();
    }

    private List<String> problemsAfter(int seconds, boolean lastIsReady) {
        for (int second = 0; second < seconds; second++) {
            servers.get(2).review(lastIsReady, true);
            servers.get(1).review(true, true);
            servers.get(0).review(true, true);
            time.advance(Duration.ofSeconds(1));
        }
        return servers.getFirst().problems();
    }

    @Test
    void aServerThatWaitsLongForItsRegionIsNamed() {
        var clock = new SimulatedTime(1, Instant.EPOCH);
        var end = new SteppedNetwork(clock, 1).ends.getFirst();
        var alone = new Absences(0, 0, end, new SoleVoter(0, 1), clock::nanos);
        alone.review(true, false);
        clock.advance(Duration.ofSeconds(10));
        alone.review(true, false);
        assertThat(alone.problems()).contains("server 0 has started, and waits for its region");
        alone.review(true, true);
        assertThat(alone.problems()).noneMatch(line -> line.contains("region"));
    }
}
