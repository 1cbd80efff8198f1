package io.tailwatch.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.model.Schedule;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class CarrierTest {
    private final List<Long> refused = new ArrayList<>();
    private final List<String> sent = new ArrayList<>();
    private final Carrier carrier = new Carrier(10_000, position -> refused.add(position.millis()));

    private void advance(long now) {
        carrier.advance(Schedule.WALL, now, (tick, position) -> sent.add(position.millis() + " in " + tick));
    }

    private boolean takes(long millis, long now) {
        advance(now);
        Position position = new Position(Records.of("{}"), "1", 1, millis, null, 0, 0);
        carrier.see(position, Schedule.WALL, now);
        boolean comesBackLate = Schedule.WALL.tickAt(millis) <= Schedule.WALL.lastClosedAt(now);
        return comesBackLate && carrier.takes(position, now);
    }

    @Test
    @ExpectedToFail(value = "journal/bug-kafka-carried-is-exact.md", withExceptions = AssertionError.class)
    void noPlaceIsSavedAsThatOfAnotherTick() {
        takes(98_000, 100_300);
        advance(101_200);
        assertThat(sent).isSubsetOf("98000 in 98");
    }

    @Test
    void onlyTheNewestIsCarriedAndOnlyJustBeforeTheClose() {
        assertThat(takes(96_000, 100_300)).isTrue();
        assertThat(takes(98_000, 100_400)).isTrue();
        assertThat(takes(97_000, 100_500)).isFalse();
        advance(101_199);
        assertThat(sent).isEmpty();
        advance(101_200);
        assertThat(sent).containsExactly("98000 in 100");
        assertThat(refused).containsExactly(96_000L);
        assertThat(takes(98_000, 101_300)).as("a repeat").isFalse();
    }

    @Test
    void aTimelyPositionKeepsItsTick() {
        assertThat(takes(98_000, 100_300)).isTrue();
        assertThat(takes(100_100, 100_400)).isFalse();
        advance(101_200);
        assertThat(sent).isEmpty();
        assertThat(refused).containsExactly(98_000L);
    }

    @Test
    void nothingPastTheLimitIsCarriedAlsoAfterAPause() {
        assertThat(takes(90_000, 100_300)).isFalse();
        assertThat(takes(98_000, 100_300)).isTrue();
        advance(130_000);
        assertThat(sent).isEmpty();
        assertThat(refused).containsExactly(98_000L);
    }

    @Test
    void aTimeFarAheadHidesNoLaterPosition() {
        assertThat(takes(900_000, 100_300)).isFalse();
        assertThat(takes(98_000, 100_300)).isTrue();
    }
}
