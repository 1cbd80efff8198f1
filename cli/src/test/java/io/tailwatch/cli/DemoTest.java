package io.tailwatch.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.client.RideEvidence;
import io.tailwatch.client.Sighting;
import io.tailwatch.model.Measure;
import io.tailwatch.model.Query;
import io.tailwatch.roads.RoadGraph;
import io.tailwatch.simulator.Traffic;
import io.tailwatch.simulator.oracle.Oracle;
import io.tailwatch.tools.ClusterSettings;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class DemoTest {
    @Test
    void theFollowerStartsAmongStrangersAndIsFirstWithinAMinute() {
        RoadGraph city = DemoCommand.city();
        Traffic traffic = DemoCommand.traffic(city);
        Query query = Query.of(1, traffic.riders()[DemoCommand.SHOWN_RIDER], Query.DEFAULT_K)
                .by(Measure.TRAIL);
        Oracle oracle = new Oracle(city, ClusterSettings.DEFAULT_WINDOW);
        RideEvidence evidence = new RideEvidence();
        List<Integer> ranks = new ArrayList<>();
        for (long tick = 0; tick < 180; tick++) {
            oracle.add(traffic.next(tick));
            evidence.add(oracle.answer(query, tick));
            List<Long> order =
                    evidence.longestFirst().stream().map(Sighting::vehicle).toList();
            ranks.add(1 + order.indexOf(traffic.followerOf(DemoCommand.SHOWN_RIDER)));
        }

        assertThat(ranks.subList(0, 10)).allMatch(rank -> rank >= 3 && rank <= 10);
        assertThat(ranks.subList(60, 180)).containsOnly(1);
    }
}
