package io.tailwatch.cli;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** Writes on a thread of its own, so that no loop waits for a log that is on a hung disk, or in a pipe that nobody reads. */
final class QueuedOutput extends OutputStream {
    static final int MAX_WAITING_BYTES = 1 << 20;

    private final OutputStream out;
    private final Executor thread = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().daemon().name("log-lines").factory());
    private final AtomicLong waitingBytes = new AtomicLong();
    private final AtomicLong droppedBytes = new AtomicLong();

    QueuedOutput(OutputStream out) {
        this.out = out;
        // Starts the thread here, since it would keep the low priority of a worker that logged first.
        thread.execute(() -> {});
    }

    @Override
    public void write(int oneByte) {
        write(new byte[] {(byte) oneByte}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int from, int length) {
        if (waitingBytes.get() + length > MAX_WAITING_BYTES) {
            droppedBytes.addAndGet(length);
            return;
        }
        waitingBytes.addAndGet(length);
        byte[] copy = Arrays.copyOfRange(bytes, from, from + length);
        thread.execute(() -> pass(copy));
    }

    /** Waits until all has been written, but no longer than that. */
    void drain(Duration patience) {
        CompletableFuture.runAsync(() -> {}, thread)
                .completeOnTimeout(null, patience.toMillis(), TimeUnit.MILLISECONDS)
                .join();
    }

    private void pass(byte[] bytes) {
        try {
            out.write(bytes);
            if (waitingBytes.get() == bytes.length && droppedBytes.get() > 0) {
                out.write("%n%d bytes of this log were dropped, since it could not be written%n"
                        .formatted(droppedBytes.getAndSet(0))
                        .getBytes(StandardCharsets.UTF_8));
            }
            out.flush();
        } catch (IOException full) {
            droppedBytes.addAndGet(bytes.length);
        } finally {
            waitingBytes.addAndGet(-bytes.length);
        }
    }
}
