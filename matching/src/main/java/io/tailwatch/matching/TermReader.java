package io.tailwatch.matching;

import io.tailwatch.roads.Point;
import io.tailwatch.roads.distance.Distances;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;

/**
 * Reads a pair's terms: the distances between the rider and a path, tick by tick. It gathers the points of many pairs
 * before it asks for any distance, so that their cache misses overlap.
 */
final class TermReader {
    private final PathStore paths;
    private final PathIndex index;
    private final Horizon horizon;
    private final Distances distances;
    private final Rider rider;
    private final Prefetch prefetch = new Prefetch();
    private long[] riderPoints = new long[1024];
    private long[] pathPoints = new long[1024];
    private long[] terms = new long[1024];
    private int[] slots = new int[64];
    private int[] behind = new int[64];
    private long[] latest = new long[64];
    private int queued;
    private long lookups;
    private Budget budget = Budget.unlimited();

    TermReader(PathStore paths, PathIndex index, Horizon horizon, Distances distances, Rider rider) {
        this.paths = paths;
        this.index = index;
        this.horizon = horizon;
        this.distances = distances;
        this.rider = rider;
    }

    /** The budget of the search that is starting. */
    void chargeTo(Budget next) {
        budget = next;
        queued = 0;
    }

    Budget budget() {
        return budget;
    }

    /**
     * Brings the listed pairs' heads and tails up to the loaded tick. Pairs whose paths have been removed are struck
     * from the list, and the number left is returned.
     */
    int readEnds(Forecast forecast, int[] listed, int listedCount) {
        Pairs pairs = forecast.pairs;
        int head = index.head();
        int tail = index.tail();
        int behindCount = listSlots(pairs, listed, listedCount, head - 1);
        long riderLatest = rider.latest();
        paths.latest(slots, listedCount, latest);
        touchEnds(behindCount);
        int count = 0;
        for (int i = 0; i < listedCount; i++) {
            int pair = listed[i];
            if (latest[i] != Point.NONE) {
                listed[count++] = pair;
                int missing = head - pairs.headRead(pair);
                if (missing == 1) {
                    reserve(1);
                    riderPoints[queued] = riderLatest;
                    pathPoints[queued++] = latest[i];
                } else {
                    queue(slots[i], horizon.window() - missing, missing);
                }
                queue(slots[i], 0, pairs.tailRead(pair) ? 0 : tail);
            }
        }
        read(forecast);
        int at = 0;
        for (int i = 0; i < count; i++) {
            int pair = listed[i];
            at = takeHead(pairs, pair, head, at);
            if (!pairs.tailRead(pair)) {
                pairs.setTail(pair, head, terms, at, tail);
                at += tail;
            }
        }
        return count;
    }

    /** Completes the heads of pairs left from the epoch before, which are now the key's newest block. */
    void readLastHeads(Forecast forecast, int[] listed, int count) {
        Pairs pairs = forecast.pairs;
        touchEnds(listSlots(pairs, listed, count, horizon.period()));
        for (int i = 0; i < count; i++) {
            int missing = horizon.period() - pairs.headRead(listed[i]);
            queue(pairs.slot(listed[i]), index.tail() + horizon.keyTicks() - missing, missing);
        }
        read(forecast);
        int at = 0;
        for (int i = 0; i < count; i++) {
            at = takeHead(pairs, listed[i], horizon.period(), at);
        }
    }

    /** Corrects the listed pairs' newest terms, which were read before the last load, from this point of the rider. */
    void correctNewest(Pairs pairs, int[] listed, int count, long riderBefore, boolean pathsToo) {
        reserve(2 * count);
        for (int i = 0; i < count; i++) {
            int slot = pairs.slot(listed[i]);
            riderPoints[i] = riderBefore;
            pathPoints[i] = pathsToo ? paths.latestBeforeLoad(slot) : paths.latest(slot);
            riderPoints[count + i] = rider.latest();
            pathPoints[count + i] = paths.latest(slot);
        }
        between(riderPoints, pathPoints, 2 * count, terms);
        for (int i = 0; i < count; i++) {
            pairs.correctHead(listed[i], terms[count + i] - terms[i]);
        }
    }

    void readKeys(Forecast forecast, int[] listed, int count) {
        listSlots(forecast.pairs, listed, count, 0);
        for (int at = 0; at < horizon.window(); at += 2 * Prefetch.LONGS_PER_LINE) {
            int next = Math.min(at + Prefetch.LONGS_PER_LINE, horizon.window() - 1);
            prefetch.keep(paths.touch(slots, count, at, next) + rider.point(at) + rider.point(next));
        }
        for (int i = 0; i < count; i++) {
            queue(forecast.pairs.slot(listed[i]), index.tail(), horizon.keyTicks());
        }
        read(forecast);
        for (int i = 0; i < count; i++) {
            forecast.pairs.setKey(listed[i], terms, i * horizon.keyTicks(), horizon.period());
        }
    }

    /** Fills {@link #slots}, and {@link #behind} with those that lack the tail or this much of the head. */
    private int listSlots(Pairs pairs, int[] listed, int count, int head) {
        if (count >= slots.length) {
            slots = new int[2 * count];
            behind = new int[2 * count];
            latest = new long[2 * count];
        }
        int behindCount = 0;
        for (int i = 0; i < count; i++) {
            slots[i] = pairs.slot(listed[i]);
            behind[behindCount] = slots[i];
            behindCount += pairs.headRead(listed[i]) < head || !pairs.tailRead(listed[i]) ? 1 : 0;
        }
        return behindCount;
    }

    /** In a ring the head and the tail are next to each other. */
    private void touchEnds(int behindCount) {
        if (behindCount > 0) {
            int firstOfHead = horizon.window() - Math.max(1, index.head());
            int lastOfTail = Math.max(0, index.tail() - 1);
            long words = rider.point(firstOfHead) + rider.point(lastOfTail);
            prefetch.keep(words + paths.touch(behind, behindCount, firstOfHead, lastOfTail));
        }
    }

    private int takeHead(Pairs pairs, int pair, int head, int at) {
        int missing = head - pairs.headRead(pair);
        long sum = 0;
        for (int i = at; i < at + missing; i++) {
            sum += terms[i];
        }
        pairs.extendHead(pair, head, sum);
        return at + missing;
    }

    private void queue(int slot, int from, int count) {
        if (count > 0) {
            reserve(count);
            rider.copy(from, count, riderPoints, queued);
            paths.copy(slot, from, count, pathPoints, queued);
            queued += count;
        }
    }

    private void reserve(int count) {
        if (queued + count > terms.length) {
            riderPoints = LongArrays.grow(riderPoints, queued + count);
            pathPoints = Arrays.copyOf(pathPoints, riderPoints.length);
            terms = new long[riderPoints.length];
        }
    }

    private void read(Forecast forecast) {
        budget.spend(queued);
        if (forecast.distant) {
            readBySource();
        } else if (queued > 0) {
            distances.between(riderPoints, 0, pathPoints, 0, queued, terms);
            lookups += queued;
        }
        queued = 0;
    }

    /** Beyond the near table, changing the source costs as much as many distances from one. */
    private void readBySource() {
        Long2ObjectOpenHashMap<IntArrayList> bySource = new Long2ObjectOpenHashMap<>();
        for (int i = 0; i < queued; i++) {
            bySource.computeIfAbsent(riderPoints[i], _ -> new IntArrayList()).add(i);
        }
        for (Long2ObjectMap.Entry<IntArrayList> source : bySource.long2ObjectEntrySet()) {
            IntArrayList places = source.getValue();
            long[] targets = new long[places.size()];
            Arrays.setAll(targets, i -> pathPoints[places.getInt(i)]);
            long[] found = new long[targets.length];
            // Already paid for, but a long read must be able to stop.
            budget.spend(0);
            distances.between(source.getLongKey(), targets, targets.length, found);
            lookups += targets.length;
            for (int i = 0; i < found.length; i++) {
                terms[places.getInt(i)] = found[i];
            }
        }
    }

    void between(long[] points, long[] others, int count, long[] out) {
        distances.between(points, 0, others, 0, count, out);
        lookups += count;
        budget.note(count);
    }

    void between(long point, long[] others, int count, long[] out) {
        distances.between(point, others, count, out);
        lookups += count;
        budget.note(count);
    }

    long takeLookups() {
        long taken = lookups;
        lookups = 0;
        return taken;
    }
}
