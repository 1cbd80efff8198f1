package io.tailwatch.log.lease;

/**
 * What one view of the control log lets the shards take. A leader accepts or seals a tick only within it, so the control
 * log can give all later ticks to a new generation, or to another cluster, without a word from the old one.
 */
public record Lease(long fixedThrough, Generations generations, Tenure tenure) {
    /** How far past the newest fixed tick it reaches. Part of the control log's format. */
    public static final int TICKS = 30;

    /** Of a server that has no view yet. */
    public static final Lease NONE = new Lease(-1 - TICKS, Generations.FIRST, Tenure.SUCCESSOR);

    /** Wall clock: the last tick that a shard's group may accept or seal; -1 if this view does not have its generation. */
    public long lastTick(int group) {
        long ofTheCluster = Math.min(fixedThrough + TICKS, Math.min(tenure.lastTick(), tenure.grantedThrough()));
        return Math.min(ofTheCluster, generations.lastTickOf(group));
    }

    /** Wall clock: whether the tick is the group's own, and within its lease. */
    public boolean lets(int group, long tick) {
        return tick <= lastTick(group) && generations.owns(group, tick);
    }

    /**
     * Whether the generations that have the last tick also have every position from the first one on. Ask a view that is
     * no older than the one by which the positions were read.
     */
    public boolean isWhole(long firstTick, long lastTick) {
        long from = Math.max(0, firstTick);
        return tenure.vouchesFor(from, lastTick) && generations.wholeFrom(lastTick) <= from;
    }
}
