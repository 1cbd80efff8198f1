package io.tailwatch.transport.detector;

import static io.tailwatch.transport.detector.DetectorTimes.MILLI;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.OptionalLong;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class PeerClockTest {
    @Test
    void boundsHoldWhateverTheDelaysAndAfterASuspend() {
        var clock = new PeerClock(0);
        var random = new SplittableRandom(1);
        long now = 0;
        for (long ahead : new long[] {7000 * MILLI, 90_000 * MILLI}) {
            for (int round = 0; round < 200; round++) {
                long arrived = now + random.nextLong(1, 100 * MILLI);
                long answered = arrived + random.nextLong(50 * MILLI);
                var echo = new Beat.Echo(1, now, arrived + ahead, 0);
                now = answered + random.nextLong(1, 100 * MILLI);
                clock.roundTrip(answered + ahead, echo, now);
                assertThat(ahead).isBetween(clock.bounds().low(), clock.bounds().high());
            }
        }
    }

    @Test
    void anEchoOfAnEarlierRunIsNoRoundTrip() {
        var peer = new PeerWatch(1, 0);
        byte[] none = {};
        peer.hear(
                new Beat(
                        9,
                        0,
                        none,
                        5,
                        0,
                        OptionalLong.empty(),
                        false,
                        true,
                        false,
                        new Beat.Echo(2, 1, 2, 0),
                        none,
                        0,
                        0,
                        none),
                1,
                6,
                6);

        assertThat(6 - peer.inTouchAt(6)).isEqualTo(DetectorTimes.LEASE);
        assertThat(peer.isSilent(6)).isTrue();
    }

    @Test
    void newsAfterAGapIsNotConfirmed() {
        var peer = new PeerWatch(1, 0);
        peer.hear(news(9, 0, 5), 1, 6, 6);
        peer.hear(news(8, 0, 2), 1, 7, 7);
        peer.hear(news(9, 5, 6), 1, 8, 8);
        assertThat(peer.echo().newsCount())
                .as("after a late beat of its last run")
                .isZero();

        peer.hear(news(9, 0, 6), 1, 9, 9);
        assertThat(peer.echo().newsCount()).isEqualTo(6);
    }

    private static Beat news(long run, long after, long count) {
        byte[] none = {};
        return new Beat(
                run,
                0,
                none,
                5,
                0,
                OptionalLong.empty(),
                false,
                true,
                false,
                new Beat.Echo(1, 1, 2, 0),
                none,
                after,
                count,
                none);
    }
}
