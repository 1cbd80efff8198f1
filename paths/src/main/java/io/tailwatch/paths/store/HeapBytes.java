package io.tailwatch.paths.store;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** An array, to be read in the same way as its copy in a {@link Scratch}. */
@SuppressWarnings("ArrayRecordComponent")
public record HeapBytes(byte[] array) implements Scratch.Copy {
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    @Override
    public int length() {
        return array.length;
    }

    @Override
    public long longAt(int at) {
        return (long) LONGS.get(array, at);
    }

    @Override
    public void read(int from, byte[] into, int at, int length) {
        System.arraycopy(array, from, into, at, length);
    }

    @Override
    public void release() {}
}
