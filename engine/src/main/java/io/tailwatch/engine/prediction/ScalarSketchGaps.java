package io.tailwatch.engine.prediction;

import static io.tailwatch.roads.distance.Landmarks.LANDMARKS;

final class ScalarSketchGaps implements SketchGaps {
    @Override
    public void sum(
            Sketches.Sketch rider, int[] lanes, Sketches sketches, int[] addresses, int from, int to, long[] gaps) {
        for (int n = from; n < to; n++) {
            int[] paths = sketches.slab(addresses[n]);
            int at = Sketches.start(addresses[n]);
            for (int lane = 0; lane < Horizon.LANES; lane++) {
                int pair = lane / 2 * LANDMARKS;
                int shift = lane % 2 * Short.SIZE;
                int widest = 0;
                for (int i = pair; i < pair + LANDMARKS; i++) {
                    short gap = (short) ((rider.sums[rider.at + i] >> shift) - (paths[at + i] >> shift));
                    widest = Math.max(widest, (short) Math.abs(gap));
                }
                gaps[n - from] += (long) (widest & (lanes[pair + 1] >> shift)) << 32 | widest;
            }
        }
    }
}
