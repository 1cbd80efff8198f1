package io.tailwatch.consensus.repair;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.consensus.repair.CatchUpPace.Turn;
import io.tailwatch.model.Schedule;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class CatchUpPaceTest {
    private final CatchUpPace pace = new CatchUpPace();

    /** A log of four minutes gains ten entries a second, and a batch holds two. */
    @ParameterizedTest
    @ValueSource(ints = {CatchUpPace.RETURN_MILLIS, CatchUpPace.COPY_MILLIS})
    void withNoSpareTimeAFollowerCatchesUpEvenlyByItsDeadlineBetweenCloses(int deadline) {
        long lag = 2_400;
        long now = 0;
        for (; lag > CatchUpPace.NEAR_ENTRIES; now += 10) {
            lag += now % 100 == 0 ? 1 : 0;
            boolean isNearAClose = now % 1_000 >= 675;
            while (pace.turn(lag, deadline, isNearAClose, now) == Turn.NOW && lag > CatchUpPace.NEAR_ENTRIES) {
                assertThat(isNearAClose).isFalse();
                lag -= 2;
                pace.noteBatch(5, now);
            }
            if (!isNearAClose && lag > CatchUpPace.NEAR_ENTRIES) {
                assertThat(lag - 2_400 * (deadline - now) / deadline).isBetween(-3L, 3L);
            }
        }
        assertThat(now).isLessThan(deadline);
    }

    @Test
    void oneThatIsAheadRestsAndThenWaitsForSpareTimeButNotForLong() {
        assertThat(pace.turn(1_000, CatchUpPace.COPY_MILLIS, false, 0)).isEqualTo(Turn.NOW);
        pace.noteBatch(40, 40);

        assertThat(pace.turn(500, CatchUpPace.COPY_MILLIS, false, 79)).isEqualTo(Turn.NOT_YET);
        assertThat(pace.turn(500, CatchUpPace.COPY_MILLIS, false, 80)).isEqualTo(Turn.IN_SPARE_TIME);
        assertThat(pace.turn(500, CatchUpPace.COPY_MILLIS, false, 1_040)).isEqualTo(Turn.NOW);
    }

    @Test
    void aLaterAbsenceHasADeadlineOfItsOwn() {
        assertThat(pace.turn(1_000, CatchUpPace.RETURN_MILLIS, false, 0)).isEqualTo(Turn.NOW);
        assertThat(pace.turn(CatchUpPace.NEAR_ENTRIES, CatchUpPace.RETURN_MILLIS, false, 100))
                .isEqualTo(Turn.NOW);

        assertThat(pace.turn(1_000, CatchUpPace.RETURN_MILLIS, false, 100_000)).isEqualTo(Turn.NOW);
        assertThat(pace.turn(900, CatchUpPace.RETURN_MILLIS, false, 100_100)).isEqualTo(Turn.IN_SPARE_TIME);
    }

    @Test
    void spareTimeNeedsAnIdleCoreAndIsSharedByAllCopies() {
        var idle = new AtomicBoolean(true);
        var spare = new SpareTime(Schedule.WALL, () -> 0, idle::get);
        assertThat(spare.isNow(0)).isTrue();

        spare.charge(10 * SpareTime.BYTES_PER_MILLI, 0);
        spare.charge(10 * SpareTime.BYTES_PER_MILLI, 0);
        assertThat(spare.isNow(19)).isFalse();
        assertThat(spare.isNow(20)).isTrue();

        idle.set(false);
        assertThat(spare.isNow(20)).isFalse();
    }

    @ParameterizedTest
    @CsvSource({"-200, false", "-100, true", "0, true", "150, true", "250, false"})
    void aCloseIsNearFromItsLastRoundUntilItsPathsAreServed(long millisAfter, boolean isNear) {
        long millis = Schedule.WALL.closeMillis(1_000) + millisAfter;
        assertThat(new SpareTime(Schedule.WALL, () -> millis, () -> true).isNearAClose())
                .isEqualTo(isNear);
    }
}
