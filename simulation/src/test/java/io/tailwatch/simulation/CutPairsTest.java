package io.tailwatch.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.faults.history.Event;
import io.tailwatch.faults.history.Health;
import io.tailwatch.model.Schedule;
import io.tailwatch.simulation.world.Wires;
import io.tailwatch.simulation.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Cuts among five servers without zones, after which most of a shard's replicas stand aside. */
class CutPairsTest {
    private static final long CUT_TICK = Schedule.WALL.tickAt(World.START_MILLIS) + 10;
    private static final int SETTLED_AFTER_TICKS = 6;
    private static final int TICKS = 40;

    /** The pair with the lowest id stays, and has the shard's third replica. */
    @Test
    void everyShardKeepsALeaderWhenTwoPairsOfFiveServersAreCutApart() {
        assertThreeServe(ids -> {
            List<Integer> staying = List.of(ids.get(0), ids.get(3));
            List<Integer> aside = ids.subList(1, 3);
            return (from, to) ->
                    (aside.contains(from) && staying.contains(to)) || (staying.contains(from) && aside.contains(to));
        });
    }

    @Test
    void aShardWhoseThreeReplicasAreCutFromEachOtherGoesOn() {
        assertThreeServe(ids -> (from, to) -> ids.indexOf(from) < 3 && ids.indexOf(to) < 3);
    }

    /** The cut is chosen from the ids in order, with the first shard's replicas first. */
    private static void assertThreeServe(Function<List<Integer>, Wires.Cut> cutOf) {
        for (int seed = 1; seed <= 3; seed++) {
            List<Integer> serving = new ArrayList<>();
            List<String> problems = new ArrayList<>();
            Simulation.Outcome outcome = Simulation.pass(new Scenario(seed, 5, 3, 12, false, 20, (crew, injector) -> {
                crew.world.run(10_000);
                List<Integer> ids = new ArrayList<>(crew.cluster.consensus.votersOf(1));
                ids.addAll(crew.cluster.ids().stream()
                        .filter(id -> !ids.contains(id))
                        .toList());
                serving.addAll(List.of(ids.get(0), ids.get(3), ids.get(4)));
                injector.cutApart(cutOf.apply(ids), 1000.0 * (TICKS + 3));
                crew.world.run(15_000);
                problems.addAll(crew.cluster.server(ids.get(3)).running().core().problems());
                crew.world.run(1000.0 * (TICKS + 3) - 15_000);
            }));
            assertThat(problems).noneMatch(line -> line.contains("has no leader"));
            var health = new Health();
            outcome.all(Event.class).forEach(health);
            assertThat(LongStream.range(CUT_TICK + SETTLED_AFTER_TICKS, CUT_TICK + TICKS))
                    .as("seed %d", seed)
                    .allMatch(tick -> health.unwell(tick, serving).isEmpty());
        }
    }
}
