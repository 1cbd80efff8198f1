package io.tailwatch.paths.store;

import io.tailwatch.model.Outcome;
import io.tailwatch.roads.Point;
import java.util.Arrays;
import java.util.List;

/**
 * One tick's fix times by slot: that of the saved fix, and the bounds beyond which fixes were refused while it had none. Those
 * bounds give a repeat its first outcome. It needs the table's lock until it is sealed.
 */
final class TickTimes {
    /** In place of a refusal. */
    static final byte PASSES = Outcome.ACCEPTED.code();

    /** In place of a time. It is before all. */
    static final long NO_TIME = 0;

    /** The reach of a refusal that no replay can repeat. */
    static final int ENDLESS = Integer.MAX_VALUE;

    /** Of a tick that has none. */
    static final TickTimes NONE = new TickTimes(1);

    interface RefusalVisitor {
        void visit(int slot, byte refusal, long millis);
    }

    /** Six days, where a tick's fixes lie within about an hour. */
    private static final long MOST_FROM_BASE = (1 << 29) - 1;

    /** Times are kept as their distance from this one, in a point's offset. A refusal's reach is its edge. */
    private final long base;

    private final SlotValues saved = new SlotValues();
    private final SlotValues tooOld = new SlotValues();
    private final SlotValues tooNew = new SlotValues();

    private long oldest = Long.MAX_VALUE;
    private long newest = NO_TIME;
    private int longestReach;

    TickTimes(long anyMillis) {
        base = anyMillis;
    }

    List<SlotValues> parts() {
        return List.of(saved, tooOld, tooNew);
    }

    /** These two are of all its saved fixes. */
    long oldest() {
        return oldest;
    }

    long newest() {
        return newest;
    }

    long timeOf(int slot) {
        return decode(saved.get(slot));
    }

    boolean hasFix(int slot, long millis) {
        return millis >= oldest && millis <= newest && timeOf(slot) == millis;
    }

    /** A tick keeps one time for a slot, so a fix of another time cannot be accepted, even at the same place. */
    boolean hasAnotherFix(int slot, long stamp) {
        long millis = Stamp.isJudged(stamp) ? timeOf(slot) : NO_TIME;
        return millis != NO_TIME && millis != decode(encode(0, Stamp.millis(stamp)));
    }

    void refuseRepeatsOfUntimed(int[] slots, long[] stamps, byte[] outcomes) {
        for (int i = 0; i < stamps.length; i++) {
            if (outcomes[i] == PositionTable.REPEATED && Stamp.isJudged(stamps[i]) && timeOf(slots[i]) == NO_TIME) {
                outcomes[i] = Outcome.CONFLICT.code();
            }
        }
    }

    void save(int slot, long millis) {
        saved.put(slot, encode(0, millis));
        oldest = Math.min(oldest, millis);
        newest = Math.max(newest, millis);
    }

    /** The visitor gets each saved time. */
    void forEachFix(int slotLimit, SlotValues.Visitor visitor) {
        saved.forEach(slotLimit, (slot, value) -> visitor.visit(slot, decode(value)));
    }

    /** The stamps that copy the fixes of these slots, which ascend. */
    long[] copies(int[] slots) {
        return newest == NO_TIME
                ? Stamp.NO_STAMPS
                : Stamp.ofCopies(
                        Arrays.stream(saved.getAll(slots)).map(this::decode).toArray());
    }

    /** What a fix like this has been refused with, or {@link #PASSES}. */
    byte refusalOf(int slot, long stamp) {
        if (!Stamp.isJudged(stamp)) {
            return PASSES;
        }
        if (Stamp.kind(stamp) == Stamp.Kind.TOO_OLD) {
            return Outcome.LATE.code();
        }
        long millis = Stamp.millis(stamp);
        if (millis <= decode(tooOld.get(slot))) {
            return PositionTable.OLDER_THAN_EARLIER;
        }
        long bound = decode(tooNew.get(slot));
        return bound != NO_TIME && millis >= bound ? PositionTable.NEWER_THAN_LATER : PASSES;
    }

    /**
     * For a fix that no earlier refusal covers.
     *
     * @param reach how many ticks before this one a replay must have, to refuse it again
     */
    void refuse(int slot, byte refusal, long millis, int reach) {
        SlotValues bounds = refusal == PositionTable.OLDER_THAN_EARLIER ? tooOld : tooNew;
        // That of no value is -1.
        bounds.put(slot, encode(Math.max(reach, Point.edge(bounds.get(slot))), millis));
        longestReach = Math.max(longestReach, reach);
    }

    /** The refusals that reach back further than so many ticks. */
    void forEachRefusalBeyond(long ticks, int slotLimit, RefusalVisitor visitor) {
        long most = Math.min(ticks, ENDLESS - 1);
        if (longestReach > most) {
            forEachBeyond(tooOld, PositionTable.OLDER_THAN_EARLIER, most, slotLimit, visitor);
            forEachBeyond(tooNew, PositionTable.NEWER_THAN_LATER, most, slotLimit, visitor);
        }
    }

    private void forEachBeyond(SlotValues bounds, byte refusal, long ticks, int slotLimit, RefusalVisitor visitor) {
        bounds.forEach(slotLimit, (slot, value) -> {
            if (Point.edge(value) > ticks) {
                visitor.visit(slot, refusal, decode(value));
            }
        });
    }

    int openCount() {
        return saved.openCount() + tooOld.openCount() + tooNew.openCount();
    }

    private long encode(int reach, long millis) {
        int distance = (int) Math.clamp(millis - base, -MOST_FROM_BASE, MOST_FROM_BASE);
        return Point.of(reach, distance << 1 ^ distance >> 31);
    }

    private long decode(long value) {
        int zigzag = Point.offset(value);
        return value == Point.NONE ? NO_TIME : base + (zigzag >>> 1 ^ -(zigzag & 1));
    }
}
