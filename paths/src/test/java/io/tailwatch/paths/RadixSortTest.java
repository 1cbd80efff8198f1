package io.tailwatch.paths;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Comparator;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RadixSortTest {
    @Test
    void equalsAStableSortWhicheverBitsDiffer() {
        SplittableRandom random = new SplittableRandom(1);
        for (int round = 0; round < 400; round++) {
            long varying = random.nextLong() >>> random.nextInt(Long.SIZE) << random.nextInt(Long.SIZE);
            long fixed = random.nextLong();
            long[] given = random.longs(round)
                    .map(bits -> (fixed ^ (bits & varying)) & Long.MAX_VALUE)
                    .toArray();
            int[] expected = IntStream.range(0, given.length)
                    .boxed()
                    .sorted(Comparator.comparingLong(i -> given[i]))
                    .mapToInt(Integer::intValue)
                    .toArray();
            long[] keys = given.clone();
            int[] values = IntStream.range(0, given.length).toArray();

            RadixSort.sort(keys, values);

            assertThat(values).isEqualTo(expected);
            assertThat(keys)
                    .isEqualTo(IntStream.of(expected).mapToLong(i -> given[i]).toArray());
        }
    }
}
