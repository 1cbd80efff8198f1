package io.tailwatch.paths;

import java.util.Arrays;
import java.util.BitSet;

/** Works out the curve keys of all of a shard's live paths, locating each position once. */
final class Centres {
    private static final long SILENT = -1;

    private interface Batch {
        void run(int from, int count, byte[] buffer);
    }

    private final PathKeys keys;
    private final Workers workers;
    private final int period;
    private final int periods;

    /**
     * By a period's first tick, the mean place of each slot that reported in that period. The period is filled from the
     * trip of those positions, which is the current trip while they are in the window, so the mean serves every epoch.
     */
    private final Memo<Long, long[]> periodMeans;

    Centres(Window window, PathKeys keys, Workers workers) {
        this.keys = keys;
        this.workers = workers;
        period = window.period();
        periods = window.keyTicks() / period;
        periodMeans = new Memo<>(periods + 1);
    }

    /** By slot, the key of each of the slots that are live at the tick, as an unsigned int. */
    int[] keys(SealedTicks ticks, BitSet live, long tick, long epoch) {
        long firstKeyTick = epoch - (long) periods * period;
        long[][] means = new long[periods][];
        for (int i = 0; i < periods; i++) {
            long firstTick = firstKeyTick + (long) i * period;
            means[i] = periodMeans.get(firstTick, () -> meansOf(ticks, firstTick));
        }
        int[] slots = SealedTicks.toArray(live);
        int[] keyBySlot = new int[ticks.slotLimit()];
        inBatches(slots.length, (from, count, buffer) -> {
            long[] places = new long[count];
            long[] xSums = new long[count];
            long[] ySums = new long[count];
            for (int i = 0; i < periods; i++) {
                readMeans(ticks, means[i], slots, from, firstKeyTick + (long) i * period, tick, places, buffer);
                add(places, xSums, ySums);
            }
            for (int n = 0; n < count; n++) {
                keyBySlot[slots[from + n]] = (int) keys.key(keys.centreOfSums(xSums[n], ySums[n]));
            }
        });
        return keyBySlot;
    }

    long heapBytes() {
        return Long.BYTES
                * periodMeans.values().stream().mapToLong(means -> means.length).sum();
    }

    /** A path stands still through a period without a report, so its place at the start is its mean. */
    private void readMeans(
            SealedTicks ticks,
            long[] means,
            int[] slots,
            int from,
            long firstTick,
            long tick,
            long[] places,
            byte[] buffer) {
        int silent = 0;
        for (int n = 0; n < places.length; n++) {
            places[n] = slots[from + n] < means.length ? means[slots[from + n]] : SILENT;
            silent += (int) (places[n] >>> 63);
        }
        if (silent == 0) {
            return;
        }
        int[] standing = new int[silent];
        for (int n = 0, next = 0; next < silent; n++) {
            standing[next] = slots[from + n];
            next += (int) (places[n] >>> 63);
        }
        long[] points = new long[silent];
        ticks.pointsAt(standing, 0, silent, firstTick, tick, points, buffer);
        long[] located = new long[silent];
        keys.plane().locate(points, silent, located);
        for (int n = 0, next = 0; next < silent; n++) {
            if (places[n] == SILENT) {
                places[n] = located[next++];
            }
        }
    }

    private long[] meansOf(SealedTicks ticks, long firstTick) {
        long lastTick = firstTick + period - 1;
        int[] slots = SealedTicks.toArray(ticks.reporting(firstTick, lastTick));
        long[] means = new long[slots.length == 0 ? 0 : slots[slots.length - 1] + 1];
        Arrays.fill(means, SILENT);
        inBatches(slots.length, (from, count, buffer) -> {
            long[] points = new long[count];
            long[] reported = new long[count];
            long[] xSums = new long[count];
            long[] ySums = new long[count];
            long[] places = new long[count];
            ticks.pointsAt(slots, from, count, firstTick, lastTick, points, buffer);
            for (long tick = firstTick; tick <= lastTick; tick++) {
                if (tick > firstTick) {
                    ticks.column(tick).points(slots, from, count, reported, 0, buffer);
                    carry(reported, points);
                }
                keys.plane().locate(points, count, places);
                add(places, xSums, ySums);
            }
            for (int n = 0; n < count; n++) {
                means[slots[from + n]] = PathKeys.mean(xSums[n], ySums[n], period);
            }
        });
        return means;
    }

    private static void carry(long[] reported, long[] points) {
        for (int n = 0; n < points.length; n++) {
            // All ones for Point.NONE. Gaps come at random, so a branch would often be mispredicted.
            long gap = reported[n] >> 63;
            points[n] = (points[n] & gap) | (reported[n] & ~gap);
        }
    }

    private static void add(long[] places, long[] xSums, long[] ySums) {
        for (int n = 0; n < places.length; n++) {
            xSums[n] += places[n] >>> Integer.SIZE;
            ySums[n] += places[n] & 0xFFFF_FFFFL;
        }
    }

    private void inBatches(int slots, Batch batch) {
        int perTask = 64 * SealedTicks.BATCH;
        workers.run(Math.ceilDiv(slots, perTask), task -> {
            byte[] buffer = SealedTicks.bufferFor(Math.min(slots, SealedTicks.BATCH));
            for (int from = task * perTask; from < Math.min(slots, (task + 1) * perTask); from += SealedTicks.BATCH) {
                batch.run(from, Math.min(SealedTicks.BATCH, slots - from), buffer);
            }
        });
    }
}
