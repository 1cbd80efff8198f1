package io.tailwatch.region.tick;

import static io.tailwatch.region.tick.SteppedCores.WINDOW;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.model.Measure;
import io.tailwatch.model.PositionBatch;
import io.tailwatch.model.Query;
import io.tailwatch.model.Result;
import io.tailwatch.model.Schedule;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A stranger drives behind a rider, who knows only their own route and their query's result. */
class StrangersTest {
    private static final long RIDER = 1_000_000;
    private static final int TICKS = 3 * WINDOW;
    private static final int STEP_DM = 2;
    private static final int GAP_DM = 5 * STEP_DM;

    @Test
    @ExpectedToFail(value = "journal/bugs/security/results-locate-strangers.md", withExceptions = AssertionError.class)
    void aScoreDoesNotSayHowFarBehindTheStrangerIs() {
        assertThat(lastResult(Measure.SAME_TICK).scoresDm()[0] / WINDOW).isNotEqualTo(GAP_DM);
    }

    @Test
    @ExpectedToFail(value = "journal/bugs/security/results-locate-strangers.md", withExceptions = AssertionError.class)
    void norDoesALag() {
        assertThat(lastResult(Measure.TRAIL).lagTicks()[0] * STEP_DM).isNotEqualTo(GAP_DM);
    }

    /** So a result without scores would hide nothing from whoever knows where the other matches are. */
    @ParameterizedTest
    @ValueSource(ints = {3, 11, 25, 38})
    void itsRankAmongKnownVehiclesSaysHowFarBehindItIs(int gapDm) {
        int spacingDm = 4;
        int[] gaps = IntStream.concat(
                        IntStream.of(gapDm), IntStream.rangeClosed(1, 9).map(i -> i * spacingDm))
                .toArray();
        assertThat(lastResult(Measure.SAME_TICK, gaps).vehicles()[gapDm / spacingDm])
                .isEqualTo(RIDER + 1);
    }

    private static Result lastResult(Measure measure) {
        return lastResult(measure, GAP_DM);
    }

    /** Vehicles that follow the rider in number drive so far behind. */
    private static Result lastResult(Measure measure, int... gapsDm) {
        var cores = new SteppedCores(1, Schedule.WALL, 1, 4L << 30, OptionalLong.empty(), measure);
        var book = cores.gateway.queries();
        List<Query> query =
                List.of(Query.of(SteppedCores.QUERIES, RIDER, gapsDm.length).by(measure));
        var _ = book.version().thenCompose(version -> book.add(query, version));
        int edge = SteppedCores.ROADS.graph().edgeId(0);
        long first = Schedule.WALL.tickAt(cores.nowMillis()) + 1;
        for (int step = 0; step <= TICKS; step++) {
            cores.advanceTo(Schedule.WALL.closeMillis(first + step) - 600);
            int rider = step * STEP_DM + Arrays.stream(gapsDm).max().orElseThrow();
            cores.save(new PositionBatch(
                    first + step,
                    LongStream.rangeClosed(RIDER, RIDER + gapsDm.length).toArray(),
                    IntStream.generate(() -> edge).limit(gapsDm.length + 1).toArray(),
                    IntStream.concat(IntStream.of(rider), Arrays.stream(gapsDm).map(gap -> rider - gap))
                            .toArray()));
        }
        cores.advanceTo(Schedule.WALL.closeMillis(first + TICKS));
        var gathering = cores.followUnseenRider(first + TICKS);
        cores.time.advance(Duration.ofMillis(300));
        return SteppedCores.resultsOf(gathering).getFirst();
    }
}
