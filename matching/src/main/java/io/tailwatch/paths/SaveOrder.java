package io.tailwatch.paths;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The slots of the ticks around the seal, in the order in which their positions were stored. That order is the log's,
 * so a count names the same draft on every replica, and any of them can say what came after it.
 */
final class SaveOrder {
    /** The wall clock takes positions for two ticks after the current one, which is up to two after the sealed one. */
    private static final int TICKS_AHEAD = 4;

    /** A draft is amended as soon as its tick is sealed. A region that is later than this reads all its paths again. */
    private static final int TICKS_BEHIND = 4;

    private final TreeMap<Long, IntArrayList> byTick = new TreeMap<>();

    /** Lists are used again, since they live just long enough for the garbage collector to copy them. */
    private final ArrayDeque<IntArrayList> spares = new ArrayDeque<>();

    /** Call before a tick's first position is stored. */
    void open(long tick, long sealed) {
        if (tick - TICKS_AHEAD <= sealed) {
            byTick.put(tick, spares.isEmpty() ? new IntArrayList() : spares.pop());
        }
    }

    /** Null if the tick's order is not kept. */
    @Nullable
    IntArrayList of(long tick) {
        return byTick.get(tick);
    }

    void sealed(long tick) {
        Map<Long, IntArrayList> old = byTick.headMap(tick - TICKS_BEHIND);
        for (IntArrayList slots : old.values()) {
            slots.clear();
            spares.push(slots);
        }
        old.clear();
    }

    long bytes() {
        return Integer.BYTES
                * byTick.values().stream().mapToLong(IntArrayList::size).sum();
    }
}
