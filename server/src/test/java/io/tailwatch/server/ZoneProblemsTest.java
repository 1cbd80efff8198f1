package io.tailwatch.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.testkit.SimulatedTime;
import io.tailwatch.transport.Zones;
import io.tailwatch.transport.detector.SteppedNetwork;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ZoneProblemsTest {
    @Test
    void sixServersOfWhichOneIsDownCannotLoseAZone() {
        var zones = new Zones(Map.of(0, "a", 1, "b", 2, "c", 3, "a", 4, "b", 5, "c"));
        var network = new SteppedNetwork(new SimulatedTime(1, Instant.EPOCH), 6);
        assertThat(ZoneProblems.keepsItsMajority(zones, network.ends.getFirst()))
                .isTrue();
        network.down.add(5);
        assertThat(ZoneProblems.keepsItsMajority(zones, network.ends.getFirst()))
                .isFalse();
    }

    @Test
    void aVoterThatIsBehindStillCountsAgainstItsGroup() {
        var zones = new Zones(Map.of(0, "a", 1, "b", 2, "c", 3, "a"));
        List<Integer> spread = List.of(0, 1, 2);
        assertThat(ZoneProblems.survivesAnyLoss(zones, spread, spread)).isTrue();
        assertThat(ZoneProblems.survivesAnyLoss(zones, List.of(0, 1, 2, 3), spread))
                .isFalse();
        assertThat(ZoneProblems.survivesAnyLoss(zones, spread, List.of(0, 1))).isFalse();
    }
}
