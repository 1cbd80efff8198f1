package io.tailwatch.region.tick;

import io.tailwatch.model.wire.ByteReader;
import io.tailwatch.model.wire.ByteWriter;
import io.tailwatch.paths.map.RegionView;
import java.util.Comparator;

/**
 * One state of a region's paths. A probe is answered only in the asker's own, so no merge can mix two states. A region
 * goes back to a tick only under a newer map, so its versions only rise.
 */
record RegionVersion(long map, long tick) implements Comparable<RegionVersion> {
    static final RegionVersion FIRST = new RegionVersion(0, Long.MIN_VALUE);

    private static final Comparator<RegionVersion> ORDER =
            Comparator.comparingLong(RegionVersion::map).thenComparingLong(RegionVersion::tick);

    static RegionVersion of(RegionView view) {
        return new RegionVersion(view.map().number(), view.tick());
    }

    /** The earliest that can follow this one. */
    RegionVersion next() {
        return new RegionVersion(map, tick + 1);
    }

    @Override
    public int compareTo(RegionVersion other) {
        return ORDER.compare(this, other);
    }

    ByteWriter write(ByteWriter out) {
        return out.unsigned(map).signed(tick);
    }

    static RegionVersion read(ByteReader in) {
        return new RegionVersion(in.unsigned(), in.signed());
    }
}
