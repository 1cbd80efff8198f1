package io.tailwatch.gateway.http.positions;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Objects;
import org.junit.jupiter.api.Test;

class BacklogsTest {
    private static final int LARGE = Backlogs.MOST_BYTES_IN_FLIGHT;

    private final Backlogs backlogs = new Backlogs();

    @Test
    void aLongBacklogIsTakenALittleAtOnceButAtAnyRate() {
        for (int i = 0; i < Floods.MOST_DEBT_BYTES / LARGE; i++) {
            assertThat(backlogs.admit("replay", LARGE, 0)).isNull();
        }
        for (int i = 0; i < 100; i++) {
            Backlogs.Backlog turn = Objects.requireNonNull(backlogs.admit("replay", LARGE, 0));
            assertThatThrownBy(() -> backlogs.admit("replay", 1, 0)).hasMessageContaining("not open");
            turn.answered(LARGE);
        }
        assertThat(backlogs.admit("another", LARGE, 0)).isNull();
    }

    @Test
    void theStragglersOfASenderThatIsMostlyOnTimeNeverWait() {
        for (int i = 0; i < 100; i++) {
            assertThat(backlogs.admit("fleet", LARGE, 0)).isNull();
            backlogs.pay("fleet", LARGE);
        }
    }
}
