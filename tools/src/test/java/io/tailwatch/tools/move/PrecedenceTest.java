package io.tailwatch.tools.move;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.model.Query;
import io.tailwatch.model.StandingQuery;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;

class PrecedenceTest {
    private static final Query RIDE = Query.of(7, 5, 3);
    private static final Query OTHER_RIDE = Query.of(7, 6, 3);
    private static final Query BOOKED = new Query(7, 5, 3, "app", List.of(), 900, 5000);

    private static final MoveRecord SEEN = new MoveRecord(2, "old", "new", Set.of(7L), 200, 200, null);
    private static final Precedence BEFORE_READY = new Precedence(SEEN, 1000);
    private static final Precedence AFTER_READY = new Precedence(SEEN.ready(), 1000);

    private static StandingQuery standing(Query query, long firstTick) {
        // Each is added in its first tick, and the versions count ticks.
        return new StandingQuery(query, firstTick, query.untilTick(), firstTick);
    }

    private static Optional<StandingQuery> ended(Query query, long firstTick, long lastTick) {
        return Optional.of(new StandingQuery(query, firstTick, lastTick));
    }

    @Test
    void aQueryThatWasEndedOnTheNewClusterIsNotCopiedEvenOnceItIsForgotten() {
        for (Precedence either : List.of(BEFORE_READY, AFTER_READY)) {
            assertThat(either.mayHaveBeenEnded(standing(RIDE, 100), ended(RIDE, 110, 300), -1))
                    .isTrue();
            assertThat(either.mayHaveBeenEnded(standing(BOOKED, 900), ended(BOOKED, 900, 300), -1))
                    .isTrue();
        }
        assertThat(AFTER_READY.mayHaveBeenEnded(standing(RIDE, 100), Optional.empty(), 300))
                .isTrue();
        assertThat(AFTER_READY.mayHaveBeenEnded(standing(RIDE, 100), ended(OTHER_RIDE, 310, 320), -1))
                .isTrue();
    }

    @Test
    void oneThatTheNewClusterCannotHaveHadIsCopied() {
        assertThat(BEFORE_READY.mayHaveBeenEnded(standing(RIDE, 100), Optional.empty(), 300))
                .isFalse();
        assertThat(AFTER_READY.mayHaveBeenEnded(standing(RIDE, 400), Optional.empty(), 300))
                .isFalse();
        assertThat(AFTER_READY.mayHaveBeenEnded(standing(RIDE, 400), ended(RIDE, 110, 300), -1))
                .isFalse();
    }

    @Test
    void aLaterQueryOfTheNewClusterAloneIsNotEnded() {
        for (Precedence either : List.of(BEFORE_READY, AFTER_READY)) {
            assertThat(either.isOver(standing(RIDE, 301), ended(RIDE, 100, 300)))
                    .isFalse();
            assertThat(either.isOver(standing(Query.of(8, 5, 3), 100), Optional.empty()))
                    .isFalse();
        }
        assertThat(AFTER_READY.isOver(standing(RIDE, 301), Optional.empty())).isFalse();
        assertThat(AFTER_READY.isOver(standing(RIDE, 301), ended(OTHER_RIDE, 310, 320)))
                .isFalse();
        Precedence seenAgain = new Precedence(SEEN.ready().seeing(Set.of(7L), 350, 350), 1000);
        assertThat(seenAgain.isOver(standing(RIDE, 301), ended(RIDE, 100, 400))).isFalse();
        assertThat(AFTER_READY.isOver(standing(BOOKED, 900), ended(BOOKED, 900, 300)))
                .isFalse();
        assertThat(AFTER_READY.isOver(standing(OTHER_RIDE, 301), Optional.of(standing(BOOKED, 900))))
                .isFalse();
    }

    @Test
    void aCopyWhoseOriginalWasReplacedInTheSameTickIsEnded() {
        assertThat(BEFORE_READY.isOver(standing(RIDE, 201), Optional.of(standing(OTHER_RIDE, 201))))
                .isTrue();
    }

    @Test
    void oneThatTheOldClusterEndedIsEndedEvenOnceItIsForgotten() {
        for (Precedence either : List.of(BEFORE_READY, AFTER_READY)) {
            assertThat(either.isOver(standing(RIDE, 110), ended(RIDE, 100, 300)))
                    .isTrue();
            assertThat(either.isOver(standing(RIDE, 110), Optional.empty())).isTrue();
            assertThat(either.isOver(new StandingQuery(BOOKED, 900, 5000, 110), ended(BOOKED, 900, 300)))
                    .isTrue();
            assertThat(either.isOver(standing(RIDE, 110), Optional.of(standing(OTHER_RIDE, 301))))
                    .isTrue();
        }
    }
}
