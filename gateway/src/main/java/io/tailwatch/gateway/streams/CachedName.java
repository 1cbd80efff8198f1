package io.tailwatch.gateway.streams;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/**
 * A number, the ticks for which a name holds it, and that name's UTF-8, in one array that never changes. An object
 * beside the text would cost each match another cache miss. An empty name says that the number has none.
 *
 * <pre>
 * | 0: number | 8: first tick | 16: last tick | 24: name … |
 * </pre>
 */
final class CachedName {
    static final int NAME_AT = 24;

    /** For a number that no name can have. */
    static final byte[] NONE = new byte[NAME_AT];

    private static final int FROM_AT = 8;
    private static final int THROUGH_AT = 16;
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private CachedName() {}

    static byte[] of(long number, long fromTick, long throughTick, byte[] text, int start, int length) {
        byte[] entry = new byte[NAME_AT + length];
        LONGS.set(entry, 0, number);
        LONGS.set(entry, FROM_AT, fromTick);
        LONGS.set(entry, THROUGH_AT, throughTick);
        System.arraycopy(text, start, entry, NAME_AT, length);
        return entry;
    }

    static long number(byte[] entry) {
        return (long) LONGS.get(entry, 0);
    }

    static long fromTick(byte[] entry) {
        return (long) LONGS.get(entry, FROM_AT);
    }

    static long throughTick(byte[] entry) {
        return (long) LONGS.get(entry, THROUGH_AT);
    }

    static int length(byte[] entry) {
        return entry.length - NAME_AT;
    }

    static String text(byte[] entry) {
        return new String(entry, NAME_AT, length(entry), StandardCharsets.UTF_8);
    }

    static boolean isName(byte[] entry, byte[] utf8) {
        return Arrays.equals(entry, NAME_AT, entry.length, utf8, 0, utf8.length);
    }
}
