package io.tailwatch.runtime.disk;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.tailwatch.runtime.Libc;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** Advice for the kernel's cache of files. A page that is used again costs a fraction of one that a virtual machine must get from its host. */
public final class PageCache {
    private static final int READ_ONLY = 0;
    private static final int DONT_NEED = 4;
    private static final int READ_AS_HUGE = 14;
    private static final int POPULATE_WRITABLE = 23;
    private static final int COLLAPSE_CACHED = 25;
    private static final @Nullable MethodHandle OPEN = Libc.function("open", ADDRESS, JAVA_INT);
    private static final @Nullable MethodHandle CLOSE = Libc.function("close", JAVA_INT);
    private static final @Nullable MethodHandle ADVISE =
            Libc.function("posix_fadvise", JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT);

    private static final @Nullable MethodHandle ADVISE_MAPPING = Libc.function("madvise", ADDRESS, JAVA_LONG, JAVA_INT);

    private PageCache() {}

    /**
     * Has Linux keep a mapped file in huge pages, if it can. A random read of small pages takes over twice as long, and
     * which kind a file has depends on how it was last written or read.
     */
    public static void useHugePages(MemorySegment mapping) {
        advise(mapping.address(), mapping.byteSize(), READ_AS_HUGE);
        advise(mapping.address(), mapping.byteSize(), COLLAPSE_CACHED);
    }

    /** Has Linux give this part of the process's memory its pages, as a write would. It changes no byte, and any range is safe. */
    public static void populate(long address, long bytes) {
        advise(address, bytes, POPULATE_WRITABLE);
    }

    private static void advise(long address, long bytes, int advice) {
        if (ADVISE_MAPPING == null || !"Linux".equals(System.getProperty("os.name"))) {
            return;
        }
        try {
            int _ = (int) ADVISE_MAPPING.invokeExact(MemorySegment.ofAddress(address), bytes, advice);
        } catch (Throwable impossible) {
            throw new IllegalStateException(impossible);
        }
    }

    /** Frees the pages of a file that has been synced, if the system takes such advice. */
    public static void drop(Path file) {
        if (OPEN == null || ADVISE == null || CLOSE == null) {
            return;
        }
        try (Arena arena = Arena.ofConfined()) {
            int descriptor = (int) OPEN.invokeExact(arena.allocateFrom(file.toString()), READ_ONLY);
            if (descriptor >= 0) {
                int _ = (int) ADVISE.invokeExact(descriptor, 0L, 0L, DONT_NEED);
                int _ = (int) CLOSE.invokeExact(descriptor);
            }
        } catch (Throwable impossible) {
            throw new IllegalStateException(impossible);
        }
    }
}
