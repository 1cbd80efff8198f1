package io.tailwatch.engine;

import io.tailwatch.roads.distance.Field;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/**
 * Gives a {@link ForestSearch} its exact scores, and ranks them. A path that the last tick's search scored needs two
 * terms, not a whole window. One thread at a time.
 */
final class Scorer {
    /** Holds a cursor's paths to 600 kB. */
    private static final int MOST_KEPT = 32_768;

    private static final int USUALLY_KEPT = 256;

    final Ranking ranking;

    private final PathIndex index;
    private final PathStore paths;
    private final Field field;
    private final long[] rider;
    private final Prefetch prefetch = new Prefetch();
    private final long[] points;
    private final long[] terms = new long[MOST_KEPT];
    private ForestCursor cursor = new ForestCursor();

    /** Where in the cursor each slot is. */
    private final Int2IntOpenHashMap seats = new Int2IntOpenHashMap(USUALLY_KEPT);

    // The paths that no floor has ruled out, and their scores.
    private final IntArrayList neededSlots = new IntArrayList();
    private final LongArrayList neededScores = new LongArrayList();

    private boolean centred;
    private long nanos;

    /** The rider's points are read from this array in each search. */
    Scorer(PathIndex index, long[] rider) {
        this.index = index;
        paths = index.paths;
        field = index.roads.newField(rider.length);
        this.rider = rider;
        points = new long[Math.max(MOST_KEPT, ForestSearch.BATCH * rider.length)];
        ranking = new Ranking(paths);
        seats.defaultReturnValue(Engine.ABSENT);
    }

    /** Starts a search with the cursor's paths, if it is from the tick before and no slot can have been used again. */
    void start(int k, long limit, ForestCursor last) {
        cursor = last;
        ranking.reset(k, limit);
        seats.clear();
        seats.trim(USUALLY_KEPT);
        neededSlots.clear();
        neededScores.clear();
        centred = false;
        nanos = 0;
        boolean follows = cursor.tick == paths.tick() - 1 && cursor.generation >= Math.max(0, index.generation() - 1);
        int count = 0;
        for (int i = 0; follows && i < cursor.size; i++) {
            cursor.slots[count] = cursor.slots[i];
            cursor.sums[count] = cursor.sums[i];
            count += paths.holds(cursor.slots[i]) ? 1 : 0;
        }
        paths.latest(cursor.slots, count, points);
        readTerms(rider.length - 1, count);
        for (int i = 0; i < count; i++) {
            cursor.sums[i] += terms[i];
            seats.put(cursor.slots[i], i);
            rank(cursor.slots[i], cursor.sums[i]);
        }
    }

    private void readTerms(int tick, int count) {
        if (count > 0) {
            field().fromTick(tick, points, count, terms);
            index.lookups.add(count);
            nanos += (long) count * Costs.TERM;
        }
    }

    private void rank(int slot, long score) {
        if (score <= ranking.bar()) {
            ranking.offer(paths.vehicle(slot), slot, score);
        }
    }

    /** Says that no floor has ruled this path out, and returns whether it has still to be {@link #measure measured}. */
    boolean need(int slot) {
        int seat = seats.get(slot);
        if (seat != Engine.ABSENT) {
            neededSlots.add(slot);
            neededScores.add(cursor.sums[seat]);
        }
        return seat == Engine.ABSENT;
    }

    void measure(int[] slots, int count, Forecast forecast) {
        long words = paths.touchWhole(slots, count);
        for (int i = 0; i < count; i++) {
            words += paths.vehicle(slots[i]);
        }
        prefetch.keep(words);
        int wanted = 0;
        for (int i = 0; i < count; i++) {
            slots[wanted] = slots[i];
            wanted += forecast.leavesOut(paths.vehicle(slots[i])) ? 0 : 1;
        }
        int window = rider.length;
        for (int i = 0; i < wanted; i++) {
            paths.copy(slots[i], 0, window, points, i * window);
        }
        if (wanted > 0) {
            field().fromEachTick(points, wanted, terms);
        }
        for (int i = 0; i < wanted; i++) {
            rank(slots[i], terms[i]);
            neededSlots.add(slots[i]);
            neededScores.add(terms[i]);
        }
        index.lookups.add((long) wanted * window);
        nanos += (long) wanted * window * Costs.MEASURED_TICK;
    }

    /** What vehicles parked at these points would score. */
    void scoreParked(long[] centres, int count, long[] out) {
        if (count > 0) {
            field().fromAllTicks(centres, count, out);
            index.lookups.add(count);
            nanos += (long) count * Costs.PARKED;
        }
    }

    private Field field() {
        if (!centred) {
            field.centreOn(rider, cursor.distances);
            centred = true;
        }
        return field;
    }

    /** Ends a search, and returns about how long its work here took. */
    long finish() {
        int count = Math.min(neededSlots.size(), MOST_KEPT);
        cursor.renew(index.generation(), paths.tick(), count);
        neededSlots.getElements(0, cursor.slots, 0, count);
        paths.points(cursor.slots, count, 0, points);
        readTerms(0, count);
        for (int i = 0; i < count; i++) {
            cursor.sums[i] = neededScores.getLong(i) - terms[i];
        }
        return nanos + (centred ? (long) field.labelsRead() * Costs.LABEL : 0);
    }
}
