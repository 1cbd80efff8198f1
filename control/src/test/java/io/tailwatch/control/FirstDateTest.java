package io.tailwatch.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.model.Query;
import io.tailwatch.model.Schedule;
import io.tailwatch.model.wire.Json;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** On the manual clock, the first position has a wrong date. */
class FirstDateTest {
    private static final long RIGHT = 1_700_000_000;

    private final AppliedLog log = new AppliedLog(Schedule.MANUAL);

    @Test
    void aQueryThatCameBeforeTheFleetHasTheFirstClosedTick() {
        log.apply(new Command.Name(RIGHT + 250_000_000, 1));
        log.add(-1, Query.of(7, 1, 10));
        log.apply(new Command.Name(RIGHT, 40));
        log.apply(new Command.Fix(RIGHT));
        assertThat(log.at(RIGHT)).hasSize(1);
    }

    @Test
    void batchesOfOneOutvoteIt() {
        log.apply(new Command.Name(0, 2));
        for (int position = 0; position < 20; position++) {
            log.apply(new Command.Name(RIGHT, 2));
        }
        assertThat(log.add(-1, Query.of(7, 1, 10)).ticks()[0]).isEqualTo(RIGHT);
    }

    @Test
    void aQueryKeepsItsStartIfItNamedItOrTheCloseBearsItOut() {
        log.apply(new Command.Name(RIGHT, 2));
        log.add(-1, Query.of(7, 1, 10), new Query(8, 1, 10, "f", List.of(), RIGHT, Query.FOREVER));
        log.apply(new Command.Name(0, 40));
        AppliedLog closedAtZero = log.restored();

        log.apply(new Command.Fix(RIGHT));
        assertThat(log.lives(7).getFirst().firstTick()).isEqualTo(RIGHT);
        closedAtZero.apply(new Command.Fix(0));
        assertThat(closedAtZero.at(0)).containsExactly(Query.of(7, 1, 10));
    }

    @Test
    void theEntriesOfRelease050ApplyAsTheyDid() {
        long wrong = RIGHT + 250_000_000;
        nameAsRelease050(wrong, 2);
        nameAsRelease050(RIGHT, 2);
        nameAsRelease050(RIGHT, 2);
        log.add(-1, Query.of(7, 1, 10));
        nameAsRelease050(RIGHT, 40);
        log.apply(new Command.Fix(RIGHT));
        assertThat(log.lives(7).getFirst().firstTick()).isEqualTo(wrong);
        assertThat(log.state.clusterState().firstNamed()).isEqualTo(RIGHT);
    }

    @Test
    @ExpectedToFail(value = "journal/bug-manual-clock-first-fix.md", withExceptions = AssertionError.class)
    void theReplyToAQueryThatCameBeforeTheFleetHasTheRightDateToo() {
        log.apply(new Command.Name(RIGHT + 250_000_000, 1));
        long told = log.add(-1, Query.of(7, 1, 10)).ticks()[0];
        log.apply(new Command.Name(RIGHT, 40));
        log.apply(new Command.Fix(RIGHT));
        assertThat(told).isEqualTo(RIGHT);
    }

    private void nameAsRelease050(long tick, int votes) {
        log.apply(Json.write(Map.of("v1", "Name", "tick", tick, "votes", votes)));
    }
}
