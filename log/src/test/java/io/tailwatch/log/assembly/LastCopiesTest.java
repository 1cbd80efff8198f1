package io.tailwatch.log.assembly;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.log.PositionLog;
import io.tailwatch.log.lease.Generations;
import io.tailwatch.log.lease.Lease;
import io.tailwatch.log.lease.Tenure;
import io.tailwatch.model.Outcome;
import io.tailwatch.model.Schedule;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A shard with room for half of the vehicles that the other cluster saved in its last tick. */
class LastCopiesTest {
    private static final long FIRST = SimulatedLog.FIRST_TICK + 1;
    private static final int FLEET = 2000;
    private static final Tenure FOLLOWING = Tenure.standbyOf("old", List.of()).copying("old", FIRST - 2, 0, true, null);

    private final SimulatedLog cluster = new SimulatedLog(1, 3, 1, Schedule.WALL);

    @Test
    void aStandbyRefusesTheRest() {
        assertThat(save(FOLLOWING, PositionLog.COPIER, FIRST - 1)).contains(Outcome.ACCEPTED, Outcome.UNAVAILABLE);
    }

    @Test
    void aSuccessorTakesThemAll() {
        assertThat(save(FOLLOWING.succeeding(FIRST), PositionLog.COPIER, FIRST - 1))
                .containsOnly(Outcome.ACCEPTED);
    }

    @Test
    void butNotFromAClient() {
        assertThat(save(FOLLOWING.succeeding(FIRST), PositionLog.TRUSTED, FIRST))
                .contains(Outcome.ACCEPTED, Outcome.UNAVAILABLE);
    }

    private List<Outcome> save(Tenure tenure, long sender, long tick) {
        cluster.shardVehicles = FLEET / 2;
        cluster.servers.forEach(server -> server.clock.grant(new Lease(FIRST - 1, Generations.FIRST, tenure)));
        long[] vehicles = LongStream.range(0, FLEET).toArray();
        return Town.outcomes(cluster.await(cluster.log(0).save(sender, tick, vehicles, new long[FLEET])));
    }
}
