package io.tailwatch.paths;

import java.lang.foreign.MemorySegment;
import org.jspecify.annotations.Nullable;

/** Room outside the heap for bytes that never change and need not outlive the process. */
public interface Scratch {
    /** Leaves everything on the heap. */
    Scratch NONE = _ -> null;

    /** The bytes must not be read once {@code release} has given their room back. */
    record Copy(MemorySegment bytes, Runnable release) {}

    /** Null if the bytes had better stay on the heap, or must. */
    @Nullable
    Copy copy(byte[] bytes);
}
