package io.tailwatch.log;

import com.fasterxml.jackson.annotation.JsonIgnore;
import io.tailwatch.consensus.ShardRange;
import java.util.stream.IntStream;

/**
 * One division of the vehicles into equal shards. No two layouts of a cluster share a shard's number.
 *
 * @param copiedFrom its shards get the ticks from this one until their first from the layout before
 * @param firstTick the first that it owns, or {@link #UNDECIDED}
 */
public record Layout(int firstShard, int count, long copiedFrom, long firstTick, Copy copy) {
    public static final long UNDECIDED = Long.MAX_VALUE;

    public enum Copy {
        /** Its shards seal only what they have whole, so none seals a tick of its own before it has the last copy. */
        UNDER_WAY,
        WHOLE,
        /** Some of the last ticks before its first may be missing. */
        GIVEN_UP
    }

    public static Layout founding(int shards) {
        return new Layout(0, shards, 0, 0, Copy.WHOLE);
    }

    public IntStream shards() {
        return range().shards();
    }

    public ShardRange range() {
        return new ShardRange(firstShard, count);
    }

    public boolean has(int shard) {
        return range().has(shard);
    }

    public int shardOf(long vehicle) {
        return firstShard + ShardHash.shardOf(vehicle, count);
    }

    public Slice sliceOf(int shard) {
        return new Slice(shard - firstShard, count);
    }

    /** The shards that have the slice's vehicles between them. */
    public IntStream shardsOf(Slice slice) {
        return slice.overlapping(count).map(index -> firstShard + index);
    }

    @JsonIgnore
    public boolean isCopying() {
        return copy == Copy.UNDER_WAY;
    }

    public boolean hasFirstTick() {
        return firstTick != UNDECIDED;
    }

    /** It is not known to have every position of any earlier tick. */
    public long wholeFrom() {
        return copy == Copy.WHOLE ? copiedFrom : firstTick;
    }
}
