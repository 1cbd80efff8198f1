package io.tailwatch.server.memory;

import io.tailwatch.control.QueryLimit;
import io.tailwatch.control.QueryLoad;
import io.tailwatch.engine.search.PredictingEngine;
import io.tailwatch.region.QueryRoom;
import org.jspecify.annotations.Nullable;

/**
 * What a server gives its region for queries: the engine's share of the heap, what the queries were charged, and more or less as the
 * heap allows. So only a full cluster counts on their being spread evenly, and even there a region has room for one crowded rider besides.
 *
 * @param beyondCharge what it takes from the room for paths. It is negative if riders that passed a full log need some of the charge.
 */
record QueryGrant(QueryRoom room, double beyondCharge) {
    /** @param spare the heap that neither vehicles nor queries are charged for, or that they lack */
    static QueryGrant of(Footprint footprint, QueryLoad queries, double spare, long heapBytes) {
        double charged = (double) footprint.queryRoomBytes(queries);
        double kept = (double) footprint.keptBytes(queries);
        double offered = Math.max(0, spare / 2);
        // A query stops standing two ticks before its last search.
        long ended = queries.held() - queries.standing();
        QueryLoad searched = queries.plus(new QueryLoad(0, ended, MemoryAccount.USUAL_K * ended));
        double taken =
                Math.min(offered, (double) footprint.queryRoomBytes(searched) / footprint.queryShare() - charged);
        // With a long window a rider's path is larger than what searches keep, and the difference was charged besides.
        double besides = Math.max(0, (double) (queries.standing() * footprint.bytesPerVehicle()) - kept);
        double lacking = Math.clamp(-spare, 0, besides + charged);
        double yielded = Math.max(0, lacking - besides);
        double sure = PredictingEngine.HEAP_SHARE * (double) heapBytes + charged;
        double unpaid = Math.max(0, yielded - kept);
        double evenShare = footprint.queryShare()
                * (double) QueryRoom.ownCost(footprint.window()).of(queries);
        double forOwn = Math.max(
                QueryRoom.OWN_SHARE * (sure + offered - unpaid), evenShare + bytesForARider(heapBytes) - unpaid);
        return new QueryGrant(new QueryRoom((long) (sure + taken - yielded), (long) forOwn), taken - lacking);
    }

    /** One rider's queries cannot be spread, so what they were not charged must fit what every grant has besides. */
    static QueryLimit.@Nullable OfRider limitOfRider(Footprint footprint, long heapBytes) {
        return footprint.queryShare() < 1
                ? new QueryLimit.OfRider(
                        (long) (bytesForARider(heapBytes) / (1 - footprint.queryShare())),
                        QueryRoom.ownCost(footprint.window()))
                : null;
    }

    private static double bytesForARider(long heapBytes) {
        return QueryRoom.OWN_SHARE * PredictingEngine.HEAP_SHARE * (double) heapBytes;
    }
}
