package io.tailwatch.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.control.QueryBook.ChangeException.Kind;
import io.tailwatch.model.Query;
import io.tailwatch.model.Schedule;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class DelayedChangeTest {
    private static final Query FIRST = Query.of(7, 5, 10);
    private static final Query SECOND = Query.of(7, 6, 10);

    private final AppliedLog log = new AppliedLog(Schedule.WALL);

    @Test
    void anOldEndLeavesTheNextQueryOfItsId() {
        log.add(100, FIRST);
        Command end = log.ending(102, 7);
        log.apply(end);
        log.add(102, FIRST);

        assertThat(log.apply(end).refusal()).isEqualTo(Kind.OVERTAKEN);
        assertThat(log.at(200)).containsExactly(FIRST);
    }

    @Test
    void anOldAddDoesNotReviveAQueryHoweverLateItComes() {
        Command add = log.adding(100, FIRST);
        log.apply(add);
        log.end(100, 7);
        assertThat(log.restored().apply(add).refusal()).isEqualTo(Kind.REPEATED);

        for (long tick = 101; tick < 400; tick++) {
            long now = tick;
            log.add(
                    now,
                    LongStream.range(100 * now, 100 * now + 100)
                            .mapToObj(id -> new Query(id, 1, 1, "brief", List.of(), now + 1, now + 1))
                            .toArray(Query[]::new));
        }
        assertThat(log.state.queries().lives(7)).isEmpty();
        assertThat(log.state.changes().size()).isLessThan(13_000);
        assertThat(log.restored().apply(add).refusal()).isEqualTo(Kind.OVERTAKEN);
        assertThat(log.add(400, FIRST).refusal()).isNull();
    }

    @Test
    void anAddThatWasGivenUpStaysOutOnceItsIdOrFeedIsEnded() {
        Command byId = log.adding(100, FIRST);
        Command byFeed = log.adding(100, new Query(8, 5, 10, "app", List.of(), -1, Query.FOREVER));
        assertThat(log.end(100, 7).refusal()).isEqualTo(Kind.NOT_FOUND);
        log.apply(log.endingFeed(100, "app"));

        assertThat(log.apply(byId).refusal()).isEqualTo(Kind.OVERTAKEN);
        assertThat(log.apply(byFeed).refusal()).isEqualTo(Kind.OVERTAKEN);
        assertThat(log.at(200)).isEmpty();
    }

    @Test
    void anAddThatWasRefusedStaysOutOnceItsRivalHasRunOut() {
        log.add(100, new Query(7, 5, 10, "app", List.of(), -1, 102));
        Command add = log.adding(100, Query.of(6, 1, 10), SECOND);
        assertThat(log.apply(add).refusal()).isEqualTo(Kind.CONFLICT);
        log.apply(new Command.Fix(105));

        assertThat(log.restored().apply(add).refusal()).isEqualTo(Kind.OVERTAKEN);
        assertThat(log.add(105, Query.of(6, 1, 10), SECOND).refusal()).isNull();
    }

    @Test
    void anOldAddStaysOutOnceItsIdIsEndedWithAnotherFeed() {
        log.add(100, new Query(7, 5, 10, "app", List.of(), -1, Query.FOREVER));
        Command add = log.adding(100, SECOND);
        log.apply(log.endingFeed(101, "app"));

        assertThat(log.apply(add).refusal()).isEqualTo(Kind.OVERTAKEN);
    }

    @Test
    void aCopyThatFindsItsWorkDoneSucceedsAndHoldsUpNothing() {
        Command add = log.adding(100, FIRST);
        log.apply(add);
        Command end = log.ending(103, 7);

        assertThat(log.apply(add).ticks()).containsExactly(101, Query.FOREVER);
        assertThat(log.apply(end).lastEnded().lastTick()).isEqualTo(103);
        assertThat(log.apply(end).lastEnded().lastTick()).isEqualTo(103);
    }

    @Test
    void aVersionThatTheClusterHasNotReachedIsRefused() {
        log.add(100, FIRST);
        assertThat(log.apply(new Command.EndQuery(100, 7, null, 1_790_000_000_000L, Command.AT_ONCE, true))
                        .refusal())
                .isEqualTo(Kind.OVERTAKEN);
    }

    @Test
    void whateverOldCopiesArriveTheLatestChangeHolds() {
        Random random = new Random(1);
        List<Command> made = new ArrayList<>();
        List<Query> wanted = List.of();
        for (long tick = 100; tick < 3000; tick++) {
            Query query = wanted.isEmpty() ? (random.nextBoolean() ? FIRST : SECOND) : wanted.getFirst();
            int choice = random.nextInt(4);
            Command change = choice < 2
                    ? log.adding(tick, query)
                    : choice == 2 ? log.ending(tick, 7) : log.endingFeed(tick, Query.DEFAULT_FEED);
            wanted = choice < 2 ? List.of(query) : List.of();
            made.add(change);
            log.apply(change);
            for (int copy = 0; copy < 3; copy++) {
                log.apply(made.get(Math.max(0, made.size() - 1 - random.nextInt(8))));
                assertThat(log.at(tick + 1)).isEqualTo(wanted);
            }
        }
    }

    /** The two names have one hash code. */
    @Test
    void aFeedsEndOvertakesNoAdditionToAnotherFeed() {
        Command addition = log.adding(100, new Query(7, 1, 10, "BB", List.of(), Query.AT_ONCE, Query.FOREVER));
        log.apply(log.endingFeed(100, "Aa"));

        assertThat(log.apply(addition).refusal()).isNull();
    }

    @Test
    void butThatOfRelease050StillDoesWhenItsLogIsReplayed() {
        Command addition = log.adding(100, new Query(7, 1, 10, "BB", List.of(), Query.AT_ONCE, Query.FOREVER));
        log.apply(new Command.EndFeed(100, "Aa", -1, 100, log.state.version(), Command.AT_ONCE, false));

        assertThat(log.apply(addition).refusal()).isEqualTo(Kind.OVERTAKEN);
    }
}
