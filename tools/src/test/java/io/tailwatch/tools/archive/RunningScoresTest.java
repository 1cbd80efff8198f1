package io.tailwatch.tools.archive;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.model.PositionBatch;
import io.tailwatch.model.Query;
import io.tailwatch.roads.RoadGraph;
import io.tailwatch.roads.city.CityGenerator;
import io.tailwatch.simulator.oracle.Oracle;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RunningScoresTest {
    /** Silences of every length round the window, for the rider too, and so few places that scores tie. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 7})
    void everyResultIsTheOracles(int window) {
        SplittableRandom random = new SplittableRandom(window);
        RoadGraph graph = CityGenerator.generate(100, window);
        for (int rider = 0; rider < 12; rider++) {
            Query query = new Query(1, rider, 1 + rider % 5 * 3, "f", List.of((rider + 1L) % 12), 0, Query.FOREVER);
            RunningScores scores = new RunningScores(graph, window, query);
            Oracle oracle = new Oracle(graph, window);
            long[] nextReport = new long[12];
            for (int tick = 0; tick < 200; tick++) {
                PositionBatch.Builder batch = new PositionBatch.Builder(tick);
                for (int vehicle = 0; vehicle < nextReport.length; vehicle++) {
                    if (nextReport[vehicle] <= tick) {
                        nextReport[vehicle] = tick + 1L + (random.nextBoolean() ? 0 : random.nextInt(window + 3));
                        int edge = random.nextInt(vehicle % 2 == 0 ? 2 : graph.edgeCount());
                        batch.add(vehicle, graph.edgeId(edge), graph.lengthDm(edge) * random.nextInt(3) / 2);
                    }
                }
                scores.add(batch.build());
                oracle.add(batch.build());
                if (tick >= rider) {
                    assertThat(scores.result())
                            .hasToString(oracle.answer(query, tick).toString());
                }
            }
        }
    }
}
