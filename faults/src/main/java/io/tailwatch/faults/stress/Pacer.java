package io.tailwatch.faults.stress;

import java.time.Duration;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;

/** Starts jobs at a steady rate, each on its own thread. */
final class Pacer {
    interface Job {
        void run(long number) throws InterruptedException;
    }

    private Pacer() {}

    /** Returns when all have ended. A job is left out if too many are still running when it is due. */
    static long run(double perSecond, Duration duration, int mostAtOnce, Job job) {
        Semaphore running = new Semaphore(mostAtOnce);
        long leftOut = 0;
        long startNanos = System.nanoTime();
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            for (long next = 0; next < perSecond * (double) duration.toSeconds(); next++) {
                long number = next;
                LockSupport.parkNanos(startNanos + (long) (1e9 * (double) number / perSecond) - System.nanoTime());
                if (running.tryAcquire()) {
                    threads.execute(() -> {
                        try {
                            job.run(number);
                        } catch (InterruptedException stopped) {
                            Thread.currentThread().interrupt();
                        } finally {
                            running.release();
                        }
                    });
                } else {
                    leftOut++;
                }
            }
        }
        return leftOut;
    }
}
