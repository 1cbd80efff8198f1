package io.tailwatch.server.tick;

import io.tailwatch.paths.Holding;
import io.tailwatch.paths.RegionMap;

/**
 * One tick for a run to do.
 *
 * @param rehearsal whether the map is one that is still to come, so that nobody wants the results
 */
record Task(Holding holding, boolean rehearsal) {
    long tick() {
        return holding.tick();
    }

    RegionMap map() {
        return holding.map();
    }
}
