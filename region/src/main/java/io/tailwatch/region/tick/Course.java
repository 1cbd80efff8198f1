package io.tailwatch.region.tick;

import io.tailwatch.paths.RegionMap;
import io.tailwatch.region.Region;
import org.jspecify.annotations.Nullable;

/** Which ticks a {@link Run} does, under which maps, and by when. Times are the cluster's, in milliseconds. */
interface Course {
    long NEVER = Long.MAX_VALUE;

    /** What to do after the task whose tick the region holds, if it holds any. With nothing, the region is dropped. */
    @Nullable
    Task after(@Nullable Task held);

    /** Whether a task that is under way is still wanted. */
    boolean wants(Task task);

    /** The map to prepare for after this task. */
    RegionMap nextMap(Task task);

    /** When to give up the task's search, if its tick was in hand and sealed at that time. */
    default long stopMillis(Task task, long sealedMillis) {
        return NEVER;
    }

    /** When to begin no more queries, and only finish those that have been begun. */
    default long lastSliceMillis(Task task) {
        return NEVER;
    }

    /** When paths may start to change owner, if the task has just been finished. */
    default long handoverMillis(Task task) {
        return 0;
    }

    /** When the tick after the task's must have the region. */
    default long yieldMillis(Task task) {
        return NEVER;
    }

    /** The tick is in the region, which has that many paths. */
    default void loaded(Task task, int paths) {}

    /** The search has ended, either with work of its own left over or not. */
    default void searched(Task task, boolean overloaded) {}

    /** The results are stored, and other regions no longer need the tick. */
    default void finished(Task task) {}

    /** On a worker that has the region to itself, as the last step of a task. */
    default void measure(Task task, Region region) {}

    /** The region has been dropped because of this. */
    void failed(Throwable cause);
}
