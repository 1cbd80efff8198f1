package io.tailwatch.server.runs;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.model.Schedule;
import org.junit.jupiter.api.Test;

class PaceTest {
    private static final Schedule WALL = Schedule.WALL;

    private long nowMillis;
    private final Pace pace = new Pace.Wall(WALL, () -> nowMillis);

    private void finish(long tick, long positions, long millisAfterClose) {
        nowMillis = WALL.closeMillis(tick) + millisAfterClose;
        pace.finished(tick, positions);
    }

    private void assertAbandonedAfterDeadlineOf(long tick, long laterTick) {
        nowMillis = WALL.deadlineMillis(laterTick);
        assertThat(pace.abandons(tick)).isFalse();
        nowMillis++;
        assertThat(pace.abandons(tick)).isTrue();
    }

    @Test
    void aRunThatWasOnTimeFinishesThreeLateTicks() {
        finish(100, 5000, 30);
        assertAbandonedAfterDeadlineOf(101, 103);
        assertAbandonedAfterDeadlineOf(103, 105);
        assertAbandonedAfterDeadlineOf(104, 104);
    }

    @Test
    void neitherAnEmptyTickNorALateOneShowsThatItKeepsUp() {
        finish(100, 0, 30);
        assertAbandonedAfterDeadlineOf(101, 101);
        finish(101, 5000, 1200);
        assertAbandonedAfterDeadlineOf(102, 102);
    }
}
