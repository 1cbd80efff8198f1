package io.tailwatch.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.simulation.clients.Crew;
import io.tailwatch.simulation.faults.Fault;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A running cluster goes from three replicas to five and back. */
class ChangingReplicasTest {
    /** No fault excuses a stale result or a refused position here. */
    @ParameterizedTest
    @CsvSource({"5, 0", "7, 0", "6, 3"})
    void itLeavesNoGap(int servers, int zones) {
        List<Integer> voters = new ArrayList<>();
        Simulation.Outcome outcome = Simulation.run(new Scenario(1, servers, 3, 6, false, 20, zones, (crew, _) -> {
            crew.world.run(8000);
            for (int count : new int[] {5, 3}) {
                set(crew, count);
                crew.world.run(20_000);
                var consensus = crew.cluster.consensus;
                for (int shard = 0; shard < 3; shard++) {
                    voters.add(consensus.votersOf(consensus.newestOf(shard)).size());
                }
            }
        }));

        assertThat(outcome.broken()).as(outcome.toString()).isEmpty();
        assertThat(voters).containsExactly(5, 5, 5, 3, 3, 3);
    }

    /** {@code -Dchanges=N} runs more seeds. */
    @Test
    void itBreaksNoPromiseAmongFaults() {
        assertThat(LongStream.range(0, Long.getLong("changes", 12))
                        .parallel()
                        .mapToObj(seed -> Simulation.run(amongFaults(seed)))
                        .filter(outcome -> !outcome.broken().isEmpty()))
                .isEmpty();
    }

    private static Scenario amongFaults(long seed) {
        // A retirement could be refused for the count, or the count for it.
        List<Fault> kinds = Fault.usual().stream()
                .filter(kind -> kind != Fault.RETIRE_SERVER)
                .toList();
        int servers = 5 + (int) (seed % 3);
        return new Scenario(seed, servers, 2, 6, false, 12, seed % 2 == 0 ? 3 : 0, (crew, injector) -> {
            crew.world.after(crew.world.between(4000, 9000), () -> set(crew, 5));
            crew.world.after(crew.world.between(9000, 18_000), () -> set(crew, 3));
            new Scenario.RandomFaults(kinds, 6, 15).play(crew, injector);
        });
    }

    private static void set(Crew crew, int count) {
        crew.insist(
                server ->
                        server.gateway().administer(() -> server.core().admin().setReplicas(count)),
                _ -> {},
                reply -> {
                    if (!reply.isOk()) {
                        crew.world.fail("a change of replicas was refused: " + reply, null);
                    }
                });
    }
}
