package io.tailwatch.consensus.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.transport.Member;
import io.tailwatch.transport.Zones;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class PlacementTest {
    @Test
    @Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void theLargestIdGetsItsShare() {
        List<List<Integer>> groups = Placement.of(48, 3, List.of(0, 1, 2, Member.MAX_ID), List.of(), Zones.NONE);
        assertThat(groups.stream().skip(1).filter(holders -> holders.contains(Member.MAX_ID)))
                .hasSize(36);
    }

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
            List<List<Integer>> placement = Placement.of(shards, 3, up, down, Zones.NONE);
            int members = up.size() + down.size();

            assertThat(placement.getFirst()).doesNotHaveDuplicates().hasSize(Math.min(5, members));
            List<List<Integer>> ofShards = placement.subList(1, placement.size());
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
                var before = Placement.of(shards, 3, all, List.of(), Zones.NONE);
                int share = Math.ceilDiv(3 * shards, servers);
                var grown = Placement.of(
                        shards, 3, IntStream.rangeClosed(0, servers).boxed().toList(), List.of(), Zones.NONE);
                assertThat(moves(before, grown)).isLessThanOrEqualTo(share);
                var shrunk = Placement.of(shards, 3, all.subList(1, servers), List.of(0), Zones.NONE);
                assertThat(moves(before, shrunk)).isLessThanOrEqualTo(share + 2);
            }
        }
    }

    @Test
    void everyGroupKeepsAMajorityWhenAnyZoneIsLost() {
        var random = new SplittableRandom(2);
        int checked = 0;
        for (int trial = 0; trial < 300; trial++) {
            List<Integer> all =
                    IntStream.range(0, random.nextInt(3, 42)).boxed().toList();
            int count = random.nextInt(2, 7);
            var zones = new Zones(all.stream().collect(Collectors.toMap(id -> id, _ -> "z" + random.nextInt(count))));
            var groups = Placement.of(random.nextInt(1, 49), 3, all, List.of(), zones);
            assertThat(groups)
                    .allSatisfy(holders ->
                            assertThat(holders).doesNotHaveDuplicates().hasSizeBetween(3, 5));
            if (zones.leaveAMajority(all)) {
                checked++;
                assertThat(groups).allMatch(zones::leaveAMajority);
                List<Integer> held =
                        groups.stream().skip(1).flatMap(List::stream).toList();
                for (var zone : all.stream()
                        .collect(Collectors.groupingBy(zones::nameOf))
                        .values()) {
                    assertThat(spread(zone, held)).isLessThanOrEqualTo(1);
                }
            }
        }
        assertThat(checked).isGreaterThan(100);
    }

    @Test
    void fiveReplicasFindAPlaceInAnyZonesAndSurviveOneIfTheServersDo() {
        var random = new SplittableRandom(3);
        for (int trial = 0; trial < 500; trial++) {
            List<Integer> all =
                    IntStream.range(0, random.nextInt(5, 20)).boxed().toList();
            int count = random.nextInt(1, 7);
            var zones = new Zones(all.stream().collect(Collectors.toMap(id -> id, _ -> "z" + random.nextInt(count))));
            int down = trial % 2 == 0 ? 0 : random.nextInt(3);
            var groups =
                    Placement.of(random.nextInt(1, 25), 5, all.subList(down, all.size()), all.subList(0, down), zones);

            assertThat(groups)
                    .allSatisfy(holders ->
                            assertThat(holders).doesNotHaveDuplicates().hasSize(5));
            if (down == 0 && zones.leaveAMajority(all)) {
                assertThat(groups).allMatch(zones::leaveAMajority);
            }
        }
    }

    @Test
    void aLostZonesReplicasGoToBothOfTheOthersAndLittleElseMoves() {
        List<Integer> all = IntStream.range(0, 40).boxed().toList();
        var zones = new Zones(all.stream().collect(Collectors.toMap(id -> id, id -> "z" + id % 3)));
        List<Integer> lost = all.stream().filter(id -> id % 3 == 1).toList();
        List<Integer> left = all.stream().filter(id -> id % 3 != 1).toList();
        var after = Placement.of(13, 3, left, lost, zones);
        assertThat(after).allSatisfy(holders -> {
            assertThat(left).containsAll(holders);
            assertThat(zones.sizes(holders)).hasSize(2);
        });
        assertThat(moves(Placement.of(13, 3, all, List.of(), zones), after)).isLessThanOrEqualTo(13 + 2);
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
