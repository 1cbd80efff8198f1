package io.tailwatch.simulator.oracle;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tailwatch.model.Measure;
import io.tailwatch.model.PositionBatch;
import io.tailwatch.model.Query;
import io.tailwatch.model.Result;
import io.tailwatch.model.Status;
import io.tailwatch.roads.GraphBuilder;
import io.tailwatch.roads.RoadGraph;
import io.tailwatch.simulator.ShortestPaths;
import io.tailwatch.testkit.OddGraphs;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class OracleTest {
    private static final long RIDER = 1;
    private static final int STREET = 10;
    private static final int LOOP = 11;

    private final Oracle oracle = new Oracle(streetWithLoop(), 3);

    private static RoadGraph streetWithLoop() {
        GraphBuilder builder = new GraphBuilder();
        int start = builder.addNode(0, 0, 0);
        builder.addEdge(STREET, start, builder.addNode(1, 0, 1), Integer.MAX_VALUE);
        builder.addEdge(LOOP, start, start, 100);
        return builder.build();
    }

    @Test
    void fillsSlotsFromTheCurrentTripAlone() {
        put(10, RIDER, STREET, 0);
        put(6, 2, STREET, 100); // W before the next: the same trip, from as far back as a slot can reach.
        put(9, 2, STREET, 1);
        put(6, 3, STREET, 100); // W + 1 before the next: an earlier trip.
        put(10, 3, STREET, 2);
        put(7, 4, STREET, 0); // No longer live.
        put(8, 5, STREET, 1000);
        put(11, 5, STREET, 0); // Not yet.
        assertThat(answer(10, 10)).isEqualTo("[3, 2, 5] [6, 102, 3000] silent 0");
    }

    @Test
    void aTrailIsTheRidersLastWindowBeforeEachSlot() {
        for (int tick = 0; tick <= 10; tick++) {
            put(tick, RIDER, STREET, 100 * tick);
            put(tick, 2, STREET, Math.max(0, 100 * (tick - 3))); // W behind.
            put(tick, 3, STREET, Math.max(0, 100 * (tick - 4))); // One more.
            put(tick, 4, STREET, Math.max(0, 100 * tick - 150)); // Between two places, of which the later counts.
            put(tick, 5, STREET, 100 * tick + 1000); // At the limit.
            put(tick, 6, STREET, 100 * tick + 1000 + tick / 10);
        }
        assertThat(trail(10)).isEqualTo("[2, 4, 3, 5] [0, 150, 300, 3000] lags [3, 1, 3, 0]");
    }

    @Test
    void aTrailKeepsToTheCurrentTripAndCanNeedThreeWindows() {
        put(3, RIDER, STREET, 500); // t - 3W + 2, for t = 10.
        put(6, RIDER, STREET, 0);
        put(9, RIDER, STREET, 0);
        put(10, 2, STREET, 500);
        assertThat(trail(10)).isEqualTo("[2] [1000] lags [0]");
        put(13, RIDER, STREET, 700); // W + 1 after the last: a new trip.
        put(13, 3, STREET, 0);
        assertThat(trail(13)).isEqualTo("[3] [2100] lags [0]");
        oracle.forgetBefore(4);
        assertThatThrownBy(() -> trail(10)).isInstanceOf(IllegalStateException.class);
    }

    private String trail(long tick) {
        Result result = oracle.answer(Query.of(0, RIDER, 10).by(Measure.TRAIL), tick);
        return "%s %s lags %s"
                .formatted(
                        Arrays.toString(result.vehicles()),
                        Arrays.toString(result.scoresDm()),
                        Arrays.toString(result.lagTicks()));
    }

    @Test
    void breaksTiesByIdAndLeavesOutTheExcluded() {
        for (long vehicle : new long[] {9, RIDER, 7, 8, 6}) {
            put(0, vehicle, LOOP, vehicle == RIDER ? 5 : 95);
        }
        assertThat(answer(2, 2)).isEqualTo("[6, 7] [30, 30] silent 2");
        Query query = new Query(0, RIDER, 2, "feed", List.of(6L, 8L), 0, 9);
        assertThat(oracle.answer(query, 2).vehicles()).containsExactly(7, 9);
        assertThat(oracle.answer(query, 3).status()).isEqualTo(Status.NO_PATH);
    }

    @Test
    void storesTheFirstValidPositionAndScoresIn64Bits() {
        put(0, RIDER, STREET, 0);
        put(0, 2, LOOP, 101);
        put(0, 2, 99, 0);
        put(0, 2, STREET, Integer.MAX_VALUE);
        put(0, 2, STREET, 0);
        assertThat(answer(0, 1)).isEqualTo("[2] [6442450941] silent 0");
    }

    @Test
    void forgetsVehiclesWithTheirTicksAndWillNotGuess() {
        put(0, 2, STREET, 1);
        put(5, RIDER, STREET, 0);
        oracle.forgetBefore(1);
        put(5, 3, STREET, 7);
        put(5, 2, STREET, 8);
        assertThat(answer(5, 5)).isEqualTo("[3, 2] [21, 24] silent 0");
        assertThatThrownBy(() -> answer(4, 5)).isInstanceOf(IllegalStateException.class);
    }

    @Test
    void shortestPathsEqualRepeatedRelaxation() {
        for (int seed = 0; seed < 50; seed++) {
            RoadGraph graph = OddGraphs.random(seed, 150);
            long[] distances = new long[graph.nodeCount()];
            Arrays.fill(distances, Long.MAX_VALUE / 2);
            distances[seed] = 0;
            for (int round = 0; round < graph.nodeCount(); round++) {
                for (int edge = 0; edge < graph.edgeCount(); edge++) {
                    int from = graph.from(edge);
                    int to = graph.to(edge);
                    distances[to] = Math.min(distances[to], distances[from] + graph.lengthDm(edge));
                    distances[from] = Math.min(distances[from], distances[to] + graph.lengthDm(edge));
                }
            }
            assertThat(new ShortestPaths(graph, seed).distancesDm()).isEqualTo(distances);
        }
    }

    @Test
    void eachMatchSaysHowLongItHasBeenSilent() {
        int edge = STREET;
        put(0, 50, edge, 0);
        put(1, 51, edge, 1);
        put(2, RIDER, edge, 0);
        assertThat(oracle.answer(Query.of(0, RIDER, 2), 2).silentTicks()).containsExactly(2, 1);
    }

    private void put(long tick, long vehicle, int edgeId, int offsetDm) {
        oracle.add(new PositionBatch(tick, new long[] {vehicle}, new int[] {edgeId}, new int[] {offsetDm}));
    }

    private String answer(long tick, int k) {
        Result result = oracle.answer(Query.of(0, RIDER, k), tick);
        return Arrays.toString(result.vehicles()) + " " + Arrays.toString(result.scoresDm()) + " silent "
                + result.riderSilentTicks();
    }
}
