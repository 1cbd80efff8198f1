package io.tailwatch.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.control.ClusterState;
import io.tailwatch.control.MapPlan;
import io.tailwatch.control.Membership;
import io.tailwatch.log.lease.Generations;
import io.tailwatch.log.lease.Tenure;
import io.tailwatch.log.lease.TickClock;
import io.tailwatch.model.Schedule;
import io.tailwatch.paths.map.RegionMap;
import io.tailwatch.testkit.SimulatedTime;
import io.tailwatch.transport.detector.SteppedNetwork;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class ReadinessGateTest {
    private final SimulatedTime time = new SimulatedTime(1, Instant.ofEpochSecond(1000));
    private final SteppedNetwork network = new SteppedNetwork(time, 3);
    private final TickClock clock = new TickClock(Schedule.WALL, network.ends.getFirst());
    private final ReadinessGate readinessGate = new ReadinessGate(0, network.ends.getFirst(), clock, time::nanos);

    private ClusterState state(long fixedThrough, MapPlan... plans) {
        return new ClusterState(
                fixedThrough,
                0,
                0,
                -1,
                List.of(plans),
                null,
                new Membership(0, network.members, Set.of(), Set.of()),
                Generations.FIRST,
                Tenure.FOUNDER);
    }

    private static MapPlan plan(long number, long fromTick, int... servers) {
        return new MapPlan(fromTick, RegionMap.even(number, servers));
    }

    private boolean isOverAt(ClusterState state) {
        readinessGate.review(state);
        return readinessGate.isOver();
    }

    @Test
    void itEndsOnceAMapWithTheServerIsInForce() {
        long now = clock.closed();
        MapPlan without = plan(2, now - 9, 1, 2);
        MapPlan with = plan(3, now + 4, 0, 1, 2);
        assertThat(isOverAt(state(now - 10, plan(1, 0, 0, 1, 2))))
                .as("by what it knew before it stopped")
                .isFalse();
        assertThat(isOverAt(state(now + 1, without))).isFalse();
        assertThat(isOverAt(state(now + 1, without, with))).isFalse();
        time.advance(Duration.ofSeconds(4));
        assertThat(isOverAt(state(now + 5, without, with))).isTrue();
        assertThat(isOverAt(state(now + 5, plan(4, now, 1, 2)))).as("for good").isTrue();
    }

    @Test
    void aServerThatGetsNoRegionTakesClientsInTheEnd() {
        ClusterState without = state(clock.closed(), plan(1, 0, 1, 2));
        assertThat(isOverAt(without)).isFalse();
        time.advance(ReadinessGate.LONGEST);
        assertThat(isOverAt(without)).isTrue();
    }
}
