package io.tailwatch.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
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
    void theForestsVectorLoopEqualsThePlainOne() {
        SplittableRandom random = new SplittableRandom(1);
        for (int round = 0; round < 3000; round++) {
            Seeker rider = new Seeker(1 + round % 200);
            int words = Math.ceilDiv(rider.window, Long.SIZE);
            int size = (new Rows(rider.window, 1).rowSize + 1) * BoxTree.FAN_OUT;
            int[] lows = random.ints(size).toArray();
            int[] highs = new int[size];
            boolean extreme = round % 2 == 0;
            IntSupplier lane = () -> extreme ? random.nextInt(2) * Short.MAX_VALUE : random.nextInt(1 << 15);
            for (int i = 0; i < Rows.TICKS * BoxTree.FAN_OUT; i++) {
                int[] values = IntStream.generate(lane).limit(4).toArray();
                lows[i] = Math.min(values[0], values[1]) << 16 | Math.min(values[2], values[3]);
                highs[i] = Math.max(values[0], values[1]) << 16 | Math.max(values[2], values[3]);
            }
            for (int parts = 1 + round % Stays.MOST; parts > 0; parts--, rider.end += Seeker.PART) {
                for (int field = 0; field < Seeker.SIZE; field++) {
                    rider.parts[rider.end + field] =
                            field < Seeker.LOW_TICKS ? lane.getAsInt() * 0x1_0001 : random.nextInt();
                }
                rider.parts[rider.end + Seeker.SIZE] = random.nextInt(65);
                rider.parts[rider.end + Seeker.FIELD] = Rows.TICKS + 4 * random.nextInt(words);
            }
            int[][] floors = new int[2][BoxTree.FAN_OUT];
            new VectorLaneGaps().weigh(rider, lows, highs, 0, round % 3 == 0, floors[0]);
            new ScalarLaneGaps().weigh(rider, lows, highs, 0, round % 3 == 0, floors[1]);
            assertThat(floors[0]).isEqualTo(floors[1]);
        }
    }
}
