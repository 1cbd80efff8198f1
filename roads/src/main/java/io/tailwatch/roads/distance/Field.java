package io.tailwatch.roads.distance;

/** Exact distances from one path to many others, tick by tick, however far apart they are. One thread at a time. */
public interface Field {
    /** Starts on a new path. The array must not change while it is in use. */
    void centreOn(long[] path);

    /** The sum of the distances from {@code path[i]} to {@code other[i]}, for i from {@code from} up to {@code to}. */
    long sum(long[] other, int from, int to);

    /** How many labels it has read for this path, which is most of its work. */
    int labelsRead();
}
