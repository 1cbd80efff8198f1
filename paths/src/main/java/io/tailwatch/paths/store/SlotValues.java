package io.tailwatch.paths.store;

import io.tailwatch.paths.Workers;
import io.tailwatch.roads.Point;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * A value in the form of a {@link Point} for some of a tick's slots: in a map while the tick is open, and then in a {@link Column}. It needs
 * the table's lock until it is sealed.
 */
final class SlotValues {
    /** A bucket takes 12 bytes, and at least three in eight are used. */
    static final int MOST_BYTES_A_VALUE = 32;

    interface Visitor {
        void visit(int slot, long value);
    }

    private @Nullable Int2LongOpenHashMap open;
    private volatile Column sealed = Column.EMPTY;

    /** {@code Point.NONE} if it has none. */
    long get(int slot) {
        return open == null ? sealed.point(slot) : open.getOrDefault(slot, Point.NONE);
    }

    void put(int slot, long value) {
        open = open == null ? new Int2LongOpenHashMap(0) : open;
        open.put(slot, value);
    }

    int openCount() {
        return open == null ? 0 : open.size();
    }

    /** @param slotLimit above all of its slots */
    void forEach(int slotLimit, Visitor visitor) {
        if (open != null) {
            open.int2LongEntrySet().fastForEach(each -> visitor.visit(each.getIntKey(), each.getLongValue()));
            return;
        }
        long[] set = new long[Math.ceilDiv(slotLimit, Long.SIZE)];
        sealed.addSlotsTo(set);
        int[] slots = SealedTicks.toArray(BitSet.valueOf(set));
        long[] values = sealed.points(slots);
        for (int i = 0; i < slots.length; i++) {
            visitor.visit(slots[i], values[i]);
        }
    }

    /** The values of these slots, which ascend, once it is sealed. */
    long[] getAll(int[] slots) {
        return sealed.points(slots);
    }

    void seal() {
        if (open != null) {
            var list = new OpenTick();
            list.reserve(open.keySet().intStream().max().orElseThrow() + 1, open.size());
            open.int2LongEntrySet().fastForEach(each -> list.store(each.getIntKey(), each.getLongValue()));
            sealed = list.pack(Workers.INLINE);
            open = null;
        }
    }

    Column column() {
        return sealed;
    }

    void replace(Column equal) {
        sealed = equal;
    }
}
