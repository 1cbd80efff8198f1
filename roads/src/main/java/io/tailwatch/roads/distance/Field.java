package io.tailwatch.roads.distance;

/** Exact distances from one path to many others, tick by tick, however far apart they are. One thread at a time. */
public interface Field {
    /**
     * Starts on a path. The array must not change while it is in use.
     *
     * @param memory any will do, but one that served a path over the same junctions spares most of the work
     */
    void centreOn(long[] path, FieldMemory memory);

    /** For paths that lie one after another in the array, the sum of each one's distances tick by tick. */
    void fromEachTick(long[] others, int count, long[] sums);

    /** Each point's distance from one tick of the path. */
    void fromTick(int tick, long[] points, int count, long[] distances);

    /** The sum of each point's distances from all ticks of the path. */
    void fromAllTicks(long[] points, int count, long[] sums);

    /** How many labels it has read for this path, which is most of its work. */
    int labelsRead();
}
