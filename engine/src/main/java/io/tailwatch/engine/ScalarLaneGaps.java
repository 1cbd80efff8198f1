package io.tailwatch.engine;

import io.tailwatch.roads.distance.Landmarks;
import java.util.Arrays;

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
    public void outside(short[] rider, int riderAt, short[] lows, short[] highs, int at, int blocks, short[] sums) {
        Arrays.fill(sums, 0, WIDTH, (short) 0);
        for (int panel = 0; panel < blocks * BoxTree.PANEL; panel += BoxTree.PANEL) {
            for (int box = 0; box < WIDTH; box++) {
                int widest = 0;
                for (int i = panel + box; i < panel + BoxTree.PANEL; i += WIDTH) {
                    widest = Math.max(
                            widest, Math.max(lows[at + i] - rider[riderAt + i], rider[riderAt + i] - highs[at + i]));
                }
                sums[box] += (short) widest;
            }
        }
    }

    @Override
    public int between(short[] rider, short[] traces, int at, int ringSize) {
        int sum = 0;
        for (int tick = 0; tick < ringSize; tick++) {
            int widest = 0;
            for (int i = tick; i < ringSize * Landmarks.LANES; i += ringSize) {
                widest = Math.max(widest, Math.abs(rider[i] - traces[at + i]));
            }
            sum += widest;
        }
        return sum;
    }

    @Override
    public int apart(short[] box, int at, short[] other, int otherAt) {
        int widest = 0;
        for (int low = 0, high = Landmarks.LANES; low < Landmarks.LANES; low++, high++) {
            widest = Math.max(
                    widest, Math.max(box[at + low] - other[otherAt + high], other[otherAt + low] - box[at + high]));
        }
        return widest;
    }
}
