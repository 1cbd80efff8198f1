package io.tailwatch.region;

import io.tailwatch.paths.map.Cover;
import io.tailwatch.paths.map.RegionMap;

/**
 * Which regions own which paths and queries in an epoch. A query must have its rider's centre for that epoch.
 *
 * @param serial positive, and different for each that a region makes
 */
record Owners(int serial, Cover cover, RegionMap queryOwners, long epoch) {
    /** The server that answers the query. */
    int of(LocalQuery local) {
        return queryOwners.owner(local.centres.key(epoch), local.query.rider());
    }

    /** The same as {@link #reached(LocalQuery, long)} for a trail that ends with that tick. */
    int[] reached(long[] trail, long tick, long limitDm) {
        return cover.reached(trail, tick, epoch, limitDm);
    }

    /** Every server that may own a match within the limit, in ascending order. */
    int[] reached(LocalQuery local, long limitDm) {
        return cover.reached(local.centres.centre(epoch), limitDm);
    }
}
