package io.tailwatch.engine.store;

/** A floor and a slot, or another small number, in one long that sorts by the floor. */
public final class SlotKeys {
    private static final long MAX_FLOOR = Long.MAX_VALUE >>> PathStore.SLOT_BITS;

    private SlotKeys() {}

    /** Capping leaves a floor a floor. */
    public static long of(long floor, int slot) {
        return Math.min(floor, MAX_FLOOR) << PathStore.SLOT_BITS | slot;
    }

    public static long floor(long key) {
        return key >>> PathStore.SLOT_BITS;
    }

    public static int slot(long key) {
        return (int) key & ((1 << PathStore.SLOT_BITS) - 1);
    }
}
