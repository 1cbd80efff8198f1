package io.tailwatch.engine.trail;

import io.tailwatch.engine.Matches;
import io.tailwatch.engine.Watch;
import io.tailwatch.engine.store.Allowance;
import io.tailwatch.engine.store.PathStore;
import io.tailwatch.engine.store.Ranking;
import io.tailwatch.model.Measure;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One trail query's search of one region. Once for each key it collects the <em>candidates</em>: every path whose lower bound is at
 * most its pruning <em>threshold</em>. So a search whose k-th score is within the threshold has missed nothing, and any other raises
 * the threshold.
 *
 * <p>A search that is broken off keeps the candidates that it has read, and the next goes on from there while the key serves.
 */
final class TrailWatch implements Watch {
    // CPU nanoseconds. Only their ratios to the other searches' matter.
    private static final int SEARCH_NANOS = 10_000;
    private static final int TERM_NANOS = 40;
    private static final int COSTLY_NANOS = 500_000;

    private static final int TERMS_A_CANDIDATE = 25;

    /** A threshold is a quarter above the last k-th score, and this part of the limit more. */
    private static final int THRESHOLD_PARTS = 16;

    private static final long USUAL_BYTES = 64 * 1024;
    /** A search that is broken off loses its work on at most so many paths. */
    private static final int READ_TOGETHER = 1024;

    private static final long[] NO_TRAIL = {};
    private static final Candidates[] NO_GROUPS = {};

    private final Trails trails;
    private final PathStore paths;
    private final int k;
    private final long[] leftOut;
    private final int limitDm;

    /** Those that the key began with, and those of each later search that met newcomers. */
    private Candidates[] groups = NO_GROUPS;

    /** The paths that have been collected, and are in no group yet. */
    private final IntArrayList unread = new IntArrayList();

    /** Whether every group has all terms up to the watch's tick. */
    private boolean upToDate;

    private long[] places = NO_TRAIL;
    private long tick = Long.MIN_VALUE;
    private @Nullable TrailIndex index;
    private @Nullable Corridor corridor;
    private int layersSeen;
    private int thresholdDm;
    private int lastBarDm;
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
    public Matches search(long[] riderPlaces, long mostDm) {
        return Objects.requireNonNull(searchUnless(Allowance.NEVER_STOP, riderPlaces, mostDm));
    }

    private Matches search(BooleanSupplier stop, long[] riderPlaces, long mostDm) {
        if (riderPlaces.length != 2 * paths.window()) {
            throw new IllegalArgumentException(
                    "a trail has " + 2 * paths.window() + " places, not " + riderPlaces.length);
        }
        TrailIndex newest = trails.index();
        if (!continuesAs(riderPlaces)) {
            forget();
            places = new long[riderPlaces.length];
        }
        boolean warm = index != null;
        int missed = warm ? (int) (paths.tick() - tick) : 0;
        System.arraycopy(riderPlaces, 0, places, 0, places.length);
        tick = paths.tick();
        upToDate = false;
        SearchContext context = trails.ownContext();
        context.begin(stop);
        int wantedDm = (int) Math.min(limitDm, mostDm);
        lastBarDm = Math.min(lastBarDm, wantedDm);
        if (index != null && index.serves()) {
            catchUp(index, missed, context);
        } else {
            collectAnew(newest, thresholdAbove(lastBarDm), context);
        }
        rank(wantedDm, context.ranking);
        while (context.ranking.vacancies() > 0 && thresholdDm < wantedDm) {
            collectAnew(newest, thresholdAbove(thresholdDm + thresholdDm / 2), context);
            rank(wantedDm, context.ranking);
        }
        lastBarDm = (int) context.ranking.bar();
        thresholdDm = warm ? thresholdDm : Math.min(thresholdDm, thresholdAbove(lastBarDm));
        Matches matches = withLags(context);
        // One that keeps its candidates still reads whole windows with every key, also of paths that it then drops.
        long terms = keep() ? (long) TERMS_A_CANDIDATE * candidateCount() : context.terms;
        nanos = nanosFor(terms);
        context.countLookups();
        return matches;
    }

    @Override
    public synchronized @Nullable Matches searchUnless(BooleanSupplier stop, long[] riderPlaces, long mostDm) {
        try {
            return search(stop, riderPlaces, mostDm);
        } catch (Allowance.BrokenOffException _) {
            breakOff();
            return null;
        } finally {
            trails.ownContext().allowance.release();
        }
    }

    private void breakOff() {
        nanos = Math.max(COSTLY_NANOS, nanosFor(trails.ownContext().terms));
        if (upToDate) {
            keep();
        } else {
            release();
        }
    }

    private static int nanosFor(long terms) {
        return (int) Math.min(Integer.MAX_VALUE, SEARCH_NANOS + TERM_NANOS * terms);
    }

    /** Whether every term and lower bound that it has was measured against places of this trail. */
    private boolean continuesAs(long[] next) {
        if (places.length == 0 || paths.tick() < tick || paths.tick() - tick >= paths.window()) {
            return false;
        }
        int passed = (int) (paths.tick() - tick);
        return Arrays.equals(places, passed, places.length, next, 0, next.length - passed);
    }

    private int thresholdAbove(int barDm) {
        return Math.min(limitDm, barDm + barDm / 4 + limitDm / THRESHOLD_PARTS);
    }

    /** Reads the terms of so many ticks, and takes in the paths that have come. */
    private void catchUp(TrailIndex current, int missed, SearchContext context) {
        for (Candidates group : groups) {
            group.dropGone(paths, current, layersSeen);
        }
        unread.removeIf((int slot) -> !paths.holds(slot) || current.layerOf(slot) >= layersSeen);
        collect(current, context);
        if (!unread.isEmpty() || candidateCount() > 0) {
            context.trail.follow(places, unread.isEmpty() ? paths.window() - Math.max(1, missed) : 0);
        }
        for (Candidates group : groups) {
            group.readFrom(paths.window() - missed, thresholdDm, paths, context);
        }
        admit(current.key(), context);
    }

    private void collectAnew(TrailIndex current, int newThresholdDm, SearchContext context) {
        upToDate = false;
        groups = NO_GROUPS;
        unread.clear();
        index = current;
        corridor = context.corridorOf(places, current.key());
        thresholdDm = newThresholdDm;
        layersSeen = 0;
        collect(current, context);
        if (!unread.isEmpty()) {
            context.trail.follow(places, 0);
        }
        admit(current.key(), context);
    }

    /** From the layers that it has not seen. */
    private void collect(TrailIndex current, SearchContext context) {
        for (; layersSeen < current.layers().size(); layersSeen++) {
            current.layers()
                    .get(layersSeen)
                    .visit(Objects.requireNonNull(corridor), thresholdDm, context.trail.loops, slot -> {
                        if (current.layerOf(slot) == layersSeen && paths.holds(slot)) {
                            unread.add(slot);
                        }
                    });
        }
    }

    /** Reads the unread paths. The groups must have the terms of the watch's tick. */
    private void admit(Key key, SearchContext context) {
        upToDate = true;
        while (!unread.isEmpty()) {
            int from = Math.max(0, unread.size() - READ_TOGETHER);
            int[] slots = Arrays.copyOfRange(unread.elements(), from, unread.size());
            context.allowance.hold(groupBytes());
            Candidates group = new Candidates(slots, this::isLeftOut, key, thresholdDm, paths, context);
            if (group.count() > 0) {
                groups = Arrays.copyOf(groups, groups.length + 1);
                groups[groups.length - 1] = group;
            }
            unread.size(from);
        }
        unread.trim();
    }

    private long groupBytes() {
        long bytes = 0;
        for (Candidates group : groups) {
            bytes += group.bytes();
        }
        return bytes;
    }

    private void rank(int wantedDm, Ranking ranking) {
        ranking.reset(k, Math.min(wantedDm, thresholdDm));
        for (Candidates group : groups) {
            group.offerTo(ranking, Objects.requireNonNull(index).key().firstSlotAt(tick));
        }
    }

    private int candidateCount() {
        int count = 0;
        for (Candidates group : groups) {
            count += group.count();
        }
        return count;
    }

    private boolean isLeftOut(long vehicle) {
        for (long other : leftOut) {
            if (other == vehicle) {
                return true;
            }
        }
        return false;
    }

    private Matches withLags(SearchContext context) {
        Matches best = context.ranking.matches();
        int[] lags = new int[best.size()];
        for (int i = 0; i < lags.length; i++) {
            int slot = context.ranking.slotAt(i);
            int term = -1;
            for (int group = 0; term < 0; group++) {
                term = groups[group].newestTermOf(slot);
            }
            lags[i] = context.trail.lagOf(paths.latest(slot), term);
        }
        return new Matches(best.vehicles(), best.scoresDm(), best.silentTicks(), lags);
    }

    synchronized @Nullable Key key() {
        return index == null ? null : index.key();
    }

    /** Between ticks: collects by a new key, if it was searched in the loaded tick and would lose no search that is under way. */
    synchronized void moveTo(TrailIndex current, BooleanSupplier hurry) {
        if (index != null && tick == paths.tick() && unread.isEmpty()) {
            SearchContext context = trails.ownContext();
            context.begin(hurry);
            try {
                collectAnew(current, thresholdAbove(lastBarDm), context);
                keep();
            } catch (Allowance.BrokenOffException _) {
                breakOff();
            } finally {
                context.allowance.release();
            }
            context.countLookups();
        }
    }

    /** Whether there is room for what it knows. If not, it forgets that. */
    private boolean keep() {
        long bytes = (long) Long.BYTES * places.length + (corridor == null ? 0 : corridor.bytes());
        bytes += groupBytes() + (long) Integer.BYTES * unread.elements().length;
        long wanted = closed ? 0 : bytes;
        boolean fits = trails.budget.resize(keptBytes, wanted, wanted <= USUAL_BYTES) && !closed;
        keptBytes = fits ? wanted : 0;
        if (!fits) {
            forget();
        }
        return fits;
    }

    private void forget() {
        groups = NO_GROUPS;
        unread.clear();
        unread.trim();
        places = NO_TRAIL;
        index = null;
        corridor = null;
    }

    /** Its work falls on the paths that it has to look at. */
    synchronized void charge(float[] costs) {
        if (tick >= paths.tick() - 1) {
            float each = (float) nanos / Math.max(1, candidateCount());
            for (Candidates group : groups) {
                for (int i = 0; i < group.count(); i++) {
                    costs[group.slot(i)] += paths.holds(group.slot(i)) ? each : 0;
                }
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
