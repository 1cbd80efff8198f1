package io.tailwatch.log;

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
        long word = 0;
        int used = 0;
        int at = 0;
        for (int i = 0; i < count; i++) {
            long excess = values[i] - min;
            word |= excess << used;
            used += width;
            if (used >= Long.SIZE) {
                LONGS.set(scratch, at, word);
                at += Long.BYTES;
                used -= Long.SIZE;
                word = excess >>> (width - used);
            }
        }
        LONGS.set(scratch, at, word);
        int length = Math.ceilDiv(width * count, Byte.SIZE);
        out.unsigned(min).unsigned(width).unsigned(length).raw(scratch, 0, length);
    }

    static void read(ByteReader in, long[] values, int to, int count) {
        long min = in.unsigned();
        int width = in.unsignedInt();
        int length = in.unsignedInt();
        int from = in.skip(length);
        byte[] bytes = in.array();
        // Whatever follows the column in the array may be loaded too, as the mask drops it.
        if (from + length + 2 * Long.BYTES > bytes.length) {
            bytes = Arrays.copyOfRange(bytes, from, from + length + 2 * Long.BYTES);
            from = 0;
        }
        long mask = (1L << width) - 1;
        for (int i = 0, bit = 0; i < count; i++, bit += width) {
            int at = from + (bit >>> 3);
            // Two shifts, since Java takes a shift by 64 as one by 0.
            long high = width <= ONE_LOAD_BITS ? 0 : ((long) LONGS.get(bytes, at + Long.BYTES) << 1) << ~(bit & 7);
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
