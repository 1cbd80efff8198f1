package io.tailwatch.engine.forest;

import static io.tailwatch.engine.forest.Ledger.DOZING;
import static io.tailwatch.engine.forest.Ledger.IDLE;
import static io.tailwatch.engine.forest.Ledger.NO_PAGE;
import static io.tailwatch.engine.forest.Ledger.PAGE;

import io.tailwatch.engine.store.PathStore;
import io.tailwatch.engine.store.SlotKeys;
import io.tailwatch.roads.distance.Field;
import java.util.Arrays;

/** One search's own {@link Ledger}, in which each path has a <em>seat</em>. It begins with the rider's, moved on to the loaded tick. One thread at a time. */
final class Worksheet {
    /** So many entries are moved on at once. */
    static final int RUN = 256;

    final Ledger own = new Ledger();
    final int pageTicks;

    // By seat: its sum with the oldest term, and how far its newest floor is under the distance.
    long[] scores = {};
    long[] losses = {};

    private final PathStore paths;
    private final Field field;
    private final TickFloors floors;
    private final Effort effort;
    private final int window;

    private final int[] batch = new int[RUN];
    private final int[] chosen = new int[RUN];
    private final int[] someSlots = new int[RUN];
    private final long[] newest = new long[RUN];
    private final long[] points = new long[RUN];
    private final int[] terms = new int[RUN];
    private final long[] distances = new long[RUN];

    Worksheet(PathStore paths, Field field, TickFloors floors, Effort effort) {
        this.paths = paths;
        this.field = field;
        this.floors = floors;
        this.effort = effort;
        window = paths.window();
        pageTicks = Math.min(PAGE, window);
    }

    /** For so many more seats. */
    void reserve(int count) {
        own.reserve(count);
        if (scores.length < own.slots.length) {
            scores = Arrays.copyOf(scores, own.slots.length);
            losses = Arrays.copyOf(losses, own.slots.length);
        }
    }

    /** Adds what it can of a run of entries that are so many ticks old. The field and the floors must be on the rider. */
    void carryOver(Ledger kept, int from, int to, int passed) {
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
        readOldest(first, DOZING, passed == 0);
    }

    /** Seats those that can be moved on by so many ticks, and makes them the batch. A branch here would often be mispredicted. */
    private void takeOver(Ledger kept, int from, int to, int passed) {
        int first = own.size;
        int seat = first;
        // A term can be read again only while it is in the window, and if its kind is known.
        int allNeedPages = passed <= 1 ? 0 : DOZING;
        for (int entry = from; entry < to; entry++) {
            batch[entry - from] = SlotKeys.slot(kept.slots[entry]);
        }
        paths.latest(batch, to - from, newest);
        for (int entry = from; entry < to; entry++) {
            long point = newest[entry - from];
            int marked = kept.slots[entry] + IDLE;
            int place = kept.oldest[entry];
            place |= (pageTicks - 1 - passed - (place & (PAGE - 1))) >> 31;
            batch[seat - first] = SlotKeys.slot(marked);
            own.slots[seat] = marked;
            own.oldest[seat] = place;
            own.sums[seat] = kept.sums[entry];
            losses[seat] = Integer.MAX_VALUE;
            newest[seat - first] = point;
            int lacksPage = -(((marked ^ marked >> 1) & DOZING) | allNeedPages) & place;
            seat += ~(lacksPage | (int) (point >> Integer.SIZE)) >>> 31;
        }
        own.size = seat;
    }

    /** Sets the batch's scores from its sums, which have just got a new term if the pages are to move on by one. */
    private void turnPages(int first, int[] pages, int step) {
        for (int seat = first; seat < own.size; seat++) {
            int place = own.oldest[seat];
            terms[seat - first] = place == NO_PAGE ? 0 : pages[place + step];
        }
        for (int seat = first; seat < own.size; seat++) {
            int oldest = terms[seat - first];
            own.oldest[seat] = (own.oldest[seat] + step) | (own.oldest[seat] >> 31);
            own.sums[seat] -= (long) step * oldest;
            scores[seat] = own.sums[seat] + oldest;
        }
    }

    /** Adds one tick of the window to the batch, whose seats are the last. */
    private void addTerms(int first, int index) {
        int count = own.size - first;
        if (index == window - 1) {
            System.arraycopy(newest, 0, points, 0, count);
        } else {
            paths.points(batch, count, index, points);
        }
        floors.fromTick(index, points, count, terms);
        int awake = 0;
        for (int i = 0; i < count; i++) {
            own.sums[first + i] += terms[i];
            points[awake] = points[i];
            chosen[awake] = i;
            awake += (~own.slots[first + i] & DOZING) / DOZING;
        }
        readDistances(index, awake);
        for (int n = 0; n < awake; n++) {
            int seat = first + chosen[n];
            losses[seat] = distances[n] - terms[chosen[n]];
            own.sums[seat] += losses[seat];
        }
    }

    /** For those of the batch that have no page, and doze or not. After a search of the same tick their sums lack that term already. */
    private void readOldest(int first, int dozing, boolean repeat) {
        int count = 0;
        for (int seat = first; seat < own.size; seat++) {
            chosen[count] = seat;
            someSlots[count] = batch[seat - first];
            count += (own.oldest[seat] & (((own.slots[seat] & DOZING) ^ dozing) - 1)) >>> 31;
        }
        paths.points(someSlots, count, 0, points);
        readDistances(0, dozing == 0 ? count : 0);
        floors.fromTick(0, points, dozing == 0 ? 0 : count, terms);
        for (int n = 0; n < count; n++) {
            long term = dozing == 0 ? distances[n] : terms[n];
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
