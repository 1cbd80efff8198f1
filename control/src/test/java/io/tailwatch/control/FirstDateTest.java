package io.tailwatch.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.model.Query;
import io.tailwatch.model.Schedule;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** On the manual clock, the first position has a wrong date. */
class FirstDateTest {
    private static final long RIGHT = 1_700_000_000;

    private final AppliedLog log = new AppliedLog(Schedule.MANUAL);

    @Test
    @ExpectedToFail(value = "a query keeps the date that it was added under", withExceptions = AssertionError.class)
    void aQueryThatCameBeforeTheFleetHasTheFirstClosedTick() {
        log.apply(new Command.Name(RIGHT + 250_000_000, 1));
        log.add(-1, Query.of(7, 1, 10));
        log.apply(new Command.Name(RIGHT, 40));
        log.apply(new Command.Fix(RIGHT));
        assertThat(log.at(RIGHT)).hasSize(1);
    }

    @Test
    @ExpectedToFail(value = "a rival date's votes do not add up", withExceptions = AssertionError.class)
    void batchesOfOneOutvoteIt() {
        log.apply(new Command.Name(0, 2));
        for (int position = 0; position < 20; position++) {
            log.apply(new Command.Name(RIGHT, 2));
        }
        assertThat(log.add(-1, Query.of(7, 1, 10)).ticks()[0]).isEqualTo(RIGHT);
    }
}
