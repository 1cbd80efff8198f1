package io.tailwatch.log.lease;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.consensus.Groups;
import io.tailwatch.consensus.Run;
import io.tailwatch.log.Layout;
import io.tailwatch.log.ShardHash;
import io.tailwatch.log.Slice;
import io.tailwatch.model.wire.Json;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LayoutsTest {
    private static final List<Run> FOUNDERS = List.of(new Run(1, -7), new Run(2, 9));

    /** From two shards to three, which copy from tick 101 on. */
    private static final Generations BEGUN = begin(Generations.FIRST, 2, 3, 100);

    /** Their first tick is 231. */
    private static final Generations CUT = BEGUN.cuttingOver(2, 200, 0);

    private static Generations begin(Generations view, int firstShard, int count, long fixed) {
        return view.beginningToReshard(2, firstShard, Collections.nCopies(count, FOUNDERS), fixed);
    }

    /** Commands come in any order, late or twice, and a leader may go by any view that there has ever been. */
    @Test
    void noTwoViewsGiveAVehiclesTickToDifferentGroups() {
        int cuts = 0;
        for (int seed = 0; seed < 100; seed++) {
            var random = new SplittableRandom(seed);
            long vehicle = random.nextLong(Long.MAX_VALUE);
            Map<Integer, Integer> shardOfLayout = new HashMap<>(Map.of(0, ShardHash.shardOf(vehicle, 2)));
            Map<Long, Integer> takers = new HashMap<>();
            Generations view = Generations.FIRST;
            long fixed = 0;
            for (int step = 0; step < 120; step++) {
                fixed += random.nextInt(3) == 0 ? random.nextInt(1 << random.nextInt(6)) : 0;
                view = stepped(view, fixed, random);
                Layout newest = view.layouts(2).newest();
                shardOfLayout.put(newest.firstShard(), newest.shardOf(vehicle));
                var lease = new Lease(fixed, view, Tenure.FOUNDER);
                for (int shard : shardOfLayout.values()) {
                    for (int generation = shard < 2 ? 0 : 1; generation < 6; generation++) {
                        int group = Groups.of(shard, generation);
                        for (long tick = Math.max(0, fixed - 60); tick <= lease.lastTick(group) + 1; tick++) {
                            if (lease.lets(group, tick)) {
                                assertThat(takers.put(tick, group)).isIn(null, group);
                            }
                        }
                    }
                }
            }
            cuts += view.layouts(2).lasting().firstShard() > 0 ? 1 : 0;
        }
        assertThat(cuts).isGreaterThan(30);
    }

    private static Generations stepped(Generations view, long fixed, SplittableRandom random) {
        int next = view.layouts(2).nextShard();
        int named = random.nextInt(4) == 0
                ? random.nextInt(next)
                : view.layouts(2).newest().firstShard();
        int shard = Math.max(0, next - 1 - random.nextInt(6));
        int generation = view.of(shard).newest().number();
        return switch (random.nextInt(11)) {
            case 0, 1 -> begin(view, random.nextBoolean() ? next : named, random.nextInt(1, 4), fixed);
            case 2 -> view.abandoning(named, fixed);
            case 3, 4 -> view.cuttingOver(named, fixed, 0);
            case 5 -> view.settling(named, random.nextBoolean(), fixed);
            case 6 -> view.changing(shard, line -> line.suspending(generation, fixed));
            case 7 -> view.changing(shard, line -> line.resuming(generation));
            case 8, 9 -> view.changing(shard, line -> line.renewing(generation, FOUNDERS, fixed));
            default -> view.forgettingBefore(fixed - 40);
        };
    }

    @Test
    void aViewThatHasNotHeardOfAShardLeasesItNothing() {
        assertThat(new Lease(100, Generations.FIRST, Tenure.FOUNDER).lastTick(BEGUN.newestGroup(2)))
                .isEqualTo(-1);
    }

    @Test
    void copiesCountOnlyOnceTheyAreKnownToBeWhole() {
        assertThat(CUT.wholeFrom(230)).isZero();
        assertThat(CUT.wholeFrom(231)).isEqualTo(231);
        assertThat(CUT.settling(2, true, 231).wholeFrom(231)).isEqualTo(101);
        assertThat(CUT.settling(2, false, 250).settling(2, true, 251).wholeFrom(260))
                .isEqualTo(231);
    }

    @Test
    void anOldShardIsRenewedOrCutOverButNeverBoth() {
        Generations suspended = BEGUN.changing(0, line -> line.suspending(0, 150));
        Generations renewed = suspended.changing(0, line -> line.renewing(0, FOUNDERS, 180));

        assertThat(suspended.cuttingOver(2, 160, 0)).isEqualTo(suspended);
        assertThat(renewed.cuttingOver(2, 400, 0)).isEqualTo(renewed).isNotEqualTo(suspended);
        assertThat(CUT.changing(0, line -> line.suspending(0, 200))).isEqualTo(CUT);
        assertThat(CUT.abandoning(2, 201)).isEqualTo(CUT);
    }

    @Test
    void theCopiesAreForgottenWithTheOldShards() {
        assertThat(CUT.forgettingBefore(1000)).as("while it is unsettled").isEqualTo(CUT);
        Generations left = CUT.settling(2, false, 250).forgettingBefore(251);

        assertThat(left.groups(2).map(Groups::shardOf)).containsExactly(2, 3, 4);
        assertThat(left.hasForgotten(Groups.of(1, 0))).isTrue();
        assertThat(left.at(2, 230)).isEmpty();
        assertThat(left.wholeFrom(300)).isEqualTo(231);
    }

    @Test
    void anAbandonedLayoutsNumbersAreNotUsedAgain() {
        Generations abandoned = BEGUN.abandoning(2, 110);

        assertThat(abandoned.hasForgotten(BEGUN.newestGroup(4))).isTrue();
        assertThat(begin(abandoned, 2, 3, 120)).isEqualTo(abandoned);
        assertThat(begin(abandoned, 5, 3, 120).layouts(2).newest().shards()).containsExactly(5, 6, 7);
    }

    @Test
    void itIsStoredOnlyByAClusterThatHasBegunToReshard() {
        assertThat(new String(Json.write(Generations.FIRST), UTF_8)).isEqualTo("{\"lines\":{}}");
        for (Generations view : List.of(Generations.FIRST, BEGUN, CUT)) {
            assertThat(Json.read(Json.write(view), Generations.class)).isEqualTo(view);
        }
    }

    @Test
    void aSlicesVehiclesAreInTheSlicesThatOverlapIt() {
        var random = new SplittableRandom(1);
        for (int i = 0; i < 20_000; i++) {
            long vehicle = random.nextLong(Long.MAX_VALUE);
            int of = random.nextInt(1, 1 << random.nextInt(1, 13));
            int others = random.nextInt(1, 1 << random.nextInt(1, 13));
            int own = ShardHash.shardOf(vehicle, others);
            assertThat(new Slice(ShardHash.shardOf(vehicle, of), of)
                            .overlapping(others)
                            .anyMatch(index -> index == own))
                    .isTrue();
        }
        assertThat(IntStream.range(0, 4).flatMap(index -> new Slice(index, 4).overlapping(8)))
                .containsExactly(0, 1, 2, 3, 4, 5, 6, 7);
    }
}
