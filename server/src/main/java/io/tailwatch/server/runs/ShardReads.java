package io.tailwatch.server.runs;

import io.tailwatch.control.Waits;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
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

    /** Ends when all have, in any way. Cancelling it leaves the reads running. */
    CompletableFuture<?> ended() {
        return all.copy();
    }

    /** False if told to stop first. */
    boolean await(BooleanSupplier stop) throws InterruptedException {
        return Waits.until(ended(), stop);
    }

    /** In the order asked. Throws if a read failed. */
    List<T> replies() {
        return reads.stream().map(CompletableFuture::join).toList();
    }

    void cancel() {
        reads.forEach(read -> read.cancel(false));
    }
}
