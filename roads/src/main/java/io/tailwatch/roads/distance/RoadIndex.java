package io.tailwatch.roads.distance;

import io.tailwatch.roads.RoadGraph;

/** A graph with everything derived from it. Thread-safe. */
public interface RoadIndex {
    RoadGraph graph();

    Plane plane();

    Landmarks landmarks();

    Distances newDistances();

    /** For paths of this many ticks. */
    Field newField(int ticks);
}
