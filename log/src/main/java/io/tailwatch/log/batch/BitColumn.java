package io.tailwatch.log.batch;

import io.tailwatch.model.wire.ByteReader;
import io.tailwatch.model.wire.ByteWriter;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/** Numbers as their minimum, a width in bits, and a block of every value's excess over the minimum at that width. */
final class BitColumn {
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    /** A value starts within its first byte, so up to this width it ends within eight. */
    private static final int ONE_LOAD_BITS = Long.SIZE - 7;

    private BitColumn() {}

    /** No value may be negative. The scratch must be eight bytes longer than the values. */
    static void write(ByteWriter out, long[] values, int count, byte[] scratch) {
        long min = Long.MAX_VALUE;
        long max = 0;
        for (int i = 0; i < count; i++) {
            min = Math.min(min, values[i]);
            max = Math.max(max, values[i]);
        }
        int width = Long.SIZE - Long.numberOfLeadingZeros(max - min);
        if (width < ONE_LOAD_BITS) {
            writeNarrow(values, count, min, width, scratch);
        } else {
            writeWide(values, count, min, width, scratch);
        }
        int length = Math.ceilDiv(width * count, Byte.SIZE);
        out.unsigned(min).unsigned(width).unsigned(length).raw(scratch, 0, length);
    }

    /** Has no branch: it stores eight bytes for each value, and keeps the bits of the last byte that is not full. */
    private static void writeNarrow(long[] values, int count, long min, int width, byte[] bytes) {
        long word = 0;
        for (int i = 0, bit = 0; i < count; i++, bit += width) {
            word |= (values[i] - min) << (bit & 7);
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
