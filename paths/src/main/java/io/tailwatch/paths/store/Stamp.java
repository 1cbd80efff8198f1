package io.tailwatch.paths.store;

import java.util.Arrays;

/** A fix's own time, and what that is to decide, packed in a long. A batch has one for each position, or {@link #NO_STAMPS}. */
public final class Stamp {
    /** No time. Such a position is compared with none. */
    public static final long NONE = 0;

    public static final long[] NO_STAMPS = {};

    /** A stamp has room for Unix times from 1 to this. */
    public static final long MOST_MILLIS = 1L << 60;

    /** Ordinals are part of the stored format. */
    public enum Kind {
        /** Its sender named the tick. */
        FOR_ITS_TICK,
        /** Its sender named no tick, so it may have been saved in an earlier one. */
        FOR_ANY_TICK,
        /** The same, and it is too old to be saved now. */
        TOO_OLD,
        /** It has been saved before, so its time is only kept. */
        COPY
    }

    private static final Kind[] KINDS = Kind.values();
    private static final int KIND_BITS = 2;

    private Stamp() {}

    /** {@link #NONE} for a time that there is no room for. */
    @SuppressWarnings("EnumOrdinal")
    public static long of(long millis, Kind kind) {
        return millis <= 0 || millis > MOST_MILLIS ? NONE : millis << KIND_BITS | kind.ordinal();
    }

    /** 0 for {@link #NONE}. */
    public static long millis(long stamp) {
        return stamp >>> KIND_BITS;
    }

    public static Kind kind(long stamp) {
        return KINDS[(int) stamp & (KINDS.length - 1)];
    }

    /** Whether its fix is compared with those that are saved. */
    static boolean isJudged(long stamp) {
        return stamp != NONE && kind(stamp) != Kind.COPY;
    }

    public static boolean namesNoTick(long stamp) {
        return kind(stamp) == Kind.FOR_ANY_TICK || kind(stamp) == Kind.TOO_OLD;
    }

    /** The stamps of copies of fixes with these times. */
    public static long[] ofCopies(long[] millis) {
        return Arrays.stream(millis).map(each -> of(each, Kind.COPY)).toArray();
    }

    /** The stamps at these indexes. */
    public static long[] select(long[] stamps, int[] indexes) {
        return stamps.length == 0
                ? NO_STAMPS
                : Arrays.stream(indexes).mapToLong(index -> stamps[index]).toArray();
    }
}
