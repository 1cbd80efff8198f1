package io.tailwatch.paths.handoff;

import io.tailwatch.model.wire.ByteWriter;
import io.tailwatch.paths.Workers;
import io.tailwatch.paths.store.SealedTicks;
import io.tailwatch.roads.Point;
import java.util.Arrays;
import java.util.BitSet;

/** The whole paths of some slots at one tick, by {@link WindowCodec}. They are read in the order of the table, and the more at once the quicker. */
final class EncodedWindows {
    /** The paths of one task: a few milliseconds' work. */
    private static final int PART = 4096;

    /** Enough for long runs of each column, and few enough to stay in a core's own cache. */
    private static final int GATHERED_POINTS = 32_000;

    /** So many paths are fetched before any is copied, so that their cache misses overlap. */
    private static final int FETCHED = 64;

    private final long tick;
    private final BitSet members;
    private final long[] memberWords;

    /** For each word of members, how many the earlier ones have. */
    private final int[] ranksBefore;

    private final int[] slots;
    private final int[] ends;
    private final byte[][] parts;

    /** Keeps the reads that only fetch from being compiled away. */
    @SuppressWarnings("unused")
    private int fetched;

    /** The slots must be live at the tick. */
    EncodedWindows(SealedTicks ticks, BitSet members, long tick, int size, Workers workers) {
        this.tick = tick;
        this.members = members;
        memberWords = members.toLongArray();
        ranksBefore = new int[memberWords.length];
        for (int word = 1; word < memberWords.length; word++) {
            ranksBefore[word] = ranksBefore[word - 1] + Long.bitCount(memberWords[word - 1]);
        }
        slots = SealedTicks.toArray(members);
        ends = new int[slots.length];
        parts = new byte[Math.ceilDiv(slots.length, PART)][];
        workers.run(parts.length, part -> parts[part] = writePart(ticks, part * PART, size));
    }

    boolean has(long wantedTick, int[] wanted) {
        return wantedTick == tick && Arrays.stream(wanted).allMatch(members::get);
    }

    /** The paths of these slots, in the order listed. */
    byte[] of(int[] wanted) {
        int[] ranks = new int[wanted.length];
        int total = 0;
        for (int i = 0; i < wanted.length; i++) {
            int word = wanted[i] >>> 6;
            ranks[i] = ranksBefore[word] + Long.bitCount(memberWords[word] & ~(-1L << wanted[i]));
            total += ends[ranks[i]] - startOf(ranks[i]);
        }
        byte[] paths = new byte[total];
        for (int from = 0, at = 0; from < ranks.length; from += FETCHED) {
            int to = Math.min(ranks.length, from + FETCHED);
            for (int i = from; i < to; i++) {
                byte[] part = parts[ranks[i] / PART];
                fetched += part[startOf(ranks[i])] + part[ends[ranks[i]] - 1];
            }
            for (int i = from; i < to; i++) {
                int length = ends[ranks[i]] - startOf(ranks[i]);
                System.arraycopy(parts[ranks[i] / PART], startOf(ranks[i]), paths, at, length);
                at += length;
            }
        }
        return paths;
    }

    private int startOf(int rank) {
        return rank % PART == 0 ? 0 : ends[rank - 1];
    }

    private byte[] writePart(SealedTicks ticks, int first, int size) {
        int end = Math.min(slots.length, first + PART);
        ByteWriter out = new ByteWriter((end - first + 8) * (size + size * 3 / 4));
        int batch = Math.min(end - first, Math.ceilDiv(GATHERED_POINTS, size));
        long[][] byTick = new long[size][batch];
        long[] path = new long[size];
        byte[] buffer = SealedTicks.bufferFor(batch);
        for (int from = first; from < end; from += batch) {
            int count = Math.min(batch, end - from);
            ticks.pointsAt(slots, from, count, tick - size + 1, tick, byTick[0], buffer);
            for (int t = 1; t < size; t++) {
                ticks.column(tick - size + 1 + t).points(slots, from, count, byTick[t], buffer);
            }
            for (int i = 0; i < count; i++) {
                WindowCodec.write(path, 0, size, gather(byTick, i, path), out);
                ends[from + i] = out.size();
            }
        }
        return out.array();
    }

    /** Takes one path out of the rows, with its gaps filled, and returns its silent ticks. */
    private static int gather(long[][] byTick, int index, long[] path) {
        long point = Point.NONE;
        int silentTicks = 0;
        for (int t = 0; t < path.length; t++) {
            long reported = byTick[t][index];
            point = SealedTicks.orEarlier(reported, point);
            silentTicks = (silentTicks + 1) & (int) (reported >> 63);
            path[t] = point;
        }
        return silentTicks;
    }
}
