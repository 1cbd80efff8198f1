package io.tailwatch.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.consensus.Machine;
import io.tailwatch.model.Query;
import io.tailwatch.model.Schedule;
import io.tailwatch.model.StandingQuery;
import io.tailwatch.model.wire.Json;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class QueryPagesTest {
    private final AppliedLog log = new AppliedLog(Schedule.WALL);

    private static Query during(long id, long from, long until) {
        return new Query(id, 100 + id, 10, "feed " + id, List.of(), from, until);
    }

    private static List<Long> ids(QueryBook.Page page) {
        return page.queries().stream().map(life -> life.query().id()).toList();
    }

    @Test
    void listsWhatStandsOrIsYetToStartAndMarksOnlyAPageThatHasASuccessor() {
        log.add(10, Query.of(0, 5, 1), during(3, 500, 600), during(4, 11, 12), Query.of(7, 5, 1), Query.of(9, 5, 1));
        log.end(20, 9);

        QueryBook.Page first = log.state.queries().standing(-1, 2);
        QueryBook.Page last = log.state.queries().standing(first.nextAfter().orElseThrow(), 1);

        assertThat(ids(first)).containsExactly(0L, 3L);
        assertThat(ids(last)).containsExactly(7L);
        assertThat(last.nextAfter()).isEmpty();
    }

    @Test
    void historyHasWhatBeganOrEndedAndKeepsAnIdsQueriesOnOnePage() {
        log.add(10, Query.of(1, 5, 1), Query.of(2, 5, 1), during(3, 500, 600), during(4, 21, 22));
        log.end(20, 2);
        log.add(20, Query.of(2, 6, 1));
        log.apply(new Command.Fix(30));

        QueryBook.Page first = log.state.queries().begunOrEndedSince(20, -1, 1);

        assertThat(first.queries()).map(StandingQuery::lastTick).containsExactly(20L, Query.FOREVER);
        assertThat(first.fixedThrough()).isEqualTo(30);
        assertThat(ids(log.state.queries().begunOrEndedSince(20, 2, 1))).containsExactly(4L);
        assertThat(ids(log.state.queries().begunOrEndedSince(0, -1, 9))).containsExactly(1L, 2L, 2L, 4L);
    }

    @Test
    void aForgottenQueryLeavesTheCheckpointThoughLittleElseChanges() {
        ControlMachine machine = new ControlMachine(log.state, new SharedTransitions(), Runnable::run, (_, _) -> {});
        Query[] many = LongStream.range(0, 10_000)
                .mapToObj(id -> during(id, 11, id == 77 ? 20 : Query.FOREVER))
                .toArray(Query[]::new);
        machine.apply(1, entry(log.adding(10, many)));
        machine.checkpoint();
        assertThat(queriesIn(machine.checkpoint().orElseThrow()).lives(77)).hasSize(1);

        Machine.Checkpoint newest = null;
        for (long tick = 11; tick <= 20 + 3610 + ControlMachine.MOST_TICKS_BETWEEN_CHECKPOINTS; tick++) {
            machine.apply(tick, entry(new Command.Fix(tick)));
            newest = machine.checkpoint().orElse(newest);
        }

        assertThat(queriesIn(newest).lives(77)).isEmpty();
    }

    private static ByteBuffer entry(Command command) {
        return ByteBuffer.wrap(ControlEntry.join(List.of(Json.write(command))));
    }

    private static QueryTable queriesIn(Machine.Checkpoint checkpoint) {
        return ControlState.restore(checkpoint.state(), false).queries();
    }
}
