package io.tailwatch.control;

import io.tailwatch.transport.Peers;
import org.jspecify.annotations.Nullable;

/**
 * The memory that a server has for queries and their results. It goes into the control log with each new query, so
 * that all replicas judge alike, and judge the same again when they replay the log with other heaps.
 *
 * @param bytesPerQuery what a standing query costs besides its place in the table
 * @param bytesPerK what it costs for each match that it asks for
 * @param maxTableBytes the most that the table may take in any heap. It is 0 in the entries of releases up to 0.6.0, which limited the ids.
 * @param bytesPerTrail what a trail query costs besides. It and the rest are absent from the entries of releases up to 0.7.0.
 * @param ofRider null if one region could hold all queries
 */
public record QueryLimit(
        long maxBytes,
        long bytesPerQuery,
        long bytesPerK,
        long maxTableBytes,
        long bytesPerTrail,
        long bytesPerExcluded,
        @Nullable OfRider ofRider) {
    /** One region answers all of a rider's queries, and has so much for them at that cost. */
    public record OfRider(long maxBytes, QueryCost cost) {}

    /** A checkpoint has at most a third of the table's bytes, and travels in one message, with the rows that pass the limit. */
    static final long MOST_TABLE_BYTES = 5L * Peers.MAX_BODY_BYTES / 2;

    public static final QueryLimit NONE = new QueryLimit(Long.MAX_VALUE, 0, 0);

    /** A query's 100 in the table, 40 as a recent change, and 30 in each of two checkpoints. Part of the log's format. */
    static final long TABLE_BYTES = 200;

    static final long MOST_IDS = MOST_TABLE_BYTES / TABLE_BYTES;

    public QueryLimit(long maxBytes, long bytesPerQuery, long bytesPerK) {
        this(maxBytes, bytesPerQuery, bytesPerK, MOST_TABLE_BYTES);
    }

    QueryLimit(long maxBytes, long bytesPerQuery, long bytesPerK, long maxTableBytes) {
        this(maxBytes, bytesPerQuery, bytesPerK, maxTableBytes, 0, 0, null);
    }

    public QueryLimit(long maxBytes, QueryCost cost, @Nullable OfRider ofRider) {
        this(maxBytes, cost.perQuery(), cost.perK(), MOST_TABLE_BYTES, cost.perTrail(), cost.perExcluded(), ofRider);
    }

    public long bytesOf(QueryLoad load) {
        return load.tableBytes() + new QueryCost(bytesPerQuery, bytesPerK, bytesPerTrail, bytesPerExcluded).of(load);
    }

    /** How many more queries with this k would fit. */
    public long roomFor(int k, QueryLoad load) {
        return roomForMoreLike(new QueryLoad(1, 1, k), load);
    }

    /** Rows may pass the limit by a sixteenth. */
    boolean hasRoomForRows(QueryLoad load) {
        return bytesOf(load) - maxBytes < maxBytes / 16;
    }

    /** Whether another cluster with this limit could have come to hold them. Its rows may take a little more here, in other blocks. */
    boolean holdsCopy(QueryLoad queries, long bytesOfRows) {
        return bytesOf(queries) <= maxBytes && bytesOf(queries) + bytesOfRows - maxBytes <= maxBytes / 8;
    }

    boolean limitsIds() {
        return maxTableBytes == 0;
    }

    boolean holds(QueryLoad load) {
        return bytesOf(load) <= maxBytes && (limitsIds() || load.tableBytes() <= maxTableBytes);
    }

    long roomForMoreLike(QueryLoad some, QueryLoad load) {
        long byMemory = (maxBytes - bytesOf(load)) / Math.ceilDiv(bytesOf(some), some.held());
        long byTable = limitsIds()
                ? Admission.FORMER_MOST_IDS - load.held()
                : (maxTableBytes - load.tableBytes()) / Math.ceilDiv(some.tableBytes(), some.held());
        return Math.max(0, Math.min(byMemory, byTable));
    }
}
