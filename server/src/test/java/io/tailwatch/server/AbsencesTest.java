package io.tailwatch.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.consensus.Groups;
import io.tailwatch.consensus.SoleVoter;
import io.tailwatch.testkit.SimulatedTime;
import io.tailwatch.transport.detector.SteppedNetwork;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class AbsencesTest {
    private final SimulatedTime time = new SimulatedTime(1, Instant.EPOCH);
    private final SteppedNetwork network = new SteppedNetwork(time, 3);
    private final Map<Integer, String> obstacles = new HashMap<>();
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

    @Test
    void aRetirementThatWaitsSaysForWhat() {
        obstacles.put(1, "its region has yet to move");
        assertThat(problemsAfter(5, true)).isEmpty();
        assertThat(problemsAfter(10, true)).containsExactly("server 1 cannot retire yet: its region has yet to move");
    }

    @Test
    void aShardThatCannotBeRenewedSaysSo() {
        var groups = new SoleVoter(0, 2);
        groups.leaderless.add(Groups.of(0, 0));
        var absences = new Absences(0, 1, network.ends.getFirst(), groups, time::nanos);
        absences.review(true, true, this::obstacleTo);
        time.advance(Duration.ofSeconds(10));
        absences.review(true, true, this::obstacleTo);

        assertThat(absences.problems()).anyMatch(line -> line.startsWith("shard 0 cannot be renewed"));
    }

    private Optional<String> obstacleTo(int server) {
        return Optional.ofNullable(obstacles.get(server));
    }

    private List<String> problemsAfter(int seconds, boolean lastIsReady) {
        for (int second = 0; second < seconds; second++) {
            servers.get(2).review(lastIsReady, true, this::obstacleTo);
            servers.get(1).review(true, true, this::obstacleTo);
            servers.get(0).review(true, true, this::obstacleTo);
            time.advance(Duration.ofSeconds(1));
        }
        return servers.getFirst().problems();
    }

    @Test
    void aServerThatWaitsLongForItsRegionIsNamed() {
        var clock = new SimulatedTime(1, Instant.EPOCH);
        var end = new SteppedNetwork(clock, 1).ends.getFirst();
        var alone = new Absences(0, 0, end, new SoleVoter(0, 1), clock::nanos);
        alone.review(true, false, this::obstacleTo);
        clock.advance(Duration.ofSeconds(10));
        alone.review(true, false, this::obstacleTo);
        assertThat(alone.problems()).contains("server 0 has started, and waits for its region");
        alone.review(true, true, this::obstacleTo);
        assertThat(alone.problems()).noneMatch(line -> line.contains("region"));
    }
}
