package io.tailwatch.control;

/**
 * The memory that a server has for queries and their results. It goes into the control log with each new query, so
 * that all replicas judge alike, and judge the same again when they replay the log with other heaps.
 *
 * @param bytesPerQuery what a standing query costs besides its place in the table
 * @param bytesPerK what it costs for each match that it asks for
 */
public record QueryLimit(long maxBytes, long bytesPerQuery, long bytesPerK) {
    public static final QueryLimit NONE = new QueryLimit(Long.MAX_VALUE, 0, 0);

    /** A query's 100 in the table, 40 as a recent change, and 30 in each of two checkpoints. Part of the log's format. */
    static final long TABLE_BYTES = 200;

    public long bytesOf(QueryLoad load) {
        return load.tableBytes() + load.standing() * bytesPerQuery + load.sumOfK() * bytesPerK;
    }

    /** How many more queries with this k would fit. */
    public long roomFor(int k, QueryLoad load) {
        return roomForEachOf(bytesOf(new QueryLoad(1, 1, k)), load);
    }

    /** Rows may pass the limit by a sixteenth. */
    boolean hasRoomForRows(QueryLoad load) {
        return bytesOf(load) - maxBytes < maxBytes / 16;
    }

    long roomForEachOf(long bytesEach, QueryLoad load) {
        long byMemory = (maxBytes - bytesOf(load)) / bytesEach;
        return Math.max(0, Math.min(byMemory, QueryTable.MAX_IDS - load.held()));
    }
}
