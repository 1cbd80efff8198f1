package io.tailwatch.paths.handoff;

import io.tailwatch.model.wire.ByteReader;
import io.tailwatch.model.wire.ByteWriter;
import io.tailwatch.paths.store.Column;
import io.tailwatch.roads.Point;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * A whole path in about a byte and a half a slot.
 *
 * <pre>
 * the silent ticks | the bits of the widest offset | how many first slots equal the next | a byte for each other slot | the escapes
 * </pre>
 *
 * <p>A slot's byte is its change of speed, if that is small. Otherwise it is the length of an escape, from 1 to 8, which holds the
 * change of edge and the offset.
 */
public final class WindowCodec {
    /** Escapes are read eight bytes at a time, so the array must go on this far past a path. */
    public static final int SLACK = Long.BYTES;

    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    /** The byte for no change of speed. Those below {@link Long#BYTES} are escapes. */
    private static final int STEADY = 132;

    private WindowCodec() {}

    /** The paths of trips that start in the tick, whose windows repeat one point. */
    static byte[] writeNewTrips(Column now, int[] slots, int size) {
        ByteWriter out = new ByteWriter(slots.length * 2 * Long.BYTES);
        long[] point = new long[1];
        for (int slot : slots) {
            point[0] = now.point(slot);
            write(point, 0, 1, size - 1, 0, out);
        }
        return Arrays.copyOf(out.array(), out.size());
    }

    /** Writes the {@code size} points from {@code start} on. */
    public static void write(long[] points, int start, int size, int silentTicks, ByteWriter out) {
        int repeats = 0;
        while (repeats + 1 < size && points[start + repeats + 1] == points[start]) {
            repeats++;
        }
        write(points, start + repeats, size - repeats, repeats, silentTicks, out);
    }

    private static void write(long[] points, int start, int size, int repeats, int silentTicks, ByteWriter out) {
        long offsets = 0;
        for (int i = start; i < start + size; i++) {
            offsets |= points[i];
        }
        int offsetBits = Integer.SIZE - Integer.numberOfLeadingZeros(Point.offset(offsets));
        int first =
                out.unsigned(silentTicks).unsigned(offsetBits).unsigned(repeats).extend(size * (1 + Long.BYTES));
        byte[] bytes = out.array();
        int end = first + size;
        long previous = 0;
        long speed = 0;
        for (int i = 0; i < size; i++) {
            long point = points[start + i];
            long step = point - previous;
            long token = step - speed + STEADY;
            if (token >= Long.BYTES && token <= 0xFF) {
                bytes[first + i] = (byte) token;
                speed = step;
            } else {
                long turn = (long) Point.edge(point) - Point.edge(previous);
                long escape = ((turn << 1) ^ (turn >> 63)) << offsetBits | Point.offset(point);
                int extraBytes = (63 - Long.numberOfLeadingZeros(escape | 1)) >> 3;
                bytes[first + i] = (byte) extraBytes;
                LONG.set(bytes, end, escape);
                end += extraBytes + 1;
                speed = turn == 0 ? step : speed;
            }
            previous = point;
        }
        out.truncate(end);
    }

    /** Fills the points, and returns the silent ticks. */
    public static int read(ByteReader in, long[] points) {
        int silentTicks = in.unsignedInt();
        int offsetBits = in.unsignedInt();
        int repeats = in.unsignedInt();
        int first = in.skip(points.length - repeats) - repeats;
        byte[] bytes = in.array();
        int end = first + points.length;
        long point = 0;
        long speed = 0;
        for (int i = repeats; i < points.length; i++) {
            int token = bytes[first + i] & 0xFF;
            if (token >= Long.BYTES) {
                speed += token - STEADY;
                point += speed;
            } else {
                long escape = (long) LONG.get(bytes, end) & (-1L >>> (56 - Byte.SIZE * token));
                end += token + 1;
                long turn = escape >>> offsetBits;
                long edge = Point.edge(point) + ((turn >>> 1) ^ -(turn & 1));
                long next = edge << Integer.SIZE | (escape & ~(-1L << offsetBits));
                speed = turn == 0 ? next - point : speed;
                point = next;
            }
            points[i] = point;
        }
        Arrays.fill(points, 0, repeats, points[repeats]);
        in.skip(end - first - points.length);
        return silentTicks;
    }
}
