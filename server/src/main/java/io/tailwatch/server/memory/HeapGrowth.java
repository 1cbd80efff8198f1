package io.tailwatch.server.memory;

import io.tailwatch.runtime.Loop;
import io.tailwatch.runtime.Platform;
import io.tailwatch.runtime.disk.PageCache;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.management.JMException;
import javax.management.ObjectName;

/**
 * Touches what the collector adds to the heap, before a pause copies into it. The JVM's own option for that does so
 * inside a pause. See journal/a-day-on-four.md.
 */
public final class HeapGrowth {
    private static final Duration LOOK_EVERY = Duration.ofMillis(250);

    /** The process can map no other memory during a step. */
    private static final long STEP_BYTES = 2 << 20;

    private static final Pattern G1_START = Pattern.compile("garbage-first heap .*\\[0x(\\p{XDigit}+),");

    private long touched = Runtime.getRuntime().totalMemory();

    private HeapGrowth() {}

    /** What is added from now on is touched, once the future has completed. */
    public static void follow(Platform platform, CompletableFuture<Void> from) {
        HeapGrowth growth = new HeapGrowth();
        Loop loop = platform.newDiskLoop("heap-growth");
        loop.then(from, _ -> loop.every(LOOK_EVERY, growth::touchWhatIsNew));
    }

    /** G1 grows upwards. It takes young regions from the top and old ones from the bottom, so both ends go first. */
    private void touchWhatIsNew() {
        long size = Runtime.getRuntime().totalMemory();
        if (size > touched) {
            heapStart().ifPresent(start -> {
                for (long low = touched, high = size; low < high; low += STEP_BYTES, high -= STEP_BYTES) {
                    PageCache.populate(start + high - STEP_BYTES, STEP_BYTES);
                    PageCache.populate(start + low, STEP_BYTES);
                }
            });
        }
        touched = size;
    }

    /** Empty under any other collector. */
    private static OptionalLong heapStart() {
        try {
            Matcher start = G1_START.matcher((String) ManagementFactory.getPlatformMBeanServer()
                    .invoke(new ObjectName("com.sun.management:type=DiagnosticCommand"), "gcHeapInfo", null, null));
            return start.find() ? OptionalLong.of(Long.parseUnsignedLong(start.group(1), 16)) : OptionalLong.empty();
        } catch (JMException notHotSpot) {
            return OptionalLong.empty();
        }
    }
}
