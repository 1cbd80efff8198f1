package io.tailwatch.benchmarks.rig;

import io.tailwatch.paths.Workers;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/** Thread CPU time, so that things which share a machine are measured apart. An instance also lends workers. */
public final class Cpu implements Workers {
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    private final int threads;
    private final LongAdder lent = new LongAdder();

    public Cpu(int threads) {
        this.threads = threads;
    }

    /** The calling thread's time for the work. */
    public static long nanos(Runnable work) {
        long start = THREADS.getCurrentThreadCpuTime();
        work.run();
        return THREADS.getCurrentThreadCpuTime() - start;
    }

    /** The bytes that all threads have allocated so far. */
    public static long allocatedBytes() {
        return ((com.sun.management.ThreadMXBean) THREADS).getTotalThreadAllocatedBytes();
    }

    /** Runs a task for each account, several at once, and charges each with its own time. */
    public static void charge(long[] accounts, IntConsumer task) {
        IntStream.range(0, accounts.length).parallel().forEach(i -> accounts[i] += nanos(() -> task.accept(i)));
    }

    /** The calling thread's time for the work, and that of these workers. */
    public long total(Runnable work) {
        long lentBefore = lent.sum();
        return nanos(work) + lent.sum() - lentBefore;
    }

    @Override
    public void run(int count, IntConsumer task) {
        Thread caller = Thread.currentThread();
        AtomicInteger next = new AtomicInteger();
        IntStream.range(0, Math.min(threads, count)).parallel().forEach(_ -> {
            long used = nanos(() -> {
                for (int i = next.getAndIncrement(); i < count; i = next.getAndIncrement()) {
                    task.accept(i);
                }
            });
            lent.add(Thread.currentThread().equals(caller) ? 0 : used);
        });
    }
}
