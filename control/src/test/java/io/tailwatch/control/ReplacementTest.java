package io.tailwatch.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.control.QueryBook.ChangeException.Kind;
import io.tailwatch.model.Query;
import io.tailwatch.model.Schedule;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReplacementTest {
    private static final Query FIRST = Query.of(7, 1, 10);
    private static final Query SECOND = Query.of(7, 1, 3);
    private static final Query THIRD = Query.of(7, 2, 10);

    private final AppliedLog log = new AppliedLog(Schedule.WALL);
    private final long added = log.add(100, FIRST).addedVersions()[0];
    private final Command replacing = new Command.ReplaceQuery(added, (Command.AddQueries) log.adding(105, SECOND));

    @Test
    void everyTickHasOneOfTheTwoAndARepeatChangesNothing() {
        long version = log.apply(replacing).addedVersions()[0];
        log.apply(new Command.Fix(110));

        assertThat(log.apply(replacing).addedVersions()).containsExactly(version);
        assertThat(log.at(105)).containsExactly(FIRST);
        assertThat(log.at(106)).containsExactly(SECOND);
        assertThat(log.lives(7)).hasSize(2);
    }

    @Test
    void aDelayedCopyNeitherRevivesItsQueryNorEndsTheNext() {
        log.apply(replacing);
        log.end(110, 7);
        assertThat(log.apply(replacing).refusal()).isEqualTo(Kind.REPEATED);

        log.add(111, THIRD);
        assertThat(log.apply(replacing).refusal()).isEqualTo(Kind.CONFLICT);
        assertThat(log.at(120)).containsExactly(THIRD);
    }

    @Test
    void oneThatIsRefusedLeavesTheOldQuery() {
        log.add(101, FIRST);
        assertThat(log.apply(replacing).refusal()).isEqualTo(Kind.OVERTAKEN);
        assertThat(log.at(120)).containsExactly(FIRST);
    }

    @Test
    void aQueryThatHasEndedIsNotReplaced() {
        log.end(102, 7);
        assertThat(replaceNow(SECOND).refusal()).isEqualTo(Kind.CONFLICT);
        assertThat(log.at(120)).isEmpty();
    }

    @Test
    void norIsOneThatHasRunOutByItsOwnBody() {
        Query brief = new Query(8, 1, 3, Query.DEFAULT_FEED, List.of(), Query.AT_ONCE, 103);
        long version = log.add(100, brief).addedVersions()[0];
        assertThat(log.apply(new Command.ReplaceQuery(version, (Command.AddQueries) log.adding(102, brief)))
                        .refusal())
                .isNull();
        assertThat(log.apply(new Command.ReplaceQuery(version, (Command.AddQueries) log.adding(105, brief)))
                        .refusal())
                .isEqualTo(Kind.CONFLICT);
    }

    @Test
    void norIsARunningOneByOneThatStartsLater() {
        Query later = new Query(7, 1, 3, Query.DEFAULT_FEED, List.of(), 130, Query.FOREVER);
        assertThat(replaceNow(later).refusal()).isEqualTo(Kind.CONFLICT);
        assertThat(log.at(120)).containsExactly(FIRST);
    }

    @Test
    void norIsOneThatHasJustReplacedIt() {
        long second = log.apply(replacing).addedVersions()[0];
        Query later = new Query(7, 1, 3, Query.DEFAULT_FEED, List.of(), 130, Query.FOREVER);
        assertThat(log.apply(new Command.ReplaceQuery(second, (Command.AddQueries) log.adding(105, later)))
                        .refusal())
                .isEqualTo(Kind.CONFLICT);
        assertThat(log.at(120)).containsExactly(SECOND);
    }

    @Test
    void aStaleCopysConflictTurnsAwayNoLaterChange() {
        assertThat(replaceAfterAStaleCopy(true).refusal()).isNull();
    }

    @Test
    void exceptInTheLogOfRelease050() {
        assertThat(replaceAfterAStaleCopy(false).refusal()).isEqualTo(Kind.OVERTAKEN);
    }

    private CommandReply replaceAfterAStaleCopy(boolean knowsStaleCopies) {
        long second = log.apply(replacing).addedVersions()[0];
        Command next = new Command.ReplaceQuery(second, (Command.AddQueries) log.adding(106, THIRD));
        log.apply(new Command.AddQueries(
                100, QueryCodec.encode(List.of(FIRST)), 0L, log.limit, true, Command.AT_ONCE, knowsStaleCopies));
        return log.apply(next);
    }

    @Test
    void aCopyOfALaterStartIsRefusedAlsoWhenItsTickHasCome() {
        Query later = new Query(7, 1, 3, Query.DEFAULT_FEED, List.of(), 110, Query.FOREVER);
        var replacing = new Command.ReplaceQuery(added, (Command.AddQueries) log.adding(105, later));
        assertThat(log.apply(replacing).refusal()).isEqualTo(Kind.CONFLICT);
        log.apply(new Command.Fix(115));
        assertThat(log.apply(replacing).refusal()).isEqualTo(Kind.OVERTAKEN);
        assertThat(log.at(120)).containsExactly(FIRST);
    }

    private CommandReply replaceNow(Query next) {
        return log.apply(new Command.ReplaceQuery(added, (Command.AddQueries) log.adding(105, next)));
    }
}
