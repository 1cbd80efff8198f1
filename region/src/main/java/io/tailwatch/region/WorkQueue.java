package io.tailwatch.region;

import io.tailwatch.paths.Workers;
import java.util.ArrayDeque;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Queue;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What a region has yet to do for one tick, in short steps that depend on no other. Any number of threads may work on it,
 * so a step that turns out long holds up one thread and nothing else.
 *
 * <p>Steps go by rank, whichever region owns their queries: 0 for warm ordinary riders, 1 for cold ones, and
 * then the {@link #costlyRank costly} ones. So a region that runs out of time has left as few queries unfinished as it could.
 * One that expects to finish puts those {@link #alone} last.
 */
public final class WorkQueue {
    static final int FIRST_COSTLY_RANK = 2;

    /** The tiers of other teams' shares begin here, after all of this team's. See {@link OwnShare}. */
    static final int SPARE_TIER = 64;

    /** Merging replies finishes queries that are paid for already. */
    private static final int MERGING = -1;

    private static final int ORDINARY_SEARCH = 1;
    private static final int COLD_SEARCH = 3;

    private static final int[] RUN_BY_RANK = {64, 16, 1};
    private static final long COSTLY_STEP_NANOS = 1 << 19;
    private static final int LONGEST_COSTLY_RUN = 8;

    /** More than any {@link #costlyRank}. */
    private static final int FIRST_RANK_ALONE = 128;

    /** More than any rank within a tier. */
    private static final int RANKS_PER_TIER = 2 * FIRST_RANK_ALONE;

    private record Step(int turn, Runnable job) {}

    /** By turn. None is empty. */
    private final NavigableMap<Integer, Queue<Step>> steps = new TreeMap<>();

    private int size;
    private boolean longestFirst;
    private boolean hadCostly;
    private volatile boolean firstTierOnly;
    private volatile boolean ownShareOnly;
    private volatile boolean shed;
    private volatile boolean over;

    /**
     * Rises with the product of what a query took in all regions and what it took in this one. When one region is short of
     * time, its own cheapest steps save the most queries. When all are, they had better leave the same ones.
     */
    static int costlyRank(long wholeNanos, long nanosHere) {
        return FIRST_COSTLY_RANK
                + 2 * Long.SIZE
                - Long.numberOfLeadingZeros(wholeNanos)
                - Long.numberOfLeadingZeros(nanosHere);
    }

    /** For a costly search that needs no other region. Behind all that do, it fills the time in which their probes and second rounds travel. */
    static int alone(int costlyRank) {
        return FIRST_RANK_ALONE + costlyRank;
    }

    /** The same rank, behind all of the lower tiers of {@link FairShares}. */
    static int inTier(int tier, int rank) {
        return tier * RANKS_PER_TIER + rank;
    }

    static boolean isSpare(int rank) {
        return rank >= inTier(SPARE_TIER, 0);
    }

    static boolean isWarmAndOrdinary(int rank) {
        return rank % RANKS_PER_TIER == 0;
    }

    /** How many searches of that rank make a step: enough to share caches, and a few milliseconds' work. */
    static int runLength(int rank) {
        int byCost = rank % FIRST_RANK_ALONE;
        if (byCost < RUN_BY_RANK.length) {
            return RUN_BY_RANK[byCost];
        }
        int bitsOfNanos = (byCost - FIRST_COSTLY_RANK) / 2;
        return Math.clamp(COSTLY_STEP_NANOS >> bitsOfNanos, 1, LONGEST_COSTLY_RUN);
    }

    void addMerge(Runnable job) {
        add(MERGING, job);
    }

    /** Before searches of the same rank, as a probe's query is half paid for. */
    void addAnswer(int rank, Runnable job) {
        add(2 * rank, job);
    }

    void addSearch(int rank, Runnable job) {
        add(2 * rank + 1, job);
    }

    private synchronized void add(int turn, Runnable job) {
        steps.computeIfAbsent(turn, _ -> new ArrayDeque<>()).add(new Step(turn, job));
        size++;
        hadCostly |= turn >= 2 * (FIRST_COSTLY_RANK + 1) && turn < 2 * RANKS_PER_TIER;
    }

    /** Whether the first tier has had a costly rider. The first in a long while may take long, as it wakes the forest. */
    public synchronized boolean hadCostly() {
        return hadCostly;
    }

    /**
     * For while there is time for everything. In the first tier, answers then go first. Cold searches are next, as they may need several
     * rounds, and then the others from the costliest down, with those that probe ahead of those alone.
     * So the ordinary ones fill the time in which the others' probes travel.
     */
    public synchronized void takeLongestFirst(boolean wanted) {
        longestFirst = wanted;
    }

    /** From now on the steps of the higher tiers do nothing, so the tick ends once the first tier is done. */
    public void endHigherTiers() {
        firstTierOnly = true;
    }

    /** The same for all of other teams' shares. */
    public void endSpareTiers() {
        ownShareOnly = true;
    }

    /** A step asks this before it does its work, and leaves it undone if so. */
    boolean sheds(int rank) {
        boolean sheds = (firstTierOnly && rank / RANKS_PER_TIER % SPARE_TIER > 0) || (ownShareOnly && isSpare(rank));
        if (sheds && !isSpare(rank)) {
            shed = true;
        }
        return sheds;
    }

    /** Nobody waits for its steps any more, so the long ones that are under way end with no result. */
    public void breakOff() {
        over = true;
    }

    boolean isBrokenOff() {
        return over;
    }

    /** Of its team's own share. */
    public boolean hasShed() {
        return shed;
    }

    public synchronized int size() {
        return size;
    }

    /** Whether the next step is for queries that cost more than warm ordinary ones. */
    synchronized boolean nextIsCostly() {
        return !steps.isEmpty() && steps.firstKey() > 1;
    }

    /**
     * Takes steps until told to stop, or until ordinary ones that go first begin or end. After a search it also ends once there
     * has been enough, since that search's probes are waiting to be sent.
     */
    public void work(BooleanSupplier stop, BooleanSupplier enough) {
        boolean searched = false;
        Step step = take(_ -> true);
        while (step != null) {
            step.job.run();
            int turn = step.turn;
            searched |= turn % 2 == 1;
            boolean ends = stop.getAsBoolean() || (searched && enough.getAsBoolean());
            step = ends
                    ? null
                    : take(next -> longestFirst
                            || turn == MERGING
                            || next.turn == turn
                            || (turn >= 2 * FIRST_COSTLY_RANK && next.turn != ORDINARY_SEARCH));
        }
    }

    /** Takes every step. */
    public void finish(Workers workers) {
        while (size() > 0) {
            workers.run(size(), _ -> work(() -> false, () -> false));
        }
    }

    private synchronized @Nullable Step take(Predicate<Step> wanted) {
        if (steps.isEmpty()) {
            return null;
        }
        int turn = longestFirst ? turnOfLongest() : steps.firstKey();
        Queue<Step> due = Objects.requireNonNull(steps.get(turn));
        if (!wanted.test(due.element())) {
            return null;
        }
        if (due.size() == 1) {
            steps.remove(turn);
        }
        size--;
        return due.remove();
    }

    private int turnOfLongest() {
        int chosen = steps.firstKey();
        for (int turn : steps.headMap(2 * RANKS_PER_TIER).keySet()) {
            if (turn % 2 != 1) {
                return turn;
            }
            boolean probesFirst = chosen > COLD_SEARCH && chosen < 2 * FIRST_RANK_ALONE && turn > 2 * FIRST_RANK_ALONE;
            chosen = chosen == COLD_SEARCH || probesFirst ? chosen : turn;
        }
        return chosen;
    }
}
