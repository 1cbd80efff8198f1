package io.tailwatch.consensus.ratis;

import io.tailwatch.consensus.Machine;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Counts entries, each of which must carry the next number, so any loss, repeat or disorder shows. */
final class Tally implements Machine {
    private volatile long count;
    private volatile long wrong;
    private volatile boolean restored;
    private volatile boolean closed;
    private volatile boolean failOnce;
    private volatile boolean buggy;
    private volatile CompletableFuture<Void> mayApply = CompletableFuture.completedFuture(null);
    private long index;
    private volatile Runnable onRestore = () -> {};

    static byte[] entry(long number, int bytes) {
        return ByteBuffer.allocate(bytes).putLong(number).array();
    }

    long count() {
        return closed ? -1 : count;
    }

    long wrong() {
        return wrong;
    }

    boolean restored() {
        return restored;
    }

    void plantBugInCheckpoints() {
        buggy = true;
    }

    void stallUntil(CompletableFuture<Void> released) {
        mayApply = released;
    }

    void onRestore(Runnable listener) {
        onRestore = listener;
    }

    void failOnce() {
        failOnce = true;
    }

    /** Replies with the count. A number that is already counted is a retry, and changes nothing. */
    @Override
    public byte[] apply(long index, ByteBuffer entry) {
        mayApply.join();
        if (failOnce) {
            throw new UncheckedIOException(new IOException("planted"));
        }
        long number = entry.getLong();
        if (index <= this.index || number > count + 1) {
            wrong = number;
        }
        this.index = index;
        count = Math.max(count, number);
        return entry(count, Long.BYTES);
    }

    @Override
    public Optional<Checkpoint> checkpoint() {
        if (buggy) {
            buggy = false;
            throw new IllegalStateException("planted");
        }
        return Optional.of(new Checkpoint(index, entry(count, Long.BYTES)));
    }

    @Override
    public void restore(Checkpoint checkpoint) {
        index = checkpoint.index();
        count = ByteBuffer.wrap(checkpoint.state()).getLong();
        restored = true;
        onRestore.run();
    }

    @Override
    public void close() {
        closed = true;
    }
}
