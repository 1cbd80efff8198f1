package io.tailwatch.region.results;

import io.tailwatch.log.replica.ScratchFiles;
import io.tailwatch.paths.store.Scratch;
import java.nio.file.Path;
import java.util.concurrent.Executor;
import java.util.function.LongUnaryOperator;

/**
 * The room for a region's past results, and for the copies of another's.
 *
 * @param heapBytes exceeded only if the parts that are always kept are larger
 * @param fileBytes the most that the files may take just now, given what they take. It may wait for the disk.
 */
public record ResultSpace(long heapBytes, Scratch scratch, LongUnaryOperator fileBytes) {
    /** The parts of so many searches stay on the heap whatever their size: three ticks of the region's own, and three of copies. */
    public static final int ALWAYS_KEPT = 6;

    public static final long HEAP_BYTES = 16L << 20;
    public static final ResultSpace HEAP_ONLY = new ResultSpace(HEAP_BYTES, Scratch.NONE, _ -> 0);

    /** Beyond so many times the heap's share, the files keep only what a reconnect is promised. */
    private static final int SPARE_FILE_FACTOR = 64;

    /** Takes at most a fifth of the disk's free space. */
    public static ResultSpace in(Path data, Executor writeBack) {
        return new ResultSpace(
                HEAP_BYTES,
                new ScratchFiles(data.resolve("scratch").resolve("results"), writeBack),
                taken -> (data.toFile().getUsableSpace() + taken) / 5);
    }

    long spareFileBytes() {
        return SPARE_FILE_FACTOR * heapBytes;
    }
}
