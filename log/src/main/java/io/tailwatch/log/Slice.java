package io.tailwatch.log;

import java.util.stream.IntStream;

/** The vehicles that one of so many equal shards would have. They are one range of the {@link ShardHash}. */
public record Slice(int index, int of) {
    public static final Slice ALL = new Slice(0, 1);

    public boolean holds(long vehicle) {
        return ShardHash.shardOf(vehicle, of) == index;
    }

    /** Those of so many slices that may have a vehicle of this one. */
    public IntStream overlapping(int slices) {
        return IntStream.rangeClosed(
                ShardHash.shardAt(ShardHash.firstHashOf(index, of), slices),
                ShardHash.shardAt(ShardHash.firstHashOf(index + 1, of) - 1, slices));
    }
}
