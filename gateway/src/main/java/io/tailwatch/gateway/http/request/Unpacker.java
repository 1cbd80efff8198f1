package io.tailwatch.gateway.http.request;

import io.tailwatch.roads.csv.PackedFiles;
import io.tailwatch.runtime.Platform;
import io.tailwatch.runtime.Priority;
import io.tailwatch.transport.Failures;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Comparator;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/**
 * Unpacks bodies on the live workers, but never on all of them or with a queue there: a few packed bytes can be much work, and paths and
 * results wait for the same workers. Small bodies have a lane of their own, so that large ones keep no other sender waiting.
 */
final class Unpacker {
    /** About a millisecond's work. */
    static final int SMALL_BYTES = 1 << 20;

    static final int MOST_LARGE_WAITING = 32;

    /** A body has proved larger than it said. */
    private static final class Outgrown extends RuntimeException {}

    private final Lane small;
    private final Lane large;

    Unpacker(Platform platform) {
        Executor workers = platform.workers(Priority.LIVE);
        int width = platform.width(Priority.LIVE);
        // Request memory bounds how many small ones wait.
        small = new Lane(workers, Math.max(1, width / 2), Integer.MAX_VALUE);
        large = new Lane(workers, Math.max(1, width / 4), MOST_LARGE_WAITING);
    }

    /** The size that gzip ends with. It is the sender's word, and only of the last member. */
    static long statedSize(byte[] packed) {
        return packed.length < Integer.BYTES
                ? 0
                : Integer.toUnsignedLong(
                        ByteBuffer.wrap(packed).order(ByteOrder.LITTLE_ENDIAN).getInt(packed.length - Integer.BYTES));
    }

    /** {@code growth} starts from nothing again if a body is larger than it said. Such a one goes behind all others. */
    CompletableFuture<byte[]> unpack(byte[] packed, PackedFiles.Growth growth) {
        long size = Math.max(SMALL_BYTES, statedSize(packed));
        Supplier<byte[]> asStated = () -> PackedFiles.gunzip(packed, (bytes, soFar) -> {
            if (bytes > size - soFar) {
                throw new Outgrown();
            }
            growth.by(bytes, soFar);
        });
        return (size == SMALL_BYTES ? small : large)
                .run(size, asStated)
                .exceptionallyCompose(failure -> Failures.cause(failure) instanceof Outgrown
                        ? large.run(Long.MAX_VALUE, () -> PackedFiles.gunzip(packed, growth))
                        : CompletableFuture.failedFuture(failure));
    }

    private record Job(long size, long number, Supplier<byte[]> work, CompletableFuture<byte[]> done) {}

    /** The smallest body goes first and the largest gives way. Each goes to the back of the workers' queue when an earlier one has ended. */
    private static final class Lane {
        private final Executor workers;
        private final int mostWaiting;
        private final NavigableSet<Job> waiting =
                new TreeSet<>(Comparator.comparingLong(Job::size).thenComparingLong(Job::number));
        private int free;
        private long jobs;

        Lane(Executor workers, int width, int mostWaiting) {
            this.workers = workers;
            this.mostWaiting = mostWaiting;
            free = width;
        }

        CompletableFuture<byte[]> run(long size, Supplier<byte[]> work) {
            var done = new CompletableFuture<byte[]>();
            Job ousted;
            synchronized (this) {
                waiting.add(new Job(size, jobs++, work, done));
                startNext();
                ousted = waiting.size() > mostWaiting ? waiting.removeLast() : null;
            }
            if (ousted != null) {
                ousted.done.completeExceptionally(
                        new Refusal(429, "this server is overloaded: too many large gzip bodies are waiting"));
            }
            return done;
        }

        private synchronized void startNext() {
            if (free > 0 && !waiting.isEmpty()) {
                free--;
                Job job = waiting.removeFirst();
                workers.execute(() -> {
                    var _ = job.done.completeAsync(job.work, Runnable::run);
                    ended();
                });
            }
        }

        private synchronized void ended() {
            free++;
            startNext();
        }
    }
}
