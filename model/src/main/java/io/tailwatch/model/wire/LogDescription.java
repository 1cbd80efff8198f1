package io.tailwatch.model.wire;

import java.net.URI;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The reply to {@code GET /v1/log}: what a follower must know before it reads a cluster's shards.
 *
 * @param lineage the id of the first of the clusters that have succeeded each other
 * @param history differs between two foundings from the same files
 * @param graph its fingerprint
 * @param clock {@code wall} or {@code manual}
 * @param oldestTick about how far back the shards keep their ticks. A stream says exactly.
 * @param leaders by shard, and null for one that has none
 * @param copies null unless it has been a standby, and from release 0.5.0
 * @param names whether its streams can give vehicles' names, which those of release 0.6.0 cannot
 */
public record LogDescription(
        int format,
        String cluster,
        String lineage,
        @Nullable String predecessor,
        String history,
        String graph,
        int shards,
        int window,
        long tickMs,
        long closeDelayMs,
        String clock,
        long fixedThrough,
        long oldestTick,
        Tenure tenure,
        List<URI> servers,
        List<@Nullable URI> leaders,
        @Nullable Copies copies,
        boolean names) {
    /** Of a cluster that has never been a standby. */
    public LogDescription(
            int format,
            String cluster,
            String lineage,
            @Nullable String predecessor,
            String history,
            String graph,
            int shards,
            int window,
            long tickMs,
            long closeDelayMs,
            String clock,
            long fixedThrough,
            long oldestTick,
            Tenure tenure,
            List<URI> servers,
            List<@Nullable URI> leaders) {
        this(
                format,
                cluster,
                lineage,
                predecessor,
                history,
                graph,
                shards,
                window,
                tickMs,
                closeDelayMs,
                clock,
                fixedThrough,
                oldestTick,
                tenure,
                servers,
                leaders,
                null,
                true);
    }

    /**
     * The ticks before its first that it has from the clusters before it.
     *
     * @param from it has no earlier one whole. A stream says which it has.
     * @param alike whether its predecessor had its graph and window
     */
    public record Copies(long from, boolean alike) {}

    /**
     * Which ticks are the cluster's own.
     *
     * @param role {@code following}, {@code owning} or {@code handed_over}
     * @param firstTick null while it follows
     * @param knownFrom it has every acknowledged position from this tick on; null if of none yet
     * @param forcible null unless release 0.6.0 has enlisted a standby to be forced. Later ones show it only in the owner.
     * @param copying whether some of its predecessor's ticks are still to come
     */
    public record Tenure(
            String role,
            @Nullable Long firstTick,
            @Nullable Long knownFrom,
            @Nullable Limit limit,
            @Nullable Forcible forcible,
            boolean copying) {
        public Tenure(String role, @Nullable Long firstTick, @Nullable Long knownFrom, @Nullable Limit limit) {
            this(role, firstTick, knownFrom, limit, null, false);
        }

        public boolean hasHandedOver() {
            return role.equals("handed_over");
        }

        /** A cluster that has handed over can follow its successor, and take over again under another name. */
        public String name() {
            return firstTick == null ? "following" : "from-" + firstTick;
        }
    }

    /**
     * Where a successor is to take over.
     *
     * @param tick the first that is the successor's. It is final once the cluster has handed over.
     * @param urls where the successor can be reached, if that is known
     */
    public record Limit(long tick, String successor, List<URI> urls) {}

    /** That standby may have been forced after that tick, so its owner takes no later one. */
    public record Forcible(String standby, long afterTick) {}

    public boolean onManualClock() {
        return clock.equals("manual");
    }
}
