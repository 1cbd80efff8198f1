package io.tailwatch.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.control.QueryBook.ChangeException.Kind;
import io.tailwatch.model.Query;
import io.tailwatch.model.Schedule;
import io.tailwatch.model.StandingQuery;
import java.util.List;
import org.junit.jupiter.api.Test;

class QueryIdentityTest {
    private static final Query FIRST = Query.of(7, 5, 10);
    private static final Query SECOND = Query.of(7, 6, 10);

    private final AppliedLog log = new AppliedLog(Schedule.WALL);

    private CommandReply end(long nowTick, Long addedVersion, long afterTick) {
        return log.apply(new Command.EndQuery(nowTick, 7, addedVersion, log.state.version(), afterTick, false));
    }

    private CommandReply add(long nowTick, Query query, Long afterTick) {
        return log.apply(new Command.AddQueries(
                nowTick, QueryCodec.encode(List.of(query)), log.state.version(), log.limit, true, afterTick));
    }

    @Test
    void aRepeatKeepsItsVersionAndTheSameBodyAddedAgainGetsAnother() {
        assertThat(log.add(100, FIRST).addedVersions()).containsExactly(1);
        assertThat(log.add(100, FIRST).addedVersions()).containsExactly(1);
        log.end(100, 7);
        assertThat(log.add(100, FIRST).addedVersions()).containsExactly(4);
        assertThat(log.restored().lives(7)).map(StandingQuery::addedVersion).containsExactly(1L, 4L);
    }

    @Test
    void anEndThatNamesAVersionLeavesTheNextQueryOfItsId() {
        log.add(100, FIRST);
        end(102, 1L, Command.AT_ONCE);
        log.add(103, SECOND);

        assertThat(end(105, 1L, Command.AT_ONCE).lastEnded()).isEqualTo(new StandingQuery(FIRST, 101, 102, 1));
        assertThat(end(105, 2L, Command.AT_ONCE).refusal()).isEqualTo(Kind.NOT_FOUND);
        assertThat(log.at(200)).containsExactly(SECOND);
    }

    @Test
    void anEarlierReleasesEntryGivesTheVersionThatItsCheckpointDoes() {
        assertThat(add(100, FIRST, null).addedVersions()).containsExactly(StandingQuery.NO_VERSION);
    }

    @Test
    void twoQueriesThatAnEarlierReleaseGaveOneIdHaveTwoVersions() {
        add(100, FIRST, null);
        log.end(102, 7);
        add(103, SECOND, null);

        List<StandingQuery> listed =
                log.restored().state.queries().begunOrEndedSince(0, -1, 10).queries();
        StandingQuery first = listed.getFirst();
        assertThat(first.query()).isEqualTo(FIRST);
        assertThat(end(105, first.addedVersion(), Command.AT_ONCE).lastEnded()).isEqualTo(first);
        assertThat(log.at(200)).containsExactly(SECOND);
        assertThat(end(106, StandingQuery.NO_VERSION, Command.AT_ONCE).lastEnded())
                .isEqualTo(new StandingQuery(SECOND, 104, 106));
    }

    @Test
    void aFeedsEndNeverSucceedsAndLeavesAQueryThatWasOnlyRepeated() {
        log.add(100, FIRST);
        Command end = log.endingFeed(105, Query.DEFAULT_FEED);
        log.add(105, FIRST);

        assertThat(log.apply(end).refusal()).isEqualTo(Kind.OVERTAKEN);
        assertThat(log.apply(log.endingFeed(105, Query.DEFAULT_FEED)).ended()).isEqualTo(1);
        assertThat(log.at(106)).isEmpty();
    }

    @Test
    void anEarlierReleasesEndOfAFeedStillLeavesIt() {
        add(100, FIRST, null);
        add(105, FIRST, null);
        assertThat(log.apply(new Command.EndFeed(105, Query.DEFAULT_FEED, -1, 100, 1, null, false))
                        .refusal())
                .isNull();
        assertThat(log.at(106)).containsExactly(FIRST);
    }

    @Test
    void changesThatNameATickGiveTheSameTicksOnEitherSideOfItsStart() {
        for (long late = 0; late <= 1; late++) {
            long base = 100 * (late + 1);
            assertThat(add(base + late, FIRST, base + 1).ticks()).startsWith(base + 2);
            assertThat(end(base + 5 + late, null, base + 6).lastEnded().lastTick())
                    .isEqualTo(base + 6);
        }
    }

    @Test
    void anEndThatIsPutOffKeepsItsLastTickFromTheNextQueryAndFromTheFeedsEnd() {
        log.add(100, FIRST);
        assertThat(end(105, null, Long.MAX_VALUE).lastEnded().lastTick()).isEqualTo(107);
        assertThat(log.state.queries().standing(-1, 10).queries()).isEmpty();
        assertThat(log.add(105, SECOND).ticks()).startsWith(108);
        assertThat(log.state.queries().standingIn(Query.DEFAULT_FEED, 10))
                .map(StandingQuery::query)
                .containsExactly(SECOND);

        CommandReply feed =
                log.apply(new Command.EndFeed(105, Query.DEFAULT_FEED, -1, 1, log.state.version(), -1L, false));
        assertThat(feed.ended()).isEqualTo(1);
        assertThat(feed.feedPart().lastTick()).isEqualTo(107);
        assertThat(log.restored().at(107)).containsExactly(FIRST);
        assertThat(log.restored().at(108)).isEmpty();
    }
}
