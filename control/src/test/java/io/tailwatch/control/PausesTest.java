package io.tailwatch.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.testkit.SimulatedTime;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PausesTest {
    private final SimulatedTime time = new SimulatedTime(1, Instant.EPOCH);
    private long pausedNanos;
    private long version = 1;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theVersionFromBeforeAPauseHoldsUntilTheSocketsAreDrained(boolean suspended) {
        Pauses pauses = new Pauses(
                time.newLoop("test"),
                () -> time.nanos() + (suspended ? 0 : pausedNanos),
                () -> time.wall().instant().plusNanos(pausedNanos),
                () -> version);
        version = 2;
        time.advance(Duration.ofSeconds(1));
        assertThat(pauses.versionBefore()).isEmpty();

        pausedNanos += Duration.ofMillis(300).toNanos();
        version = 9;
        assertThat(pauses.versionBefore()).as("before any timer has run").hasValue(2);
        time.advance(Duration.ofMillis(150));
        assertThat(pauses.versionBefore()).hasValue(2);
        time.advance(Duration.ofMillis(150));
        assertThat(pauses.versionBefore()).isEmpty();
    }
}
