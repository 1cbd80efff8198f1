package io.tailwatch.region.tick;

import static io.tailwatch.region.tick.SteppedCores.WINDOW;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.model.Measure;
import io.tailwatch.model.PositionBatch;
import io.tailwatch.model.Query;
import io.tailwatch.model.Result;
import io.tailwatch.model.Schedule;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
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

    private static Result lastResult(Measure measure) {
        var cores = new SteppedCores(1, Schedule.WALL, 1, 4L << 30, OptionalLong.empty(), measure);
        var book = cores.gateway.queries();
        List<Query> query = List.of(Query.of(SteppedCores.QUERIES, RIDER, 1).by(measure));
        var _ = book.version().thenCompose(version -> book.add(query, version));
        int edge = SteppedCores.ROADS.graph().edgeId(0);
        long first = Schedule.WALL.tickAt(cores.nowMillis()) + 1;
        for (int step = 0; step <= TICKS; step++) {
            cores.advanceTo(Schedule.WALL.closeMillis(first + step) - 600);
            int stranger = step * STEP_DM;
            cores.save(
                    new PositionBatch(first + step, new long[] {RIDER, RIDER + 1}, new int[] {edge, edge}, new int[] {
                        stranger + GAP_DM, stranger
                    }));
        }
        cores.advanceTo(Schedule.WALL.closeMillis(first + TICKS));
        var gathering = cores.followUnseenRider(first + TICKS);
        cores.time.advance(Duration.ofMillis(300));
        return SteppedCores.resultsOf(gathering).getFirst();
    }
}
