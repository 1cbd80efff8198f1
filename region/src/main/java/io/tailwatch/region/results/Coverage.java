package io.tailwatch.region.results;

import io.tailwatch.model.wire.ByteReader;
import io.tailwatch.model.wire.ByteWriter;

/**
 * Says that a region has answered, or given up, every query whose rider it owns under this map and epoch.
 *
 * @param regions how many the map has
 */
record Coverage(long map, long epoch, int regions) {
    static final Coverage NONE = new Coverage(0, 0, 0);

    /** No region has any result. */
    static final Coverage SILENCE = new Coverage(0, 0, 1);

    ByteWriter write(ByteWriter out) {
        return out.unsigned(map).signed(epoch).unsigned(regions);
    }

    static Coverage read(ByteReader in) {
        return new Coverage(in.unsigned(), in.signed(), in.unsignedInt());
    }
}
