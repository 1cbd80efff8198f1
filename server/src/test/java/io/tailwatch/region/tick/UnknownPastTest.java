package io.tailwatch.region.tick;

import static io.tailwatch.region.tick.SteppedCores.WINDOW;
import static io.tailwatch.region.tick.SteppedCores.resultsOf;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.model.Measure;
import io.tailwatch.model.Result;
import io.tailwatch.model.Schedule;
import io.tailwatch.model.Status;
import io.tailwatch.region.results.TickResults;
import java.time.Duration;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A cluster that lacks the positions before some tick is certain of nothing while a path could need one of those. */
class UnknownPastTest {
    private static final long KNOWN_FROM = 1004;
    private static final long FIRST_WHOLE = KNOWN_FROM + 2 * WINDOW - 2;

    @ParameterizedTest
    @CsvSource({"false, SAME_TICK, 2", "true, SAME_TICK, 2", "false, TRAIL, 3", "true, TRAIL, 3"})
    void resultsAreABestEffortUntilTheirWindowsAreWhole(boolean manual, Measure measure, long windows) {
        SteppedCores cores = successor(manual ? Schedule.MANUAL : Schedule.WALL, measure);
        long firstExact = KNOWN_FROM + windows * WINDOW - 2;
        for (long tick = KNOWN_FROM; tick <= firstExact; tick++) {
            cores.advanceTo(Schedule.WALL.closeMillis(tick) - 600);
            cores.save(cores.positions(tick));
            cores.advanceTo(Schedule.WALL.closeMillis(tick));
            if (manual) {
                var _ = cores.gateway.queries().close(tick);
            }
            TickResults riders = cores.follow(tick);
            TickResults unseen = cores.followUnseenRider(tick);
            cores.time.advance(Duration.ofMillis(300));

            boolean whole = tick == firstExact;
            assertThat(resultsOf(riders)).allSatisfy(result -> {
                assertThat(result.status()).isEqualTo(whole ? Status.EXACT : Status.INCOMPLETE);
                assertThat(result).matches(cores.answer(result.query(), result.tick())::sameAnswer);
            });
            assertThat(resultsOf(unseen))
                    .extracting(Result::status)
                    .containsExactly(tick >= FIRST_WHOLE ? Status.NO_PATH : Status.INCOMPLETE);
        }
    }

    @Test
    void aSilenceProvesNoRiderAbsentBeforeThat() {
        SteppedCores cores = successor(Schedule.MANUAL, Measure.SAME_TICK);
        var _ = cores.gateway.queries().close(KNOWN_FROM + 1000);
        cores.time.advance(Duration.ofSeconds(2));

        TickResults before = cores.followUnseenRider(FIRST_WHOLE - 1);
        TickResults after = cores.followUnseenRider(FIRST_WHOLE);
        cores.time.advance(Duration.ofMillis(300));
        assertThat(resultsOf(before)).extracting(Result::status).containsExactly(Status.INCOMPLETE);
        assertThat(resultsOf(after)).extracting(Result::status).containsExactly(Status.NO_PATH);
    }

    private static SteppedCores successor(Schedule schedule, Measure measure) {
        return new SteppedCores(3, schedule, 1, 4L << 30, OptionalLong.of(KNOWN_FROM), measure);
    }
}
