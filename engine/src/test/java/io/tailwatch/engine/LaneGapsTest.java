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
        }
    }

    @Test
    void theForestsVectorLoopsEqualThePlainOnes() {
        SplittableRandom random = new SplittableRandom(1);
        LaneGaps vector = new VectorLaneGaps();
        LaneGaps plain = new ScalarLaneGaps();
        for (int round = 0; round < 3000; round++) {
            int blocks = 1 + round % 6;
            int size = (blocks + 1) * BoxTree.PANEL;
            short[][] values = new short[3][size];
            for (int i = 0; i < size; i++) {
                for (short[] each : values) {
                    each[i] = (short) (round % 2 == 0 ? random.nextInt(2) * Short.MAX_VALUE : random.nextInt(1 << 15));
                }
                values[2][i] = (short) Math.max(values[1][i], values[2][i]);
            }
            int at = random.nextInt(BoxTree.PANEL);
            short[][] sums = new short[2][LaneGaps.WIDTH];
            vector.outside(values[0], 1, values[1], values[2], at, blocks, sums[0]);
            plain.outside(values[0], 1, values[1], values[2], at, blocks, sums[1]);
            assertThat(sums[0]).isEqualTo(sums[1]);
            assertThat(vector.between(values[0], values[1], at, blocks * LaneGaps.WIDTH))
                    .isEqualTo(plain.between(values[0], values[1], at, blocks * LaneGaps.WIDTH));
            assertThat(vector.apart(values[0], at, values[1], 3)).isEqualTo(plain.apart(values[0], at, values[1], 3));
        }
    }
}
