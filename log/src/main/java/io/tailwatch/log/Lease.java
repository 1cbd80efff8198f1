package io.tailwatch.log;

/**
 * What one view of the control log lets the shards take. A leader accepts or seals a tick only within it, so the control
 * log can give all later ticks to a new generation, or to another cluster, without a word from the old one.
 */
public record Lease(long fixedThrough, Generations generations, Tenure tenure) {
    /** How far past the newest fixed tick it reaches. Part of the control log's format. */
    public static final int TICKS = 30;

    /** Of a server that has no view yet. */
    public static final Lease NONE = new Lease(-1 - TICKS, Generations.FIRST, Tenure.SUCCESSOR);

    /** Wall clock: the last tick that the generation may accept or seal. */
    public long lastTick(int shard, int generation) {
        ShardLine line = generations.of(shard);
        long end = Math.min(fixedThrough + TICKS, tenure.lastTick());
        return line.generations().stream()
                .filter(later -> later.number() > generation)
                .mapToLong(later -> later.firstTick() - 1)
                .reduce(Math.min(end, line.leaseEnd()), Math::min);
    }

    /**
     * Whether the generations that have the last tick also have every position from the first one on. Ask a view that is
     * no older than the one by which the positions were read.
     */
    public boolean isWhole(long firstTick, long lastTick) {
        long from = Math.max(0, firstTick);
        return tenure.knownFrom() <= from
                && generations.lines().values().stream()
                        .allMatch(line -> line.at(lastTick)
                                .filter(generation -> generation.firstTick() <= from)
                                .isPresent());
    }
}
