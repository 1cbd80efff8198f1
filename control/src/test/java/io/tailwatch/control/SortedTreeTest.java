package io.tailwatch.control;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.TreeSet;
import java.util.function.ToIntFunction;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SortedTreeTest {
    private static List<Integer> list(SortedTree<Integer> tree, ToIntFunction<Integer> range) {
        List<Integer> items = new ArrayList<>();
        tree.forEachIn(range, items::add);
        return items;
    }

    /** Items are equal in order if their tens are, so an edit may replace one by another. */
    @ParameterizedTest
    @ValueSource(ints = {3, 100, 20_000})
    void bufferedEditsEqualThoseMadeInTurnAndLeaveOldCopiesAlone(int keys) {
        Random random = new Random(keys);
        SortedTree<Integer> inTurn = SortedTree.of(Comparator.comparingInt(item -> item / 10), List.of());
        BufferedTree<Integer> buffered = new BufferedTree<>(inTurn);
        for (int round = 0; round < 200; round++) {
            BufferedTree<Integer> before = buffered;
            List<Integer> itemsBefore = list(inTurn, _ -> 0);
            int putsInTen = 5 * random.nextInt(3);
            int from = random.nextBoolean() ? 0 : random.nextInt(keys);
            for (int left = random.nextInt(1 << random.nextInt(16)); left >= 0; left--) {
                int item = random.nextInt(10 * from, 10 * keys);
                boolean puts = random.nextInt(10) < putsInTen;
                inTurn = puts ? inTurn.with(item) : inTurn.without(item);
                buffered = puts ? buffered.with(item) : buffered.without(item);
            }
            if (round % 3 > 0) {
                ToIntFunction<Integer> range = item -> item / 10 < from ? -1 : item / 10 > from + 70 ? 1 : 0;
                assertThat(list(buffered.read(), _ -> 0)).isEqualTo(list(inTurn, _ -> 0));
                assertThat(list(buffered.read(), range)).isEqualTo(list(inTurn, range));
                assertThat(buffered.read().first()).isEqualTo(inTurn.first());
                assertThat(list(before.read(), _ -> 0)).isEqualTo(itemsBefore);
            }
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 100, 20_000})
    void agreesWithATreeSetAsItGrowsAndEmptiesAndLeavesOldCopiesAlone(int values) {
        Random random = new Random(values);
        TreeSet<Integer> truth =
                new TreeSet<>(random.ints(values / 2, 0, values).boxed().toList());
        List<Integer> atFirst = List.copyOf(truth);
        SortedTree<Integer> original = SortedTree.of(Comparator.naturalOrder(), atFirst.reversed());
        SortedTree<Integer> tree = original;
        for (int step = 0; step < 30_000 || !truth.isEmpty(); step++) {
            int value = random.nextInt(values);
            if (step < 30_000 && random.nextInt(3) > 0) {
                tree = tree.with(value);
                truth.add(value);
            } else {
                int gone = step < 30_000 ? value : truth.ceiling(Math.min(value, truth.last()));
                tree = tree.without(gone);
                truth.remove(gone);
            }
            int from = random.nextInt(values);
            int through = from + random.nextInt(70);
            ToIntFunction<Integer> range = item -> item < from ? -1 : item > through ? 1 : 0;
            List<Integer> expected = List.copyOf(truth.subSet(from, through + 1));
            assertThat(list(tree, range)).isEqualTo(expected);
            assertThat(tree.lastIn(range)).isEqualTo(expected.isEmpty() ? null : expected.getLast());
            assertThat(tree.first()).isEqualTo(truth.ceiling(0));
        }
        assertThat(list(original, _ -> 0)).isEqualTo(atFirst);
    }
}
