package io.tailwatch.engine.prediction;

import io.tailwatch.engine.store.MemoryBudget;
import io.tailwatch.engine.store.PathStore;
import io.tailwatch.engine.store.Rider;
import io.tailwatch.engine.store.SlotKeys;
import io.tailwatch.roads.Point;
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
 * from any thread, so they must {@link #read} it under its lock. Only a load takes any away.
 */
final class Hotspot {
    /** It keeps so many ticks that have left the window, for riders that have missed some. */
    static final int LEFT_TICKS = 4;

    static final int NONE = -1;

    /** Reading so many windows takes as long as adding them to a tally. */
    static final int FEW_NEWCOMERS = 16;

    private static final int MOST_MEMBERS = 1 << 17;
    private static final int HINTS = 1 << 12;

    /** It takes at most about one part in so many of the budget. */
    private static final int BUDGET_PARTS = 4;

    /** At least so many are added between two looks at its size. */
    private static final int ADDED_TOGETHER = 32;

    /** The members are numbered anew when one in so many has been removed. */
    private static final int MEMBERS_PER_GAP = 4;

    /** Members that have left the spot stay members. So once it is so many windows old, it starts afresh if it doubles or is full. */
    private static final int WINDOWS_TO_GROW = 4;

    /** With no room for more roads it would keep a new spot out, so it lasts only so long. */
    private static final int TICKS_WHEN_FULL = 16;

    private final RoadIndex index;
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

    /**
     * A bit for each member's slot, which other slots share. Every path that a search of the forest lets through is looked up, and few
     * are members, so this spares a cache miss each.
     */
    private final long[] hints = new long[HINTS];

    /** By a member's number in the generation before, its number now or {@link #NONE}. Empty if it has started afresh since. */
    private int[] renumbered = {};

    private HotspotRoads roads;
    private volatile long usedTick;
    private int removed;
    private long tick;
    private long age;
    private int grownSize;
    private long generation;
    private volatile long bytes;
    private volatile long tallyNanos;
    private volatile long rowNanos;

    Hotspot(RoadIndex index, PathStore paths, MemoryBudget budget) {
        this.index = index;
        this.paths = paths;
        this.budget = budget;
        window = paths.window();
        roads = new HotspotRoads(index.graph(), window);
    }

    /** Call it after every load, before any slot is used again. */
    void loaded() {
        long passed = paths.tick() - tick;
        tick = paths.tick();
        if (ticks.isEmpty()) {
            return;
        }
        age += passed;
        dropRemoved();
        if (passed < 0 || passed > 1 || isSpent()) {
            clear();
        } else if (passed > 0) {
            moveOn();
        }
        charge();
    }

    private void moveOn() {
        if (removed > slots.size() / MEMBERS_PER_GAP) {
            closeGaps();
        }
        roads.tidy();
        long[] points = new long[slots.size()];
        Arrays.setAll(points, member -> slotOf(member) == NONE ? Point.NONE : paths.latest(slotOf(member)));
        ticks.addFirst(new HotspotTick(roads, index.landmarks()));
        ticks.getFirst().addAll(points);
        ticks.subList(Math.min(ticks.size(), window + LEFT_TICKS), ticks.size()).clear();
    }

    private void closeGaps() {
        renumbered = new int[slots.size()];
        for (int member = 0, kept = 0; member < renumbered.length; member++) {
            renumbered[member] = slotOf(member) == NONE ? NONE : kept++;
        }
        slots.removeIf((int slot) -> slot == NONE);
        for (int member = 0; member < slots.size(); member++) {
            members[slotOf(member)] = member + 1;
        }
        ticks.forEach(each -> each.renumber(renumbered));
        removed = 0;
        generation++;
    }

    private boolean isSpent() {
        boolean grown = age > (long) WINDOWS_TO_GROW * window;
        grownSize = grown ? grownSize : slots.size();
        return tick - usedTick > LEFT_TICKS
                || removed == slots.size()
                || (roads.isFull() && age > TICKS_WHEN_FULL)
                || bytes > 2 * (budget.limit() / BUDGET_PARTS)
                || (grown && (room() <= 0 || slots.size() > 2 * grownSize));
    }

    private void clear() {
        ticks.clear();
        slots = new IntArrayList();
        members = IntArrays.EMPTY_ARRAY;
        Arrays.fill(hints, 0);
        renumbered = IntArrays.EMPTY_ARRAY;
        roads = new HotspotRoads(index.graph(), window);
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

    /** Makes members of the {@link PackedPaths} of some {@link SlotKeys}, unless they are few, and says whether it has. */
    boolean enlistPacked(long[] keys, int count) {
        if (count < (isEmpty() ? PackedPaths.FOUNDERS : FEW_NEWCOMERS)) {
            return false;
        }
        IntArrayList held = new IntArrayList(count);
        for (int i = 0; i < count; i++) {
            if (paths.holds(SlotKeys.slot(keys[i]))) {
                held.add(SlotKeys.slot(keys[i]));
            }
        }
        PackedPaths some = new PackedPaths(paths, held.toIntArray());
        if (isEmpty() && !some.mayFound()) {
            return false;
        }
        IntArrayList packed = new IntArrayList();
        if (read(() -> packed.addAll(some.pick(this::isAmongMembers)) ? packed.size() : 0) < FEW_NEWCOMERS) {
            return false;
        }
        enlist(packed, some.founded);
        return true;
    }

    private boolean isAmongMembers(long point, int indexInWindow) {
        return !ticks.isEmpty()
                && ticks.get(window - 1 - indexInWindow).isTogether()
                && roads.stretchOf(point) != HotspotRoads.ELSEWHERE;
    }

    /** The share of its window that the rider has spent among the members. It is 0 unless the middle is. */
    double shareAmongMembers(Rider rider) {
        if (isEmpty()) {
            return 0;
        }
        long[] points = new long[window];
        rider.copy(0, window, points, 0);
        return (double) read(() -> isAmongMembers(points[window / 2], window / 2) ? ticksAmongMembers(points) : 0)
                / window;
    }

    private int ticksAmongMembers(long[] points) {
        int among = 0;
        for (int i = 0; i < window; i++) {
            among += isAmongMembers(points[i], i) ? 1 : 0;
        }
        return among;
    }

    /** Makes members of some paths that are held, as far as there is room. */
    void enlist(IntArrayList some, boolean bringRoads) {
        long stamp = lock.writeLock();
        try {
            int[] strangers = some.intStream()
                    .filter(slot -> memberAt(slot) == NONE)
                    .distinct()
                    .toArray();
            for (int done = 0, count; done < strangers.length && room() > 0; done += count) {
                count = Math.min(strangers.length - done, room());
                add(Arrays.copyOfRange(strangers, done, done + count), bringRoads);
                charge();
            }
        } finally {
            lock.unlockWrite(stamp);
        }
    }

    /** From the middle outwards, so that the roads follow a crowd that drifts. */
    private void add(int[] some, boolean bringRoads) {
        while (ticks.size() < window) {
            ticks.add(new HotspotTick(roads, index.landmarks()));
        }
        long[] points = new long[some.length];
        for (int step = 0; step < window; step++) {
            int at = window / 2 + (step % 2 == 0 ? step / 2 : -1 - step / 2);
            paths.points(some, some.length, at, points);
            if (step == 0 && bringRoads) {
                roads.found(points);
            }
            ticks.get(window - 1 - at).addAll(points);
        }
        members = IntArrays.ensureCapacity(members, paths.slotCount());
        for (int slot : some) {
            slots.add(slot);
            members[slot] = slots.size();
            hints[hint(slot)] |= 1L << slot;
        }
    }

    /** How many members may be added at once. */
    private int room() {
        long free = budget.limit() / BUDGET_PARTS - bytes;
        long fitting = Math.max(ADDED_TOGETHER, free / ((long) window * HotspotTick.MOST_BYTES_PER_MEMBER));
        return free <= 0 ? 0 : (int) Math.min(MOST_MEMBERS - slots.size(), fitting);
    }

    private void charge() {
        long held = ticks.stream().mapToLong(HotspotTick::bytes).sum()
                + (ticks.isEmpty() ? 0 : roads.bytes())
                + (long) Integer.BYTES * (members.length + renumbered.length + slots.elements().length);
        budget.take(held - bytes);
        bytes = held;
        rowNanos = roads.rowNanos();
        tallyNanos =
                ticks.stream().limit(window).mapToLong(HotspotTick::tallyNanos).sum();
    }

    int membersAmong(int[] some, int count) {
        return read(() -> {
            int found = 0;
            for (int i = 0; i < count; i++) {
                found += ~memberAt(some[i]) >>> 31;
            }
            return found;
        });
    }

    /** About what it takes to start a tally. */
    long tallyNanos() {
        return tallyNanos;
    }

    /** About what it takes to measure the ways from a stretch that is not among its roads. */
    long rowNanos() {
        return rowNanos;
    }

    boolean isEmpty() {
        return bytes == 0;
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

    /** Or {@link #NONE}. Without the lock, it may say so of a member that has just come. */
    int memberAt(int slot) {
        int[] seen = members;
        return (hints[hint(slot)] >>> slot & 1) != 0 && slot < seen.length ? seen[slot] - 1 : NONE;
    }

    private static int hint(int slot) {
        return slot / Long.SIZE % HINTS;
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

    HotspotRoads roads() {
        return roads;
    }

    /** What {@link #generation} gave the members of the one before, if it knows. Else it is empty. */
    int[] renumbered() {
        return renumbered;
    }

    /** Counts the times that its members' numbers have changed. */
    long generation() {
        return generation;
    }
}
