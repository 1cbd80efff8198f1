package io.tailwatch.transport.detector;

import static io.tailwatch.transport.detector.DetectorTimes.MILLI;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.function.BiPredicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Half of the wall clocks differ from the other half by no more than is allowed. */
class EvenSkewTest {
    @ParameterizedTest
    @CsvSource({"4, 190", "4, 210", "4, 230", "4, -230", "4, 249", "6, 230", "8, 230"})
    void aServerThatMissedOneClockForAMomentServesOn(int servers, int skewMillis) {
        var cluster = afterACut(servers, skewMillis, (from, to) -> Math.abs(from - to) == servers - 1);

        assertThat(cluster.all).allSatisfy(server -> {
            assertThat(server.hasMajority()).isTrue();
            assertThat(server.nowMillis() - cluster.time.wall().millis())
                    .isBetween(Math.min(0, skewMillis) - 5L, Math.max(0, skewMillis) + 5L);
        });
    }

    @Test
    void sixServersOutliveAZone() {
        var cluster = afterACut(6, 220, (from, to) -> Math.abs(from - to) == 3 && from % 3 != 2);

        cluster.ended.addAll(List.of(2, 5));
        cluster.time.advance(Duration.ofSeconds(30));

        assertThat(List.of(0, 1, 3, 4))
                .allMatch(server -> cluster.all.get(server).hasMajority());
    }

    private static SteppedDetectors afterACut(int servers, int skewMillis, BiPredicate<Integer, Integer> cut) {
        var cluster = new SteppedDetectors(servers, 1);
        for (int server = servers / 2; server < servers; server++) {
            cluster.wallErrors[server] = skewMillis * MILLI;
            cluster.time.advance(Duration.ofSeconds(2));
        }
        cluster.cut = cut;
        cluster.time.advance(Duration.ofSeconds(2));
        cluster.cut = (_, _) -> false;
        cluster.time.advance(Duration.ofSeconds(30));
        return cluster;
    }
}
