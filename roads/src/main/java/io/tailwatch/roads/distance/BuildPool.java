package io.tailwatch.roads.distance;

import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.ObjIntConsumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Runs the steps of a build on several cores, giving each core its own scratch space. */
final class BuildPool<S> {
    /** Scratch space is as large as the graph, so more cores would cost more memory than they save time. */
    private static final int MAX_WORKERS = 8;

    private final List<S> scratches;

    BuildPool(Supplier<S> newScratch) {
        int workers = Math.min(Runtime.getRuntime().availableProcessors(), MAX_WORKERS);
        scratches = Stream.generate(newScratch).limit(workers).toList();
    }

    void forEach(int steps, ObjIntConsumer<S> step) {
        int stride = Math.clamp(steps / (16L * scratches.size()), 1, 256);
        AtomicInteger next = new AtomicInteger();
        scratches.parallelStream().limit(steps).forEach(scratch -> {
            for (int first = next.getAndAdd(stride); first < steps; first = next.getAndAdd(stride)) {
                for (int i = first; i < Math.min(first + stride, steps); i++) {
                    step.accept(scratch, i);
                }
            }
        });
    }
}
