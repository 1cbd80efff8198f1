package io.tailwatch.control.steering;

import io.tailwatch.engine.partition.CostProfile;
import io.tailwatch.model.wire.ByteReader;
import io.tailwatch.model.wire.ByteWriter;
import io.tailwatch.model.wire.Json;

/**
 * A region's predicted and measured cost, for the control leader. Most who get one never need its profile, so that stays
 * encoded until it is asked for.
 *
 * @param empty whether the region has no paths
 */
public record RegionReport(long tick, boolean empty, byte[] encodedProfile) {
    public static RegionReport of(CostProfile profile) {
        return new RegionReport(profile.tick(), profile.predictedNanos() == 0, Json.write(profile));
    }

    public CostProfile profile() {
        return Json.read(encodedProfile, CostProfile.class);
    }

    public byte[] encode() {
        return new ByteWriter(encodedProfile.length + 16)
                .signed(tick)
                .unsigned(empty ? 1 : 0)
                .block(encodedProfile)
                .toArray();
    }

    public static RegionReport decode(byte[] bytes) {
        ByteReader in = new ByteReader(bytes);
        return new RegionReport(in.signed(), in.unsigned() == 1, in.block());
    }
}
