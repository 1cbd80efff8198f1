package io.tailwatch.runtime.disk;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** Advice for the kernel's cache of files. A page that is used again costs a fraction of one that a virtual machine must get from its host. */
public final class PageCache {
    private static final int READ_ONLY = 0;
    private static final int DONT_NEED = 4;
    private static final @Nullable MethodHandle OPEN = function("open", ADDRESS, JAVA_INT);
    private static final @Nullable MethodHandle CLOSE = function("close", JAVA_INT);
    private static final @Nullable MethodHandle ADVISE =
            function("posix_fadvise", JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT);

    private PageCache() {}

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

    @SuppressWarnings("restricted")
    private static @Nullable MethodHandle function(String name, MemoryLayout... arguments) {
        Linker linker = Linker.nativeLinker();
        return linker.defaultLookup()
                .find(name)
                .map(address -> linker.downcallHandle(address, FunctionDescriptor.of(JAVA_INT, arguments)))
                .orElse(null);
    }
}
