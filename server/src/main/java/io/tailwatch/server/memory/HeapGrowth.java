package io.tailwatch.server.memory;

import io.tailwatch.runtime.DiagnosticCommands;
import io.tailwatch.runtime.Loop;
import io.tailwatch.runtime.Platform;
import io.tailwatch.runtime.disk.PageCache;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Touches the heap before a pause copies into it. A virtual machine that must get the pages from its host takes 3 ms a
 * megabyte, and the JVM's own option would spend that inside a pause. See journal/a-settled-heap.md.
 */
public final class HeapGrowth {
    private static final Duration LOOK_EVERY = Duration.ofMillis(250);

    /** What a busy server spends in each look on pages that it does not need yet. */
    private static final Duration BUSY_SHARE = Duration.ofMillis(25);

    /** The process can map no other memory during a step. */
    private static final long STEP_BYTES = 2 << 20;

    /** This part of the heap is kept touched beyond each generation, for what one pause copies. */
    private static final int MARGIN_DIVISOR = 16;

    /** A heap that nothing has asked for counts as this much smaller. Its pauses copy little, and its start may be short of cores. */
    private static final int UNASKED_DIVISOR = 4;

    private static final Pattern G1_START = Pattern.compile("garbage-first heap .*\\[0x(\\p{XDigit}+),");

    private final Platform platform;
    private final BooleanSupplier coresAreFree;

    private long size = Runtime.getRuntime().totalMemory();

    /** So much is touched in time. The rest of a first heap, which follows the machine's size, may never be used. */
    private long wanted;

    /** Only what lies between these offsets may be untouched. */
    private long low;

    private long high = size;

    private HeapGrowth(Platform platform, BooleanSupplier coresAreFree, long expectedBytes) {
        this.platform = platform;
        this.coresAreFree = coresAreFree;
        wanted = expectedBytes;
    }

    /** Starts the touching, for a load that is likely to use so much of the heap. */
    public static void follow(Platform platform, BooleanSupplier coresAreFree, long expectedBytes) {
        HeapGrowth growth = new HeapGrowth(platform, coresAreFree, expectedBytes);
        Loop loop = platform.newDiskLoop("heap-growth");
        loop.execute(() -> heapStart().ifPresent(start -> loop.every(LOOK_EVERY, () -> growth.touch(start))));
    }

    /** G1 grows upwards. It takes old regions from the bottom and young ones from the top. */
    private void touch(long start) {
        long now = Runtime.getRuntime().totalMemory();
        if (now > size) {
            low = low < high ? low : size;
            size = now;
            high = now;
            wanted = now;
        }
        long margin = Math.clamp(wanted, size / UNASKED_DIVISOR, size) / MARGIN_DIVISOR;
        long end = platform.nanos() + BUSY_SHARE.toNanos();
        while (low < high) {
            long oldRoom = low - used("G1 Old Gen");
            long youngRoom = size - high - used("G1 Eden Space") - used("G1 Survivor Space");
            boolean isUrgent = Math.min(oldRoom, youngRoom) < margin;
            boolean hasTime = platform.nanos() - end < 0 || coresAreFree.getAsBoolean();
            if (!isUrgent && !(hasTime && low + size - high < wanted)) {
                return;
            }
            if (oldRoom <= youngRoom) {
                PageCache.populate(start + low, STEP_BYTES);
                low += STEP_BYTES;
            } else {
                high -= STEP_BYTES;
                PageCache.populate(start + high, STEP_BYTES);
            }
        }
    }

    private static long used(String generation) {
        long bytes = 0;
        for (MemoryPoolMXBean pool : ManagementFactory.getMemoryPoolMXBeans()) {
            bytes += pool.getName().equals(generation) ? pool.getUsage().getUsed() : 0;
        }
        return bytes;
    }

    /** Empty under any other collector. */
    private static OptionalLong heapStart() {
        Matcher start = G1_START.matcher(DiagnosticCommands.run("gcHeapInfo"));
        return start.find() ? OptionalLong.of(Long.parseUnsignedLong(start.group(1), 16)) : OptionalLong.empty();
    }
}
