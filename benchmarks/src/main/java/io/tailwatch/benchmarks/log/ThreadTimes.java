package io.tailwatch.benchmarks.log;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadInfo;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongUnaryOperator;

/** CPU time and allocation since it was made, by kind of thread. */
public final class ThreadTimes {
    private static final ThreadMXBean THREADS = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);

    private final long start = System.nanoTime();
    private final Duration processAtStart = processCpu();
    private final Map<String, Long> atStart = byKind(THREADS::getThreadCpuTime);
    private final Map<String, Long> bytesAtStart = byKind(THREADS::getThreadAllocatedBytes);

    /** Prints cores in use. The process's figure also holds the collector and the compiler. */
    public void print() {
        double elapsed = (double) (System.nanoTime() - start);
        System.out.printf(
                "cores: %.3f in the process%n",
                (double) processCpu().minus(processAtStart).toNanos() / elapsed);
        Map<String, Long> bytes = byKind(THREADS::getThreadAllocatedBytes);
        byKind(THREADS::getThreadCpuTime).forEach((kind, nanos) -> {
            double cores = (double) (nanos - atStart.getOrDefault(kind, 0L)) / elapsed;
            if (cores >= 0.005) {
                long allocated = bytes.getOrDefault(kind, 0L) - bytesAtStart.getOrDefault(kind, 0L);
                System.out.printf("  %.3f %s, %.1f MB/s%n", cores, kind, 1e3 * (double) allocated / elapsed);
            }
        });
    }

    private static Duration processCpu() {
        return ProcessHandle.current().info().totalCpuDuration().orElseThrow();
    }

    private static Map<String, Long> byKind(LongUnaryOperator ofThread) {
        var sums = new TreeMap<String, Long>();
        for (ThreadInfo thread : THREADS.dumpAllThreads(false, false, 0)) {
            String kind = thread.getThreadName().replaceAll("group-\\w+|\\d+", "");
            sums.merge(kind, ofThread.applyAsLong(thread.getThreadId()), Long::sum);
        }
        return sums;
    }
}
