package io.tailwatch.consensus.ratis;

import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** A thread for tasks that may wait for the disk or for Ratis. It runs them in order, and ends while there are none. */
final class OwnThread {
    /** Not the group of whichever thread comes first: that of a replica takes any exception for a failed disk. */
    private static final ThreadGroup THREADS = Thread.currentThread().getThreadGroup();

    private OwnThread() {}

    static ThreadPoolExecutor named(String name) {
        return new ThreadPoolExecutor(
                0,
                1,
                10,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(),
                Thread.ofPlatform().group(THREADS).daemon().name(name).factory());
    }
}
