package io.tailwatch.transport.detector;

import static io.tailwatch.transport.detector.DetectorTimes.MILLI;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ZoneDistancesTest {
    private static SteppedDetectors atThreeSites(int servers, long roundTripMillis) {
        var detectors = new SteppedDetectors(
                servers, 1, id -> "site-" + id % 3, (from, to) -> from % 3 == to % 3 ? 0 : roundTripMillis / 2);
        detectors.time.advance(Duration.ofSeconds(10));
        return detectors;
    }

    @Test
    void aServerThatIsNoNeighbourHasItsZonesDistance() {
        FailureDetector first = atThreeSites(12, 70).all.getFirst();

        for (int server = 0; server < 12; server++) {
            long least = server % 3 == 0 ? 0 : 70;
            assertThat(first.distanceMillis(server)).isBetween(least, least + 3);
        }
    }

    @Test
    void losingItsNearNeighboursDelaysNoServersLink() {
        SteppedDetectors detectors = atThreeSites(6, 70);

        detectors.ended.add(3);
        detectors.time.advance(Duration.ofSeconds(5));

        assertThat(IntStream.of(0, 1, 2, 4, 5))
                .allMatch(id -> detectors.all.get(id).linkDelayMillis() < 10);
    }

    @Test
    void aLinkThatBecomesSlowIsDelayedAndNoFurtherAway() {
        SteppedDetectors detectors = atThreeSites(3, 70);

        detectors.oneWayMillis = (from, to) -> from == 0 || to == 0 ? 110 : 35;
        detectors.time.advance(Duration.ofMinutes(3));

        assertThat(detectors.all.getFirst().linkDelayMillis()).isBetween(145L, 160L);
        assertThat(detectors.all.getFirst().distanceMillis(1)).isBetween(70L, 73L);
        assertThat(detectors.all.getLast().linkDelayMillis()).isLessThan(10);
    }

    @Test
    void aDistantPeerIsQuietOnlyOnceALostPacketCouldHaveBeenRepeated() {
        SteppedDetectors near = atThreeSites(6, 0);
        SteppedDetectors distant = atThreeSites(6, 100);

        assertThat(millisUntilQuiet(distant) - 50).isGreaterThan(millisUntilQuiet(near) + 50);
    }

    private static long millisUntilQuiet(SteppedDetectors detectors) {
        detectors.pause(1, 1000);
        return detectors.millisUntil(() -> detectors.all.getFirst().isQuiet(1));
    }

    @Test
    void noDistanceExcusesARoundTripOf240() {
        assertThat(atThreeSites(3, 240).all.getFirst().linkDelayMillis()).isGreaterThanOrEqualTo(90);
    }

    @Test
    void aRoundTripThatASuspendHasShortenedIsNoDistance() {
        var distances = new ZoneDistances();

        for (int beat = 0; beat < 500; beat++) {
            distances.add("west", (beat == 30 || beat == 200 ? 2 : 70) * MILLI);
        }

        assertThat(distances.nanosTo("west")).isEqualTo(70 * MILLI);
    }

    @Test
    void neitherASuspendNorAFewSlowRoundTripsAreADistance() {
        var distances = new ZoneDistances();

        IntStream.range(0, 5).forEach(_ -> distances.add("west", 90 * MILLI));
        assertThat(distances.nanosTo("west")).isZero();

        distances.add("west", -400 * MILLI);
        IntStream.range(0, 50).forEach(_ -> distances.add("west", 30 * MILLI));
        assertThat(distances.nanosTo("west")).isEqualTo(30 * MILLI);
    }
}
