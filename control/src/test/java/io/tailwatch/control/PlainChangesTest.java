package io.tailwatch.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.control.QueryBook.ChangeException;
import io.tailwatch.model.Query;
import io.tailwatch.model.Schedule;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class PlainChangesTest {
    private static final Query FIRST = Query.of(7, 1, 10);
    private static final Query SECOND = Query.of(7, 2, 10);
    private static final String FEED = Query.DEFAULT_FEED;

    private final AppliedLog log = new AppliedLog(Schedule.WALL);

    private boolean refuses(Consumer<PlainChanges> check) {
        try {
            check.accept(new PlainChanges(log.restored().state));
            return false;
        } catch (ChangeException refused) {
            assertThat(refused.kind()).isEqualTo(ChangeException.Kind.NEEDS_VERSION);
            return true;
        }
    }

    private void passAnHour() {
        for (long tick = 200; tick < 4000; tick++) {
            log.apply(new Command.Fix(tick));
        }
    }

    @Test
    void anIdThatIsUsedOnceNeedsNoVersionHoweverOftenEachChangeIsRepeated() {
        for (int copy = 0; copy < 3; copy++) {
            assertThat(refuses(plain -> plain.checkAddition(FIRST))).isFalse();
            log.add(100, FIRST);
        }
        for (int copy = 0; copy < 3; copy++) {
            assertThat(refuses(plain -> plain.checkEnd(7))).isFalse();
            assertThat(refuses(plain -> plain.checkEnd(FEED))).isFalse();
            log.end(105, 7);
            log.apply(log.endingFeed(105, FEED));
        }
    }

    @Test
    void anEndLeavesTheNextRidersQuery() {
        log.add(100, FIRST);
        log.end(105, 7);
        assertThat(refuses(plain -> plain.checkAddition(SECOND))).isFalse();
        log.add(105, SECOND);

        assertThat(refuses(plain -> plain.checkAddition(SECOND))).isFalse();
        assertThat(refuses(plain -> plain.checkEnd(7))).isTrue();
        assertThat(refuses(plain -> plain.checkEnd(FEED))).isTrue();
    }

    @Test
    void anAdditionRevivesNoEndedQuery() {
        log.add(100, FIRST);
        log.apply(log.endingFeed(105, FEED));
        assertThat(refuses(plain -> plain.checkAddition(FIRST))).isTrue();

        log.add(106, SECOND);
        log.end(107, 7);
        assertThat(refuses(plain -> plain.checkAddition(FIRST))).isTrue();
    }

    @Test
    void anEndThatFoundNothingTurnsAwayTheAdditionThatItOvertook() {
        log.end(100, 7);
        assertThat(refuses(plain -> plain.checkAddition(FIRST))).isTrue();
        assertThat(refuses(plain -> plain.checkEnd(7))).isFalse();
    }

    @Test
    void aCopyOfAnEndThatFoundNothingLeavesTheFirstQuery() {
        log.end(100, 7);
        log.add(101, FIRST);
        assertThat(refuses(plain -> plain.checkEnd(7))).isTrue();
    }

    @Test
    void aCopyOfAFeedsEndLeavesLaterQueriesWithFreshIds() {
        log.add(100, FIRST);
        log.apply(log.endingFeed(105, FEED));
        log.add(105, Query.of(8, 2, 10));
        assertThat(refuses(plain -> plain.checkEnd(FEED))).isTrue();
    }

    @Test
    void aFeedsEndThatWasBrokenOffMayBeRepeated() {
        log.add(100, FIRST, Query.of(8, 2, 10));
        log.apply(new Command.EndFeed(105, FEED, -1, 1, log.state.version(), Command.AT_ONCE, true));
        assertThat(refuses(plain -> plain.checkEnd(FEED))).isFalse();
    }

    @Test
    @ExpectedToFail(
            value = "the cluster has forgotten that the id was used before",
            withExceptions = AssertionError.class)
    void aCopyThatOutlastsTheMemoryOfItsQueryLeavesTheNext() {
        log.add(100, FIRST);
        log.end(105, 7);
        log.add(105, SECOND);
        passAnHour();
        assertThat(refuses(plain -> plain.checkEnd(7))).isTrue();
    }

    @Test
    @ExpectedToFail(value = "it looks like the next query of that feed", withExceptions = AssertionError.class)
    void aFeedsEndTurnsAwayAFirstAdditionThatItOvertook() {
        log.apply(log.endingFeed(100, FEED));
        assertThat(refuses(plain -> plain.checkAddition(FIRST))).isTrue();
    }
}
