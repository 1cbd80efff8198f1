package io.tailwatch.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BeatPaceTest {
    private final BeatPace pace = new BeatPace();

    @Test
    void beatsAreThinnedOutUnlessEitherSideAsks() {
        assertThat(beatsInTwelveTurns()).isEqualTo(4);
        pace.heard(true);
        assertThat(pace.takeBeat(false, 0)).as("the answer, out of turn").isTrue();
        pace.heard(true);
        assertThat(pace.takeBeat(false, 0)).isFalse();
        assertThat(beatsInTwelveTurns()).isEqualTo(12);
        pace.heard(false);
        assertThat(beatsInTwelveTurns()).isEqualTo(4);
        pace.ask(true, 0);
        assertThat(pace.takeBeat(false, 0)).as("the question, out of turn").isTrue();
        assertThat(beatsInTwelveTurns()).isEqualTo(12);
    }

    @Test
    void newsTakesTheNextTurn() {
        assertThat(pace.takeBeat(true, 0)).isTrue();
        assertThat(pace.takeBeat(false, 1)).isFalse();
        assertThat(pace.takeBeat(true, 1)).isTrue();
        assertThat(pace.takeBeat(true, 1)).isFalse();
    }

    @Test
    void silenceCountsOnlyAfterAQuestion() {
        long second = Duration.ofSeconds(1).toNanos();
        assertThat(pace.hadTimeToAnswer(second)).isFalse();
        pace.ask(true, second);
        assertThat(pace.hadTimeToAnswer(second + 1)).isFalse();
        pace.ask(true, 2 * second);
        assertThat(pace.hadTimeToAnswer(2 * second)).isTrue();
    }

    private long beatsInTwelveTurns() {
        return IntStream.range(0, 48)
                .filter(step -> pace.takeBeat(step % 4 == 0, 0))
                .count();
    }
}
