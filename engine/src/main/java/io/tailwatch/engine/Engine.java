package io.tailwatch.engine;

import io.tailwatch.paths.VehiclePath;
import io.tailwatch.paths.Workers;
import io.tailwatch.paths.handoff.PathSink;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * One region's paths and the watches on them. Its owner alternates between changing it (a load, or {@link #plan}),
 * with nothing else running, and reading it: then any number of threads may search, open and close watches.
 */
public interface Engine extends PathSink {
    int ABSENT = -1;

    /**
     * Starts a load of the same tick again (paths come and go) or of the next; any tick if it has no paths. The workers
     * do what a skipped {@link #plan} has left.
     */
    void beginLoad(long tick, Workers workers);

    void endLoad(Workers workers);

    /**
     * Prepares for the next tick, off the critical path. Answers are exact
     * without it, so it gives up early when told to hurry. Another call goes on where it left off, and takes in the searches and loads since.
     */
    void plan(Workers workers, BooleanSupplier hurry);

    /** The same, also for the watches that are to be {@link Watch#planLast planned last}. */
    default void planAll(Workers workers, BooleanSupplier hurry) {
        plan(workers, hurry);
    }

    /** Sets how much heap all watches together may keep between ticks. Answers are exact with none. From any thread. */
    void keepAtMost(long bytes);

    /** A new watch, whose results leave out the given vehicles: the rider, and at most a query's excluded ids. */
    Watch watch(int k, long[] leftOut);

    /**
     * The same for a trail query. It is searched only by {@link Watch#search(long[], long)}, with the rider's places in the
     * last 2W ticks.
     */
    default Watch watchTrail(int k, long[] leftOut) {
        throw new UnsupportedOperationException("this engine has no trail measure");
    }

    /** Says that the caller is about to search these watches, on this thread, so that their work can overlap. */
    default void expect(List<Watch> watches) {}

    /** The slot of a vehicle's path, or {@link #ABSENT}. */
    int slotOf(long vehicle);

    VehiclePath path(int slot);

    int silentTicks(int slot);

    int pathCount();

    /** For how many paths it would hold memory after so many more had come. Removed paths may keep theirs for a while. */
    default long slotsWith(long arrivals) {
        return pathCount() + arrivals;
    }

    /**
     * The CPU nanoseconds that each slot is predicted to cost in each coming tick; 0 for a free slot. A tracked candidate's cost
     * falls on the candidate's slot, and a query's own upkeep on its rider's.
     */
    float[] predictedCosts();

    /** Position-to-position distances read from the index so far. */
    long lookups();
}
