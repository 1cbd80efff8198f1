package io.tailwatch.region;

import io.tailwatch.paths.Workers;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What a region has yet to do for one tick, in short steps that depend on no other. Any number of threads may work on it,
 * so a step that turns out long holds up one thread and nothing else.
 *
 * <p>The cheapest queries go first, whichever region they are at home in. So a cluster that runs out of time has finished as
 * many whole queries as it could.
 */
public final class Agenda {
    /** Merging replies finishes queries that are paid for already. */
    private static final int MERGING = -1;

    private static final int[] RUN_BY_RANK = {64, 16, 4, 1};

    private record Step(int turn, long serial, Runnable job) {}

    private final PriorityQueue<Step> steps =
            new PriorityQueue<>(Comparator.comparingInt(Step::turn).thenComparingLong(Step::serial));
    private long added;

    /** How many searches of that {@link LocalQuery#rankAt rank} make a step: enough to share caches, and a few milliseconds' work. */
    static int runLength(int rank) {
        return RUN_BY_RANK[Math.min(rank, RUN_BY_RANK.length - 1)];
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
        steps.add(new Step(turn, added++, job));
    }

    public synchronized int size() {
        return steps.size();
    }

    /** Whether the next step is for queries that cost more than warm ordinary ones. */
    synchronized boolean nextIsCostly() {
        return !steps.isEmpty() && steps.element().turn > 1;
    }

    /**
     * Takes steps until told to stop or the next is of another kind. Searches also end once there has been enough, since their probes
     * are waiting to be sent.
     */
    public void work(BooleanSupplier stop, BooleanSupplier enough) {
        Step step = take(_ -> true);
        while (step != null) {
            step.job.run();
            int turn = step.turn;
            boolean searched = turn % 2 == 1;
            boolean ends = stop.getAsBoolean() || (searched && enough.getAsBoolean());
            step = ends ? null : take(next -> turn == MERGING || next.turn == turn);
        }
    }

    /** Takes every step. */
    public void finish(Workers workers) {
        while (size() > 0) {
            workers.run(size(), _ -> work(() -> false, () -> false));
        }
    }

    private synchronized @Nullable Step take(Predicate<Step> wanted) {
        return !steps.isEmpty() && wanted.test(steps.element()) ? steps.remove() : null;
    }
}
