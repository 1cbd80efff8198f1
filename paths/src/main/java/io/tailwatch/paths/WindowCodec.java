package io.tailwatch.paths;

import io.tailwatch.model.wire.ByteReader;
import io.tailwatch.model.wire.ByteWriter;
import io.tailwatch.roads.Point;
import java.util.Arrays;

/**
 * A whole path in a little over a byte a slot. After its silent ticks, each slot is a signed number. An even one is
 * twice the change of speed along the same edge; an odd one holds the change of edge, and the offset follows.
 */
public final class WindowCodec {

    private WindowCodec() {}

    /** The paths of trips that start in the tick, whose windows repeat one point. */
    static byte[] writeNewTrips(Column now, int[] slots, int size) {
        ByteWriter out = new ByteWriter(slots.length * (size + Long.BYTES));
        long[] path = new long[size];
        for (int slot : slots) {
            Arrays.fill(path, now.point(slot));
            write(path, 0, size, 0, out);
        }
        return out.toArray();
    }

    /** Writes the {@code size} points from {@code start} on. */
    public static void write(long[] points, int start, int size, int silentTicks, ByteWriter out) {
        out.unsigned(silentTicks);
        long previous = 0;
        long speed = 0;
        for (int i = start; i < start + size; i++) {
            long point = points[i];
            long turn = (long) Point.edge(point) - Point.edge(previous);
            if (turn == 0) {
                out.signed(2 * (point - previous - speed));
                speed = point - previous;
            } else {
                out.signed(2 * turn + 1).unsigned(Point.offset(point));
            }
            previous = point;
        }
    }

    /** Fills the points, and returns the silent ticks. */
    public static int read(ByteReader in, long[] points) {
        int silentTicks = in.unsignedInt();
        long point = 0;
        long speed = 0;
        for (int i = 0; i < points.length; i++) {
            long token = in.signed();
            if ((token & 1) == 0) {
                speed += token >> 1;
                point += speed;
            } else {
                point = Point.of((int) (Point.edge(point) + (token >> 1)), (int) in.unsigned());
            }
            points[i] = point;
        }
        return silentTicks;
    }
}
