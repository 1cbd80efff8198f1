package io.tailwatch.model;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Copies runs of bytes that are mostly as short as a name. */
public final class Bytes {
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());
    private static final int LONGEST_BY_WORDS = 64;

    private Bytes() {}

    /**
     * As {@link System#arraycopy}, for ranges that do not overlap. That takes three times as long for a UUID from a table that is larger
     * than the cache. See journal/small-json-requests.md.
     */
    public static void copy(byte[] source, int from, byte[] target, int to, int length) {
        if (length < Long.BYTES || length > LONGEST_BY_WORDS) {
            System.arraycopy(source, from, target, to, length);
            return;
        }
        int last = length - Long.BYTES;
        for (int at = 0; at < last; at += Long.BYTES) {
            LONGS.set(target, to + at, (long) LONGS.get(source, from + at));
        }
        LONGS.set(target, to + last, (long) LONGS.get(source, from + last));
    }
}
