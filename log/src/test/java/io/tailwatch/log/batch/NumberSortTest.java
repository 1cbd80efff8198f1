package io.tailwatch.log.batch;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Comparator;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NumberSortTest {
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 255, 256, 400_000, 1 << 27})
    void equalNumbersKeepTheirOrder(int greatest) {
        int count = 3000;
        long[] numbers =
                new SplittableRandom(greatest).longs(count, 0, greatest + 1L).toArray();
        numbers[0] = greatest;
        long[] gaps = Arrays.copyOf(numbers, count + 5);
        int[] origins = new int[count];

        NumberSort.toGaps(gaps, count, greatest, new long[count], origins);

        BitColumn.addUp(0, gaps, 0, count);
        assertThat(Arrays.copyOf(gaps, count))
                .isEqualTo(Arrays.stream(numbers).sorted().toArray());
        assertThat(Arrays.stream(origins).boxed().toList())
                .isEqualTo(IntStream.range(0, count)
                        .boxed()
                        .sorted(Comparator.comparingLong(i -> numbers[i]))
                        .toList());
    }
}
