package io.tailwatch.engine.search;

import io.tailwatch.engine.Engine;
import io.tailwatch.paths.Window;
import io.tailwatch.roads.distance.RoadIndex;

/** The design with no prediction at all, in which every rider is searched for in the forest. */
public final class ForestOnly {
    private ForestOnly() {}

    public static Engine engine(RoadIndex roads, Window window) {
        return new PredictingEngine(roads, window, -1, Long.MAX_VALUE);
    }
}
