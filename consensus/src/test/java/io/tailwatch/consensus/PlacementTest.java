package io.tailwatch.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PlacementTest {
    @Test
    void isEvenForAnyServersThatAreUp() {
        var random = new SplittableRandom(1);
        for (int trial = 0; trial < 200; trial++) {
            int shards = random.nextInt(1, 49);
            var byUp = IntStream.range(0, random.nextInt(1, 42))
                    .boxed()
                    .collect(Collectors.partitioningBy(server -> server == 0 || random.nextInt(5) > 0));
            List<Integer> up = Objects.requireNonNull(byUp.get(true));
            List<Integer> down = Objects.requireNonNull(byUp.get(false));
            List<List<Integer>> layout = Placement.of(shards, up, down);
            int members = up.size() + down.size();

            assertThat(layout.getFirst()).doesNotHaveDuplicates().hasSize(members >= 5 ? 5 : Math.min(3, members));
            List<List<Integer>> ofShards = layout.subList(1, layout.size());
            for (List<Integer> holders : ofShards) {
                assertThat(holders).doesNotHaveDuplicates().hasSize(Math.min(3, members));
                assertThat(up).containsAll(holders.subList(0, Math.min(3, up.size())));
            }
            assertThat(spread(up, ofShards.stream().flatMap(List::stream).toList()))
                    .isLessThanOrEqualTo(1);
            assertThat(spread(up, ofShards.stream().map(List::getFirst).toList()))
                    .isLessThanOrEqualTo(1);
        }
    }

    @Test
    void oneServerMoreOrLessMovesLittleElse() {
        for (int shards : new int[] {12, 40}) {
            for (int servers = 5; servers < 40; servers++) {
                List<Integer> all = IntStream.range(0, servers).boxed().toList();
                var before = Placement.of(shards, all, List.of());
                int share = Math.ceilDiv(3 * shards, servers);
                var grown = Placement.of(
                        shards, IntStream.rangeClosed(0, servers).boxed().toList(), List.of());
                assertThat(moves(before, grown)).isLessThanOrEqualTo(share);
                var shrunk = Placement.of(shards, all.subList(1, servers), List.of(0));
                assertThat(moves(before, shrunk)).isLessThanOrEqualTo(share + 2);
            }
        }
    }

    private static int spread(List<Integer> servers, List<Integer> assigned) {
        var loads = servers.stream()
                .mapToInt(server -> Collections.frequency(assigned, server))
                .summaryStatistics();
        return loads.getMax() - loads.getMin();
    }

    private static long moves(List<List<Integer>> before, List<List<Integer>> after) {
        return IntStream.range(1, before.size())
                .mapToLong(group -> after.get(group).stream()
                        .filter(server -> !before.get(group).contains(server))
                        .count())
                .sum();
    }
}
