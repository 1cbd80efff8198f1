package io.tailwatch.engine.forest;

import static io.tailwatch.engine.forest.ScoreCache.DEFERRED;
import static io.tailwatch.engine.forest.ScoreCache.IDLE;
import static io.tailwatch.engine.forest.ScoreCache.NO_PAGE;
import static io.tailwatch.engine.forest.ScoreCache.PAGE;

import io.tailwatch.engine.store.PathStore;
import io.tailwatch.engine.store.SlotKeys;
import io.tailwatch.roads.distance.Field;
import java.util.Arrays;

/**
 * One search's own {@link ScoreCache}, in which each path has an <em>entry</em>. It begins with the rider's, moved on to the loaded
 * tick. One thread at a time.
 */
final class Worksheet {
    /** So many entries are moved on at once. */
    static final int RUN = 256;

    final ScoreCache own = new ScoreCache();
    final int pageTicks;

    // By entry: its sum with the oldest term, and how far its newest lower bound is under the distance.
    long[] scores = {};
    long[] losses = {};

    private final PathStore paths;
    private final Field field;
    private final TickLowerBounds lowerBounds;
    private final Effort effort;
    private final int window;

    private final int[] batch = new int[RUN];
    private final int[] chosen = new int[RUN];
    private final int[] someSlots = new int[RUN];
    private final long[] newest = new long[RUN];
    private final long[] points = new long[RUN];
    private final int[] terms = new int[RUN];
    private final long[] distances = new long[RUN];

    Worksheet(PathStore paths, Field field, TickLowerBounds lowerBounds, Effort effort) {
        this.paths = paths;
        this.field = field;
        this.lowerBounds = lowerBounds;
        this.effort = effort;
        window = paths.window();
        pageTicks = Math.min(PAGE, window);
    }

    /** For so many more entries. */
    void reserve(int count) {
        own.reserve(count);
        if (scores.length < own.slots.length) {
            scores = Arrays.copyOf(scores, own.slots.length);
            losses = Arrays.copyOf(losses, own.slots.length);
        }
    }

    /** Adds what it can of a run of entries that are so many ticks old. The field and the lower bounds must be on the rider. */
    void carryOver(ScoreCache kept, int from, int to, int passed) {
        int first = own.size;
        takeOver(kept, from, to, passed);
        for (int index = window - passed; index < window; index++) {
            addTerms(first, index);
            turnPages(first, kept.pages, 1);
        }
        if (passed == 0) {
            turnPages(first, kept.pages, 0);
        }
        readOldest(first, 0, passed == 0);
        readOldest(first, DEFERRED, passed == 0);
    }

    /** Enters those that can be moved on by so many ticks, and makes them the batch. A branch here would often be mispredicted. */
    private void takeOver(ScoreCache kept, int from, int to, int passed) {
        int first = own.size;
        int entryIndex = first;
        // A term can be read again only while it is in the window, and if its kind is known.
        int allNeedPages = passed <= 1 ? 0 : DEFERRED;
        for (int entry = from; entry < to; entry++) {
            batch[entry - from] = SlotKeys.slot(kept.slots[entry]);
        }
        paths.latest(batch, to - from, newest);
        for (int entry = from; entry < to; entry++) {
            long point = newest[entry - from];
            int marked = kept.slots[entry] + IDLE;
            int place = kept.oldest[entry];
            place |= (pageTicks - 1 - passed - (place & (PAGE - 1))) >> 31;
            batch[entryIndex - first] = SlotKeys.slot(marked);
            own.slots[entryIndex] = marked;
            own.oldest[entryIndex] = place;
            own.sums[entryIndex] = kept.sums[entry];
            losses[entryIndex] = Integer.MAX_VALUE;
            newest[entryIndex - first] = point;
            int lacksPage = -(((marked ^ marked >> 1) & DEFERRED) | allNeedPages) & place;
            entryIndex += ~(lacksPage | (int) (point >> Integer.SIZE)) >>> 31;
        }
        own.size = entryIndex;
    }

    /** Sets the batch's scores from its sums, which have just got a new term if the pages are to move on by one. */
    private void turnPages(int first, int[] pages, int step) {
        for (int entryIndex = first; entryIndex < own.size; entryIndex++) {
            int place = own.oldest[entryIndex];
            terms[entryIndex - first] = place == NO_PAGE ? 0 : pages[place + step];
        }
        for (int entryIndex = first; entryIndex < own.size; entryIndex++) {
            int oldest = terms[entryIndex - first];
            own.oldest[entryIndex] = (own.oldest[entryIndex] + step) | (own.oldest[entryIndex] >> 31);
            own.sums[entryIndex] -= (long) step * oldest;
            scores[entryIndex] = own.sums[entryIndex] + oldest;
        }
    }

    /** Adds one tick of the window to the batch, whose entries are the last. */
    private void addTerms(int first, int index) {
        int count = own.size - first;
        if (index == window - 1) {
            System.arraycopy(newest, 0, points, 0, count);
        } else {
            paths.points(batch, count, index, points);
        }
        lowerBounds.fromTick(index, points, count, terms);
        int awake = 0;
        for (int i = 0; i < count; i++) {
            own.sums[first + i] += terms[i];
            points[awake] = points[i];
            chosen[awake] = i;
            awake += (~own.slots[first + i] & DEFERRED) / DEFERRED;
        }
        readDistances(index, awake);
        for (int n = 0; n < awake; n++) {
            int entryIndex = first + chosen[n];
            losses[entryIndex] = distances[n] - terms[chosen[n]];
            own.sums[entryIndex] += losses[entryIndex];
        }
    }

    /**
     * For those of the batch that have no page, and are deferred or not. After a search of the same tick their sums lack that term
     * already.
     */
    private void readOldest(int first, int deferred, boolean repeat) {
        int count = 0;
        for (int entryIndex = first; entryIndex < own.size; entryIndex++) {
            chosen[count] = entryIndex;
            someSlots[count] = batch[entryIndex - first];
            count += (own.oldest[entryIndex] & (((own.slots[entryIndex] & DEFERRED) ^ deferred) - 1)) >>> 31;
        }
        paths.points(someSlots, count, 0, points);
        readDistances(0, deferred == 0 ? count : 0);
        lowerBounds.fromTick(0, points, deferred == 0 ? 0 : count, terms);
        for (int n = 0; n < count; n++) {
            long term = deferred == 0 ? distances[n] : terms[n];
            scores[chosen[n]] += repeat ? term : 0;
            own.sums[chosen[n]] = scores[chosen[n]] - term;
        }
    }

    private void readDistances(int index, int count) {
        if (count > 0) {
            field.find(points, count);
            field.fromTick(index, 0, count, distances);
            effort.lookUp(count, Effort.TERM);
        }
    }
}
