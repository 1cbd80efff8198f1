package io.tailwatch.paths.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class NumbersByIdTest {
    @Test
    void findsEveryNumberAsItGrowsAndNoOther() {
        var random = new SplittableRandom(1);
        long[] ids = random.longs(5000, 1, Long.MAX_VALUE).toArray();
        // A free place holds this id too.
        ids[700] = 0;
        var table = new NumbersById(0);
        long[] numbers = new long[ids.length];
        while (table.size() < ids.length) {
            int size = Math.min(ids.length, table.size() + random.nextInt(600));
            table.addAll(Arrays.copyOfRange(ids, table.size(), size));
            table.findAll(ids, ids.length, numbers);
            assertThat(numbers)
                    .isEqualTo(LongStream.rangeClosed(1, ids.length)
                            .map(number -> number <= size ? number : 0)
                            .toArray());
        }
    }
}
