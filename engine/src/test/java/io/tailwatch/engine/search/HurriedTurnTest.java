package io.tailwatch.engine.search;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.engine.Watch;
import io.tailwatch.paths.Workers;
import io.tailwatch.roads.city.CityGenerator;
import io.tailwatch.roads.distance.RoadIndex;
import io.tailwatch.roads.distance.RoadIndexes;
import io.tailwatch.simulator.Scenario;
import io.tailwatch.simulator.Traffic;
import java.util.LinkedHashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A region that never has a pause. */
class HurriedTurnTest {
    private static final RoadIndex TOWN = RoadIndexes.build(CityGenerator.generate(1500, 7));

    @Test
    void noTickMovesMostRidersToTheNextIndex() {
        Traffic traffic = new Traffic(TOWN.graph(), Scenario.STEADY, 4000, 400, 3);
        TwoRegions regions = new TwoRegions(TOWN, 60);
        PredictingEngine engine = (PredictingEngine) regions.engine(0);
        Map<Long, Watch> watches = new LinkedHashMap<>();
        long moved = 0;
        for (long tick = 0; tick < 48; tick++) {
            regions.advance(traffic.next(tick), _ -> false);
            long behind = engine.ridersBehind();
            for (long rider : traffic.riders()) {
                if (regions.owner(rider) == 0) {
                    var _ = watches.computeIfAbsent(rider, _ -> engine.watch(10, new long[] {rider}))
                            .search(engine.slotOf(rider), Watch.NO_LIMIT);
                }
            }
            if (tick >= 16) {
                assertThat(behind - engine.ridersBehind()).as("tick %d", tick).isLessThan(watches.size() / 2);
                moved += behind - engine.ridersBehind();
            }
            engine.plan(Workers.INLINE, () -> true);
        }
        assertThat(moved).as("in four cycles").isGreaterThan(3L * watches.size());
    }

    @ParameterizedTest
    @ValueSource(ints = {8, 19, 60})
    void itEqualsTheOracle(int window) {
        Traffic traffic = new Traffic(TOWN.graph(), Scenario.EVERYDAY, 2000, 12, window);
        new Trial(TOWN, window, traffic.riders(), window).withNoPause().run(80, traffic::next);
    }
}
