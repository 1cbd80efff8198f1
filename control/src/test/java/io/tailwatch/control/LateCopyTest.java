package io.tailwatch.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.control.QueryBook.ChangeException.Kind;
import io.tailwatch.model.Query;
import io.tailwatch.model.Schedule;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A copy of a change that has been made comes between the reading of a version and the next change, which names it. */
class LateCopyTest {
    private static final long TICK = 100;
    private static final long ID = 7;
    private static final Query FIRST = Query.of(ID, 1, 10);
    private static final Query SECOND = Query.of(ID, 2, 10);
    private static final Query THIRD = Query.of(ID, 3, 10);

    private final AppliedLog log = new AppliedLog(Schedule.WALL).atSecond(TICK);

    private static Command.AddQueries plainAddition(Query query) {
        return new Command.AddQueries(
                TICK, QueryCodec.encode(List.of(query)), QueryBook.PLAIN, null, true, Command.AT_ONCE);
    }

    private static Command plainEnd(@Nullable Long addedVersion) {
        return new Command.EndQuery(TICK, ID, addedVersion, QueryBook.PLAIN, Command.AT_ONCE, true);
    }

    private long addedVersion() {
        return log.lives(ID).getLast().addedVersion();
    }

    private @Nullable Kind refusalAfter(Command copy, Command next) {
        log.apply(copy);
        return log.apply(next).refusal();
    }

    @Test
    void oneThatNamesAVersionTurnsNothingAway() {
        Command addition = log.adding(TICK, FIRST);
        log.apply(addition);

        assertThat(refusalAfter(addition, log.ending(TICK, ID))).isNull();
    }

    /** It cannot pass together with {@link #anEndThatWasGivenUpLeavesAQueryThatWasThenConfirmed}. */
    @Test
    @ExpectedToFail(
            value = "journal/bugs/queries/late-copy-turns-away-the-next-change.md",
            withExceptions = AssertionError.class)
    void norDoesAnAdditionThatNamesNone() {
        log.addPlain(TICK, FIRST);

        assertThat(refusalAfter(plainAddition(FIRST), log.ending(TICK, ID))).isNull();
    }

    @Test
    void norDoesAnEndThatNamesNone() {
        log.addPlain(TICK, FIRST);
        log.endPlain(TICK, ID);

        assertThat(refusalAfter(plainEnd(null), log.adding(TICK, SECOND))).isNull();
    }

    @Test
    void norOneThatNamesOnlyItsQuery() {
        log.add(TICK, FIRST);
        Command end = plainEnd(addedVersion());
        log.apply(end);

        assertThat(refusalAfter(end, log.adding(TICK, SECOND))).isNull();
    }

    @Test
    void norOneThatFoundNoQuery() {
        log.endPlain(TICK, ID);

        assertThat(refusalAfter(plainEnd(null), log.adding(TICK, FIRST))).isNull();
    }

    @Test
    void norTheEndOfAFeed() {
        log.addPlain(TICK, FIRST);
        log.endPlain(TICK, FIRST.feed());
        Command addition = log.adding(TICK, SECOND);
        log.endPlain(TICK, FIRST.feed());

        assertThat(log.apply(addition).refusal()).isNull();
    }

    @Test
    void norAnAdditionWhoseQueryHasRunOut() {
        Command addition = plainAddition(new Query(ID, 1, 10, "app", List.of(), Query.AT_ONCE, TICK + 2));
        log.apply(addition);
        log.pass(TICK, TICK + 5);

        assertThat(refusalAfter(addition, log.adding(TICK + 5, SECOND))).isNull();
    }

    @Test
    void norAnAdditionThatMeetsTheNextQuery() {
        log.addPlain(TICK, FIRST);
        log.endPlain(TICK, ID);
        log.add(TICK, SECOND);
        Command replacement = new Command.ReplaceQuery(addedVersion(), (Command.AddQueries) log.adding(TICK, THIRD));

        assertThat(refusalAfter(plainAddition(FIRST), replacement)).isNull();
    }

    @Test
    void aFirstEndStillTurnsAwayTheAdditionThatItOvertook() {
        assertThat(refusalAfter(plainEnd(null), log.adding(TICK, FIRST))).isEqualTo(Kind.OVERTAKEN);

        Command addition = log.adding(TICK, FIRST);
        log.endPlain(TICK, FIRST.feed());
        assertThat(log.apply(addition).refusal()).isEqualTo(Kind.OVERTAKEN);
    }

    /** The cluster sees the same as if the end were the next change, and the second addition a late copy. */
    @Test
    void anEndThatWasGivenUpLeavesAQueryThatWasThenConfirmed() {
        log.addPlain(TICK, FIRST);
        assertOutlastsAnOlderEnd(FIRST, plainAddition(FIRST));
    }

    @Test
    void alsoIfAReplacementConfirmedIt() {
        log.addPlain(TICK, FIRST);
        Command replacement = new Command.ReplaceQuery(addedVersion(), plainAddition(SECOND));
        log.apply(replacement);
        assertOutlastsAnOlderEnd(SECOND, replacement);
    }

    private void assertOutlastsAnOlderEnd(Query query, Command confirmation) {
        Command end = log.ending(TICK, ID);
        assertThat(log.apply(confirmation).refusal()).isNull();

        assertThat(log.apply(end).refusal()).isEqualTo(Kind.OVERTAKEN);
        assertThat(log.at(TICK + 1)).containsExactly(query);
        assertThat(log.end(TICK, ID).refusal()).isNull();
    }

    /** As the fault test's client does: each change names no version until it is asked for one. */
    @Test
    void aClientThatNamesAVersionOnlyWhenAskedIsNeverTurnedAway() {
        Random random = new Random(1);
        for (long id = 0; id < 200; id++) {
            List<Command> sent = new ArrayList<>();
            for (int step = 0; step < 8; step++) {
                boolean ends = step % 2 == 1;
                Query query = Query.of(id, step / 4, 10);
                Command plain = ends
                        ? new Command.EndQuery(TICK, id, null, QueryBook.PLAIN, Command.AT_ONCE, true)
                        : plainAddition(query);
                Kind refusal = refusalAfterCopies(plain, sent, random);
                if (refusal == Kind.NEEDS_VERSION) {
                    refusal = refusalAfterCopies(ends ? log.ending(TICK, id) : log.adding(TICK, query), sent, random);
                }

                assertThat(refusal).isNull();
                assertThat(log.at(TICK + 1)).isEqualTo(ends ? List.of() : List.of(query));
            }
        }
    }

    private @Nullable Kind refusalAfterCopies(Command next, List<Command> sent, Random random) {
        sent.stream().filter(_ -> random.nextBoolean()).forEach(log::apply);
        sent.add(next);
        return log.apply(next).refusal();
    }
}
