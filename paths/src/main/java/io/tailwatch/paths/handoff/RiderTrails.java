package io.tailwatch.paths.handoff;

import io.tailwatch.model.Measure;
import io.tailwatch.model.wire.ByteReader;
import io.tailwatch.model.wire.ByteWriter;
import io.tailwatch.paths.Window;
import io.tailwatch.paths.store.PositionTable;
import io.tailwatch.roads.Point;
import java.util.Arrays;

/**
 * How a region reads riders' <em>trails</em> from their shard. A trail is a path of 2W slots, filled from the current trip by
 * the same rule. Like a path it depends only on the sealed positions.
 */
public final class RiderTrails {
    /** The trail of a vehicle that is not live. */
    private static final long[] NONE = {};

    private RiderTrails() {}

    public static byte[] request(long[] riders) {
        ByteWriter out = new ByteWriter(4 * riders.length).unsigned(riders.length);
        Arrays.stream(riders).forEach(out::unsigned);
        return out.toArray();
    }

    /** @throws PositionTable.ExpiredException unless the sealed tick has its 3W - 1 ticks */
    static byte[] answer(PositionTable table, Window window, long tick, byte[] request) {
        ByteReader in = new ByteReader(request);
        long[] riders = new long[in.unsignedInt()];
        Arrays.setAll(riders, _ -> in.unsigned());
        // A reply never starts with a zero.
        ByteWriter out = new ByteWriter(4 * window.size() * riders.length).unsigned(1 + riders.length);
        for (long[] saved : table.pointsOf(riders, Measure.TRAIL.oldestNeededBy(tick, window.size()), tick)) {
            long[] trail = trailOf(saved, window.size());
            out.unsigned(trail.length);
            if (trail.length > 0) {
                WindowCodec.write(trail, 0, trail.length, 0, out);
            }
        }
        return Arrays.copyOf(out.array(), out.size() + WindowCodec.SLACK);
    }

    /** In the order of the request. That of a vehicle which is not live is empty. */
    public static long[][] read(byte[] reply) {
        ByteReader in = new ByteReader(reply);
        long[][] trails = new long[in.unsignedInt() - 1][];
        for (int i = 0; i < trails.length; i++) {
            trails[i] = new long[in.unsignedInt()];
            if (trails[i].length > 0) {
                WindowCodec.read(in, trails[i]);
            }
        }
        return trails;
    }

    private static long[] trailOf(long[] saved, int window) {
        // A live vehicle's latest position is at most W ticks before the next tick, so the same rule finds it.
        int first = saved.length;
        for (int at = saved.length - 1; at >= 0 && first - at <= window; at--) {
            first = saved[at] == Point.NONE ? first : at;
        }
        if (first == saved.length) {
            return NONE;
        }
        Arrays.fill(saved, 0, first, saved[first]);
        for (int at = first + 1; at < saved.length; at++) {
            saved[at] = saved[at] == Point.NONE ? saved[at - 1] : saved[at];
        }
        return Arrays.copyOfRange(saved, saved.length - 2 * window, saved.length);
    }
}
