package io.tailwatch.engine;

import io.tailwatch.roads.distance.Landmarks;

final class ScalarLaneGaps implements LaneGaps {
    @Override
    public int sum(short[] rider, int riderAt, short[] paths, int at, int blocks) {
        int sum = 0;
        for (int block = 0; block < blocks; block++) {
            int widest = 0;
            for (int i = block; i < blocks * Landmarks.LANES; i += blocks) {
                widest = Math.max(widest, Math.abs((short) (rider[riderAt + i] - paths[at + i])));
            }
            sum += Math.min(widest, Short.MAX_VALUE);
        }
        return sum;
    }

    @Override
    public void outside(short[] rider, int riderAt, short[] box, int lows, int highs, int blocks, short[] gaps) {
        for (int block = 0; block < blocks; block++) {
            int widest = 0;
            for (int i = block; i < blocks * Landmarks.LANES; i += blocks) {
                short own = rider[riderAt + i];
                widest = Math.max(widest, Math.max(own, box[lows + i]) - Math.min(own, box[highs + i]));
            }
            gaps[block] = Scale.pack(widest);
        }
    }

    @Override
    public void widen(short[] box, int at, short[] other, int lows, int highs, int size) {
        for (int i = 0; i < size; i++) {
            box[at + i] = (short) Math.min(box[at + i], other[lows + i]);
            box[at + size + i] = (short) Math.max(box[at + size + i], other[highs + i]);
        }
    }
}
