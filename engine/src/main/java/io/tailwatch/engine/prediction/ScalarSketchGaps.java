package io.tailwatch.engine.prediction;

import static io.tailwatch.roads.distance.Landmarks.LANDMARKS;

import io.tailwatch.engine.store.PathStore;

final class ScalarSketchGaps implements SketchGaps {
    @Override
    public void sum(
            Sketches.Sketch rider, short[] lanes, short[][] chunks, int[] slots, int from, int to, long[] gaps) {
        for (int n = from; n < to; n++) {
            short[] paths = chunks[PathStore.chunk(slots[n])];
            int at = Sketches.start(slots[n]);
            for (int lane = 0; lane < Sketches.SIZE; lane += LANDMARKS) {
                int widest = 0;
                for (int i = lane; i < lane + LANDMARKS; i++) {
                    widest = Math.max(widest, (short) Math.abs((short) (rider.sums[rider.at + i] - paths[at + i])));
                }
                gaps[n - from] += (long) (widest & lanes[lane + 2]) << 32 | widest;
            }
        }
    }
}
