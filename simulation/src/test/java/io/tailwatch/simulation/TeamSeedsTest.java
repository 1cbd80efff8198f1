package io.tailwatch.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.simulation.faults.Fault;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Like {@link SeedsTest}, whose faults mostly end before teams have formed. */
class TeamSeedsTest {
    @Test
    void noFaultAmongTeamsBreaksAPromise() {
        assertThat(SeedsTest.sweep(System.getProperty("seeds", "0-29"), TeamSeedsTest::scenario))
                .as("failed seeds")
                .isEmpty();
    }

    private static Scenario scenario(long seed) {
        SplittableRandom random = new SplittableRandom(~seed);
        int servers = random.nextInt(5) == 0 ? random.nextInt(7, 10) : random.nextInt(4, 7);
        double share = random.nextDouble(0.1, 0.7);
        List<Fault> kinds =
                Fault.usual().stream().filter(_ -> random.nextDouble() < share).toList();
        TeamFaults.Moment[] moments = TeamFaults.Moment.values();
        return new Scenario(
                seed,
                servers,
                random.nextInt(1, 4),
                List.of(1, 3, 6, 12, 18, 24, 60).get(random.nextInt(7)),
                false,
                random.nextInt(8, 30),
                servers >= 5 && random.nextBoolean() ? 3 : 0,
                new TeamFaults(
                        moments[Math.floorMod(seed, moments.length)],
                        kinds.isEmpty() ? Fault.usual() : kinds,
                        random.nextInt(1, 9),
                        random.nextInt(4, 20)));
    }
}
