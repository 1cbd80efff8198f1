package io.tailwatch.client;

import java.net.http.HttpClient;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** What this library, built for Java 17, takes from a later Java where it runs on one. No thread keeps a process alive. */
final class NewerJava {
    private static final boolean HAS_VIRTUAL_THREADS = Runtime.version().feature() >= 21;

    /** Before Java 24, a few virtual threads that block inside a monitor, as a listener may, stop all the others. */
    private static final boolean NEVER_PINS = Runtime.version().feature() >= 24;

    private NewerJava() {}

    /** Each stream has two threads, so thousands of streams need virtual ones. */
    static ExecutorService streamThreads() {
        return threadPerTask(HAS_VIRTUAL_THREADS);
    }

    /** Interrupting a platform thread leaves it reading its socket. */
    static boolean interruptClosesStream() {
        return HAS_VIRTUAL_THREADS;
    }

    /** These go on whatever the listeners do. */
    static ExecutorService requestThreads() {
        return threadPerTask(NEVER_PINS);
    }

    /** A limit that only platform threads need. */
    static int mostRequestThreads(int ifPlatform) {
        return NEVER_PINS ? Integer.MAX_VALUE : ifPlatform;
    }

    static Thread daemon(Runnable job) {
        Thread thread = new Thread(job, "tailwatch-client");
        thread.setDaemon(true);
        return thread;
    }

    private static ExecutorService threadPerTask(boolean virtual) {
        if (!virtual) {
            return Executors.newCachedThreadPool(NewerJava::daemon);
        }
        try {
            return (ExecutorService)
                    Executors.class.getMethod("newVirtualThreadPerTaskExecutor").invoke(null);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("Java 21 has virtual threads", e);
        }
    }

    /** On Java 17 a client's idle connections close once it is collected. */
    static void shutDown(HttpClient client) {
        if (HAS_VIRTUAL_THREADS) {
            try {
                HttpClient.class.getMethod("shutdownNow").invoke(client);
            } catch (ReflectiveOperationException e) {
                throw new LinkageError("Java 21 can shut a client down", e);
            }
        }
    }
}
