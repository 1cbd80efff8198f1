package io.tailwatch.server.memory;

import io.tailwatch.control.QueryLoad;
import io.tailwatch.engine.search.PredictingEngine;
import io.tailwatch.region.QueryRoom;

/**
 * What a server gives its region for queries: the engine's share of the heap, what the queries were charged, and more or less as the
 * heap allows. So only a full cluster counts on their being spread evenly.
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
        var searched = new QueryLoad(queries.held(), queries.held(), queries.sumOfK() + MemoryAccount.USUAL_K * ended);
        double taken =
                Math.min(offered, (double) footprint.queryRoomBytes(searched) / footprint.queryShare() - charged);
        // With a long window a rider's path is larger than what searches keep, and the difference was charged besides.
        double besides = Math.max(0, (double) (queries.standing() * footprint.bytesPerVehicle()) - kept);
        double lacking = Math.clamp(-spare, 0, besides + charged);
        double yielded = Math.max(0, lacking - besides);
        double sure = PredictingEngine.HEAP_SHARE * (double) heapBytes + charged;
        double forOwn = QueryRoom.OWN_SHARE * (sure + offered - Math.max(0, yielded - kept));
        return new QueryGrant(new QueryRoom((long) (sure + taken - yielded), (long) forOwn), taken - lacking);
    }
}
