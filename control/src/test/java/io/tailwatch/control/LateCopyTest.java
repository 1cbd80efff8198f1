package io.tailwatch.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.model.Query;
import io.tailwatch.model.Schedule;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A copy of a change that has been made comes between the reading of a version and the next change, which names it. */
class LateCopyTest {
    private static final String BUG = "journal/bugs/queries/late-copy-turns-away-the-next-change.md";
    private static final long TICK = 100;
    private static final Query FIRST = Query.of(7, 1, 10);
    private static final Query SECOND = Query.of(7, 2, 10);

    private final AppliedLog log = new AppliedLog(Schedule.WALL).atSecond(TICK);

    @Test
    void oneThatNamesAVersionTurnsNothingAway() {
        Command addition = log.adding(TICK, FIRST);
        log.apply(addition);
        Command end = log.ending(TICK, FIRST.id());
        log.apply(addition);

        assertThat(log.apply(end).refusal()).isNull();
    }

    @Test
    @ExpectedToFail(value = BUG, withExceptions = AssertionError.class)
    void norDoesAnAdditionThatNamesNone() {
        log.addPlain(TICK, FIRST);
        Command end = log.ending(TICK, FIRST.id());
        log.addPlain(TICK, FIRST);

        assertThat(log.apply(end).refusal()).isNull();
    }

    @Test
    @ExpectedToFail(value = BUG, withExceptions = AssertionError.class)
    void norDoesAnEndThatNamesNone() {
        log.addPlain(TICK, FIRST);
        log.endPlain(TICK, FIRST.id());
        Command addition = log.adding(TICK, SECOND);
        log.endPlain(TICK, FIRST.id());

        assertThat(log.apply(addition).refusal()).isNull();
    }
}
