package io.tailwatch.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.simulation.world.Wires;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class CutPairsTest {
    /** The pair with the lowest id stays, and has the shard's third replica. */
    @Test
    @ExpectedToFail(
            value = "a pair that stands aside can take a shard's majority with it",
            withExceptions = AssertionError.class)
    void everyShardKeepsALeaderWhenTwoPairsOfFiveServersAreCutApart() {
        List<String> problems = new ArrayList<>();
        var _ = Simulation.run(new Scenario(1, 5, 3, 12, false, 20, (crew, _) -> {
            crew.world.run(10_000);
            List<Integer> replicas =
                    crew.cluster.consensus.votersOf(1).stream().sorted().toList();
            List<Integer> aside = replicas.subList(1, 3);
            int other = crew.cluster.ids().stream()
                    .filter(id -> !replicas.contains(id))
                    .findFirst()
                    .orElseThrow();
            List<Integer> staying = List.of(replicas.getFirst(), other);
            Wires.Cut cut = (from, to) ->
                    (aside.contains(from) && staying.contains(to)) || (staying.contains(from) && aside.contains(to));
            crew.cluster.wires.cut(cut);
            crew.world.run(15_000);
            problems.addAll(crew.cluster.server(other).running().core().problems());
            crew.cluster.wires.mend(cut);
        }));
        assertThat(problems).noneMatch(line -> line.contains("has no leader"));
    }
}
