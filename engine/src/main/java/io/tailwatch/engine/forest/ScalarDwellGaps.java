package io.tailwatch.engine.forest;

import static io.tailwatch.engine.forest.BoxTree.FAN_OUT;
import static io.tailwatch.roads.distance.Landmarks.LANDMARKS;

final class ScalarDwellGaps implements DwellGaps {
    @Override
    public long gaps(int[] readings, int first, int end, int[] others, int other, int step, int[] gaps) {
        long sum = 0;
        for (int point = first; point < end; point++, other += step) {
            gaps[point] = CoarseReadings.gap(readings, point, others, other);
            sum += gaps[point];
        }
        return sum;
    }

    @Override
    public int firstBeyond(int[] readings, int first, int end, int other, int limit) {
        int point = first;
        while (point < end && CoarseReadings.gap(readings, point, readings, other) <= limit) {
            point++;
        }
        return point;
    }

    @Override
    public long box(int[] lows, int[] highs, int at, int children, int toSecond, int deep) {
        int firstLow = Character.MAX_VALUE;
        int otherLow = Character.MAX_VALUE;
        int firstHigh = 0;
        int otherHigh = 0;
        for (int cell = at; cell < at + children; cell++) {
            firstLow = Math.min(firstLow, (char) lows[cell]);
            otherLow = Math.min(otherLow, lows[cell] >>> Character.SIZE);
            firstHigh = Math.max(firstHigh, (char) highs[cell]);
            otherHigh = Math.max(otherHigh, highs[cell] >>> Character.SIZE);
        }
        for (int left = deep; left != 0; left &= left - 1) {
            int both = lows[at + toSecond + Integer.numberOfTrailingZeros(left)];
            otherLow = Math.min(otherLow, Math.min((char) both, both >>> Character.SIZE));
            otherHigh = Math.max(otherHigh, Math.max((char) both, both >>> Character.SIZE));
        }
        return pack(firstLow, otherLow, firstHigh, otherHigh);
    }

    static long pack(long firstLow, long otherLow, long firstHigh, long otherHigh) {
        return (otherHigh << Character.SIZE | firstHigh) << Integer.SIZE | otherLow << Character.SIZE | firstLow;
    }

    @Override
    public int shared(int[] cells, int at, int children) {
        int shared = -1;
        for (int child = 0; child < children; child++) {
            shared &= cells[at + child];
        }
        return shared;
    }

    @Override
    public int siftRows(
            RiderParts rider, int[] cells, int at, int pairs, int pairSize, int bar, int[] lowerBounds, int out) {
        start(cells, at, lowerBounds, out);
        for (int pair = 0; pair < pairs; pair++) {
            weigh(rider, cells, cells, at + (PathRows.FIRST_PAIR + pair * pairSize) * FAN_OUT, false, lowerBounds, out);
        }
        for (int child = 0; child < FAN_OUT; child++) {
            lowerBounds[out + child] += spare(rider, cells, at + child);
        }
        return finish(bar, lowerBounds, out);
    }

    @Override
    public int siftBoxes(RiderParts rider, int[] lows, int[] highs, int at, int bar, int[] lowerBounds, int out) {
        start(lows, at, lowerBounds, out);
        weigh(rider, lows, highs, at + PathRows.FIRST_PAIR * FAN_OUT, true, lowerBounds, out);
        return finish(bar, lowerBounds, out);
    }

    private static int spare(RiderParts rider, int[] cells, int row) {
        int ownWhole = 0;
        int oneWhole = 0;
        int otherWhole = 0;
        for (int part = 0; part < rider.end; part += RiderParts.PART) {
            int ticks = row + (PathRows.FIRST_PAIR + rider.parts[part + RiderParts.FIELD]) * FAN_OUT;
            int one = sharedTicks(cells, ticks, rider.parts, part);
            int other = sharedTicks(cells, ticks + FAN_OUT, rider.parts, part);
            ownWhole += Math.max(one, other);
            oneWhole = Math.max(oneWhole, one);
            otherWhole = Math.max(otherWhole, other);
        }
        int both = cells[row + PathRows.SPARE * FAN_OUT];
        return Math.max(0, rider.spare - 2 * rider.radius * (rider.window - ownWhole))
                + Math.max(0, (both >>> Character.SIZE) - 2 * (char) both * (rider.window - oneWhole - otherWhole));
    }

    private static int sharedTicks(int[] cells, int ticks, int[] parts, int part) {
        return Integer.bitCount(cells[ticks] & parts[part + RiderParts.LOW_TICKS])
                + Integer.bitCount(cells[ticks + 2 * FAN_OUT] & parts[part + RiderParts.HIGH_TICKS]);
    }

    private static void start(int[] cells, int at, int[] lowerBounds, int out) {
        for (int child = 0; child < FAN_OUT; child++) {
            lowerBounds[out + child] = -cells[at + PathRows.SLACK * FAN_OUT + child];
        }
    }

    private static void weigh(
            RiderParts rider, int[] lows, int[] highs, int at, boolean boxes, int[] lowerBounds, int out) {
        int[] parts = rider.parts;
        for (int part = 0; part < rider.end; part += RiderParts.PART) {
            for (int child = 0, cell = at; child < FAN_OUT; child++, cell++) {
                int rest = parts[part + RiderParts.SIZE];
                int least = Integer.MAX_VALUE;
                for (int dwellPoint = 0, shift = 0; dwellPoint < 2; dwellPoint++, shift += Character.SIZE) {
                    int gap = 0;
                    for (int landmark = 0; landmark < LANDMARKS; landmark++) {
                        int own = (char) parts[part + landmark];
                        gap = Math.max(gap, (char) (lows[cell + landmark * FAN_OUT] >>> shift) - own);
                        gap = Math.max(gap, own - (char) (highs[cell + landmark * FAN_OUT] >>> shift));
                    }
                    int ticks = cell + (parts[part + RiderParts.FIELD] + dwellPoint) * FAN_OUT;
                    int shared = sharedTicks(lows, ticks, parts, part);
                    if (boxes) {
                        int size = (char) (lows[cell + PathRows.SIZES * FAN_OUT] >>> shift);
                        shared = Math.max(shared, size + parts[part + RiderParts.SIZE] - rider.window);
                    }
                    lowerBounds[out + child] += shared * gap;
                    rest -= shared;
                    least = Math.min(least, gap);
                }
                lowerBounds[out + child] += boxes ? rest * least : 0;
            }
        }
    }

    private static int finish(int bar, int[] lowerBounds, int out) {
        int passed = 0;
        for (int child = 0; child < FAN_OUT; child++) {
            passed |= lowerBounds[out + child] <= bar ? 1 << child : 0;
        }
        return passed;
    }
}
