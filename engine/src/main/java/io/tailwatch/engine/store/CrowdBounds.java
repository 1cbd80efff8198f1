package io.tailwatch.engine.store;

/** Lower bounds for one search, on the scores of paths that are too alike for its trees to part. */
public interface CrowdBounds {
    CrowdBounds NONE = _ -> 0;

    /** For a path that the trees have not ruled out. It is 0 if none is known. */
    long lowerBound(int slot);

    /** Says that these paths' windows would be read next, which may make it worth working out their lower bounds. */
    default void beforeReading(int[] slots, int count) {}
}
