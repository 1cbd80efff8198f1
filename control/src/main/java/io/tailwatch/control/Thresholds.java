package io.tailwatch.control;

import io.tailwatch.runtime.Loop;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** Lets callers on any thread wait for a number, which rises on a loop, to reach theirs. */
final class Thresholds {
    /** Waiters that gave up are swept out each time this many have been added. */
    private static final int SWEEP_SIZE = 4096;

    private final Loop loop;
    private final TreeMap<Long, List<CompletableFuture<Void>>> waiting = new TreeMap<>();
    private volatile long reached = -1;
    private int added;

    Thresholds(Loop loop) {
        this.loop = loop;
    }

    CompletableFuture<Void> whenReached(long threshold) {
        if (threshold <= reached) {
            return CompletableFuture.completedFuture(null);
        }
        CompletableFuture<Void> waiter = new CompletableFuture<>();
        loop.execute(() -> {
            if (++added % SWEEP_SIZE == 0) {
                waiting.values().forEach(waiters -> waiters.removeIf(CompletableFuture::isDone));
                waiting.values().removeIf(List::isEmpty);
            }
            waiting.computeIfAbsent(threshold, _ -> new ArrayList<>()).add(waiter);
            reach(reached);
        });
        return waiter;
    }

    /** On the loop. */
    void reach(long value) {
        reached = Math.max(reached, value);
        while (!waiting.isEmpty() && waiting.firstKey() <= reached) {
            waiting.pollFirstEntry().getValue().forEach(waiter -> waiter.complete(null));
        }
    }
}
