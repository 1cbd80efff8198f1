package io.tailwatch.log.batch;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.model.wire.ByteReader;
import io.tailwatch.model.wire.ByteWriter;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BitColumnTest {
    private static final int MOST_HEADER_BYTES = 13;

    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void readsWhatWasWrittenWithAnyShareOfOutliersAndIsNeverLargerForThem() {
        for (int round = 0; round < 4000; round++) {
            int usualShift = 1 + random.nextInt(63);
            int outlierShift = 1 + random.nextInt(usualShift);
            int oneIn = 1 << random.nextInt(12);
            long least = random.nextBoolean() ? 0 : random.nextLong() >>> 8;
            long[] values = random.longs(1 + random.nextInt(1 << random.nextInt(14)))
                    .map(bits -> bits >>> 1 >>> (random.nextInt(oneIn) == 0 ? outlierShift : usualShift))
                    .map(excess -> least + excess)
                    .toArray();
            assertThat(bytesOf(values))
                    .isLessThanOrEqualTo(MOST_HEADER_BYTES + values.length * (63 - outlierShift) / 8 + 1);
        }
    }

    @Test
    void aFewVehiclesOnLongRoadsDoNotWidenEveryOffset() {
        long[] offsets = IntStream.range(0, 10_000)
                .mapToLong(_ -> random.nextInt(random.nextInt(100) == 0 ? 130_000 : 2000))
                .toArray();
        assertThat(bytesOf(offsets)).isLessThan(offsets.length * 12 / Byte.SIZE);
    }

    @Test
    void valuesThatAreSmallOnlyWhereTheyAreSampledTakeNoMoreThanTheirWidth() {
        long[] values = IntStream.range(0, 128 * 50)
                .mapToLong(i -> i % 50 == 0 ? 0 : random.nextLong() >>> 1)
                .toArray();
        assertThat(bytesOf(values)).isLessThanOrEqualTo(MOST_HEADER_BYTES + values.length * 63 / Byte.SIZE);
    }

    /** Also checks that they are read back, and nothing beside them. */
    private static int bytesOf(long[] values) {
        var out = new ByteWriter(0);
        BitColumn.write(out, values, values.length, new byte[Long.BYTES * (values.length + 1)]);
        var in = new ByteReader(out.toArray());
        long[] read = new long[values.length + 3];
        BitColumn.read(in, read, 3, values.length);
        assertThat(Arrays.mismatch(read, 3, read.length, values, 0, values.length))
                .isEqualTo(-1);
        assertThat(in.hasMore()).isFalse();
        return out.size();
    }
}
