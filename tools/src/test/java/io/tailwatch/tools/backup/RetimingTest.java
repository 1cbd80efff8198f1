package io.tailwatch.tools.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.control.QueryFile.Life;
import io.tailwatch.model.Query;
import io.tailwatch.model.Schedule;
import java.util.List;
import org.junit.jupiter.api.Test;

class RetimingTest {
    private static final long NEVER = Query.FOREVER;

    private static Life life(long from, long until, long first, long last) {
        return new Life(new Query(1, 2, 3, "feed", List.of(), from, until), 9, first, last, last < until);
    }

    private static Retiming to(long tickMillis, long nowSeconds) {
        return Retiming.between(Schedule.WALL, 1000, new Schedule(false, tickMillis, 0), nowSeconds * 1000);
    }

    @Test
    void theSameClockChangesNothing() {
        List<Life> lives = List.of(life(-1, NEVER, 900, 899), life(-1, 950, 900, 950), life(2000, NEVER, 2000, NEVER));

        assertThat(to(1000, 1010).of(lives)).isEqualTo(lives);
        assertThat(Retiming.between(Schedule.WALL, 1000, Schedule.MANUAL, 0).of(lives))
                .isEqualTo(lives);
    }

    @Test
    void anotherTickLengthKeepsTheTimes() {
        assertThat(to(250, 1010).of(List.of(life(1100, 1200, 1100, 1200))))
                .containsExactly(life(4400, 4803, 4400, 4803));
        assertThat(to(250, 1010).of(List.of(life(-1, NEVER - 1, 900, NEVER - 1))))
                .containsExactly(life(-1, NEVER - 1, 3600, NEVER - 1));
    }

    @Test
    void longerTicksGiveNoTickToTwoRiders() {
        List<Life> lives = List.of(life(-1, NEVER, 900, 904), life(-1, NEVER, 905, 904), life(-1, NEVER, 905, NEVER));

        assertThat(to(10_000, 1010).of(lives))
                .containsExactly(life(-1, NEVER, 90, 90), life(-1, NEVER, 90, 89), life(-1, NEVER, 91, NEVER));
    }

    @Test
    void aQueryFromTheManualClockKeepsTheTicksThatItHasLeft() {
        assertThat(Retiming.between(Schedule.MANUAL, 9, Schedule.WALL, 5_000_000)
                        .of(List.of(life(-1, 19, 4, 19))))
                .containsExactly(life(-1, 5009, 4994, 5009));
    }

    @Test
    void noRiderWaitsForAClockThatWasAhead() {
        assertThat(to(1000, 500).of(List.of(life(-1, NEVER, 1001, NEVER))))
                .containsExactly(life(-1, NEVER, 500, NEVER));
        assertThat(to(1000, 500).of(List.of(life(-1, NEVER, 400, 990)))).containsExactly(life(-1, NEVER, 400, 500));
    }
}
