package io.tailwatch.model.wire;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Objects;

/** Reads what {@link ByteWriter} wrote. */
public final class ByteReader {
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
