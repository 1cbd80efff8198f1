package io.tailwatch.tools.move;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.model.FeedEvent;
import io.tailwatch.model.PositionBatch;
import io.tailwatch.model.Result;
import io.tailwatch.model.Status;
import io.tailwatch.roads.RoadGraph;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReadinessTest {
    private static final int WINDOW = 3;

    private static final RoadGraph ONLY_EDGE_0 = new RoadGraph(
            new RoadGraph.Nodes(new long[] {1, 2}, new double[] {10, 10.001}, new double[] {20, 20}),
            new RoadGraph.Edges(new int[] {0}, new int[] {0}, new int[] {1}, new int[] {1200}));

    /** Vehicles from that id up to 999. Vehicle 0 is on edge 1. */
    private static PositionBatch from(int firstVehicle, long tick) {
        PositionBatch.Builder batch = new PositionBatch.Builder(tick);
        IntStream.range(firstVehicle, 1000).forEach(vehicle -> batch.add(vehicle, vehicle == 0 ? 1 : 0, 5));
        return batch.build();
    }

    /** How many ticks it takes, if the new cluster gets the vehicles from these ids on, and the last ever after. */
    private static int ticksUntilWhole(RoadGraph newMap, int... firstVehicles) {
        WholeWindows windows = new WholeWindows(WINDOW, 0.01, newMap);
        int tick = 0;
        for (; tick < 50 && !windows.areWhole(); tick++) {
            windows.add(from(0, tick), from(firstVehicles[Math.min(tick, firstVehicles.length - 1)], tick));
        }
        return tick;
    }

    @Test
    void windowsAreWholeTwoWindowsAfterTheLastShortTick() {
        assertThat(ticksUntilWhole(null, 0)).isEqualTo(2 * WINDOW - 1);
        assertThat(ticksUntilWhole(null, 0, 0, 10, 0)).isEqualTo(2 * WINDOW - 1);
        assertThat(ticksUntilWhole(null, 0, 0, 11, 0)).isEqualTo(3 + 2 * WINDOW - 1);
    }

    @Test
    void oneVehicleThatNeverReachesTheNewClusterIsNoticedUnlessItsRoadIsGone() {
        assertThat(ticksUntilWhole(null, 1)).isEqualTo(50);
        assertThat(ticksUntilWhole(ONLY_EDGE_0, 2)).isEqualTo(50);
        assertThat(ticksUntilWhole(ONLY_EDGE_0, 1)).isEqualTo(2 * WINDOW - 1);
    }

    @Test
    void aVehicleThatOnceReachedTheNewClusterIsStillMissed() {
        assertThat(ticksUntilWhole(null, 0, 1)).isEqualTo(50);
        assertThat(ticksUntilWhole(null, 0, 1, 1, 0)).isEqualTo(2 * WINDOW - 1);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void soIsOneThatReportsOnlyOnceAWindow(int phase) {
        WholeWindows windows = new WholeWindows(WINDOW, 0.01, null);
        for (int tick = 0; tick < 50; tick++) {
            windows.add(from(tick % WINDOW == phase ? 0 : 1, tick), from(1, tick));
            assertThat(windows.areWhole()).isFalse();
        }
    }

    @Test
    void positionsOffTheNewMapCountAgainstTheTolerance() {
        WholeWindows windows = new WholeWindows(1, 0.01, ONLY_EDGE_0);
        windows.add(new PositionBatch(0, new long[] {0}, new int[] {1}, new int[] {5}), from(1000, 0));

        assertThat(windows.areWhole()).isFalse();
        assertThat(windows.describe()).contains("1 of them on roads that its map lacks");
    }

    @Test
    void nothingComparedIsNoAgreement() {
        Agreement agreement = new Agreement();
        assertThat(agreement.figures().objection(0.9).orElseThrow()).contains("no matches could be compared");
        assertThat(agreement.figures().objection(0)).isEmpty();
    }

    private static Result listing(long query, long... vehicles) {
        return new Result(query, 9, Status.EXACT, 0, vehicles, new long[vehicles.length], new int[vehicles.length]);
    }

    @Test
    void resultsMustBeThereAndMostlyAlike() {
        Agreement agreement = new Agreement();
        agreement.addOld(new FeedEvent(9, 0, List.of(listing(1, 5, 6), listing(2, 5, 6))));
        agreement.addNew(new FeedEvent(9, 0, List.of(listing(1, 5, 6))));
        assertThat(agreement.figures().objection(0.5).orElseThrow()).contains("missing");

        agreement.addNew(new FeedEvent(9, 0, List.of(listing(2, 7, 5))));

        assertThat(agreement.figures()).isEqualTo(new Agreement.Figures(2, 0, 0, 2, 1, 4, 0.75));
        assertThat(agreement.figures().objection(0.75)).isEmpty();
        assertThat(agreement.figures().objection(0.76).orElseThrow()).contains("differ");
    }
}
