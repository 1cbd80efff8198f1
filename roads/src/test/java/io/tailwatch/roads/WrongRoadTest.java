package io.tailwatch.roads;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Two carriageways 10 m apart and 800 m long, joined at their ends, and a lane that passes under both halfway. */
class WrongRoadTest {
    private static final int EASTBOUND = 1;
    private static final int WESTBOUND = 2;
    private static final int LANE = 3;
    private static final RoadGraph ROADS = roads();
    private static final Snapper SNAPPER = new Snapper(ROADS);

    private static RoadGraph roads() {
        GraphBuilder builder = new GraphBuilder();
        int[][] places = {{0, 0}, {800, 0}, {800, 10}, {0, 10}, {400, -300}, {400, 300}};
        for (int[] place : places) {
            Fix fix = fix(place[0], place[1], Double.NaN);
            builder.addNode(builder.nodeCount(), fix.lat(), fix.lon());
        }
        builder.addEdge(EASTBOUND, 0, 1, 8000, 1);
        builder.addEdge(WESTBOUND, 3, 2, 8000, -1);
        builder.addEdge(LANE, 4, 5, 6000);
        builder.addEdge(4, 1, 2, 100);
        builder.addEdge(5, 3, 0, 100);
        builder.addEdge(6, 5, 2, 4940);
        return builder.build();
    }

    private static Fix fix(double east, double north, double bearing) {
        return new Fix(north / Earth.METRES_PER_DEGREE, east / Earth.METRES_PER_DEGREE, bearing);
    }

    private static int edgeId(long point) {
        return point == Point.NONE ? -1 : ROADS.edgeId(Point.edge(point));
    }

    @ParameterizedTest
    @CsvSource({
        "200, 7, NaN, 2",
        "200, 7, 100, 1",
        "200, 3, 265, 2",
        "401, -3, NaN, 3",
        "401, -3, 90, 1",
        "404, 1, 0, 3",
        "404, 1, 180, 3",
        "200, -49, 0, 1",
        "200, -45, 270, 1",
        "200, -51, 90, -1"
    })
    void aBearingPrefersTheRoadThatRunsItsWayWithinTheSameReach(double east, double north, double bearing, int edge) {
        assertThat(edgeId(SNAPPER.snap(fix(east, north, bearing)))).isEqualTo(edge);
    }

    @Test
    void aTrackStaysOnItsRoadThroughStrayFixes() {
        List<Fix> track = IntStream.range(0, 30)
                .mapToObj(i -> fix(200 + 10 * i, i % 9 < 2 ? 7 : i == 3 ? -90 : -2, Double.NaN))
                .toList();
        assertThat(track.stream().map(SNAPPER::snap).map(WrongRoadTest::edgeId)).contains(WESTBOUND, LANE);
        int[] expected =
                IntStream.range(0, 30).map(i -> i == 3 ? -1 : EASTBOUND).toArray();
        assertThat(edges(track)).isEqualTo(expected);
    }

    @Test
    void aTrackMayTurnRoundOrJump() {
        List<Fix> track = List.of(
                fix(770, 0, Double.NaN), fix(785, 0, Double.NaN), fix(785, 10, Double.NaN), fix(100, 0, Double.NaN));
        assertThat(edges(track)).containsExactly(EASTBOUND, EASTBOUND, WESTBOUND, EASTBOUND);
    }

    private static int[] edges(List<Fix> track) {
        return Arrays.stream(new TrackSnapper(ROADS, SNAPPER).snap(track))
                .mapToInt(WrongRoadTest::edgeId)
                .toArray();
    }
}
