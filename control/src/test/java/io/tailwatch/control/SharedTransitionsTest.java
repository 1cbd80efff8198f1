package io.tailwatch.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.model.Query;
import io.tailwatch.model.Schedule;
import io.tailwatch.model.wire.Json;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SharedTransitionsTest {
    private final AppliedLog log = new AppliedLog(Schedule.WALL);
    private final SharedTransitions shared = new SharedTransitions();

    private ControlState adding(ControlState state, long id) {
        return shared.apply(state, Json.write(log.adding(10, Query.of(id, 5, 1))))
                .state();
    }

    /** A collection may come between any two calls. */
    @Test
    @SuppressWarnings("ReferenceEquality")
    void theSecondToApplyACommandGetsTheFirstOnesTable() {
        assertThat(IntStream.range(0, 20)).anyMatch(id -> {
            QueryTable first = adding(log.state, id).queries();
            return adding(log.state, id).queries() == first;
        });
    }

    @Test
    void anotherCommandOrStateHasItsOwnOutcome() {
        ControlState first = adding(log.state, 1);

        assertThat(adding(log.state, 2).queries().lives(1)).isEmpty();
        assertThat(adding(first, 2).queries().ids()).isEqualTo(2);
    }
}
