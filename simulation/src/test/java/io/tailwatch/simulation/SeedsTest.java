package io.tailwatch.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.simulation.cluster.Seams;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Runs seeds such as {@code -Dseeds=7,100-199} on all cores. {@code -Dtrace} prints all that happens. */
class SeedsTest {
    @Test
    void noSeedBreaksAPromise() {
        assertThat(sweepBothWays(System.getProperty("seeds", "0-199"), Scenario::of))
                .as("failed seeds")
                .isEmpty();
    }

    @Test
    void noDisasterBreaksAPromiseOrNeedsAnOperator() {
        assertThat(sweepBothWays(System.getProperty("seeds", "0-23"), Scenario::ofDisaster))
                .as("failed seeds")
                .isEmpty();
    }

    @Test
    void noDiskThatIsEmptiedOrRolledBackBreaksAPromise() {
        assertThat(sweepBothWays(System.getProperty("seeds", "0-23"), Scenario::ofDisks))
                .as("failed seeds")
                .isEmpty();
    }

    @Test
    void fiveReplicasBreakNoPromise() {
        assertThat(sweepBothWays(
                        System.getProperty("seeds", "0-39"),
                        seed -> (seed % 4 == 0 ? Scenario.ofDisks(seed) : Scenario.of(seed)).withFiveReplicas()))
                .as("failed seeds")
                .isEmpty();
    }

    @Test
    void distantSitesAndALongerDeadlineBreakNoPromise() {
        assertThat(sweepBothWays(
                        System.getProperty("seeds", "0-39"),
                        seed -> Scenario.of(seed).atSites(seed % 3 == 0 ? 30 : 70)))
                .as("failed seeds")
                .isEmpty();
    }

    /** The other seeds run in between and beside it, so that nothing can be shared or left over unnoticed. */
    @Test
    void aSeedReplaysIdentically() {
        List<Long> first = digests(null);
        assertThat(first).doesNotHaveDuplicates();
        assertThat(digests(_ -> {})).as("with a trace").isEqualTo(first);
    }

    private static List<Long> digests(Consumer<String> trace) {
        return LongStream.range(0, 12)
                .parallel()
                .mapToObj(seed ->
                        Simulation.run(Scenario.of(seed), Seams.PLAIN, trace).digest())
                .toList();
    }

    public static void main(String[] arguments) {
        LongFunction<Scenario> kind = Boolean.getBoolean("disasters") ? Scenario::ofDisaster : Scenario::of;
        System.out.println(sweepBothWays(System.getProperty("seeds"), kind).size() + " failed");
    }

    static List<Long> sweep(String seeds, LongFunction<Scenario> kind) {
        return failedOf(seeds, seed -> Simulation.run(kind.apply(seed)));
    }

    /** A second team's results can hide what a fault costs a full cluster. So a seed that had some runs again as one team. */
    private static List<Long> sweepBothWays(String seeds, LongFunction<Scenario> kind) {
        return failedOf(seeds, seed -> {
            Simulation.Outcome first = Simulation.run(kind.apply(seed));
            return first.broken().isEmpty() && first.computedTwice() > 0
                    ? Simulation.run(kind.apply(seed).asOneTeam())
                    : first;
        });
    }

    private static List<Long> failedOf(String seeds, LongFunction<Simulation.Outcome> run) {
        return Arrays.stream(parse(seeds))
                .parallel()
                .mapToObj(run)
                .filter(outcome -> !outcome.broken().isEmpty())
                .peek(System.out::println)
                .map(outcome -> outcome.scenario().seed())
                .toList();
    }

    private static long[] parse(String seeds) {
        return Arrays.stream(seeds.split(","))
                .map(range -> range.split("-", 2))
                .flatMapToLong(
                        ends -> LongStream.rangeClosed(Long.parseLong(ends[0]), Long.parseLong(ends[ends.length - 1])))
                .toArray();
    }
}
