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

    /** A query's place in the table and among the recent changes. Part of the control log's format. */
    static final long TABLE_BYTES = 150;

    public long bytesOf(QueryLoad load) {
        return load.held() * TABLE_BYTES + load.standing() * bytesPerQuery + load.sumOfK() * bytesPerK;
    }

    /** How many more queries with this k would fit. */
    public long roomFor(int k, QueryLoad load) {
        long byMemory = (maxBytes - bytesOf(load)) / bytesOf(new QueryLoad(1, 1, k));
        return Math.max(0, Math.min(byMemory, QueryTable.MAX_IDS - load.held()));
    }
}
