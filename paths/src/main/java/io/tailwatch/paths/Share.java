package io.tailwatch.paths;

import io.tailwatch.model.wire.ByteReader;
import io.tailwatch.model.wire.ByteWriter;
import java.util.Arrays;
import java.util.List;

/**
 * One region's part of a {@link RegionView}. It names the region's own ranges and nothing else of the map, so it is small
 * enough to send with every request and needs nothing remembered at the other end.
 *
 * @param bounds each range's start and then its end, in order
 */
record Share(long tick, long epoch, List<Cut> bounds) {
    static Share of(RegionView holding, int server) {
        return new Share(holding.tick(), holding.epoch(), holding.map().boundsOf(server));
    }

    void write(ByteWriter out) {
        out.signed(tick).signed(epoch - tick).unsigned(bounds.size());
        bounds.forEach(cut -> out.unsigned(cut.key()).unsigned(cut.vehicle()));
    }

    static Share read(ByteReader in) {
        long tick = in.signed();
        long epoch = tick + in.signed();
        Cut[] bounds = new Cut[in.unsignedInt()];
        Arrays.setAll(bounds, _ -> new Cut(in.unsigned(), in.unsigned()));
        return new Share(tick, epoch, List.of(bounds));
    }

    boolean owns(long key, long vehicle) {
        int passed = 0;
        while (passed < bounds.size() && bounds.get(passed).compareTo(key, vehicle) <= 0) {
            passed++;
        }
        return passed % 2 == 1;
    }

    /** Whether a trip that is live in both is in both shares or in neither. */
    boolean sameOwnership(Share other) {
        return epoch == other.epoch && bounds.equals(other.bounds);
    }
}
