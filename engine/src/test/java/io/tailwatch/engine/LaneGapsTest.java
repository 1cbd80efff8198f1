package io.tailwatch.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class LaneGapsTest {
    @Test
    void theVectorLoopEqualsThePlainOne() {
        SplittableRandom random = new SplittableRandom(1);
        short[] extremes = {0, 1, -1, Short.MIN_VALUE, Short.MAX_VALUE};
        for (int round = 0; round < 5000; round++) {
            int blocks = 1 + round % 11;
            short[] rider = new short[Sketches.size(blocks) + LaneGaps.PADDING];
            short[] paths = new short[3 * rider.length];
            for (short[] lanes : List.of(rider, paths)) {
                for (int i = 0; i < lanes.length; i++) {
                    lanes[i] = round % 2 == 0 ? extremes[random.nextInt(extremes.length)] : (short) random.nextInt();
                }
            }
            if (round % 7 == 0) {
                Arrays.fill(rider, Short.MIN_VALUE);
                Arrays.fill(paths, (short) 0);
            }
            int at = round % 3 * rider.length;
            assertThat(new VectorLaneGaps().sum(rider, 0, paths, at, blocks))
                    .isEqualTo(new ScalarLaneGaps().sum(rider, 0, paths, at, blocks));
            short[][] gaps = new short[2][blocks + LaneGaps.PADDING];
            short[][] boxes = {paths.clone(), paths.clone()};
            for (int twin = 0; twin < 2; twin++) {
                LaneGaps loops = twin == 0 ? new VectorLaneGaps() : new ScalarLaneGaps();
                loops.outside(rider, 0, paths, at, rider.length, blocks, gaps[twin]);
                loops.widen(boxes[twin], 1, paths, 0, at, Sketches.size(blocks));
            }
            assertThat(Arrays.copyOf(gaps[0], blocks)).isEqualTo(Arrays.copyOf(gaps[1], blocks));
            assertThat(boxes[0]).isEqualTo(boxes[1]);
        }
    }
}
