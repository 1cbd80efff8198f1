package io.tailwatch.model.wire;

import io.tailwatch.model.Bytes;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** Appends variable-length integers to a growing array. {@link ByteReader} reads them back. */
public final class ByteWriter {
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private static final VarHandle INTS = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

    /** In each of eight bytes, the bit that says that another follows. */
    static final long MORE_BITS = 0x8080_8080_8080_8080L;

    static final int MAX_VARINT_BYTES = 10;

    private byte[] bytes;
    private int size;

    public ByteWriter(int expectedBytes) {
        bytes = new byte[expectedBytes + MAX_VARINT_BYTES];
    }

    private ByteWriter(byte[] bytes) {
        this.bytes = bytes;
    }

    /** If exactly this much is written, {@link #toArray} copies nothing. */
    public static ByteWriter ofSize(int size) {
        return new ByteWriter(new byte[size]);
    }

    public static int unsignedBytes(long value) {
        return (Long.SIZE - Long.numberOfLeadingZeros(value | 1) + 6) / 7;
    }

    public static int signedBytes(long value) {
        return unsignedBytes(zigzag(value));
    }

    /** Seven bits a byte, low bits first. Negative values take ten bytes. */
    public ByteWriter unsigned(long value) {
        if (bytes.length - size < MAX_VARINT_BYTES) {
            reserve(unsignedBytes(value));
        } else if (value >= 1L << 49) {
            size = putWide(value, bytes, size);
            return this;
        }
        size = putInTurn(value, bytes, size);
        return this;
    }

    /** As {@link #unsigned}, where there is room for any number, all of which it may write over. It gives the place after the number. */
    static int put(long value, byte[] out, int at) {
        if (value >>> 28 != 0) {
            return value >= 1L << 49 ? putWide(value, out, at) : putInTurn(value, out, at);
        }
        // A branch on the length would often be mispredicted.
        int low = (int) value;
        int further = (Integer.SIZE - 1 - Integer.numberOfLeadingZeros(low | 1)) / 7;
        int spread = (low & 0x3FFF) | (low & 0xFFF_C000) << 2;
        spread = (spread & 0x7F_007F) | (spread & 0x3F80_3F80) << 1;
        INTS.set(out, at, spread | ((int) MORE_BITS & ((1 << (further * Byte.SIZE)) - 1)));
        return at + 1 + further;
    }

    private static int putInTurn(long value, byte[] out, int start) {
        int at = start;
        long rest = value;
        while ((rest & ~0x7FL) != 0) {
            out[at++] = (byte) (rest | 0x80);
            rest >>>= 7;
        }
        out[at] = (byte) rest;
        return at + 1;
    }

    /** A number of eight or nine bytes, such as a random id, without a loop. */
    private static int putWide(long value, byte[] out, int at) {
        long low = (value & 0xFFF_FFFFL) | (value & 0xFF_FFFF_F000_0000L) << 4;
        low = (low & 0x3FFF_0000_3FFFL) | (low & 0xFFF_C000_0FFF_C000L) << 2;
        low = (low & 0x7F_007F_007F_007FL) | (low & 0x3F80_3F80_3F80_3F80L) << 1;
        long high = value >>> 56;
        LONGS.set(out, at, low | (high == 0 ? MORE_BITS >>> 8 : MORE_BITS));
        out[at + 8] = (byte) high;
        return at + (high == 0 ? 8 : 9);
    }

    /** Zigzag coded, so that small values of either sign are short. */
    public ByteWriter signed(long value) {
        return unsigned(zigzag(value));
    }

    /** A length, then the bytes. */
    public ByteWriter block(byte[] block) {
        return unsigned(block.length).raw(block, 0, block.length);
    }

    public ByteWriter text(String text) {
        return block(text.getBytes(StandardCharsets.UTF_8));
    }

    public ByteWriter raw(byte[] source, int from, int length) {
        reserve(length);
        Bytes.copy(source, from, bytes, size, length);
        size += length;
        return this;
    }

    /** Adds so many bytes for the caller to fill, and says where in {@link #array} they start. */
    public int extend(int length) {
        reserve(length);
        size += length;
        return size - length;
    }

    /** Takes back all that was written after this many bytes. */
    public void truncate(int newSize) {
        size = Math.min(size, newSize);
    }

    public int size() {
        return size;
    }

    /** Without a copy: what has been written is its first {@link #size} bytes. */
    public byte[] array() {
        return bytes;
    }

    /** A full array is handed over as it is: any later write outgrows it. */
    public byte[] toArray() {
        return size == bytes.length ? bytes : Arrays.copyOf(bytes, size);
    }

    private static long zigzag(long value) {
        return (value << 1) ^ (value >> 63);
    }

    /** Makes room for so many more bytes at once. */
    public void reserve(int more) {
        if (bytes.length - size < more) {
            bytes = Arrays.copyOf(bytes, Math.max(size + more, size * 2));
        }
    }
}
