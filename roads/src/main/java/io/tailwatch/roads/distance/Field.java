package io.tailwatch.roads.distance;

import it.unimi.dsi.fastutil.ints.IntArrays;

/** Exact distances from one path to many others, tick by tick, however far apart they are. One thread at a time. */
public interface Field {
    /** The most points that one {@link #find} takes. */
    int BATCH = 1024;

    /**
     * Starts on a path, which may have fewer ticks than the field was made for. The array must not change while it is in use.
     *
     * @param memory any will do, but one that served a path over the same junctions spares most of the work
     */
    void centreOn(long[] path, FieldMemory memory);

    /** For paths that lie one after another in the array, the sum of each one's distances tick by tick. */
    default void fromEachTick(long[] others, int count, long[] sums) {
        fromEachTick(others, count, sums, IntArrays.EMPTY_ARRAY);
    }

    /** The same, and each point's own distance in its place, unless the array is empty. One that is too far for an int is the greatest int. */
    void fromEachTick(long[] others, int count, long[] sums, int[] distances);

    /** Looks up points for the methods below, which name them by their index. They hold until the next call of a method above. */
    void find(long[] points, int count);

    /** The distances from one tick of the path to {@code count} found points, starting at {@code first}. */
    void fromTick(int tick, int first, int count, long[] distances);

    /** For each of the first so many found points, the sum of its distances from all ticks of the path. */
    void fromAllTicks(int count, long[] sums);

    /** How many labels it has read so far, which is most of its work. */
    long labelsRead();
}
