package io.tailwatch.region;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A note of each <em>routine</em> query, in order of place. That is one which is warm, ordinary and no longer new, within its city's share,
 * and this region's both now and under the coming owners. Nearly all are, and its note has all that a pass over the queries asks of it.
 * So only its search fetches the query itself. A note holds for the tick of that search. See journal/the-cost-of-a-query.md.
 */
final class Routines {
    static final long NONE = 0;

    // A note has the low half of its tick, and then these. No k is 0.
    private static final int K_SHIFT = Integer.SIZE;
    private static final int TIER_SHIFT = K_SHIFT + Byte.SIZE;
    private static final int CITY_SHIFT = TIER_SHIFT + Byte.SIZE;
    private static final int MOST_CITIES = Character.MAX_VALUE;

    private final int period;
    private long[] notes = {};
    private @Nullable Owners present;
    private @Nullable Owners coming;

    Routines(int period) {
        this.period = period;
    }

    static int k(long note) {
        return (int) (note >>> K_SHIFT) & 0xFF;
    }

    static int tier(long note) {
        return (int) (note >>> TIER_SHIFT) & 0xFF;
    }

    static int city(long note) {
        return (int) (note >>> CITY_SHIFT) - 1;
    }

    /** {@link #NONE} unless the query in that row was routine in that tick. */
    long at(int row, long tick) {
        return (int) notes[row] == (int) tick ? notes[row] : NONE;
    }

    /** For the thread that has the query. */
    void note(LocalQuery local, long tick) {
        boolean routine = present != null
                && local.isRoutine(tick, period)
                && local.isOwnUnder(present)
                && (coming == null || local.isOwnUnder(coming))
                && local.city < MOST_CITIES
                && !FairShares.looksAgainAt(local, tick);
        notes[local.row] = routine
                ? (local.city + 1L) << CITY_SHIFT
                        | (long) local.tier << TIER_SHIFT
                        | (long) local.k << K_SHIFT
                        | Integer.toUnsignedLong((int) tick)
                : NONE;
    }

    /** Call it when anything but a search or a survey has changed the query. */
    void drop(LocalQuery local) {
        notes[local.row] = NONE;
    }

    void dropAll() {
        Arrays.fill(notes, NONE);
    }

    void follow(Owners now, @Nullable Owners later) {
        if (!knows(now) || (later != null && !knows(later))) {
            dropAll();
        }
        present = now;
        coming = later;
    }

    private boolean knows(Owners owners) {
        return (present != null && present.serial() == owners.serial())
                || (coming != null && coming.serial() == owners.serial());
    }

    void reserve(int rows) {
        if (rows > notes.length) {
            notes = Arrays.copyOf(notes, rows);
        }
    }

    /** Each of so many rows takes the note of the row that the order names. */
    void reorder(int[] order, int count, int rows) {
        long[] before = notes;
        notes = new long[rows];
        for (int row = 0; row < count; row++) {
            notes[row] = before[order[row]];
        }
    }
}
