package io.tailwatch.benchmarks.baselines;

import io.tailwatch.engine.Matches;
import io.tailwatch.engine.Watch;
import io.tailwatch.roads.distance.Distances;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/** A watch that keeps running sums for the candidates it has met lately. Subclasses say which to look at. */
@SuppressWarnings("ReferenceEquality") // A ring's identity names its trip.
abstract class PairWatch implements Watch {
    private static final Comparator<Pair> BEST_FIRST =
            (a, b) -> a.sum() != b.sum() ? Long.compare(a.sum(), b.sum()) : Long.compare(a.vehicle, b.vehicle);

    final Trips trips;
    final int k;

    private final BaselineEngine engine;
    private final long[] leftOut;
    private final int keptTicks;
    private final Int2ObjectOpenHashMap<Pair> pairs = new Int2ObjectOpenHashMap<>();
    private final List<Pair> contenders = new ArrayList<>();
    private final List<Pair> best = new ArrayList<>();
    private long[] rider = {};
    private long limit;
    private long searches;
    private int newest;

    /** A pair that is not looked at is kept for {@code keptTicks}, in case it comes back. */
    PairWatch(BaselineEngine engine, int k, long[] leftOut, int keptTicks) {
        this.engine = engine;
        this.k = k;
        this.leftOut = leftOut.clone();
        this.keptTicks = keptTicks;
        trips = engine.trips;
    }

    /** Considers and settles every path that could beat the bar. The last result's paths are already settled. */
    abstract void findRest(long[] riderRing, boolean newRider);

    @Override
    public final Matches search(int riderSlot, long limitDm) {
        return searchRing(trips.ring(riderSlot), limitDm);
    }

    @Override
    public final Matches search(long[] riderPoints, long limitDm) {
        return searchRing(trips.ringOf(riderPoints), limitDm);
    }

    @Override
    public final void close() {
        pairs.clear();
    }

    private Matches searchRing(long[] riderRing, long limitDm) {
        boolean newRider = riderRing != rider;
        if (newRider) {
            pairs.clear();
            best.clear();
        }
        rider = riderRing;
        limit = limitDm;
        newest = trips.newest();
        searches++;
        List<Pair> lastBest = List.copyOf(best);
        best.clear();
        rescore(lastBest);
        if (best.size() < k) {
            rescore(List.copyOf(pairs.values()));
        }
        findRest(riderRing, newRider);
        if (searches % keptTicks == 0) {
            pairs.values().removeIf(pair -> pair.tick() < trips.tick() - keptTicks);
        }
        Matches matches = new Matches(new long[best.size()], new long[best.size()], new int[best.size()]);
        for (int i = 0; i < best.size(); i++) {
            matches.vehicles()[i] = best.get(i).vehicle;
            matches.scoresDm()[i] = best.get(i).sum();
            matches.silentTicks()[i] = trips.silentTicks(best.get(i).slot);
        }
        return matches;
    }

    private void rescore(List<Pair> known) {
        for (Pair pair : known) {
            if (pair.ring == trips.ring(pair.slot)) {
                consider(pair.slot);
            }
        }
        settle();
    }

    /** Brings a path's pair up to date, and queues it for {@link #settle} unless that rules it out. */
    final Pair consider(int slot) {
        Pair pair = pairs.get(slot);
        if (pair == null || pair.ring != trips.ring(slot)) {
            pair = new Pair(trips, slot);
            pairs.put(slot, pair);
        }
        if (pair.search != searches) {
            pair.search = searches;
            pair.slide(rider, trips.latestPlace(slot), trips.tick(), newest);
            if (pair.sum() <= bar() && !isLeftOut(pair.vehicle)) {
                contenders.add(pair);
            }
        }
        return pair;
    }

    /** Scores the queued pairs, the likeliest first, abandoning each as soon as it passes the bar. */
    final void settle() {
        contenders.sort(BEST_FIRST);
        Distances distances = engine.distances();
        int lookups = 0;
        for (Pair pair : contenders) {
            lookups += pair.refine(rider, trips.latestPoint(pair.slot), newest, bar(), distances);
            if (pair.sum() <= bar()) {
                best.add(~Collections.binarySearch(best, pair, BEST_FIRST), pair);
                if (best.size() > k) {
                    best.removeLast();
                }
            }
        }
        contenders.clear();
        engine.countLookups(lookups);
    }

    final boolean isLeftOut(long vehicle) {
        for (long other : leftOut) {
            if (other == vehicle) {
                return true;
            }
        }
        return false;
    }

    /** No score above this can enter. It only falls during a search. */
    final long bar() {
        return best.size() == k ? best.getLast().sum() : limit;
    }

    /** The best so far, in order. All their terms are road distances. */
    final List<Pair> best() {
        return best;
    }
}
