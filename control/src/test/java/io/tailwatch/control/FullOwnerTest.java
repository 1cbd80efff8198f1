package io.tailwatch.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.model.Change;
import io.tailwatch.model.ChangeOutcome;
import io.tailwatch.model.Query;
import io.tailwatch.model.Schedule;
import java.time.Instant;
import java.util.function.IntFunction;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A successor with its owner's limit takes all that the owner could admit. */
class FullOwnerTest {
    private static final QueryLimit LIMIT = new QueryLimit(4_000_000, 3000, 100);
    private static final long NOW = 1000;
    private static final Instant THEN = Instant.ofEpochSecond(NOW);

    private final AppliedLog owner = new AppliedLog(Schedule.WALL).atSecond(NOW);

    @BeforeEach
    void limit() {
        owner.limit = LIMIT;
    }

    /** Says how many were applied. */
    private int fill(long tick, IntFunction<Change> change) {
        int count = 0;
        while (owner.change(tick, change.apply(count)).getFirst().outcome() == ChangeOutcome.APPLIED) {
            count++;
        }
        return count;
    }

    private static AppliedLog successor(String... urls) {
        AppliedLog next = AppliedLog.successor(urls).atSecond(NOW);
        next.limit = LIMIT;
        return next;
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void itsQueriesAndTheEndsThatItTookBeyondThemAreCopied(boolean toStandby) {
        int rides = fill(NOW, i -> Change.start(Query.of("ride " + i, "rider " + i, 10), THEN));
        assertThat(fill(NOW, i -> Change.end("none " + i, Query.DEFAULT_FEED, THEN)))
                .isPositive();
        AppliedLog next = toStandby ? successor("http://test") : successor();

        next.copy(owner);

        assertThat(next.state.queries().ids()).isEqualTo(rides);
    }
}
