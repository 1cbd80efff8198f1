package io.tailwatch.control;

import io.tailwatch.runtime.Fatal;

/**
 * The table of queries is about to outgrow this process's heap, which can only be if they were admitted under a larger
 * one. A server can do nothing without the table. Of this class, so that the control group's files are not blamed.
 */
public final class QueriesTooLargeError extends OutOfMemoryError {
    private static final long HEAP_BYTES = Runtime.getRuntime().maxMemory();

    private QueriesTooLargeError() {
        super("the cluster's queries need more memory than a heap of " + (HEAP_BYTES >> 20)
                + " MB leaves them: raise -Xmx in TAILWATCH_JAVA_OPTS. Its files are kept");
    }

    /** More than such a heap ever admits. A server that starts holds the table twice, and a checkpoint beside it. */
    public static long mostTableBytesIn(long heapBytes) {
        return Math.max(heapBytes / 3, heapBytes / 2 - (100 << 20));
    }

    /** It goes to the process's handler first, since Raft would only open the replica again and again. */
    static void throwIfOverTheHeap(long tableBytes) {
        if (tableBytes > mostTableBytesIn(HEAP_BYTES)) {
            throw Fatal.report(new QueriesTooLargeError());
        }
    }
}
