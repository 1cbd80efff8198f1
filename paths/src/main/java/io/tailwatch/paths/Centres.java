package io.tailwatch.paths;

import io.tailwatch.roads.distance.Plane;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.LongFunction;

/** Follows all of a shard's paths tick by tick, locating each position once, so that an epoch's curve keys need only be added up. */
final class Centres {
    private static final int[] NO_SLOTS = {};

    private interface Batch {
        void run(int from, int count, byte[] buffer);
    }

    private final PathKeys keys;
    private final Workers workers;
    private final int period;
    private final int periods;

    /** The ticks that have been added. At first there are none. */
    private long firstTick = Long.MAX_VALUE;

    private long lastTick = Long.MAX_VALUE;

    // By slot: its latest point, and its places' sums in the period under way. They mean nothing while it is not live.
    private long[] latest = {};
    private long[] xSums = {};
    private long[] ySums = {};

    /** A ring of the last whole periods, with each slot's mean place. An epoch's last tick ends one more than its keys need. */
    private final long[][] means;

    Centres(Window window, PathKeys keys, Workers workers) {
        this.keys = keys;
        this.workers = workers;
        period = window.period();
        periods = window.keyTicks() / period;
        means = new long[periods + 1][0];
    }

    /**
     * By slot, the key of each of the slots that are live at the tick, as an unsigned int.
     *
     * @param starting the slots whose trips start in a tick
     */
    int[] keys(SealedTicks ticks, BitSet live, long tick, long epoch, LongFunction<int[]> starting) {
        long firstKeyTick = epoch - (long) periods * period;
        follow(ticks, tick, starting);
        if (periods > 0 && (lastTick != tick || firstTick > firstKeyTick)) {
            startOver(ticks, SealedTicks.toArray(live), firstKeyTick, tick);
        }
        long[][] keyMeans = new long[periods][];
        Arrays.setAll(keyMeans, i -> meansOf(firstKeyTick + (long) i * period));
        int[] keyBySlot = new int[ticks.slotLimit()];
        inBatches(live.length(), (from, count, _) -> {
            for (int slot = from; slot < from + count; slot++) {
                long x = 0;
                long y = 0;
                for (long[] mean : keyMeans) {
                    x += Plane.x(mean[slot]);
                    y += Plane.y(mean[slot]);
                }
                keyBySlot[slot] = (int) keys.key(keys.centreOfSums(x, y));
            }
        });
        return keyBySlot;
    }

    /** Adds the ticks up to this one, if they lead on from the last. A slot is sure to keep its vehicle only while its positions are open. */
    void follow(SealedTicks ticks, long tick, LongFunction<int[]> starting) {
        while (lastTick < tick && ticks.reachesBackTo(lastTick - keys.window().size() + 1)) {
            add(ticks, lastTick + 1, starting.apply(lastTick + 1));
        }
    }

    /** Within its window a live path is on one trip, so no trip starts in the ticks that are added here. */
    private void startOver(SealedTicks ticks, int[] live, long from, long tick) {
        makeRoom(ticks);
        Arrays.fill(xSums, 0);
        Arrays.fill(ySums, 0);
        inBatches(live.length, (first, count, buffer) -> {
            long[] points = new long[count];
            ticks.pointsAt(live, first, count, from, tick, points, buffer);
            for (int i = 0; i < count; i++) {
                latest[live[first + i]] = points[i];
            }
        });
        firstTick = from;
        for (long next = from; next <= tick; next++) {
            add(ticks, next, NO_SLOTS);
        }
    }

    private void add(SealedTicks ticks, long tick, int[] starting) {
        makeRoom(ticks);
        Column column = ticks.column(tick);
        long passed = Math.floorMod(tick, period);
        // A trip's first position fills all of the window before it.
        for (int slot : starting) {
            long place = keys.plane().locate(column.point(slot));
            xSums[slot] = passed * Plane.x(place);
            ySums[slot] = passed * Plane.y(place);
            for (long[] mean : means) {
                mean[slot] = place;
            }
        }
        long[] mean = meansOf(tick);
        inBatches(ticks.slotLimit(), (from, count, buffer) -> {
            long[] points = Arrays.copyOfRange(latest, from, from + Math.ceilDiv(count, Long.SIZE) * Long.SIZE);
            long[] places = new long[count];
            column.overwrite(from / Long.SIZE, points, buffer);
            System.arraycopy(points, 0, latest, from, count);
            keys.plane().locate(points, count, places);
            for (int i = 0; i < count; i++) {
                xSums[from + i] += Plane.x(places[i]);
                ySums[from + i] += Plane.y(places[i]);
            }
            for (int slot = from; passed == period - 1 && slot < from + count; slot++) {
                mean[slot] = PathKeys.mean(xSums[slot], ySums[slot], period);
                xSums[slot] = 0;
                ySums[slot] = 0;
            }
        });
        lastTick = tick;
    }

    private long[] meansOf(long tick) {
        return means[Math.floorMod(Math.floorDiv(tick, period), means.length)];
    }

    private void makeRoom(SealedTicks ticks) {
        if (latest.length < ticks.slotLimit()) {
            int room = Math.ceilDiv(ticks.slotLimit() + ticks.slotLimit() / 16, Long.SIZE) * Long.SIZE;
            latest = Arrays.copyOf(latest, room);
            xSums = Arrays.copyOf(xSums, room);
            ySums = Arrays.copyOf(ySums, room);
            Arrays.setAll(means, i -> Arrays.copyOf(means[i], room));
        }
    }

    private void inBatches(int slots, Batch batch) {
        workers.inBatches(slots, 64 * SealedTicks.BATCH, (first, end) -> {
            byte[] buffer = SealedTicks.bufferFor(Math.clamp(slots, Long.SIZE, SealedTicks.BATCH));
            for (int from = first; from < end; from += SealedTicks.BATCH) {
                batch.run(from, Math.min(SealedTicks.BATCH, end - from), buffer);
            }
        });
    }
}
