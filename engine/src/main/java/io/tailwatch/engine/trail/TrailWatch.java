package io.tailwatch.engine.trail;

import io.tailwatch.engine.Matches;
import io.tailwatch.engine.Watch;
import io.tailwatch.engine.store.PathStore;
import io.tailwatch.engine.store.Ranking;
import io.tailwatch.model.Measure;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One trail query's search of one region. Once for each key it collects the <em>candidates</em>: every path whose floor is at
 * most its <em>guard</em>. So a search whose k-th score is within the guard has missed nothing, and any other raises the guard.
 */
final class TrailWatch implements Watch {
    // CPU nanoseconds. Only their ratios to the other searches' matter.
    private static final int SEARCH_NANOS = 20_000;
    private static final int TERM_NANOS = 300;
    private static final int CANDIDATE_NANOS = 40;
    private static final int COSTLY_NANOS = 500_000;

    /** A guard is half as much again as the last k-th score, and this part of the limit more. */
    private static final int GUARD_PARTS = 16;

    private static final long USUAL_BYTES = 64 * 1024;
    private static final long[] NO_TRAIL = {};

    private final Trails trails;
    private final PathStore paths;
    private final int k;
    private final long[] leftOut;
    private final int limitDm;

    private List<Candidate> candidates = new ArrayList<>();
    private long[] places = NO_TRAIL;
    private long tick = Long.MIN_VALUE;
    private @Nullable TrailIndex index;
    private @Nullable Key key;
    private int layersSeen;
    private int guardDm;
    private int lastBarDm;
    private long termsRead;
    private int nanos;
    private long keptBytes;
    private boolean closed;

    TrailWatch(Trails trails, PathStore paths, int k, long[] leftOut) {
        this.trails = trails;
        this.paths = paths;
        this.k = k;
        this.leftOut = leftOut.clone();
        limitDm = Math.toIntExact(Measure.trailLimitDm(paths.window()));
        lastBarDm = limitDm;
    }

    @Override
    public Matches search(int riderSlot, long mostDm) {
        throw new UnsupportedOperationException("a path is only half of a trail");
    }

    @Override
    public synchronized Matches search(long[] riderPlaces, long mostDm) {
        if (riderPlaces.length != 2 * paths.window()) {
            throw new IllegalArgumentException(
                    "a trail has " + 2 * paths.window() + " places, not " + riderPlaces.length);
        }
        TrailIndex current = trails.index();
        if (index != current || !continuesAs(riderPlaces)) {
            forget();
        }
        boolean warm = key != null;
        index = current;
        places = riderPlaces.clone();
        tick = paths.tick();
        termsRead = 0;
        Trails.Desk desk = trails.ownDesk();
        desk.trail().follow(places);
        int wantedDm = (int) Math.min(limitDm, mostDm);
        lastBarDm = Math.min(lastBarDm, wantedDm);
        update(current, desk.trail());
        rank(current, Math.min(wantedDm, guardDm), desk);
        while (desk.ranking().vacancies() > 0 && guardDm < wantedDm) {
            collectAnew(current, guardAbove(guardDm + guardDm / 2), desk.trail());
            rank(current, Math.min(wantedDm, guardDm), desk);
        }
        lastBarDm = (int) desk.ranking().bar();
        Matches matches = withLags(desk);
        // A first search says little of the next, unless it keeps nothing.
        boolean kept = keep();
        long terms = warm || !kept ? termsRead : 0;
        nanos = (int) Math.min(
                Integer.MAX_VALUE, SEARCH_NANOS + TERM_NANOS * terms + (long) CANDIDATE_NANOS * candidates.size());
        paths.lookups.add(desk.trail().lookups);
        desk.trail().lookups = 0;
        return matches;
    }

    /** Whether every term and floor that it has was measured against places of this trail. */
    private boolean continuesAs(long[] next) {
        if (places.length == 0 || paths.tick() < tick || paths.tick() - tick >= paths.window()) {
            return false;
        }
        int passed = (int) (paths.tick() - tick);
        return Arrays.equals(places, passed, places.length, next, 0, next.length - passed);
    }

    private int guardAbove(int barDm) {
        return Math.min(limitDm, barDm + barDm / 2 + limitDm / GUARD_PARTS);
    }

    @SuppressWarnings("ReferenceEquality")
    private void update(TrailIndex current, Trail trail) {
        if (key != current.key()) {
            collectAnew(current, guardAbove(lastBarDm), trail);
        } else if (layersSeen < current.layers().size()) {
            collect(current, new Int2ObjectOpenHashMap<>(0), trail);
        }
    }

    private void collectAnew(TrailIndex current, int newGuardDm, Trail trail) {
        Int2ObjectMap<Candidate> known = new Int2ObjectOpenHashMap<>(candidates.size());
        candidates.forEach(candidate -> known.put(candidate.slot, candidate));
        candidates = new ArrayList<>(candidates.size());
        key = current.key();
        guardDm = newGuardDm;
        layersSeen = 0;
        collect(current, known, trail);
        if (known.isEmpty()) {
            candidates.sort(Comparator.comparingInt(candidate -> candidate.keyFloorDm));
        }
    }

    private void collect(TrailIndex current, Int2ObjectMap<Candidate> known, Trail trail) {
        Corridor corridor = new Corridor(trail, current.key(), tick);
        for (; layersSeen < current.layers().size(); layersSeen++) {
            Outlines layer = current.layers().get(layersSeen);
            layer.visit(corridor, guardDm, (slot, floorDm) -> {
                long arrival = current.arrivalOf(slot);
                if (arrival <= layer.load && !isLeftOut(paths.vehicle(slot))) {
                    Candidate earlier = known.get(slot);
                    Candidate candidate = earlier != null && earlier.arrival == arrival
                            ? earlier
                            : new Candidate(slot, paths.vehicle(slot), arrival);
                    candidate.keyFloorDm = floorDm;
                    candidates.add(candidate);
                }
            });
        }
    }

    /** The last tick's contenders go first, so that the bar falls at once. */
    private void rank(TrailIndex current, int mostDm, Trails.Desk desk) {
        Ranking ranking = desk.ranking();
        ranking.reset(k, mostDm);
        List<Candidate> others = desk.waiting();
        for (Candidate candidate : candidates) {
            if (candidate.isContender()) {
                consider(candidate, current, desk);
            } else if (candidate.floorAt(tick) <= ranking.bar()) {
                others.add(candidate);
            }
        }
        others.forEach(candidate -> consider(candidate, current, desk));
        others.clear();
    }

    private void consider(Candidate candidate, TrailIndex current, Trails.Desk desk) {
        int slot = candidate.slot;
        if (desk.ranking().admits(candidate.vehicle, candidate.floorAt(tick))
                && paths.holds(slot)
                && current.arrivalOf(slot) == candidate.arrival) {
            termsRead += candidate.offerTo(desk.ranking(), desk.trail(), paths, desk.terms());
        } else {
            candidate.rest();
        }
    }

    private boolean isLeftOut(long vehicle) {
        for (long other : leftOut) {
            if (other == vehicle) {
                return true;
            }
        }
        return false;
    }

    private Matches withLags(Trails.Desk desk) {
        Matches best = desk.ranking().matches();
        int[] lags = new int[best.size()];
        Arrays.setAll(lags, i -> desk.trail().lagOf(paths.latest(desk.ranking().slotAt(i))));
        return new Matches(best.vehicles(), best.scoresDm(), best.silentTicks(), lags);
    }

    /** Between ticks: collects by a new key and reads the new candidates, if it was searched in the loaded tick. */
    synchronized void plan(TrailIndex current) {
        if (index == current && tick == paths.tick()) {
            Trails.Desk desk = trails.ownDesk();
            desk.trail().follow(places);
            update(current, desk.trail());
            rank(current, Math.min(lastBarDm, guardDm), desk);
            keep();
        }
    }

    /** Whether there is room for what it knows. If not, it forgets that. */
    private boolean keep() {
        long bytes = (long) Long.BYTES * places.length;
        for (Candidate candidate : candidates) {
            bytes += candidate.bytes();
        }
        long wanted = closed ? 0 : bytes;
        boolean fits = trails.budget.resize(keptBytes, wanted, wanted <= USUAL_BYTES) && !closed;
        keptBytes = fits ? wanted : 0;
        if (!fits) {
            forget();
        }
        return fits;
    }

    private void forget() {
        candidates = new ArrayList<>();
        places = NO_TRAIL;
        index = null;
        key = null;
    }

    /** Its work falls on the paths that it has to look at. */
    synchronized void charge(float[] costs) {
        if (tick >= paths.tick() - 1) {
            for (Candidate candidate : candidates) {
                costs[candidate.slot] += paths.holds(candidate.slot) ? (float) nanos / candidates.size() : 0;
            }
        }
    }

    @Override
    public int extraNanos() {
        return nanos < COSTLY_NANOS ? 0 : nanos;
    }

    /** Lets go of all that it keeps. It can still be searched. */
    synchronized void release() {
        forget();
        trails.budget.resize(keptBytes, 0, true);
        keptBytes = 0;
    }

    @Override
    public synchronized void close() {
        closed = true;
        release();
        trails.closed(this);
    }
}
