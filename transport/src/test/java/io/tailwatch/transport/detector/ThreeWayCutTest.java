package io.tailwatch.transport.detector;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.transport.Liveness;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ThreeWayCutTest {
    @Test
    void oneOfThreeServersThatAreCutFromEachOtherKeepsServing() {
        var cluster = new SteppedDetectors(5, 5);
        cluster.cut = (from, to) -> from < 3 && to < 3;
        cluster.time.advance(Duration.ofSeconds(10));
        List<Long> serving = new ArrayList<>();
        for (int look = 0; look < 200; look++) {
            cluster.time.advance(Duration.ofMillis(25));
            serving.add(cluster.all.stream().filter(Liveness::hasMajority).count());
        }
        assertThat(serving).containsOnly(3L);
    }

    /** A chain, a ring, three pairs, and two cuts whose ends each count themselves the larger. */
    @ParameterizedTest
    @CsvSource({
        "5, 01 04 42 23",
        "5, 02 21 13 34 40",
        "9, 02 03 04 05 12 13 14 15 24 25 34 35",
        "7, 01 02 12 03 23 34 46"
    })
    void underOverlappingCutsThoseThatServeReachEachOtherAndStayTheSame(int servers, String links) {
        var cluster = new SteppedDetectors(servers, 1);
        cluster.cut = (from, to) -> links.contains(from + "" + to) || links.contains(to + "" + from);
        cluster.time.advance(Duration.ofSeconds(15));
        List<Integer> serving = serving(cluster);
        assertThat(serving)
                .hasSizeGreaterThan(1)
                .allMatch(one -> serving.stream().noneMatch(other -> cluster.cut.test(one, other)));
        for (int look = 0; look < 100; look++) {
            cluster.time.advance(Duration.ofMillis(100));
            assertThat(serving(cluster)).isEqualTo(serving);
        }
        cluster.cut = (_, _) -> false;
        assertThat(cluster.millisUntil(cluster::allUp)).isLessThan(1_000);
    }

    @Test
    void aCutThatTurnsConnectionsAwayIsBridgedButADeadServerIsNot() {
        var cluster = new SteppedDetectors(5, 5);
        cluster.rejects = true;
        cluster.cut = (from, to) -> from < 4 && to < 4 && from / 2 != to / 2;
        cluster.time.advance(Duration.ofSeconds(10));
        assertThat(serving(cluster)).containsExactly(0, 1, 4);
        assertThat(cluster.all.get(0).standsAside(2)).isTrue();
        assertThat(cluster.all.get(0).bridgeTo(2)).hasValue(4);
        assertThat(cluster.all.get(2).bridgeTo(0)).hasValue(4);

        cluster.ended.add(2);
        cluster.time.advance(Duration.ofMillis(300));
        assertThat(cluster.all.get(0).standsAside(2)).isFalse();
        assertThat(cluster.all.get(0).bridgeTo(2)).isEmpty();
    }

    private static List<Integer> serving(SteppedDetectors cluster) {
        return IntStream.range(0, cluster.all.size())
                .filter(id -> cluster.all.get(id).hasMajority())
                .boxed()
                .toList();
    }
}
