package io.tailwatch.benchmarks.regions;

import io.tailwatch.paths.map.RegionMap;

/** Who holds which paths, in the designs where that is not just their owner. */
interface Holding {
    /** Deals out the queries. */
    RegionMap map();

    /** The map by which a server holds paths and sends probes. */
    RegionMap seenBy(int server);
}
