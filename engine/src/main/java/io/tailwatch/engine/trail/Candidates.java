package io.tailwatch.engine.trail;

import io.tailwatch.engine.store.PathStore;
import io.tailwatch.engine.store.Ranking;
import java.util.Arrays;
import java.util.function.LongPredicate;

/**
 * The exact scores of some paths, for as long as a key serves. A term never changes while the path and the rider stay on their trips.
 * So a score is a <em>lasting</em> part, from the key's first tick on, which gains one term a tick, and the older terms, which leave one
 * by one. A path whose lasting part has passed the threshold stays past it, and is dropped.
 */
final class Candidates {
    private static final int FIXED_BYTES = 160;
    private static final int BYTES_EACH = 24;

    private int count;
    private int[] slots;
    private int[] lastingDm;
    private int[] newestTerms;
    private long[] vehicles;

    /** Each one's place in every row of {@link #leavingDm}, whose rows are as long as this array. */
    private int[] columns;

    /**
     * Row r has the sums of the r + 1 terms before the key. One that puts its score over the threshold may be too low, but still does
     * that.
     */
    private int[] leavingDm;

    /** Reads these paths' terms. The trail must be followed from slot 0. */
    Candidates(
            int[] collected,
            LongPredicate isLeftOut,
            Key key,
            int thresholdDm,
            PathStore paths,
            SearchContext context) {
        int leaving = key.firstSlotAt(paths.tick());
        count = collected.length;
        context.allowance.hold(2L * count * (BYTES_EACH + (long) Integer.BYTES * leaving));
        slots = collected;
        lastingDm = new int[count];
        newestTerms = new int[count];
        vehicles = new long[count];
        columns = new int[count];
        leavingDm = new int[Math.multiplyExact(leaving, count)];
        for (int i = 0; i < count; i++) {
            columns[i] = i;
            vehicles[i] = paths.vehicle(slots[i]);
        }
        for (int i = count - 1; i >= 0; i--) {
            if (isLeftOut.test(vehicles[i])) {
                drop(i);
            }
        }
        read(0, leaving, thresholdDm, paths, context);
        trim(leaving, thresholdDm);
    }

    /** Gives back the room of the dropped ones, and adds up the others' leaving terms. */
    private void trim(int leaving, int thresholdDm) {
        int[] sums = new int[leaving * count];
        for (int i = 0; i < count; i++) {
            for (int row = 0, sum = 0; row < leaving; row++) {
                sum = Math.min(thresholdDm + 1, sum + leavingDm[row * columns.length + columns[i]]);
                sums[row * count + i] = sum;
            }
            columns[i] = i;
        }
        leavingDm = sums;
        slots = Arrays.copyOf(slots, count);
        lastingDm = Arrays.copyOf(lastingDm, count);
        newestTerms = Arrays.copyOf(newestTerms, count);
        vehicles = Arrays.copyOf(vehicles, count);
        columns = Arrays.copyOf(columns, count);
    }

    /** Adds the terms of that slot of the window and all later ones. The threshold may fall from call to call, but not rise. */
    void readFrom(int firstSlot, int thresholdDm, PathStore paths, SearchContext context) {
        read(firstSlot, 0, thresholdDm, paths, context);
    }

    private void read(int firstSlot, int firstLasting, int thresholdDm, PathStore paths, SearchContext context) {
        for (int slot = firstSlot; slot < paths.window() && count > 0; ) {
            int stretch = context.trail.turnTo(slot);
            int batch = SearchContext.MOST_POINTS / stretch;
            for (int from = 0; from < count; from += batch) {
                int to = Math.min(count, from + batch);
                long[] points = context.pointsOf(slots, from, to, slot, stretch);
                for (int i = from; i < to; i++) {
                    add(i, points, (i - from) * stretch, stretch, firstLasting - slot, thresholdDm, context.trail);
                }
            }
            for (int i = count - 1; i >= 0; i--) {
                if (lastingDm[i] > thresholdDm) {
                    drop(i);
                }
            }
            slot += stretch;
        }
    }

    /** Takes one's points in a stretch that starts so many slots before the key. */
    private void add(int i, long[] points, int at, int stretch, int beforeKey, int thresholdDm, Trail trail) {
        int older = Math.clamp(beforeKey, 0, stretch);
        int sum = trail.read(points, at, older, thresholdDm - lastingDm[i]) ? lastingDm[i] : thresholdDm + 1;
        for (int index = older; index < stretch && sum <= thresholdDm; index++) {
            newestTerms[i] = trail.term(index, points[at + index], thresholdDm - sum);
            sum += newestTerms[i];
        }
        for (int index = 0; index < older && sum <= thresholdDm; index++) {
            leavingDm[(beforeKey - 1 - index) * columns.length + columns[i]] =
                    trail.term(index, points[at + index], thresholdDm - sum);
        }
        lastingDm[i] = sum;
    }

    /** Drops those that have left the region, or whose slots have been given to paths of that layer or a later one. */
    void dropGone(PathStore paths, TrailIndex index, int layer) {
        for (int i = count - 1; i >= 0; i--) {
            if (!paths.holds(slots[i]) || index.layerOf(slots[i]) >= layer) {
                drop(i);
            }
        }
    }

    private void drop(int i) {
        count--;
        slots[i] = slots[count];
        lastingDm[i] = lastingDm[count];
        newestTerms[i] = newestTerms[count];
        vehicles[i] = vehicles[count];
        columns[i] = columns[count];
    }

    /** The ranking's limit must be at most the threshold. So many terms before the key are still in the window. */
    void offerTo(Ranking ranking, int leaving) {
        for (int i = 0; i < count; i++) {
            int olderDm = leaving == 0 ? 0 : leavingDm[(leaving - 1) * columns.length + columns[i]];
            ranking.offer(vehicles[i], slots[i], (long) lastingDm[i] + olderDm);
        }
    }

    /** Negative if the path is not among these. */
    int newestTermOf(int slot) {
        for (int i = 0; i < count; i++) {
            if (slots[i] == slot) {
                return newestTerms[i];
            }
        }
        return -1;
    }

    int count() {
        return count;
    }

    int slot(int i) {
        return slots[i];
    }

    long bytes() {
        return FIXED_BYTES + (long) BYTES_EACH * vehicles.length + (long) Integer.BYTES * leavingDm.length;
    }
}
