package io.tailwatch.paths;

import io.tailwatch.roads.distance.Plane;
import java.util.BitSet;

/** Works out the curve keys of all of a shard's live paths, locating each position about once. Thread-safe. */
final class Centres {
    private static final long UNKNOWN = PeriodMeans.UNKNOWN;

    private final PathKeys keys;
    private final int period;
    private final int periods;

    /**
     * By a period's first tick, the mean place of each slot that reported in that period. The period is filled from the
     * trip of those positions, which is the current trip while they are in the window, so the mean serves every epoch.
     */
    private final Memo<Long, PeriodMeans> periodMeans;

    Centres(Window window, PathKeys keys) {
        this.keys = keys;
        period = window.period();
        periods = window.keyTicks() / period;
        // Room for two readers at different ticks.
        periodMeans = new Memo<>(2 * (periods + 1));
    }

    /** By slot, the key of each of the slots that are live at the tick, as an unsigned int. */
    int[] keys(SealedTicks ticks, BitSet live, long tick, long epoch) {
        int[] slots = SealedTicks.toArray(live);
        long[] xSums = new long[slots.length];
        long[] ySums = new long[slots.length];
        // A path stands still through periods without a report, so one place serves until it reports again.
        long[] standing = new long[ticks.slotLimit()];
        BitSet silentBefore = new BitSet();
        for (long firstTick = epoch - (long) periods * period; firstTick < epoch; firstTick += period) {
            BitSet silent = SealedTicks.without(live, ticks.reporting(firstTick, firstTick + period - 1));
            BitSet stopped = SealedTicks.without(silent, silentBefore);
            ticks.pointsAt(stopped, firstTick, tick, standing);
            keys.locate(SealedTicks.toArray(stopped), standing);
            add(slots, meansOf(ticks, firstTick).all(ticks), standing, xSums, ySums);
            silentBefore = silent;
        }
        int[] keyBySlot = new int[ticks.slotLimit()];
        for (int i = 0; i < slots.length; i++) {
            keyBySlot[slots[i]] = (int) keys.key(keys.centreOfSums(xSums[i], ySums[i]));
        }
        return keyBySlot;
    }

    private static void add(int[] slots, long[] means, long[] standing, long[] xSums, long[] ySums) {
        for (int i = 0; i < slots.length; i++) {
            int slot = slots[i];
            long mean = slot < means.length && means[slot] != UNKNOWN ? means[slot] : standing[slot];
            xSums[i] += Plane.x(mean);
            ySums[i] += Plane.y(mean);
        }
    }

    /** The readers that would all wait for the keys share the work instead. */
    void helpWith(SealedTicks ticks, long epoch) {
        for (int i = 0; i < periods; i++) {
            long firstTick = epoch - (i + 1L) * period;
            meansOf(ticks, firstTick).help(ticks);
        }
    }

    private PeriodMeans meansOf(SealedTicks ticks, long firstTick) {
        return periodMeans.get(firstTick, () -> new PeriodMeans(ticks, keys, firstTick));
    }

    void forgetBefore(long tick) {
        periodMeans.forget(firstTick -> firstTick < tick);
    }
}
