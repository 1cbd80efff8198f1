package io.tailwatch.model;

import org.jspecify.annotations.Nullable;

/** Where a {@link Change} stands in its caller's queue. It orders one partition's changes of the same time. */
public record Sequence(long partition, long offset) {
    public Sequence {
        if (partition < 0 || offset < 0) {
            throw new BadInputException("a partition and an offset cannot be negative");
        }
    }

    /** Offsets of different partitions say nothing of order. */
    public static boolean areComparable(@Nullable Sequence one, @Nullable Sequence other) {
        return one != null && other != null && one.partition == other.partition;
    }

    public static boolean follows(@Nullable Sequence one, @Nullable Sequence other) {
        return one != null && other != null && one.partition == other.partition && one.offset > other.offset;
    }
}
