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

    @Override
    public void sumUnwrapped(AnchoredBounds.Lanes rider, Sketches sketches, AnchoredBounds.Batch batch) {
        for (int n = 0; n < batch.size; n++) {
            int[] paths = sketches.slab(batch.addresses[n]);
            int at = Sketches.start(batch.addresses[n]);
            int sum = 0;
            int farthest = 0;
            for (int lane = 0; lane < Horizon.LANES; lane++) {
                int widest = 0;
                for (int landmark = 0, i = Sketches.pairOf(lane); landmark < LANDMARKS; landmark++, i++) {
                    int own = lane % 2 * Sketches.SIZE + i;
                    int anchor = batch.readings[batch.anchors[n] * LANDMARKS + landmark] * rider.ticks[own];
                    short off = (short) ((paths[at + i] >> (lane % 2 * Short.SIZE)) - anchor);
                    farthest = Math.max(farthest, Math.abs(off));
                    widest = Math.max(widest, Math.abs(anchor + off - rider.sums[own]));
                }
                sum += Math.min(widest, WIDEST);
            }
            batch.lowerBounds[n] = farthest < batch.slacks[n] ? sum : 0;
        }
    }
}
