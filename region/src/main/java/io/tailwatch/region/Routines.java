package io.tailwatch.region;

import io.tailwatch.engine.Watch;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A row for each of a region's queries, in order of place. That of a <em>routine</em> query has all that a tick asks of it, so neither its search nor
 * any pass over the queries fetches the {@link LocalQuery}, which knows nothing of those searches until it is {@link #release released}.
 *
 * <p>Nearly all are routine: warm, ordinary and no longer new, in need of no other region, within their cities' shares, and this region's
 * both now and under the coming owners. Each row is for the thread that has its query. See journal/the-cost-of-a-query.md.
 */
final class Routines {
    /** Of its last search. */
    private static final int TICK = 0;

    private static final int ID = 1;
    /** 0 unless it is routine. */
    private static final int TRAITS = 2;
    /** The rider's centres in two epochs, which take turns. */
    private static final int CENTRES = 3;

    private static final int FIELDS = 5;

    // The traits are the rider's slot, and then these.
    private static final int K_SHIFT = Integer.SIZE;
    private static final int TIER_SHIFT = K_SHIFT + 7;
    private static final int CITY_SHIFT = TIER_SHIFT + 7;
    private static final int SEVEN_BITS = 0x7F;
    private static final int MOST_CITIES = Character.MAX_VALUE;

    /** It was routine under other owners, or another share. */
    private static final long OUTDATED = Long.MIN_VALUE;

    private final int period;
    private long[] rows = {};
    private @Nullable Watch[] watches = {};
    private @Nullable Owners present;
    private @Nullable Owners coming;

    Routines(int period) {
        this.period = period;
    }

    /** Whether the row's query was routine when it was searched in that tick, and has been since. */
    boolean has(int row, long tick) {
        return rows[row * FIELDS + TRAITS] > 0 && rows[row * FIELDS + TICK] == tick;
    }

    long id(int row) {
        return rows[row * FIELDS + ID];
    }

    int slot(int row) {
        return (int) rows[row * FIELDS + TRAITS];
    }

    int k(int row) {
        return (int) (rows[row * FIELDS + TRAITS] >>> K_SHIFT) & SEVEN_BITS;
    }

    int tier(int row) {
        return (int) (rows[row * FIELDS + TRAITS] >>> TIER_SHIFT) & SEVEN_BITS;
    }

    int city(int row) {
        return (char) (rows[row * FIELDS + TRAITS] >>> CITY_SHIFT) - 1;
    }

    Watch watch(int row) {
        return Objects.requireNonNull(watches[row]);
    }

    /** The place in a row of the centre for these owners. */
    int centreField(Owners owners) {
        return CENTRES + (int) (Math.floorDiv(owners.epoch(), period) & 1);
    }

    long centre(int row, int centreField) {
        return rows[row * FIELDS + centreField];
    }

    void searched(int row, long tick) {
        rows[row * FIELDS + TICK] = tick;
    }

    /** Takes the query if it is routine, and was last searched in that tick. */
    @SuppressWarnings("ReferenceEquality")
    void offer(LocalQuery local, long tick) {
        if (present == null
                || !local.isRoutine(tick, period)
                || !local.isOwnUnder(present)
                || (coming != null && !local.isOwnUnder(coming))
                || local.city >= MOST_CITIES) {
            return;
        }
        int at = local.row * FIELDS;
        rows[at + TICK] = tick;
        rows[at + ID] = local.id;
        rows[at + TRAITS] = (local.city + 1L) << CITY_SHIFT
                | (long) local.tier << TIER_SHIFT
                | (long) local.k << K_SHIFT
                | local.slot;
        if (coming != null) {
            rows[at + centreField(coming)] = local.centres.centre(coming.epoch());
        }
        rows[at + centreField(present)] = local.centres.centre(present.epoch());
        Watch watch = local.beginRoutine();
        // Storing any reference has the garbage collector look at the array.
        if (watches[local.row] != watch) {
            watches[local.row] = watch;
        }
    }

    /** Call it before reading or changing a query that may be routine. */
    void release(LocalQuery local) {
        int at = local.row * FIELDS;
        if (rows[at + TRAITS] != 0) {
            rows[at + TRAITS] = 0;
            local.endRoutine(rows[at + TICK]);
        }
    }

    /** The next pass looks at every query again. */
    void outdateAll() {
        for (int at = TRAITS; at < rows.length; at += FIELDS) {
            rows[at] |= rows[at] == 0 ? 0 : OUTDATED;
        }
    }

    void follow(Owners now, @Nullable Owners later) {
        if (!knows(now) || (later != null && !knows(later))) {
            outdateAll();
        }
        present = now;
        coming = later;
    }

    private boolean knows(Owners owners) {
        return (present != null && present.serial() == owners.serial())
                || (coming != null && coming.serial() == owners.serial());
    }

    void reserve(int count) {
        if (count > watches.length) {
            rows = Arrays.copyOf(rows, count * FIELDS);
            watches = Arrays.copyOf(watches, count);
        }
    }

    /** Each of so many rows takes what the row that the order names has. There is then room for the second number. */
    void reorder(int[] order, int count, int room) {
        long[] oldRows = rows;
        @Nullable Watch[] oldWatches = watches;
        rows = new long[room * FIELDS];
        watches = new Watch[room];
        for (int row = 0; row < count; row++) {
            for (int field = 0; field < FIELDS; field++) {
                rows[row * FIELDS + field] = oldRows[order[row] * FIELDS + field];
            }
            watches[row] = oldWatches[order[row]];
        }
    }
}
