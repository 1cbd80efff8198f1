package io.tailwatch.paths.handoff;

import io.tailwatch.model.wire.ByteReader;
import io.tailwatch.model.wire.ByteWriter;
import io.tailwatch.paths.map.Cut;
import io.tailwatch.paths.map.RegionView;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The paths that a region holds of one shard. It names the region's own ranges and nothing else of the map, so it is small
 * enough to send with every request and needs nothing remembered at the other end.
 *
 * @param coming ranges that the region is about to own, whose paths it holds as well
 */
record Share(long tick, Ranges own, @Nullable Ranges coming) {
    /** @param bounds each range's start and then its end, in order, for the keys of that epoch */
    record Ranges(long epoch, List<Cut> bounds) {
        static Ranges of(RegionView view, int server) {
            return new Ranges(view.epoch(), view.map().boundsOf(server));
        }

        boolean owns(long key, long vehicle) {
            int passed = 0;
            while (passed < bounds.size() && bounds.get(passed).compareTo(key, vehicle) <= 0) {
                passed++;
            }
            return passed % 2 == 1;
        }

        private void write(ByteWriter out, long tick) {
            out.signed(epoch - tick).unsigned(bounds.size());
            bounds.forEach(cut -> out.unsigned(cut.key()).unsigned(cut.vehicle()));
        }

        private static Ranges read(ByteReader in, long tick) {
            long epoch = tick + in.signed();
            Cut[] bounds = new Cut[in.unsignedInt()];
            Arrays.setAll(bounds, _ -> new Cut(in.unsigned(), in.unsigned()));
            return new Ranges(epoch, List.of(bounds));
        }
    }

    List<Ranges> all() {
        return coming == null ? List.of(own) : List.of(own, coming);
    }

    void write(ByteWriter out) {
        out.signed(tick).unsigned(all().size());
        all().forEach(ranges -> ranges.write(out, tick));
    }

    static Share read(ByteReader in) {
        long tick = in.signed();
        boolean hasComing = in.unsignedInt() == 2;
        return new Share(tick, Ranges.read(in, tick), hasComing ? Ranges.read(in, tick) : null);
    }

    /** For a trip that started after all key ticks, and so has one key in both epochs. */
    boolean holdsNewTrip(long key, long vehicle) {
        return own.owns(key, vehicle) || (coming != null && coming.owns(key, vehicle));
    }

    /** Whether a trip that is live in both is in both shares or in neither. */
    boolean sameRanges(Share other) {
        return all().equals(other.all());
    }
}
