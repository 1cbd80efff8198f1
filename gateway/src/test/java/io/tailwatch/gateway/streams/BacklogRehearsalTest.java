package io.tailwatch.gateway.streams;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class BacklogRehearsalTest {
    /** A task that throws would end the server. */
    @Test
    void eachFormatIsRehearsedOnceHoweverManyAsk() {
        List<Runnable> tasks = new ArrayList<>();
        var rehearsal = new BacklogRehearsal(tasks::add);

        for (long tick = 1_800_000_000; tick < 1_800_000_003; tick++) {
            for (Format format : Format.values()) {
                rehearsal.expect(format, tick);
            }
        }

        assertThat(tasks).hasSize(Format.values().length).allSatisfy(Runnable::run);
    }
}
