package io.tailwatch.model.wire;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;

/**
 * Writes UTF-8 as the inside of a JSON string, in ASCII alone. Some readers of server-sent events take them for Latin-1, or
 * end a line at U+0085 or U+2028.
 */
final class JsonText {
    /** For each byte of UTF-8. */
    static final int MOST_GROWTH = 6;

    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final long ONES = 0x0101_0101_0101_0101L;
    private static final byte[] HEX = "0123456789abcdef".getBytes(StandardCharsets.US_ASCII);

    private JsonText() {}

    static long mostBytes(byte[] text) {
        long bytes = 0;
        int at = 0;
        while (at < text.length) {
            if (at + Long.BYTES <= text.length && isPlain((long) LONGS.get(text, at))) {
                bytes += Long.BYTES;
                at += Long.BYTES;
            } else {
                bytes += escapedBytes(text[at++] & 0xFF);
            }
        }
        return bytes;
    }

    /** A character's escapes all count for its first byte. */
    private static int escapedBytes(int next) {
        if (next >= 0x80) {
            return next >= 0xF0 ? 2 * MOST_GROWTH : next >= 0xC0 ? MOST_GROWTH : 0;
        }
        return next < ' ' ? MOST_GROWTH : next == '"' || next == '\\' ? 2 : 1;
    }

    /** Says where it ends in {@code json}, which must have room. */
    static int put(byte[] text, int from, int length, byte[] json, int start) {
        int end = from + length;
        int next = from;
        int at = start;
        for (; next + Long.BYTES <= end; next += Long.BYTES, at += Long.BYTES) {
            long word = (long) LONGS.get(text, next);
            if (!isPlain(word)) {
                break;
            }
            LONGS.set(json, at, word);
        }
        while (next < end) {
            int first = text[next++];
            if (first == '"' || first == '\\') {
                json[at++] = '\\';
                json[at++] = (byte) first;
            } else if (first >= ' ') {
                json[at++] = (byte) first;
            } else {
                int more = first >= 0 ? 0 : Integer.numberOfLeadingZeros(~first << 24) - 1;
                int point = first & (0x7F >> more);
                for (; more > 0 && next < end; more--) {
                    point = point << 6 | (text[next++] & 0x3F);
                }
                at = Character.isBmpCodePoint(point)
                        ? escape(point, json, at)
                        : escape(Character.lowSurrogate(point), json, escape(Character.highSurrogate(point), json, at));
            }
        }
        return at;
    }

    /** Whether none of eight bytes is over 127, under a space, a quote or a backslash. Each of those sets a top bit here. */
    private static boolean isPlain(long word) {
        long marks = word | (word - ' ' * ONES) | ((word ^ '"' * ONES) - ONES) | ((word ^ '\\' * ONES) - ONES);
        return (marks & ByteWriter.MORE_BITS) == 0;
    }

    private static int escape(int unit, byte[] json, int at) {
        json[at] = '\\';
        json[at + 1] = 'u';
        for (int i = 0; i < 4; i++) {
            json[at + 2 + i] = HEX[unit >> (12 - 4 * i) & 0xF];
        }
        return at + MOST_GROWTH;
    }
}
