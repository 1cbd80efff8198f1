package io.tailwatch.model;

import org.jspecify.annotations.Nullable;

/**
 * Where a {@link Change} stands in its caller's queue. It orders one partition's changes of the same time.
 *
 * @param readAt rises with each change that the caller reads, also when it reads one again. 0 if the caller does not say.
 */
public record Sequence(long partition, long offset, long readAt) {
    /**
     * No queue has this partition. A start with it and the standing query's body dates that query anew, as of its ride's start. The rides
     * sink gives that to the queries which release 0.6.0 added with no time, perhaps after their rides had ended.
     */
    public static final Sequence TAKEOVER = new Sequence(Integer.MAX_VALUE, 0);

    public Sequence {
        if (partition < 0 || offset < 0 || readAt < 0) {
            throw new BadInputException("a partition, an offset and the time of reading cannot be negative");
        }
    }

    public Sequence(long partition, long offset) {
        this(partition, offset, 0);
    }

    /** Offsets of different partitions say nothing of order. */
    public static boolean areComparable(@Nullable Sequence one, @Nullable Sequence other) {
        return one != null && other != null && one.partition == other.partition;
    }

    public static boolean follows(@Nullable Sequence one, @Nullable Sequence other) {
        return one != null && other != null && one.partition == other.partition && one.offset > other.offset;
    }
}
