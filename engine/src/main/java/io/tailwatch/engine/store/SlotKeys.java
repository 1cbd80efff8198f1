package io.tailwatch.engine.store;

/** A lower bound and a slot, or another small number, in one long that sorts by the lower bound. */
public final class SlotKeys {
    private static final long MAX_LOWER_BOUND = Long.MAX_VALUE >>> PathStore.SLOT_BITS;

    private SlotKeys() {}

    /** Capping leaves a lower bound a lower bound. */
    public static long of(long lowerBound, int slot) {
        return Math.min(lowerBound, MAX_LOWER_BOUND) << PathStore.SLOT_BITS | slot;
    }

    public static long lowerBound(long key) {
        return key >>> PathStore.SLOT_BITS;
    }

    public static int slot(long key) {
        return (int) key & ((1 << PathStore.SLOT_BITS) - 1);
    }
}
