package io.tailwatch.region.tick;

import io.tailwatch.paths.RegionMap;
import io.tailwatch.paths.RegionView;

/**
 * One tick for a run to do.
 *
 * @param rehearsal whether the map is one that is still to come, so that nobody wants the results
 */
record Task(RegionView holding, boolean rehearsal) {
    long tick() {
        return holding.tick();
    }

    RegionMap map() {
        return holding.map();
    }
}
