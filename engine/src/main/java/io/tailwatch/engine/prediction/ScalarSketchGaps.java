package io.tailwatch.engine.prediction;

import io.tailwatch.roads.distance.Landmarks;

final class ScalarSketchGaps implements SketchGaps {
    @Override
    public int sum(short[] rider, short[] paths, int at, int blocks) {
        int sum = 0;
        for (int block = 0; block < blocks; block++) {
            int widest = 0;
            for (int i = block; i < blocks * Landmarks.LANDMARKS; i += blocks) {
                widest = Math.max(widest, Math.abs((short) (rider[i] - paths[at + i])));
            }
            sum += Math.min(widest, Short.MAX_VALUE) & rider[blocks * Landmarks.LANDMARKS + block];
        }
        return sum;
    }
}
