package io.tailwatch.paths;

import io.tailwatch.model.wire.ByteWriter;
import io.tailwatch.roads.Point;
import java.util.Arrays;
import java.util.BitSet;

/** The whole paths of some slots at one tick, by {@link WindowCodec}. They are read in the order of the table, and the more at once the quicker. */
final class EncodedWindows {
    /** The paths of one task: a few milliseconds' work. */
    private static final int PART = 2048;

    /** Enough to overlap cache misses, and few enough to stay in cache. */
    private static final int GATHERED_POINTS = 6000;

    /** Copying this much of a column costs about what fetching and checking one position does. */
    private static final int COPIED_BYTES_A_PATH = 1024;

    private final long tick;
    private final BitSet members;
    private final int[] slots;
    private final int[] ends;
    private final ByteWriter[] parts;

    /** The slots must be live at the tick. */
    EncodedWindows(SealedTicks ticks, BitSet members, long tick, int size, Workers workers) {
        this.tick = tick;
        this.members = members;
        slots = SealedTicks.toArray(members);
        ends = new int[slots.length];
        parts = new ByteWriter[Math.ceilDiv(slots.length, PART)];
        workers.run(parts.length, part -> parts[part] = writePart(ticks, part * PART, size));
    }

    boolean has(long wantedTick, int[] wanted) {
        return wantedTick == tick && Arrays.stream(wanted).allMatch(members::get);
    }

    /** The paths of these slots, in the order listed. */
    byte[] of(int[] wanted) {
        ByteWriter out = new ByteWriter(
                Arrays.stream(parts).mapToInt(ByteWriter::size).sum() / Math.max(1, slots.length) * wanted.length + 64);
        for (int slot : wanted) {
            int rank = Arrays.binarySearch(slots, slot);
            int start = rank % PART == 0 ? 0 : ends[rank - 1];
            out.raw(parts[rank / PART].array(), start, ends[rank] - start);
        }
        return out.toArray();
    }

    private ByteWriter writePart(SealedTicks ticks, int first, int size) {
        int end = Math.min(slots.length, first + PART);
        ByteWriter out = new ByteWriter((end - first) * (size + size / 2));
        int batch = Math.min(end - first, Math.ceilDiv(GATHERED_POINTS, size));
        long[] byTick = new long[batch * size];
        long[] path = new long[size];
        byte[] buffer = new byte[COPIED_BYTES_A_PATH * batch];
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
                WindowCodec.write(path, 0, size, size - 1 - latest, out);
                ends[from + i] = out.size();
            }
        }
        return out;
    }
}
