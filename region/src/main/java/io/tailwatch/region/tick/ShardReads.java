package io.tailwatch.region.tick;

import io.tailwatch.runtime.Loop;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** A request to each of several shards, whose replies are used together. */
final class ShardReads<T> {
    private final List<CompletableFuture<T>> reads;
    private final CompletableFuture<Void> all;

    ShardReads(IntStream shards, IntFunction<CompletableFuture<T>> read) {
        reads = shards.mapToObj(read).toList();
        all = CompletableFuture.allOf(reads.toArray(CompletableFuture<?>[]::new));
    }

    void whenEnded(Loop loop, Runnable then) {
        loop.when(all, (_, _) -> then.run());
    }

    boolean ended() {
        return all.isDone();
    }

    boolean failed() {
        return all.isCompletedExceptionally();
    }

    /** In the order asked, once they have ended. Throws if a read failed. */
    List<T> replies() {
        return reads.stream().map(CompletableFuture::join).toList();
    }

    void cancel() {
        reads.forEach(read -> read.cancel(false));
    }
}
