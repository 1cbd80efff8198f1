package io.tailwatch.consensus.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.time.Instant;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** With a founding time in the configuration, and a folder from which it would otherwise found by itself. */
class FounderTest {
    private static final Instant TIME = Instant.parse("2027-01-15T08:00:00Z");

    @TempDir
    Path folder;

    private Instant now = TIME.minusSeconds(60);

    private Founder startNow() {
        return new Founder(new FoundingRecord(folder, "c"), folder, Optional.of(TIME), now, () -> now);
    }

    @Test
    void nothingFoundsBeforeItsTimeAndThoseRunningThenNeedNoOtherOrder() {
        Founder founder = startNow();
        now = TIME.minusMillis(1);
        assertThat(founder.takeOrder(now)).isFalse();
        assertThat(founder.objection().orElseThrow()).contains(TIME.toString());

        now = TIME;
        assertThat(founder.objection()).isEmpty();
    }

    @Test
    void aLaterProcessTakesOnlyALaterOrder() {
        now = TIME.plusMillis(1);
        Founder founder = startNow();
        assertThat(founder.objection().orElseThrow()).contains("at a terminal");
        assertThatThrownBy(() -> founder.takeOrder(TIME)).hasMessageContaining("have lost their disks");

        assertThat(founder.takeOrder(now)).isTrue();
        assertThat(founder.objection()).isEmpty();
    }
}
