package io.tailwatch.region.tick;

import io.tailwatch.paths.RegionMap;
import io.tailwatch.paths.RegionView;

/**
 * One tick for a region to do.
 *
 * @param rehearsal whether the map is one that is still to come, so that nobody wants the results
 */
record Task(RegionView view, boolean rehearsal) {
    long tick() {
        return view.tick();
    }

    RegionMap map() {
        return view.map();
    }

    RegionVersion version() {
        return new RegionVersion(map().number(), tick());
    }
}
