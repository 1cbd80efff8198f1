package io.tailwatch.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.model.Query;
import io.tailwatch.model.Schedule;
import io.tailwatch.model.StandingQuery;
import io.tailwatch.model.wire.Json;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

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
        log.add(-1, Query.of(7, 1, 10));
        assertThat(log.lives(7).getFirst().firstTick()).isEqualTo(RIGHT);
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
    void theReplyToAQueryThatCameBeforeTheFleetHasNoWrongDate() {
        log.apply(new Command.Name(RIGHT + 250_000_000, 1));
        long told = log.add(-1, Query.of(7, 1, 10)).ticks()[0];
        log.apply(new Command.Name(RIGHT, 40));
        log.apply(new Command.Fix(RIGHT));
        assertThat(told).isEqualTo(StandingQuery.UNSETTLED);
        assertThat(log.add(-1, Query.of(7, 1, 10)).ticks()[0]).isEqualTo(RIGHT);
    }

    @Test
    void aCloseSettlesTheDateThoughNoPositionsOutvotedTheWrongOne() {
        log.atSecond(RIGHT);
        log.apply(new Command.Name(RIGHT + 250_000_000, 2));
        log.add(-1, Query.of(7, 1, 10));
        log.apply(new Command.Name(RIGHT, 2));
        log.apply(new Command.Fix(RIGHT + 1));
        assertThat(log.at(RIGHT)).hasSize(1);
        assertThat(log.state.clusterState().firstNamed()).isEqualTo(RIGHT);
    }

    @Test
    void ticksNearZeroAndANamedStartAreToldAtOnce() {
        AppliedLog named = log.restored();
        log.apply(new Command.Name(5, 2));
        assertThat(log.add(-1, Query.of(7, 1, 10)).ticks()[0]).isEqualTo(5);
        assertThat(named.add(-1, new Query(8, 1, 10, "f", List.of(), RIGHT, Query.FOREVER), Query.of(7, 1, 10))
                        .ticks())
                .containsExactly(RIGHT, Query.FOREVER, RIGHT, Query.FOREVER);
    }

    @Test
    void noFirstTickThatWasToldEverChanges() {
        long[] dates = {0, 5, RIGHT, RIGHT + 3, RIGHT + 250_000_000};
        for (int seed = 0; seed < 3000; seed++) {
            var random = new SplittableRandom(seed);
            AppliedLog run = new AppliedLog(Schedule.MANUAL).atSecond(RIGHT);
            Map<Long, Long> told = new HashMap<>();
            for (long id = 0; id < 8; id++) {
                long date = dates[random.nextInt(dates.length)];
                run.apply(random.nextBoolean() ? new Command.Name(date, 1 << random.nextInt(8)) : Command.NOTHING);
                long from = random.nextInt(6) == 0 ? date : Query.AT_ONCE;
                told.put(
                        id,
                        run.add(-1, new Query(id, 1, 10, "f", List.of(), from, Query.FOREVER))
                                .ticks()[0]);
            }
            long closed = dates[random.nextInt(dates.length)];
            run.apply(new Command.Fix(closed));
            told.forEach((id, tick) -> {
                long first = run.lives(id).getFirst().firstTick();
                assertThat(first).isBetween(Math.max(0, tick), tick == StandingQuery.UNSETTLED ? closed + 5 : tick);
            });
        }
    }

    private void nameAsRelease050(long tick, int votes) {
        log.apply(Json.write(Map.of("v1", "Name", "tick", tick, "votes", votes)));
    }
}
