package io.tailwatch.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.OptionalLong;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class PeerHealthTest {
    private static final long MILLI = 1_000_000;
    private static final long OWN_RUN = 1;

    private final PeerHealth peer = new PeerHealth(beat(0, Beat.Echo.NONE), 0);

    @Test
    void boundsHoldWhateverTheDelaysAndAfterASuspend() {
        var random = new SplittableRandom(1);
        long now = 0;
        for (long ahead : new long[] {7000 * MILLI, 90_000 * MILLI}) {
            for (int round = 0; round < 200; round++) {
                long arrived = now + random.nextLong(1, 100 * MILLI);
                long answered = arrived + random.nextLong(50 * MILLI);
                var echo = new Beat.Echo(OWN_RUN, now, arrived + ahead);
                now = answered + random.nextLong(1, 100 * MILLI);
                peer.hear(beat(answered + ahead, echo), OWN_RUN, now, now);
                assertThat(ahead)
                        .isBetween(peer.wallOffset().low(), peer.wallOffset().high());
            }
        }
    }

    @Test
    void anEchoOfAnEarlierRunIsNoRoundTrip() {
        peer.hear(beat(5, new Beat.Echo(OWN_RUN + 1, 1, 2)), OWN_RUN, 6, 6);
        assertThat(peer.roundTripStart()).isEmpty();
        assertThat(peer.isUp(6)).isFalse();
    }

    private static Beat beat(long sent, Beat.Echo echo) {
        return new Beat(9, 0, sent, 0, OptionalLong.empty(), true, true, echo, new byte[0]);
    }
}
