package io.tailwatch.model.wire;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ByteReaderTest {
    @Test
    void anIdReadsAsAnyOtherNumberDoes() {
        var random = new SplittableRandom(1);
        long[] written =
                random.longs(10_000).map(n -> n >>> random.nextInt(Long.SIZE)).toArray();
        var out = new ByteWriter(0);
        LongStream.of(written).forEach(out::unsigned);

        var in = new ByteReader(out.toArray());

        assertThat(LongStream.generate(in::id).limit(written.length).toArray()).isEqualTo(written);
        assertThat(in.hasMore()).isFalse();
    }
}
