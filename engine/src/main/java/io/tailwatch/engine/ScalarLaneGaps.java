package io.tailwatch.engine;

import static io.tailwatch.engine.BoxTree.FAN_OUT;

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
    public void weigh(Seeker rider, int[] lows, int[] highs, int at, boolean all, int[] floors) {
        int[] parts = rider.parts;
        for (int part = 0; part < rider.end; part += Seeker.PART) {
            for (int child = 0, cell = at; child < FAN_OUT; child++, cell++) {
                int rest = parts[part + Seeker.SIZE];
                int least = Integer.MAX_VALUE;
                for (int stay = 0, shift = 0; stay < 2; stay++, shift += Character.SIZE) {
                    int gap = 0;
                    for (int lane = 0; lane < Landmarks.LANES; lane++) {
                        int own = (char) parts[part + lane];
                        gap = Math.max(gap, (char) (lows[cell + lane * FAN_OUT] >>> shift) - own);
                        gap = Math.max(gap, own - (char) (highs[cell + lane * FAN_OUT] >>> shift));
                    }
                    int ticks = cell + (parts[part + Seeker.FIELD] + stay) * FAN_OUT;
                    int size = (char) (lows[cell + Rows.SIZES * FAN_OUT] >>> shift);
                    int shared = Math.max(
                            Integer.bitCount(lows[ticks] & parts[part + Seeker.LOW_TICKS])
                                    + Integer.bitCount(lows[ticks + 2 * FAN_OUT] & parts[part + Seeker.HIGH_TICKS]),
                            size + parts[part + Seeker.SIZE] - rider.window);
                    floors[child] += shared * gap;
                    rest -= shared;
                    least = Math.min(least, gap);
                }
                floors[child] += all ? rest * least : 0;
            }
        }
    }
}
