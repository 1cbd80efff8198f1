package io.tailwatch.control;

import static io.tailwatch.paths.BloomFilter.keyOf;

import io.tailwatch.paths.BloomFilter;
import org.jspecify.annotations.Nullable;

/**
 * Tells with one read that a vehicle is no rider, where the table takes dozens. A full shard asks that for every vehicle that it
 * refuses. It costs nothing until it is first asked, and from then on what the table's changes touch. Thread-safe.
 */
final class RiderFilter {
    private static final int LEAST_KEYS = 1024;

    /** The filter has at least the table's riders. Later tables share it, and only add to it. */
    private record Filled(QueryTable table, BloomFilter riders) {}

    private volatile @Nullable Filled filled;

    /** True for the rider of every query that the table holds, and seldom for another. */
    boolean mayHave(QueryTable table, long vehicle) {
        Filled known = filled;
        return (known != null && known.table.equals(table) ? known : fill(table)).riders.mayHave(keyOf(vehicle));
    }

    /** Lets go of an older table. */
    void keepUpWith(QueryTable table) {
        if (filled != null) {
            var _ = fill(table);
        }
    }

    private synchronized Filled fill(QueryTable table) {
        Filled before = filled;
        if (before == null || before.riders.isOverfull()) {
            before = emptyFor(table);
        }
        BloomFilter riders = before.riders;
        table.forEachRiderAddedSince(before.table, rider -> riders.add(keyOf(rider)));
        Filled after = new Filled(table, riders);
        filled = after;
        return riders.isOverfull() ? fill(table) : after;
    }

    private static Filled emptyFor(QueryTable table) {
        return new Filled(
                QueryTable.EMPTY,
                new BloomFilter(LEAST_KEYS + 2 * (int) table.load().held()));
    }
}
