package io.tailwatch.engine.prediction;

import io.tailwatch.engine.store.MemoryBudget;
import io.tailwatch.engine.store.PathStore;
import io.tailwatch.engine.store.SlotKeys;
import io.tailwatch.roads.distance.RoadIndex;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.locks.StampedLock;
import java.util.function.IntSupplier;

/**
 * Paths that no lower bound from means can tell apart, such as thousands of phones that jitter over one spot. Its <em>members</em> are
 * laid out tick by tick, so that a rider's {@link HotspotTally} can score them all at about a nanosecond a term. Searches add members,
 * from any thread, so they must {@link #read} it under its lock. Only a load takes any away, and then all of them.
 */
final class Hotspot {
    /** It keeps so many ticks that have left the window, for riders that have missed some. */
    static final int LEFT_TICKS = 4;

    static final int NONE = -1;

    private static final int MOST_MEMBERS = 1 << 17;

    /** It takes at most about one part in so many of the budget. */
    private static final int BUDGET_PARTS = 4;

    /** So many are added between two looks at its size. */
    private static final int ADDED_TOGETHER = 32;

    /** Members that have left the spot stay members. So once it is so many windows old, it starts afresh if it doubles or is full. */
    private static final int WINDOWS_TO_GROW = 4;

    private final RoadIndex roads;
    private final PathStore paths;
    private final MemoryBudget budget;
    private final int window;
    private final StampedLock lock = new StampedLock();

    /** The newest first. */
    private final List<HotspotTick> ticks = new ArrayList<>();

    /** By member; {@link #NONE} once its path has been removed. */
    private IntArrayList slots = new IntArrayList();

    /** By slot, one more than its member's number. */
    private int[] members = {};

    private volatile long usedTick;
    private int removed;
    private long tick;
    private long age;
    private int grownSize;
    private long generation;
    private long bytes;

    Hotspot(RoadIndex roads, PathStore paths, MemoryBudget budget) {
        this.roads = roads;
        this.paths = paths;
        this.budget = budget;
        window = paths.window();
    }

    /** Call it after every load, before any slot is used again. */
    void loaded() {
        long passed = paths.tick() - tick;
        tick = paths.tick();
        if (ticks.isEmpty()) {
            return;
        }
        age += passed;
        if (passed < 0 || passed > 1 || isSpent()) {
            clear();
        } else {
            dropRemoved();
            if (passed > 0) {
                HotspotTick newest = new HotspotTick(roads);
                slots.forEach(slot -> newest.add(slot == NONE ? 0 : paths.latest(slot)));
                ticks.addFirst(newest);
                ticks.subList(Math.min(ticks.size(), window + LEFT_TICKS), ticks.size())
                        .clear();
            }
        }
        charge();
    }

    private boolean isSpent() {
        boolean grown = age > (long) WINDOWS_TO_GROW * window;
        grownSize = grown ? grownSize : slots.size();
        return tick - usedTick > LEFT_TICKS
                || removed > slots.size() - slots.size() / 4
                || bytes > 2 * (budget.limit() / BUDGET_PARTS)
                || (grown && (!hasRoom() || slots.size() > 2 * grownSize));
    }

    private void clear() {
        ticks.clear();
        slots = new IntArrayList();
        members = IntArrays.EMPTY_ARRAY;
        removed = 0;
        age = 0;
        generation++;
    }

    private void dropRemoved() {
        for (int member = 0; member < slots.size(); member++) {
            if (slotOf(member) != NONE && !paths.holds(slotOf(member))) {
                members[slots.set(member, NONE)] = 0;
                removed++;
            }
        }
    }

    /** Makes members of the paths of some {@link SlotKeys}, as far as there is room. */
    void enlist(long[] keys) {
        if (!hasStrangers(keys)) {
            return;
        }
        long stamp = lock.writeLock();
        try {
            for (int i = 0; i < keys.length && hasRoom(); i++) {
                if (isStranger(SlotKeys.slot(keys[i]))) {
                    add(SlotKeys.slot(keys[i]));
                }
            }
            charge();
        } finally {
            lock.unlockWrite(stamp);
        }
    }

    private boolean hasStrangers(long[] keys) {
        return read(() -> Arrays.stream(keys).anyMatch(key -> isStranger(SlotKeys.slot(key))) ? 1 : 0) > 0;
    }

    private boolean isStranger(int slot) {
        return memberAt(slot) == NONE && paths.holds(slot);
    }

    private void add(int slot) {
        if (slot >= members.length) {
            members = Arrays.copyOf(members, paths.slotCount());
        }
        for (int back = 0; back < window; back++) {
            if (back == ticks.size()) {
                ticks.add(new HotspotTick(roads));
            }
            ticks.get(back).add(paths.point(slot, window - 1 - back));
        }
        slots.add(slot);
        members[slot] = slots.size();
        if (slots.size() % ADDED_TOGETHER == 1) {
            charge();
        }
    }

    private boolean hasRoom() {
        return slots.size() < MOST_MEMBERS && bytes < budget.limit() / BUDGET_PARTS;
    }

    private void charge() {
        long held = ticks.stream().mapToLong(HotspotTick::bytes).sum()
                + (long) Integer.BYTES * (members.length + slots.elements().length);
        budget.take(held - bytes);
        bytes = held;
    }

    /** The methods below are for such work alone. */
    int read(IntSupplier work) {
        long stamp = lock.readLock();
        try {
            return work.getAsInt();
        } finally {
            lock.unlockRead(stamp);
        }
    }

    /** Or {@link #NONE}. */
    int memberAt(int slot) {
        return slot < members.length ? members[slot] - 1 : NONE;
    }

    /** Or {@link #NONE}. */
    int slotOf(int member) {
        return slots.getInt(member);
    }

    int size() {
        return slots.size();
    }

    /** It has the members that came while it was in the window, or before. */
    HotspotTick at(long someTick) {
        usedTick = tick;
        return ticks.get((int) (tick - someTick));
    }

    /** Counts the times that it has lost its members. */
    long generation() {
        return generation;
    }
}
