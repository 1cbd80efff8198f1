package io.tailwatch.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SlotsTest {
    @Test
    void fewServersRelayInASlotAndAllTakeTurns() {
        int[] servers = IntStream.range(0, 40).map(i -> 3 * i).toArray();
        int[] turns = new int[120];
        for (long slot = 0; slot < 5 * 40; slot++) {
            int[] relays = Slots.relays(servers, slot);
            assertThat(relays).hasSize(3).doesNotHaveDuplicates();
            Arrays.stream(relays).forEach(relay -> turns[relay]++);
        }
        assertThat(Arrays.stream(servers).map(server -> turns[server])).containsOnly(15);
    }

    @Test
    void aRelaySendsOnceWhetherABatchComesEarlyOrOnTime() {
        int[] servers = IntStream.range(0, 40).toArray();
        long start = 100 * Slots.RELAYED_SLOT_MILLIS;
        long end = start + Slots.RELAYED_SLOT_MILLIS;
        for (int relay : Slots.relays(servers, 100)) {
            for (long now = start - 3; now < end; now++) {
                assertThat(now + Slots.millisLeft(servers, relay, now)).isEqualTo(end);
            }
            assertThat(Slots.millisLeft(servers, relay, end)).isLessThan(Slots.RELAYED_SLOT_MILLIS / 3);
        }
    }
}
