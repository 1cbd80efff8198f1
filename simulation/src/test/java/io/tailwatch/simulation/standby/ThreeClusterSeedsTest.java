package io.tailwatch.simulation.standby;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.simulation.world.World;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Runs seeds such as {@code -Dtrios=100-199} on all cores. {@code -Dtrace} prints all that happens. */
class ThreeClusterSeedsTest {
    @Test
    void noOrdersAndFaultsMakeTwoAcceptorsOrUnequalQueries() {
        assertThat(sweep(System.getProperty("trios", "0-19")))
                .as("failed seeds")
                .isEmpty();
    }

    public static void main(String[] arguments) {
        System.out.println("Failed: " + sweep(System.getProperty("trios")));
    }

    /** The outcome is null if it failed. */
    private record Run(long seed, ThreeClusters.Outcome outcome) {
        static Run of(long seed) {
            try {
                return new Run(seed, ThreeClusters.run(seed));
            } catch (World.Broken | RuntimeException | AssertionError failure) {
                System.out.println("Seed " + seed + " failed: " + failure);
                failure.printStackTrace(System.out);
                return new Run(seed, null);
            }
        }
    }

    private static List<Long> sweep(String seeds) {
        long[] ends = Arrays.stream(seeds.split("-")).mapToLong(Long::parseLong).toArray();
        List<Run> runs = LongStream.rangeClosed(ends[0], ends[ends.length - 1])
                .parallel()
                .mapToObj(Run::of)
                .toList();
        List<ThreeClusters.Outcome> passed =
                runs.stream().map(Run::outcome).filter(Objects::nonNull).toList();
        System.out.printf(
                "%d runs had two owners in turn and %d three; %d tables were compared%n",
                passed.stream().filter(run -> run.acceptors() == 2).count(),
                passed.stream().filter(run -> run.acceptors() == 3).count(),
                passed.stream().mapToInt(ThreeClusters.Outcome::tablesCompared).sum());
        return runs.stream().filter(run -> run.outcome == null).map(Run::seed).toList();
    }
}
