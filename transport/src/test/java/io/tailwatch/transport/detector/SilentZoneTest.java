package io.tailwatch.transport.detector;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.transport.Liveness.Verdict;
import io.tailwatch.transport.Zones;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.CsvSource;

/** Three zones, whose servers' ids alternate or follow each other. All times are simulated. */
@ParameterizedClass
@CsvSource({"5, true", "9, true", "9, false", "40, true", "40, false"})
class SilentZoneTest {
    private final SteppedDetectors cluster;
    private final List<Integer> zone;
    private final List<Integer> rest;

    SilentZoneTest(int servers, boolean alternating) {
        cluster = new SteppedDetectors(servers, servers, id -> "z" + (alternating ? id % 3 : 3 * id / servers));
        Zones zones = Zones.of(cluster.all.getFirst().members());
        zone = IntStream.range(0, servers)
                .filter(id -> zones.same(id, 0))
                .boxed()
                .toList();
        rest = IntStream.range(0, servers)
                .filter(id -> !zones.same(id, 0))
                .boxed()
                .toList();
    }

    @Test
    void aZoneThatIsCutOffIsLostWithinTheTickAndReturnsWithoutHarm() {
        // Neither a strained server nor a recent stall delays it.
        cluster.all.get(zone.getLast()).saturated();
        cluster.pause(rest.getFirst(), 360);
        cluster.time.advance(Duration.ofSeconds(2));
        cluster.suspected.clear();
        cluster.lost.clear();

        cluster.cut = (from, to) -> zone.contains(from) != zone.contains(to);
        assertThat(cluster.millisUntil(this::restHaveLostTheZone)).isLessThanOrEqualTo(600);
        for (int step = 0; step < 200; step++) {
            cluster.time.advance(Duration.ofMillis(25));
            assertThat(restHaveLostTheZone()).isTrue();
            assertThat(rest).allMatch(id -> rest.stream().allMatch(cluster.all.get(id)::isUp));
        }

        cluster.cut = (_, _) -> false;
        assertThat(cluster.millisUntil(() -> {
                    assertThat(rest).allMatch(id -> rest.stream().allMatch(cluster.all.get(id)::isUp));
                    return cluster.allUp();
                }))
                .isLessThan(1_000);
    }

    @Test
    void serversOfSeveralZonesThatStallTogetherAreWaitedFor() {
        cluster.pause(zone.getFirst(), 1_000);
        cluster.pause(rest.getFirst(), 1_000);
        cluster.time.advance(Duration.ofSeconds(5));
        assertThat(cluster.lost).isEmpty();
    }

    private boolean restHaveLostTheZone() {
        return rest.stream()
                .allMatch(
                        id -> zone.stream().allMatch(lost -> cluster.all.get(id).verdict(lost) == Verdict.LOST));
    }
}
