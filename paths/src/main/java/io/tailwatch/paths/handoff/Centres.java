package io.tailwatch.paths.handoff;

import io.tailwatch.paths.Window;
import io.tailwatch.paths.Workers;
import io.tailwatch.paths.map.PathKeys;
import io.tailwatch.paths.store.SealedTicks;
import io.tailwatch.roads.distance.Plane;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Works out the curve keys of a shard's paths. It keeps each path's mean place in every period of the key ticks, so the
 * next epoch's keys need only one more period. A period's points lie on one or two edges, and are located together while those are in the cache.
 * Thread-safe.
 */
final class Centres {
    private static final int SLOTS_PER_TASK = 8 * SealedTicks.BATCH;

    /** The edges of so many paths stay in the nearest cache, and their pages in the nearest table, for a whole period. */
    private static final int LOCATED = 32;

    private final Window window;
    private final PathKeys keys;
    private final Workers workers;
    private final int period;

    /** The last tick that has been added. */
    private volatile long lastTick = Long.MIN_VALUE;

    /** How many of the periods that end with that tick have their means. */
    private volatile int periods;

    /** By slot, its point in that tick. This and its means mean nothing if it was not live then. */
    private long[] latest = {};

    /** A ring of the key's periods, with each slot's mean place. */
    private final long[][] means;

    Centres(PathKeys keys, Workers workers) {
        this.keys = keys;
        this.workers = workers;
        window = keys.window();
        period = window.period();
        means = new long[window.keyTicks() / period][0];
    }

    /**
     * By slot, the key of each of the slots that are live at the tick, as an unsigned int.
     *
     * @param live ascending
     * @param tick the last key tick
     * @param starting the slots whose trips start in a tick
     */
    synchronized int[] keys(SealedTicks ticks, int[] live, long tick, LongFunction<int[]> starting) {
        int[] keyBySlot = new int[ticks.slotLimit()];
        if (means.length > 0) {
            boolean leadsOn = leadsOn(ticks, tick) && periods + 1 >= means.length;
            add(ticks, live, tick, leadsOn ? starting : null, leadsOn ? 1 : means.length, keyBySlot);
        }
        return keyBySlot;
    }

    /** Whether the keys of that last key tick need only its period. It never waits. */
    boolean reach(long tick) {
        long last = lastTick;
        return (last == tick - period && periods + 1 >= means.length) || (last == tick && periods == means.length);
    }

    /** Takes in only the period that ends with the tick. Done for every period, that spreads the cost of starting over a window. */
    synchronized void gather(SealedTicks ticks, int[] live, long tick, LongFunction<int[]> starting) {
        if (lastTick < tick) {
            add(ticks, live, tick, leadsOn(ticks, tick) ? starting : null, 1, new int[ticks.slotLimit()]);
        }
    }

    /** Gives back the memory of a replica that has stopped keying. */
    void dropIfBefore(long tick) {
        if (periods > 0 && lastTick < tick) {
            drop();
        }
    }

    private synchronized void drop() {
        periods = 0;
        lastTick = Long.MIN_VALUE;
        latest = new long[0];
        Arrays.fill(means, latest);
    }

    /** A slot is sure to keep its vehicle only while its positions are open. */
    private boolean leadsOn(SealedTicks ticks, long tick) {
        return lastTick == tick - period && ticks.reachesBackTo(lastTick - window.size() + 1);
    }

    /** Adds the periods that end with the tick. Without the trips that are {@code starting}, it forgets those before. */
    private void add(
            SealedTicks ticks,
            int[] live,
            long tick,
            @Nullable LongFunction<int[]> starting,
            int count,
            int[] keyBySlot) {
        makeRoom(ticks.slotLimit());
        periods = starting == null ? 0 : periods;
        long firstTick = tick + 1 - (long) count * period;
        try {
            for (long next = firstTick; starting != null && next <= tick; next++) {
                startTrips(ticks, next, starting.apply(next));
            }
            workers.inBatches(live.length, SLOTS_PER_TASK, (from, to) -> {
                Batch batch = new Batch(ticks, live, Math.min(SealedTicks.BATCH, to - from));
                for (int first = from; first < to; first += SealedTicks.BATCH) {
                    batch.begin(first, Math.min(SealedTicks.BATCH, to - first), starting != null, firstTick, tick);
                    for (long start = firstTick; start <= tick; start += period) {
                        batch.addPeriod(start);
                    }
                    batch.end(keyBySlot);
                }
            });
        } catch (RuntimeException halfDone) {
            drop();
            throw halfDone;
        }
        periods = Math.min(means.length, periods + count);
        lastTick = tick;
    }

    /** A trip's first position fills all of the window before it. */
    private void startTrips(SealedTicks ticks, long tick, int[] starting) {
        BitSet set = new BitSet();
        Arrays.stream(starting).forEach(set::set);
        int[] slots = SealedTicks.toArray(set);
        long[] points = ticks.points(tick, slots);
        long[] places = placesOf(points, keys.plane());
        for (int i = 0; i < slots.length; i++) {
            latest[slots[i]] = points[i];
            for (long[] mean : means) {
                mean[slots[i]] = places[i];
            }
        }
    }

    /** In runs whose edges stay in the cache. */
    static long[] placesOf(long[] points, Plane plane) {
        long[] places = new long[points.length];
        long[] run = new long[Math.min(SealedTicks.BATCH, points.length)];
        long[] located = new long[run.length];
        for (int from = 0; from < points.length; from += run.length) {
            int count = Math.min(run.length, points.length - from);
            System.arraycopy(points, from, run, 0, count);
            plane.locate(run, count, located);
            System.arraycopy(located, 0, places, from, count);
        }
        return places;
    }

    private void makeRoom(int slots) {
        if (latest.length < slots) {
            int room = slots + slots / 16;
            latest = Arrays.copyOf(latest, room);
            Arrays.setAll(means, i -> Arrays.copyOf(means[i], room));
        }
    }

    /** One thread's run of neighbouring slots, taken through the ticks together. */
    private final class Batch {
        private final SealedTicks ticks;
        private final int[] slots;
        private final long[] points;
        private final long[][] rows;
        private final long[] run = new long[LOCATED * period];
        private final long[] places = new long[run.length];
        private final byte[] buffer;
        private int from;
        private int count;

        Batch(SealedTicks ticks, int[] slots, int size) {
            this.ticks = ticks;
            this.slots = slots;
            points = new long[size];
            rows = new long[period][size];
            buffer = SealedTicks.bufferFor(size);
        }

        void begin(int first, int size, boolean leadsOn, long firstTick, long tick) {
            from = first;
            count = size;
            if (leadsOn) {
                for (int i = 0; i < count; i++) {
                    points[i] = latest[slots[from + i]];
                }
            } else {
                ticks.pointsAt(slots, from, count, firstTick, tick, points, buffer);
            }
        }

        void addPeriod(long start) {
            for (int t = 0; t < period; t++) {
                ticks.column(start + t).points(slots, from, count, rows[t], buffer);
                SealedTicks.fillGaps(rows[t], t == 0 ? points : rows[t - 1], count, rows[t]);
            }
            System.arraycopy(rows[period - 1], 0, points, 0, count);
            long[] mean = means[Math.floorMod(Math.floorDiv(start, period), means.length)];
            for (int first = 0; first < count; first += LOCATED) {
                average(first, Math.min(LOCATED, count - first), mean);
            }
        }

        private void average(int first, int paths, long[] mean) {
            for (int t = 0; t < period; t++) {
                System.arraycopy(rows[t], first, run, t * paths, paths);
            }
            keys.plane().locate(run, period * paths, places);
            // The period is a power of two.
            int shift = Integer.numberOfTrailingZeros(period);
            for (int i = 0; i < paths; i++) {
                long x = 0;
                long y = 0;
                for (int at = i; at < period * paths; at += paths) {
                    x += Plane.x(places[at]);
                    y += Plane.y(places[at]);
                }
                mean[slots[from + first + i]] = (x >> shift) << Integer.SIZE | y >> shift;
            }
        }

        void end(int[] keyBySlot) {
            for (int i = 0; i < count; i++) {
                int slot = slots[from + i];
                long x = 0;
                long y = 0;
                for (long[] mean : means) {
                    x += Plane.x(mean[slot]);
                    y += Plane.y(mean[slot]);
                }
                latest[slot] = points[i];
                keyBySlot[slot] = (int) keys.key(keys.centreOfSums(x, y));
            }
        }
    }
}
