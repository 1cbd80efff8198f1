package io.tailwatch.paths;

import io.tailwatch.model.wire.ByteReader;
import io.tailwatch.model.wire.ByteWriter;
import io.tailwatch.roads.Point;
import java.util.Arrays;
import java.util.stream.Stream;

/**
 * A whole path in a little over a byte a slot. After its silent ticks, each slot is a signed number. An even one is
 * twice the change of speed along the same edge; an odd one holds the change of edge, and the offset follows.
 */
public final class WindowCodec {
    /** The paths of one task: about a millisecond's work. */
    private static final int PART = 2048;

    /** Enough to overlap cache misses, and few enough to stay in cache. */
    private static final int GATHERED_POINTS = 6000;

    private WindowCodec() {}

    /** The paths of these slots, in the order listed. They are read in the order of the table, which is far quicker. */
    static byte[] writeAll(SealedTicks ticks, int[] slots, long tick, int size, Workers workers) {
        long[] keys = new long[slots.length];
        Arrays.setAll(keys, i -> slots[i]);
        int[] indexes = new int[slots.length];
        Arrays.setAll(indexes, i -> i);
        RadixSort.sort(keys, indexes);
        int[] ascending = new int[slots.length];
        Arrays.setAll(ascending, i -> (int) keys[i]);
        ByteWriter[] parts = new ByteWriter[Math.ceilDiv(slots.length, PART)];
        int[] ends = new int[slots.length];
        workers.run(parts.length, part -> parts[part] = writePart(ticks, ascending, part * PART, tick, size, ends));
        int[] ranks = new int[slots.length];
        for (int rank = 0; rank < ranks.length; rank++) {
            ranks[indexes[rank]] = rank;
        }
        ByteWriter listed =
                ByteWriter.ofSize(Stream.of(parts).mapToInt(ByteWriter::size).sum());
        for (int rank : ranks) {
            int start = rank % PART == 0 ? 0 : ends[rank - 1];
            listed.raw(parts[rank / PART].array(), start, ends[rank] - start);
        }
        return listed.toArray();
    }

    /** The same for trips that start in the tick, whose windows repeat one point. */
    static byte[] writeNewTrips(Column now, int[] slots, int size) {
        ByteWriter out = new ByteWriter(slots.length * (size + Long.BYTES));
        long[] path = new long[size];
        for (int slot : slots) {
            Arrays.fill(path, now.point(slot));
            write(path, 0, size, 0, out);
        }
        return out.toArray();
    }

    private static ByteWriter writePart(SealedTicks ticks, int[] slots, int first, long tick, int size, int[] ends) {
        int end = Math.min(slots.length, first + PART);
        ByteWriter out = new ByteWriter((end - first) * (size + size / 2));
        int batch = Math.min(end - first, Math.ceilDiv(GATHERED_POINTS, size));
        long[] byTick = new long[batch * size];
        long[] path = new long[size];
        byte[] buffer = SealedTicks.bufferFor(batch);
        for (int from = first; from < end; from += batch) {
            int count = Math.min(batch, end - from);
            ticks.pointsAt(slots, from, count, tick - size + 1, tick, byTick, buffer);
            for (int t = 1; t < size; t++) {
                ticks.column(tick - size + 1 + t).points(slots, from, count, byTick, t * count, buffer);
            }
            for (int i = 0; i < count; i++) {
                int latest = 0;
                for (int t = 0; t < size; t++) {
                    latest = byTick[t * count + i] == Point.NONE ? latest : t;
                    path[t] = byTick[latest * count + i];
                }
                write(path, 0, size, size - 1 - latest, out);
                ends[from + i] = out.size();
            }
        }
        return out;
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
