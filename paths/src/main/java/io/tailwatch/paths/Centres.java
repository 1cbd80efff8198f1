package io.tailwatch.paths;

import io.tailwatch.roads.distance.Plane;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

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

    private @Nullable PeriodSums underWay;

    Centres(Window window, PathKeys keys, Workers workers) {
        this.keys = keys;
        this.workers = workers;
        period = window.period();
        periods = window.keyTicks() / period;
        periodMeans = new Memo<>(periods + 2);
    }

    /** By slot, the key of each of the slots that are live at the tick, as an unsigned int. */
    int[] keys(SealedTicks ticks, BitSet live, long tick, long epoch) {
        long firstKeyTick = epoch - (long) periods * period;
        long[][] means = new long[periods][];
        for (int i = 0; i < periods; i++) {
            long firstTick = firstKeyTick + (long) i * period;
            means[i] = periodMeans.get(
                    firstTick,
                    () -> sumsThrough(ticks, firstTick, firstTick + period - 1).means());
        }
        int[] slots = SealedTicks.toArray(live);
        int[] keyBySlot = new int[ticks.slotLimit()];
        inBatches(slots.length, (from, count, buffer) -> {
            long[] places = new long[count];
            long[] standing = new long[count];
            long[] xSums = new long[count];
            long[] ySums = new long[count];
            int[] batch = Arrays.copyOfRange(slots, from, from + count);
            Arrays.fill(standing, SILENT);
            for (int i = 0; i < periods; i++) {
                for (int n = 0; n < count; n++) {
                    places[n] = batch[n] < means[i].length ? means[i][batch[n]] : SILENT;
                }
                placeSilent(ticks, batch, firstKeyTick + (long) i * period, tick, places, standing, buffer);
                add(places, xSums, ySums, 0);
            }
            for (int n = 0; n < count; n++) {
                keyBySlot[slots[from + n]] = (int) keys.key(keys.centreOfSums(xSums[n], ySums[n]));
            }
        });
        return keyBySlot;
    }

    /** Adds the tick to its period's sums. Done at every tick, that leaves little for the handover to wait for. */
    void workAhead(SealedTicks ticks, long tick) {
        if (periods > 0) {
            underWay = sumsThrough(ticks, keys.window().epochOf(tick), tick);
        }
    }

    /**
     * A path stands still through a period without a report, so its place at the start is its mean, and serves until it
     * reports again.
     *
     * @param standing those places as of the period before, or {@link #SILENT} for a path that reported in it
     */
    private void placeSilent(
            SealedTicks ticks, int[] slots, long firstTick, long tick, long[] places, long[] standing, byte[] buffer) {
        IntArrayList stopped = new IntArrayList();
        for (int n = 0; n < slots.length; n++) {
            if (places[n] != SILENT) {
                standing[n] = SILENT;
            } else if (standing[n] == SILENT) {
                stopped.add(n);
            } else {
                places[n] = standing[n];
            }
        }
        int count = stopped.size();
        if (count > 0) {
            int[] stoppedSlots = new int[count];
            Arrays.setAll(stoppedSlots, i -> slots[stopped.getInt(i)]);
            long[] points = new long[count];
            long[] located = new long[count];
            ticks.pointsAt(stoppedSlots, 0, count, firstTick, tick, points, buffer);
            keys.plane().locate(points, count, located);
            for (int i = 0; i < count; i++) {
                standing[stopped.getInt(i)] = located[i];
                places[stopped.getInt(i)] = located[i];
            }
        }
    }

    private PeriodSums sumsThrough(SealedTicks ticks, long firstTick, long lastTick) {
        PeriodSums sums = underWay != null && underWay.firstTick == firstTick ? underWay : new PeriodSums(firstTick);
        sums.addThrough(ticks, lastTick);
        return sums;
    }

    private static void add(long[] places, long[] xSums, long[] ySums, int from) {
        for (int n = 0; n < places.length; n++) {
            xSums[from + n] += places[n] >>> Integer.SIZE;
            ySums[from + n] += places[n] & 0xFFFF_FFFFL;
        }
    }

    private void inBatches(int slots, Batch batch) {
        int perTask = 64 * SealedTicks.BATCH;
        workers.run(Math.ceilDiv(slots, perTask), task -> {
            byte[] buffer = SealedTicks.bufferFor(Math.clamp(slots, Long.SIZE, SealedTicks.BATCH));
            for (int from = task * perTask; from < Math.min(slots, (task + 1) * perTask); from += SealedTicks.BATCH) {
                batch.run(from, Math.min(SealedTicks.BATCH, slots - from), buffer);
            }
        });
    }

    /** Each slot's places in one period, added up so far. The sums of a slot that has not reported mean nothing. */
    private final class PeriodSums {
        final long firstTick;
        private final BitSet reported = new BitSet();
        private long nextTick;
        private long[] latest = {};
        private long[] xTotals = {};
        private long[] yTotals = {};

        PeriodSums(long firstTick) {
            this.firstTick = firstTick;
            nextTick = firstTick;
        }

        /** Goes through runs of consecutive slots, whose positions lie side by side. */
        void addThrough(SealedTicks ticks, long lastTick) {
            if (lastTick < nextTick) {
                return;
            }
            reported.or(ticks.reporting(firstTick, firstTick));
            BitSet lateStarters = SealedTicks.without(ticks.reporting(nextTick, lastTick), reported);
            reported.or(lateStarters);
            if (latest.length < reported.length()) {
                int room = (reported.length() + reported.length() / 16) / Long.SIZE * Long.SIZE + Long.SIZE;
                latest = Arrays.copyOf(latest, room);
                xTotals = Arrays.copyOf(xTotals, room);
                yTotals = Arrays.copyOf(yTotals, room);
            }
            inBatches(reported.length(), (from, count, buffer) -> {
                start(ticks, SealedTicks.toArray(lateStarters.get(from, from + count)), from, lastTick, buffer);
                long[] points = Arrays.copyOfRange(latest, from, from + Math.ceilDiv(count, Long.SIZE) * Long.SIZE);
                long[] places = new long[count];
                for (long tick = nextTick; tick <= lastTick; tick++) {
                    ticks.column(tick).overwrite(from / Long.SIZE, points, buffer);
                    keys.plane().locate(points, count, places);
                    add(places, xTotals, yTotals, from);
                }
                System.arraycopy(points, 0, latest, from, count);
            });
            nextTick = lastTick + 1;
        }

        /** Until its first report in the period, a path stands at the point that it has for the period's first tick. */
        private void start(SealedTicks ticks, int[] late, int from, long lastTick, byte[] buffer) {
            if (late.length > 0) {
                Arrays.setAll(late, i -> from + late[i]);
                long[] points = new long[late.length];
                ticks.pointsAt(late, 0, late.length, firstTick, lastTick, points, buffer);
                for (int i = 0; i < late.length; i++) {
                    long place = keys.plane().locate(points[i]);
                    latest[late[i]] = points[i];
                    xTotals[late[i]] = (nextTick - firstTick) * Plane.x(place);
                    yTotals[late[i]] = (nextTick - firstTick) * Plane.y(place);
                }
            }
        }

        long[] means() {
            long[] means = new long[reported.length()];
            Arrays.setAll(
                    means, slot -> reported.get(slot) ? PathKeys.mean(xTotals[slot], yTotals[slot], period) : SILENT);
            return means;
        }
    }
}
