package io.tailwatch.transport.detector;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Links fail one after another, in a random order and up to 6 s apart. Every server keeps a majority. */
class FailingLinksTest {
    static IntStream seeds() {
        return IntStream.range(0, 24);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aHostThatLosesSeveralLinksStandsAsideAlone(int seed) {
        var cluster = new SteppedDetectors(5 + seed % 8, seed);
        int host = seed % 3 == 0 ? cluster.random.nextInt(cluster.all.size()) : 0;

        failInTurn(
                cluster,
                linksOf(cluster).stream().filter(link -> link.contains(host)).toList());

        assertThat(settledAside(cluster)).containsExactly(host);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void afterAnyLinksThoseThatServeReachEachOtherAndNoOtherCouldJoinThem(int seed) {
        var cluster = new SteppedDetectors(5 + seed % 8, seed);

        failInTurn(cluster, linksOf(cluster).subList(0, cluster.random.nextInt(2, 10)));

        List<Integer> aside = settledAside(cluster);
        List<Integer> serving =
                ids(cluster).filter(id -> !aside.contains(id)).boxed().toList();
        assertThat(ids(cluster).filter(id -> serving.stream().anyMatch(other -> cluster.cut.test(id, other))))
                .isEqualTo(aside);
    }

    private static List<Set<Integer>> linksOf(SteppedDetectors cluster) {
        List<Set<Integer>> links = new ArrayList<>();
        ids(cluster).forEach(one -> IntStream.range(0, one).forEach(other -> links.add(Set.of(one, other))));
        Collections.shuffle(links, cluster.random);
        return links;
    }

    private static void failInTurn(SteppedDetectors cluster, List<Set<Integer>> links) {
        Set<Set<Integer>> failed = new HashSet<>();
        cluster.cut = (from, to) -> !from.equals(to) && failed.contains(Set.of(from, to));
        int spareLinks = (cluster.all.size() - 1) / 2;
        for (Set<Integer> link : links) {
            if (link.stream()
                    .allMatch(end ->
                            failed.stream().filter(other -> other.contains(end)).count() < spareLinks)) {
                failed.add(link);
                cluster.time.advance(Duration.ofMillis(cluster.random.nextInt(6_000)));
            }
        }
    }

    private static List<Integer> settledAside(SteppedDetectors cluster) {
        cluster.time.advance(Duration.ofSeconds(15));
        List<Integer> aside = withoutMajority(cluster);
        for (int look = 0; look < 160; look++) {
            cluster.time.advance(Duration.ofMillis(50));
            assertThat(withoutMajority(cluster)).isEqualTo(aside);
        }
        return aside;
    }

    private static List<Integer> withoutMajority(SteppedDetectors cluster) {
        return ids(cluster)
                .filter(id -> !cluster.all.get(id).hasMajority())
                .boxed()
                .toList();
    }

    private static IntStream ids(SteppedDetectors cluster) {
        return IntStream.range(0, cluster.all.size());
    }
}
