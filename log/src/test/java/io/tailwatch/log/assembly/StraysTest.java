package io.tailwatch.log.assembly;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.consensus.Groups;
import io.tailwatch.consensus.Machine;
import io.tailwatch.log.replica.ShardMachine;
import io.tailwatch.model.Outcome;
import io.tailwatch.model.Schedule;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Positions far ahead of the manual clock, which travel in the checkpoint. */
class StraysTest {
    private static final long FAR = 1_800_000_000;

    private final SimulatedLog cluster = new SimulatedLog(1, 1, 1, Schedule.MANUAL);

    private void save(int vehicles) {
        byte[] outcomes = cluster.await(
                cluster.log(0).save(FAR, LongStream.range(0, vehicles).toArray(), new long[vehicles]));
        assertThat(Town.outcomes(outcomes)).containsOnly(Outcome.ACCEPTED);
    }

    private Machine.Checkpoint checkpoint() {
        return cluster.servers
                .getFirst()
                .machines
                .values()
                .iterator()
                .next()
                .checkpoint()
                .orElseThrow();
    }

    @Test
    void repeatsAreNotKeptButWhatIsNewAmongThemIs() {
        save(100);
        int once = checkpoint().state().length;
        for (int repeat = 0; repeat < 20; repeat++) {
            save(100);
        }
        assertThat(checkpoint().state()).hasSize(once);

        save(101);
        var restored = (ShardMachine) cluster.log(0).newMachine(Groups.of(0, 0));
        restored.restore(checkpoint());
        assertThat(restored.table().vehicleCount()).isEqualTo(101);
    }
}
