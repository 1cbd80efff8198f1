package io.tailwatch.client;

import java.net.http.HttpClient;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** The two things that this library, built for Java 17, takes from Java 21 where it runs on that or later. */
final class NewerJava {
    private static final boolean AVAILABLE = Runtime.version().feature() >= 21;

    private NewerJava() {}

    /** Each stream has two threads, so thousands of streams need virtual ones. Neither kind keeps a process alive. */
    static ExecutorService threadPerTask() {
        if (AVAILABLE) {
            try {
                return (ExecutorService) Executors.class
                        .getMethod("newVirtualThreadPerTaskExecutor")
                        .invoke(null);
            } catch (ReflectiveOperationException e) {
                throw new LinkageError("Java 21 has virtual threads", e);
            }
        }
        return Executors.newCachedThreadPool(job -> {
            Thread thread = new Thread(job, "tailwatch-client");
            thread.setDaemon(true);
            return thread;
        });
    }

    /** On Java 17 a client's idle connections close once it is collected. */
    static void shutDown(HttpClient client) {
        if (AVAILABLE) {
            try {
                HttpClient.class.getMethod("shutdownNow").invoke(client);
            } catch (ReflectiveOperationException e) {
                throw new LinkageError("Java 21 can shut a client down", e);
            }
        }
    }
}
