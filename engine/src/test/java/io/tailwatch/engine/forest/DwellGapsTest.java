package io.tailwatch.engine.forest;

import static io.tailwatch.engine.forest.BoxTree.FAN_OUT;
import static io.tailwatch.roads.distance.Landmarks.LANDMARKS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DwellGapsTest {
    @Test
    void theVectorLoopsEqualThePlainOnes() {
        SplittableRandom random = new SplittableRandom(1);
        for (int round = 0; round < 3000; round++) {
            PathRows rows = new PathRows(1 + round % 200, 2);
            int[] lows = random.ints((long) rows.rowSize * FAN_OUT).toArray();
            int[] highs = new int[lows.length];
            boolean extreme = round % 2 == 0;
            IntSupplier reading = () -> extreme ? random.nextInt(2) * Short.MAX_VALUE : random.nextInt(1 << 15);
            for (int i = 0; i < 2 * PathRows.TICKS * FAN_OUT; i++) {
                int at = (PathRows.FIRST_PAIR + i % 2 * rows.pairSize) * FAN_OUT + i / 2;
                int[] values = IntStream.generate(reading).limit(4).toArray();
                lows[at] = Math.min(values[0], values[1]) << 16 | Math.min(values[2], values[3]);
                highs[at] = Math.max(values[0], values[1]) << 16 | Math.max(values[2], values[3]);
            }
            RiderParts rider = randomRider(rows.window, 1 + round % DwellPoints.MOST, reading, random);
            int bar = random.nextInt();
            int[][] found = new int[2][];
            List<DwellGaps> twins = List.of(new VectorDwellGaps(), new ScalarDwellGaps());
            for (int twin = 0; twin < 2; twin++) {
                int[] lowerBounds = new int[3 * FAN_OUT];
                lowerBounds[FAN_OUT] = round % 3 == 0
                        ? twins.get(twin)
                                .siftRows(
                                        rider, lows, 0, 1 + round / 6 % 2, rows.pairSize, bar, lowerBounds, 2 * FAN_OUT)
                        : twins.get(twin).siftBoxes(rider, lows, highs, 0, bar, lowerBounds, 2 * FAN_OUT);
                lowerBounds[FAN_OUT + 2] = Long.hashCode(
                        twins.get(twin).gaps(highs, 6 - round % 7, 8 + round % 9, highs, 6, round % 2, lowerBounds));
                lowerBounds[FAN_OUT + 3] = twins.get(twin).firstBeyond(highs, 7, 7 + round % 13, 6, lowerBounds[7]);
                int children = round % 5 == 0 ? 1 + round % FAN_OUT : FAN_OUT;
                int at = PathRows.FIRST_PAIR * FAN_OUT;
                long box = twins.get(twin)
                        .box(lows, highs, at, children, rows.pairSize * FAN_OUT, (bar & round << 20) >>> -children);
                lowerBounds[FAN_OUT + 4] = (int) box;
                lowerBounds[FAN_OUT + 5] = (int) (box >> Integer.SIZE);
                lowerBounds[FAN_OUT + 6] = twins.get(twin).shared(highs, at, children);
                found[twin] = lowerBounds;
            }
            assertThat(found[0]).isEqualTo(found[1]);
        }
    }

    private static RiderParts randomRider(int window, int parts, IntSupplier reading, SplittableRandom random) {
        RiderParts rider = new RiderParts(window, 0);
        rider.end = parts * RiderParts.PART;
        rider.parts = random.ints(rider.end).toArray();
        for (int part = 0; part < rider.end; part += RiderParts.PART) {
            for (int landmark = 0; landmark < LANDMARKS; landmark++) {
                rider.parts[part + landmark] = reading.getAsInt() * 0x1_0001;
            }
            rider.parts[part + RiderParts.SIZE] = random.nextInt(65);
            rider.parts[part + RiderParts.FIELD] = PathRows.TICKS + 4 * random.nextInt(Math.ceilDiv(window, Long.SIZE));
        }
        return rider;
    }
}
