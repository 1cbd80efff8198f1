package io.tailwatch.engine.forest;

import io.tailwatch.engine.Engine;
import io.tailwatch.engine.store.PathStore;
import io.tailwatch.engine.store.Question;
import io.tailwatch.engine.store.SlotKeys;
import io.tailwatch.roads.distance.FieldMemory;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** What one watch's searches of the forest leave for the next. None of it is needed for an exact answer. */
public final class ForestCursor {
    static final long UNKNOWN = -1;

    private static final int SMOOTHING = 4;

    /** A check of a shortlist takes about one part in so many of the work for a tick. */
    private static final int SHORTLIST_GAIN = 10;

    final Question question;

    /** The last k-th score, or the last limit if fewer than k were under it. */
    long expected;

    // The last search's limit, its tick, and how much higher it was than in the tick before.
    long limit;
    long limitTick = Long.MIN_VALUE;
    long limitRise;

    /** The paths that it had to score, those in bunches first, and their scores less the oldest term. */
    int[] slots = IntArrays.EMPTY_ARRAY;

    long[] sums = LongArrays.EMPTY_ARRAY;
    int size;
    int firstLoose;

    /** The tick of those scores, and the store's recyclings then. */
    long tick;

    long recyclings = UNKNOWN;

    /** The best few scores of the last tick that was answered, as {@link SlotKeys}, from which the next guards are estimated. */
    long[] leaders = LongArrays.EMPTY_ARRAY;

    int leaderCount;

    /** How far the last guard's rank was above the k-th score. */
    long spareDm;

    /** After a list that was too long, it is searched only after the close until this tick. */
    long nextListTick = Long.MIN_VALUE;

    private @Nullable FieldMemory distances;
    private @Nullable Shortlist shortlist;

    // The CPU time of all work for one tick: a running mean, and that of the tick under way.
    private int meanNanos;
    private long tickNanos;
    private long nanosTick = Long.MIN_VALUE;

    /** Takes a guess at the k-th score, or a negative number. */
    public ForestCursor(Question question, long expected) {
        this.question = question;
        this.expected = expected;
    }

    FieldMemory distances() {
        distances = distances == null ? new FieldMemory() : distances;
        return distances;
    }

    Shortlist shortlist() {
        shortlist = shortlist == null ? new Shortlist() : shortlist;
        return shortlist;
    }

    /** Whether the kept slots still name the same paths; see {@link PathStore#recycle}. */
    boolean knowsSlots(PathStore paths) {
        return recyclings != UNKNOWN && recyclings >= paths.recyclings() - 1;
    }

    /** The list that was made for the loaded tick, if there is one. */
    @Nullable
    Shortlist shortlistFor(Forest forest) {
        boolean current = shortlist != null && shortlist.version == forest.version() && forest.isBehind();
        return current && knowsSlots(forest.paths) ? shortlist : null;
    }

    /** Makes room for the paths of another search. A shortlist counts on the paths that were kept with it, so it ends here. */
    void renew(PathStore paths, int most) {
        recyclings = paths.recyclings();
        tick = paths.tick();
        size = 0;
        if (most > slots.length || most < slots.length / 4 - 16) {
            slots = new int[most + most / 4];
            sums = new long[slots.length];
        }
        if (shortlist != null) {
            shortlist.version = UNKNOWN;
        }
    }

    /** Takes a tick's scores, in any order. */
    void keepLeaders(LongArrayList keys) {
        int most = mostLeaders(question.k);
        leaderCount = Math.min(keys.size(), most);
        if (leaderCount < keys.size()) {
            Arrays.sort(keys.elements(), 0, keys.size());
        }
        leaders = leaders.length < leaderCount ? new long[most] : leaders;
        keys.getElements(0, leaders, 0, leaderCount);
    }

    static int mostLeaders(int k) {
        return 2 * k + 4;
    }

    void noteLimit(long newLimit, long newTick) {
        if (limitTick != newTick) {
            limitRise = limitTick == newTick - 1 ? newLimit - limit : Guards.NONE;
            limitTick = newTick;
        }
        limit = newLimit;
    }

    /** Adds to the work that was done for a tick, before its close or after. */
    void spent(long nanos, long forTick) {
        if (forTick > nanosTick) {
            meanNanos = nanos();
            tickNanos = 0;
            nanosTick = forTick;
        }
        tickNanos += nanos;
    }

    /** About how much CPU time it takes a tick. */
    public int nanos() {
        int last = Math.clamp(tickNanos, 0, Integer.MAX_VALUE);
        return meanNanos == 0 ? last : meanNanos + (last - meanNanos) / SMOOTHING;
    }

    /** About how long its next search will take. That is far less if it has a shortlist for a tick that it has not answered. */
    public int nextNanos() {
        Shortlist list = shortlist;
        boolean prepared = list != null && list.version != UNKNOWN && tick == limitTick;
        return prepared ? Math.ceilDiv(nanos(), SHORTLIST_GAIN) : nanos();
    }

    boolean isProbe() {
        return question.rider.slot() == Engine.ABSENT;
    }

    /** A probe's next limit is not known, and a search under a safe guess at it costs half as much again as one after the close. */
    public boolean wantsShortlist() {
        return !isProbe() && limitTick >= nextListTick;
    }

    public int keptCount() {
        return size;
    }

    public int keptSlot(int index) {
        return SlotKeys.slot(slots[index]);
    }

    /** The heap that {@link #empty} would free. */
    public long bytes() {
        return (long) slots.length * (Integer.BYTES + Long.BYTES)
                + (long) leaders.length * Long.BYTES
                + (distances == null ? 0 : distances.bytes())
                + (shortlist == null ? 0 : shortlist.bytes());
    }

    /** Drops the scores, as when the rider's path does not continue the one that they were for. */
    public void forget() {
        recyclings = UNKNOWN;
        size = 0;
        leaderCount = 0;
    }

    /** Keeps nothing but its guesses, so the next search is slower. */
    public void empty() {
        forget();
        slots = IntArrays.EMPTY_ARRAY;
        sums = LongArrays.EMPTY_ARRAY;
        leaders = LongArrays.EMPTY_ARRAY;
        distances = null;
        shortlist = null;
    }

    /** Starts loading what a check of its shortlist reads; see {@link Prefetch}. Safe while another thread searches. */
    public long touch() {
        Shortlist list = shortlist;
        return list == null ? 0 : list.touch();
    }
}
