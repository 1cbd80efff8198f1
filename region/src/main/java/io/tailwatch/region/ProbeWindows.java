package io.tailwatch.region;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.function.Consumer;

/**
 * Flow control for probes. Each region has only so many bytes of this one's unanswered, so no server needs room for a probe of
 * every query. Ordinary probes have windows of their own, as they never wait for others. For the loop.
 */
public final class ProbeWindows {
    private record Lane(int server, boolean ordinary) {}

    private static final class Window {
        final Queue<ProbeBatch> waiting = new ArrayDeque<>();
        long unansweredBytes;
    }

    private final long bytesEach;
    private final Consumer<ProbeBatch> sender;
    private final Map<Lane, Window> windows = new HashMap<>();

    /** @param bytes for all regions together. Each window may be over its part by one batch. */
    public ProbeWindows(long bytes, int regions, Consumer<ProbeBatch> sender) {
        bytesEach = Math.max(1, bytes / (2L * Math.max(1, regions - 1)));
        this.sender = sender;
    }

    public void add(ProbeBatch batch) {
        Window window = windowOf(batch);
        window.waiting.add(batch);
        release(window);
    }

    public void answered(ProbeBatch batch) {
        Window window = windowOf(batch);
        window.unansweredBytes -= batch.bytes();
        release(window);
    }

    private Window windowOf(ProbeBatch batch) {
        return windows.computeIfAbsent(new Lane(batch.server(), batch.isOrdinary()), _ -> new Window());
    }

    private void release(Window window) {
        while (window.unansweredBytes < bytesEach && !window.waiting.isEmpty()) {
            ProbeBatch batch = window.waiting.remove();
            window.unansweredBytes += batch.bytes();
            sender.accept(batch);
        }
    }
}
