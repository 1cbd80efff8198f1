package io.tailwatch.server.tick;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.paths.Window;
import io.tailwatch.roads.city.CityGenerator;
import io.tailwatch.roads.distance.RoadIndexes;
import io.tailwatch.runtime.SimulatedTime;
import io.tailwatch.simulator.OddGraphs;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A warm-up that threw would keep a server from starting, whatever the graph and the window. */
class WarmUpTest {
    private final SimulatedTime time = new SimulatedTime(1, Instant.EPOCH);

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 7, 60})
    void matchesOnCitiesAndOddGraphs(int window) {
        assertThat(WarmUp.run(RoadIndexes.build(CityGenerator.generate(3000, window)), new Window(window), time))
                .isPositive();
        assertThat(WarmUp.run(RoadIndexes.build(OddGraphs.random(window, 1200)), new Window(window), time))
                .isPositive();
    }

    @Test
    void skipsASmallGraph() {
        assertThat(WarmUp.run(RoadIndexes.build(OddGraphs.random(1, 80)), new Window(60), time))
                .isZero();
    }
}
