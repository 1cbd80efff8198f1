package io.tailwatch.region.tick;

import io.tailwatch.model.wire.ByteReader;
import io.tailwatch.model.wire.ByteWriter;
import java.util.Comparator;

/**
 * One state of a region's paths. A probe is answered only in the asker's own stage, so no merge can mix two states.
 *
 * @param over whether the region has left it
 */
record RegionVersion(long tick, long map, boolean over) implements Comparable<RegionVersion> {
    static final RegionVersion FIRST = new RegionVersion(Long.MIN_VALUE, 0, false);
    static final RegionVersion LAST = new RegionVersion(Long.MAX_VALUE, 0, false);

    private static final Comparator<RegionVersion> ORDER = Comparator.comparingLong(RegionVersion::tick)
            .thenComparingLong(RegionVersion::map)
            .thenComparing(state -> state.over);

    /** The earliest that can follow this one. */
    RegionVersion next() {
        return new RegionVersion(tick, map, true);
    }

    @Override
    public int compareTo(RegionVersion other) {
        return ORDER.compare(this, other);
    }

    ByteWriter write(ByteWriter out) {
        return out.signed(tick).unsigned(map);
    }

    static RegionVersion read(ByteReader in) {
        return new RegionVersion(in.signed(), in.unsigned(), false);
    }
}
