package io.tailwatch.engine.prediction;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class SketchGapsTest {
    @Test
    void theVectorLoopEqualsThePlainOne() {
        SplittableRandom random = new SplittableRandom(1);
        short[] extremes = {0, 1, -1, Short.MIN_VALUE, Short.MAX_VALUE};
        for (int round = 0; round < 5000; round++) {
            int blocks = 1 + round % 11;
            short[] rider = new short[Sketches.size(blocks) + blocks + SketchGaps.PADDING];
            short[] paths = new short[3 * rider.length];
            for (short[] readings : List.of(rider, paths)) {
                for (int i = 0; i < readings.length; i++) {
                    readings[i] = round % 2 == 0 ? extremes[random.nextInt(extremes.length)] : (short) random.nextInt();
                }
            }
            if (round % 7 == 0) {
                Arrays.fill(rider, Short.MIN_VALUE);
                Arrays.fill(paths, (short) 0);
            }
            for (int i = Sketches.size(blocks), block = 0; i < rider.length; i++, block++) {
                rider[i] = (short) (block < blocks && block != round % 13 ? -1 : 0);
            }
            int at = round % 3 * rider.length;
            assertThat(new VectorSketchGaps().sum(rider, paths, at, blocks))
                    .isEqualTo(new ScalarSketchGaps().sum(rider, paths, at, blocks));
        }
    }
}
