package io.tailwatch.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.control.QueryBook.ChangeException.Kind;
import io.tailwatch.model.Query;
import io.tailwatch.model.Schedule;
import java.util.List;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

/** Each history must be judged alike wherever its rows have come from. */
@ParameterizedClass
@EnumSource(FirstQueryRuleTest.Judge.class)
class FirstQueryRuleTest {
    enum Judge {
        CHECKPOINT,
        BACKUP,
        STANDBY,
        UPGRADED_FOLDER,
        STANDBY_OF_AN_EARLIER_RELEASE
    }

    private static final Query FIRST = Query.of(7, 1, 10);
    private static final Query SECOND = Query.of(7, 2, 10);
    private static final String FEED = Query.DEFAULT_FEED;

    @Parameter
    Judge judge;

    private final AppliedLog log = new AppliedLog(Schedule.WALL);
    private final AppliedLog standby = AppliedLog.successor("http://test").atSecond(100);
    private long tick = 100;

    private boolean isOfAnEarlierRelease() {
        return judge == Judge.UPGRADED_FOLDER || judge == Judge.STANDBY_OF_AN_EARLIER_RELEASE;
    }

    private void step(Function<Long, Command> change) {
        if (!isOfAnEarlierRelease()) {
            log.atSecond(tick);
        }
        log.apply(change.apply(tick++));
        standby.atSecond(tick).copy(log);
    }

    private void add(Query... queries) {
        step(now -> log.adding(now, queries));
    }

    private void end(long id) {
        step(now -> log.ending(now, id));
    }

    private void endFeed() {
        step(now -> log.endingFeed(now, FEED));
    }

    private AppliedLog judged() {
        return switch (judge) {
            case CHECKPOINT, UPGRADED_FOLDER -> log.restored().atSecond(tick);
            case BACKUP -> log.succeededAt(tick, true);
            case STANDBY, STANDBY_OF_AN_EARLIER_RELEASE -> {
                AppliedLog next = standby.restored();
                next.apply(new Command.TakeOver(tick, tick, log.state.version(), 0, false));
                yield next;
            }
        };
    }

    private boolean refuses(Function<AppliedLog, CommandReply> change) {
        return change.apply(judged()).refusal() == Kind.NEEDS_VERSION;
    }

    private boolean refusesToAdd(Query query) {
        return refuses(at -> at.addPlain(tick, query));
    }

    private boolean refusesToEnd(long id) {
        return refuses(at -> at.endPlain(tick, id));
    }

    private boolean refusesToEndTheFeed() {
        return refuses(at -> at.endPlain(tick, FEED));
    }

    /** So many ended queries that the table keeps each for only two minutes. */
    private void beBusy(AppliedLog at) {
        at.add(
                tick,
                LongStream.rangeClosed(0, QueryTable.SPARE_ENDED)
                        .mapToObj(id -> new Query(100 + id, 1, 1, "busy", List.of(), Query.AT_ONCE, tick + 9000))
                        .toArray(Query[]::new));
    }

    @Test
    void anIdThatIsUsedOnceNeedsNoVersionHoweverOftenEachChangeIsRepeated() {
        for (int copy = 0; copy < 3; copy++) {
            assertThat(judged().addPlain(tick, FIRST).refusal()).isNull();
            add(FIRST);
        }
        for (int copy = 0; copy < 3; copy++) {
            assertThat(judged().endPlain(tick, 7).refusal()).isNull();
            assertThat(judged().endPlain(tick, FEED).refusal()).isNull();
            end(7);
            endFeed();
        }
    }

    @Test
    void anEndLeavesTheNextRidersQuery() {
        add(FIRST);
        end(7);
        assertThat(refusesToAdd(SECOND)).isTrue();
        add(SECOND);

        assertThat(refusesToEnd(7)).isTrue();
        assertThat(refusesToEndTheFeed()).isTrue();
    }

    @Test
    void aLateCopyOfAnAdditionThatWasRefusedDoesNotTurnAwayTheNextEnd() {
        add(FIRST);
        end(7);
        add(SECOND);
        AppliedLog at = judged();
        Command end = at.ending(tick, 7);

        assertThat(at.addPlain(tick, SECOND).refusal()).isEqualTo(Kind.NEEDS_VERSION);
        assertThat(at.apply(end).refusal()).isNull();
    }

    @Test
    void anAdditionRevivesNoEndedQuery() {
        add(FIRST);
        endFeed();
        assertThat(refusesToAdd(FIRST)).isTrue();

        add(SECOND);
        end(7);
        assertThat(refusesToAdd(FIRST)).isTrue();
    }

    @Test
    void anEndThatFoundNothingTurnsAwayTheAdditionThatItOvertook() {
        end(7);
        assertThat(refusesToAdd(FIRST)).isTrue();
        assertThat(judged().endPlain(tick, 7).refusal()).isEqualTo(Kind.NOT_FOUND);
    }

    @Test
    void aCopyOfAnEndThatFoundNothingLeavesTheFirstQuery() {
        end(7);
        add(FIRST);
        assertThat(refusesToEnd(7)).isTrue();
    }

    @Test
    void aCopyOfAFeedsEndLeavesLaterQueriesWithFreshIds() {
        add(FIRST);
        endFeed();
        add(Query.of(8, 2, 10));
        assertThat(refusesToEndTheFeed()).isTrue();
    }

    @Test
    void aFeedsEndThatWasBrokenOffMayBeRepeated() {
        add(FIRST, Query.of(8, 2, 10));
        step(now -> new Command.EndFeed(now, FEED, -1, 1, log.state.version(), Command.AT_ONCE, true));
        assertThat(judged().endPlain(tick, FEED).ended()).isEqualTo(1);
    }

    @Test
    void aFeedsEndTurnsAwayAFirstAdditionThatItOvertook() {
        add(Query.of(8, 2, 10));
        endFeed();
        assertThat(refusesToAdd(FIRST)).isTrue();
    }

    @Test
    void soDoesThatOfAFeedThatHadNoQueryUntilItsHourIsOver() {
        step(_ -> Command.NOTHING);
        AppliedLog at = judged();
        at.endPlain(tick, FEED);
        at.pass(tick, tick + 3600);
        assertThat(at.addPlain(-1, FIRST).refusal()).isEqualTo(Kind.NEEDS_VERSION);
        at.pass(tick + 3601, tick + 3602);
        assertThat(at.addPlain(-1, FIRST).refusal()).isNull();
    }

    @Test
    void aCopyThatOutlastsTheMemoryOfItsQueryLeavesTheNext() {
        add(FIRST);
        end(7);
        add(SECOND);
        AppliedLog at = judged();
        at.pass(tick, tick + 8000);

        assertThat(at.lives(7)).hasSize(1);
        assertThat(at.state.rows().stored(7).firstForgotten()).isTrue();
        assertThat(at.endPlain(-1, 7).refusal()).isEqualTo(Kind.NEEDS_VERSION);
    }

    @Test
    void aBusyClusterRemembersAnEndedIdAndOneThatRanOutForAnHour() {
        Query brief = new Query(8, 1, 1, FEED, List.of(), Query.AT_ONCE, tick + 2);
        add(FIRST, brief);
        end(7);
        AppliedLog at = judged();
        beBusy(at);

        at.pass(tick, tick + 3590);
        assertThat(at.lives(7)).isEmpty();
        assertThat(at.addPlain(-1, FIRST).refusal()).isEqualTo(Kind.NEEDS_VERSION);
        assertThat(at.addPlain(-1, brief).refusal()).isEqualTo(Kind.NEEDS_VERSION);

        at.pass(tick + 3591, tick + 3800);
        assertThat(at.addPlain(-1, FIRST, brief).refusal()).isNull();
    }

    @Test
    void aNamedAddedVersionReachesALaterQuery() {
        add(FIRST);
        end(7);
        add(SECOND);
        AppliedLog at = judged();
        var replacement = new Command.AddQueries(
                tick, QueryCodec.encode(List.of(FIRST)), QueryBook.PLAIN, null, true, Command.AT_ONCE);

        CommandReply replaced =
                at.apply(new Command.ReplaceQuery(at.lives(7).getLast().addedVersion(), replacement));
        CommandReply ended = at.apply(
                new Command.EndQuery(tick, 7, replaced.addedVersions()[0], QueryBook.PLAIN, Command.AT_ONCE, true));

        assertThat(ended.lastEnded().query()).isEqualTo(FIRST);
        assertThat(at.at(tick + 1)).isEmpty();
    }

    @Test
    void aRestoredClusterDoubtsAnIdThatMayHaveBeenUsedAfterTheBackup() {
        step(_ -> Command.NOTHING);
        AppliedLog at = judged();
        at.add(tick, SECOND);
        at.addPlain(tick, Query.of(8, 1, 1));

        assertThat(at.endPlain(tick, 7).refusal()).isEqualTo(judge == Judge.BACKUP ? Kind.NEEDS_VERSION : null);
        assertThat(at.endPlain(tick, 8).refusal()).isNull();
    }
}
