package io.tailwatch.engine.prediction;

import static io.tailwatch.roads.distance.Landmarks.LANDMARKS;

final class ScalarSketchGaps implements SketchGaps {
    private static final int HALF = LANDMARKS / 2;

    @Override
    public int sum(short[] rider, int riderAt, short[] paths, int at, short[] lanes) {
        int sum = 0;
        for (int lane = 0; lane < Sketches.SIZE; lane += LANDMARKS) {
            int widest = 0;
            for (int i = lane; i < lane + LANDMARKS; i++) {
                widest = Math.max(widest, (short) Math.abs((short) (rider[riderAt + i] - paths[at + i])));
            }
            sum += widest & lanes[lane];
        }
        return sum;
    }

    @Override
    public void add(int[] readings, int firstPoint, int count, short sign, short[] sums, int at, int step) {
        for (int point = 0; point < count; point++) {
            for (int i = 0; i < LANDMARKS; i++) {
                int reading = readings[(firstPoint + point) * LANDMARKS + i / 2 + i % 2 * HALF];
                sums[at + point * step + i] += (short) (sign * reading);
            }
        }
    }
}
