package io.tailwatch.log.assembly;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.log.lease.Generations;
import io.tailwatch.log.lease.Lease;
import io.tailwatch.log.lease.Tenure;
import io.tailwatch.model.Schedule;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Where the wish to keep a position meets the promise to delete it. */
class ExpiryLimitsTest {
    private static final long[] VEHICLE = {7};
    private static final long PROMISED_MILLIS = Duration.ofMinutes(5).toMillis();

    private final SimulatedLog cluster = new SimulatedLog(1, 3, 1, Schedule.WALL);
    private final long tick = cluster.tick();

    @BeforeEach
    void save() {
        cluster.await(cluster.log(0).save(tick, VEHICLE, new long[] {1}));
        cluster.advance(2000);
    }

    private boolean isKept() {
        return cluster.replica(0, Generations.FIRST.newestGroup(0)).table().holds(VEHICLE[0]);
    }

    @Test
    void aPositionStaysFor200TicksAndGoesWithinFiveMinutes() {
        cluster.advance(200_000);
        assertThat(isKept()).isTrue();

        cluster.advance(PROMISED_MILLIS - 202_000);
        assertThat(isKept()).isFalse();
    }

    @Test
    @ExpectedToFail(
            value = "journal/bugs/security/positions-outstay-an-outage.md",
            withExceptions = AssertionError.class)
    void alsoWhileTheControlGroupFixesNoTick() {
        cluster.servers.forEach(server -> server.clock.grant(new Lease(tick + 1, Generations.FIRST, Tenure.FOUNDER)));
        cluster.advance(PROMISED_MILLIS);

        assertThat(isKept()).isFalse();
    }

    @Test
    @ExpectedToFail(
            value = "journal/bugs/archive/archive-away-for-over-200-ticks.md",
            withExceptions = AssertionError.class)
    void anArchiveGoesOnWhereItStoppedHoweverLongItWasAway() {
        assertThat(cluster.await(cluster.log(0).readTick(0, tick, tick)).vehicles())
                .isEqualTo(VEHICLE);
        cluster.advance(PROMISED_MILLIS);

        var next = cluster.log(0).readTick(0, tick + 1, tick);
        cluster.advance(2000);
        assertThat(next).isCompleted();
    }
}
