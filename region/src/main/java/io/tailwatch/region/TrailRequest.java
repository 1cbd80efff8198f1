package io.tailwatch.region;

import io.tailwatch.paths.handoff.RiderTrails;

/**
 * Riders of one shard whose trails some queries wait for. Give the shard's answer to {@link TickSearch#acceptTrails}.
 *
 * @param indexes those queries' places in their search
 */
public record TrailRequest(int shard, long[] riders, int[] indexes) {
    public byte[] request() {
        return RiderTrails.request(riders);
    }
}
