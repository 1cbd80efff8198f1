package io.tailwatch.consensus.repair;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.consensus.repair.CatchUpPace.Turn;
import io.tailwatch.model.Schedule;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CatchUpPaceTest {
    private final CatchUpPace pace = new CatchUpPace();

    /** A log of four minutes gains ten entries a second, and a batch holds two. */
    @ParameterizedTest
    @ValueSource(ints = {CatchUpPace.RETURN_MILLIS, CatchUpPace.COPY_MILLIS})
    void withNoSpareTimeAFollowerCatchesUpEvenlyByItsDeadline(int deadline) {
        long lag = 2_400;
        long now = 0;
        for (; lag > CatchUpPace.NEAR_ENTRIES; now += 10) {
            lag += now % 100 == 0 ? 1 : 0;
            if (pace.turn(lag, deadline, now) == Turn.NOW) {
                lag -= 2;
                pace.noteBatch(5, now);
            }
            assertThat(lag - 2_400 * (deadline - now) / deadline).isBetween(-3L, 3L);
        }
        assertThat(now).isLessThan(deadline);
    }

    @Test
    void oneThatIsAheadRestsAndThenWaitsForSpareTimeButNotForLong() {
        assertThat(pace.turn(1_000, CatchUpPace.COPY_MILLIS, 0)).isEqualTo(Turn.NOW);
        pace.noteBatch(40, 40);

        assertThat(pace.turn(500, CatchUpPace.COPY_MILLIS, 79)).isEqualTo(Turn.NOT_YET);
        assertThat(pace.turn(500, CatchUpPace.COPY_MILLIS, 80)).isEqualTo(Turn.IN_SPARE_TIME);
        assertThat(pace.turn(500, CatchUpPace.COPY_MILLIS, 1_040)).isEqualTo(Turn.NOW);
    }

    @Test
    void aLaterAbsenceHasADeadlineOfItsOwn() {
        assertThat(pace.turn(1_000, CatchUpPace.RETURN_MILLIS, 0)).isEqualTo(Turn.NOW);
        assertThat(pace.turn(CatchUpPace.NEAR_ENTRIES, CatchUpPace.RETURN_MILLIS, 100))
                .isEqualTo(Turn.NOW);

        assertThat(pace.turn(1_000, CatchUpPace.RETURN_MILLIS, 100_000)).isEqualTo(Turn.NOW);
        assertThat(pace.turn(900, CatchUpPace.RETURN_MILLIS, 100_100)).isEqualTo(Turn.IN_SPARE_TIME);
    }

    @Test
    void spareTimeNeedsAnIdleCoreAndADistantCloseAndIsSharedByAllCopies() {
        long close = Schedule.WALL.closeMillis(1_000);
        var millis = new AtomicLong(close + 500);
        var idle = new AtomicBoolean(true);
        var spare = new SpareTime(Schedule.WALL, millis::get, idle::get);
        assertThat(spare.isNow(0)).isTrue();

        spare.charge(10 * SpareTime.BYTES_PER_MILLI, 0);
        spare.charge(10 * SpareTime.BYTES_PER_MILLI, 0);
        assertThat(spare.isNow(19)).isFalse();
        assertThat(spare.isNow(20)).isTrue();

        for (long near : new long[] {-100, 0, 150}) {
            millis.set(close + near);
            assertThat(spare.isNow(20)).isFalse();
        }
        millis.set(close + 500);
        idle.set(false);
        assertThat(spare.isNow(20)).isFalse();
    }
}
