package io.tailwatch.log.batch;

import io.tailwatch.model.wire.ByteReader;
import io.tailwatch.model.wire.ByteWriter;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Numbers as their minimum, a width in bits, and a block of every value's excess over the minimum at that width.
 *
 * <p>A few vehicles on long roads would widen every offset. So a column may be <i>patched</i>, which adds 64 to its width: the
 * block then has only the low bits. A count of outliers follows it, a column of the gaps between their indexes, and one of their high bits.
 */
final class BitColumn {
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    /** A value starts within its first byte, so up to this width it ends within eight. */
    private static final int ONE_LOAD_BITS = Long.SIZE - 7;

    private static final int PATCHED = Long.SIZE;
    private static final int SAMPLES = 128;
    /** About what an outlier's index takes, and a little for its time. */
    private static final int BITS_AN_INDEX = 12;

    private BitColumn() {}

    /** No value may be negative. The scratch must be eight bytes longer than the values. */
    static void write(ByteWriter out, long[] values, int count, byte[] scratch) {
        long min = Long.MAX_VALUE;
        long max = 0;
        for (int i = 0; i < count; i++) {
            min = Math.min(min, values[i]);
            max = Math.max(max, values[i]);
        }
        int width = widthOf(max - min);
        int low = count < 2 * SAMPLES ? width : cheapestWidth(values, count, min, width);
        int outliers = low < width ? countOutliers(values, count, min, low) : 0;
        // The samples may have misled, and no column may grow: an entry's size rests on that.
        int mostBitsAnOutlier = widthOf(count) + width - low;
        if (outliers == 0 || (long) outliers * mostBitsAnOutlier + 2 * SAMPLES >= (long) count * (width - low)) {
            writeBlock(out.unsigned(min).unsigned(width), values, count, min, width, scratch);
        } else {
            writeBlock(out.unsigned(min).unsigned(PATCHED + low), values, count, min, low, scratch);
            writeOutliers(out.unsigned(outliers), values, min, low, outliers, scratch);
        }
    }

    private static int widthOf(long value) {
        return Long.SIZE - Long.numberOfLeadingZeros(value);
    }

    /** By a sample of the values. It is the full width, or one that {@link #writeNarrow} takes. */
    private static int cheapestWidth(long[] values, int count, long min, int width) {
        int[] byWidth = new int[width + 1];
        for (int sample = 0; sample < SAMPLES; sample++) {
            byWidth[widthOf(values[sample * (count / SAMPLES)] - min)]++;
        }
        int cheapest = width;
        int leastBits = SAMPLES * width;
        for (int low = width - 1, wider = 0; low >= 0; low--) {
            wider += byWidth[low + 1];
            // One more than was seen, so that a tail too thin to be sampled is not cut off for nothing.
            int bits = SAMPLES * low + (wider + 1) * (BITS_AN_INDEX + width - low);
            if (bits < leastBits - SAMPLES / 4 && low < ONE_LOAD_BITS) {
                cheapest = low;
                leastBits = bits;
            }
        }
        return cheapest;
    }

    private static int countOutliers(long[] values, int count, long min, int low) {
        long outliers = 0;
        for (int i = 0; i < count; i++) {
            outliers += -((values[i] - min) >>> low) >>> 63;
        }
        return (int) outliers;
    }

    private static void writeOutliers(ByteWriter out, long[] values, long min, int low, int outliers, byte[] scratch) {
        long[] gaps = new long[outliers];
        long[] highs = new long[outliers];
        for (int i = 0, found = 0, before = 0; found < outliers; i++) {
            long high = (values[i] - min) >>> low;
            if (high != 0) {
                gaps[found] = (long) i - before;
                highs[found++] = high;
                before = i;
            }
        }
        write(out, gaps, outliers, scratch);
        write(out, highs, outliers, scratch);
    }

    private static void writeBlock(ByteWriter out, long[] values, int count, long min, int width, byte[] scratch) {
        if (width < ONE_LOAD_BITS) {
            writeNarrow(values, count, min, width, scratch);
        } else {
            writeWide(values, count, min, width, scratch);
        }
        int length = Math.ceilDiv(width * count, Byte.SIZE);
        out.unsigned(length).raw(scratch, 0, length);
    }

    /** Has no branch: it stores eight bytes for each value, and keeps the bits of the last byte that is not full. */
    private static void writeNarrow(long[] values, int count, long min, int width, byte[] bytes) {
        long mask = (1L << width) - 1;
        long word = 0;
        for (int i = 0, bit = 0; i < count; i++, bit += width) {
            word |= ((values[i] - min) & mask) << (bit & 7);
            LONGS.set(bytes, bit >>> 3, word);
            word >>>= ((bit & 7) + width) & -Byte.SIZE;
        }
    }

    private static void writeWide(long[] values, int count, long min, int width, byte[] bytes) {
        long word = 0;
        int used = 0;
        int at = 0;
        for (int i = 0; i < count; i++) {
            long excess = values[i] - min;
            word |= excess << used;
            used += width;
            if (used >= Long.SIZE) {
                LONGS.set(bytes, at, word);
                at += Long.BYTES;
                used -= Long.SIZE;
                word = excess >>> (width - used);
            }
        }
        LONGS.set(bytes, at, word);
    }

    static void read(ByteReader in, long[] values, int to, int count) {
        long min = in.unsigned();
        int width = in.unsignedInt();
        readBlock(in, min, width % PATCHED, values, to, count);
        if (width >= PATCHED) {
            long[] gaps = new long[in.unsignedInt()];
            long[] highs = new long[gaps.length];
            read(in, gaps, 0, gaps.length);
            read(in, highs, 0, highs.length);
            for (int i = 0, at = to; i < gaps.length; i++) {
                at += (int) gaps[i];
                values[at] += highs[i] << (width - PATCHED);
            }
        }
    }

    private static void readBlock(ByteReader in, long min, int width, long[] values, int to, int count) {
        int length = in.unsignedInt();
        int from = in.skip(length);
        byte[] bytes = in.array();
        // Whatever follows a value may be loaded too, as the mask drops it. Those near the array's end are read from a
        // copy.
        long roomBits = Math.max(0, bytes.length - from - 2 * Long.BYTES) * (long) Byte.SIZE;
        int inPlace = (int) Math.min(count, roomBits / Math.max(1, width)) & -Byte.SIZE;
        read(bytes, from, min, width, values, to, inPlace);
        byte[] rest = Arrays.copyOfRange(bytes, from + inPlace / Byte.SIZE * width, from + length + 2 * Long.BYTES);
        read(rest, 0, min, width, values, to + inPlace, count - inPlace);
    }

    private static void read(byte[] bytes, int from, long min, int width, long[] values, int to, int count) {
        if (width > ONE_LOAD_BITS) {
            readWide(bytes, from, min, width, values, to, count);
            return;
        }
        long mask = (1L << width) - 1;
        int i = 0;
        if (2 * width <= ONE_LOAD_BITS) {
            for (int bit = 0; i < count - 1; i += 2, bit += 2 * width) {
                long both = (long) LONGS.get(bytes, from + (bit >>> 3)) >>> (bit & 7);
                values[to + i] = min + (both & mask);
                values[to + i + 1] = min + (both >>> width & mask);
            }
        }
        for (int bit = i * width; i < count; i++, bit += width) {
            values[to + i] = min + ((long) LONGS.get(bytes, from + (bit >>> 3)) >>> (bit & 7) & mask);
        }
    }

    private static void readWide(byte[] bytes, int from, long min, int width, long[] values, int to, int count) {
        long mask = (1L << width) - 1;
        for (int i = 0, bit = 0; i < count; i++, bit += width) {
            int at = from + (bit >>> 3);
            // Two shifts, since Java takes a shift by 64 as one by 0.
            long high = ((long) LONGS.get(bytes, at + Long.BYTES) << 1) << ~(bit & 7);
            values[to + i] = min + ((((long) LONGS.get(bytes, at) >>> (bit & 7)) | high) & mask);
        }
    }

    /** Turns gaps into the values that they lead to. */
    static void addUp(long start, long[] values, int from, int count) {
        long value = start;
        for (int i = from; i < from + count; i++) {
            value += values[i];
            values[i] = value;
        }
    }
}
