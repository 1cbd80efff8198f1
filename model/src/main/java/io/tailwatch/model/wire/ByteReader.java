package io.tailwatch.model.wire;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Objects;

/** Reads what {@link ByteWriter} wrote. */
public final class ByteReader {
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private final byte[] bytes;
    private int at;

    public ByteReader(byte[] bytes) {
        this(bytes, 0);
    }

    public ByteReader(byte[] bytes, int from) {
        this.bytes = bytes;
        at = from;
    }

    public long unsigned() {
        long value = 0;
        for (int shift = 0; ; shift += 7) {
            byte next = bytes[at++];
            value |= (next & 0x7FL) << shift;
            if (next >= 0) {
                return value;
            }
        }
    }

    /** The same as {@link #unsigned}, but with no loop for the nine bytes of most random ids. */
    public long id() {
        if (bytes.length - at <= Long.BYTES) {
            return unsigned();
        }
        long low = (long) LONGS.get(bytes, at);
        long high = bytes[at + Long.BYTES];
        if ((~low & ByteWriter.MORE_BITS) != 0 || high < 0) {
            return unsigned();
        }
        at += Long.BYTES + 1;
        low = (low & 0x7F_007F_007F_007FL) | (low & 0x7F00_7F00_7F00_7F00L) >>> 1;
        low = (low & 0x3FFF_0000_3FFFL) | (low & 0x3FFF_0000_3FFF_0000L) >>> 2;
        return (low & 0xFFF_FFFFL) | (low & 0xFFF_FFFF_0000_0000L) >>> 4 | high << 56;
    }

    /** Passes over two numbers, with no loop if they are short. */
    void skipTwo() {
        long ends = bytes.length - at < Long.BYTES ? 0 : ~(long) LONGS.get(bytes, at) & ByteWriter.MORE_BITS;
        long laterEnds = ends & (ends - 1);
        if (laterEnds == 0) {
            unsigned();
            unsigned();
        } else {
            at += Long.numberOfTrailingZeros(laterEnds) / Byte.SIZE + 1;
        }
    }

    public int unsignedInt() {
        return Math.toIntExact(unsigned());
    }

    public long signed() {
        long zigzag = unsigned();
        return (zigzag >>> 1) ^ -(zigzag & 1);
    }

    public byte[] block() {
        int from = skip(unsignedInt());
        return Arrays.copyOfRange(bytes, from, at);
    }

    /** Passes over so many bytes, and says where in {@link #array} they start. */
    public int skip(int length) {
        Objects.checkFromIndexSize(at, length, bytes.length);
        at += length;
        return at - length;
    }

    public byte[] array() {
        return bytes;
    }

    public String text() {
        return new String(block(), StandardCharsets.UTF_8);
    }

    public boolean hasMore() {
        return at < bytes.length;
    }
}
