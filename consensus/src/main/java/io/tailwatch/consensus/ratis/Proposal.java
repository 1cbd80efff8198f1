package io.tailwatch.consensus.ratis;

import io.tailwatch.consensus.Groups;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;

/** An entry on its way to the log. It either gets there or is withdrawn, and its reply says which. */
final class Proposal implements Message {
    private enum Fate {
        WAITING,
        APPENDED,
        WITHDRAWN
    }

    private final int group;
    private final ByteString entry;
    private final BooleanSupplier sameTerm;
    private final AtomicReference<Fate> fate = new AtomicReference<>(Fate.WAITING);
    private final CompletableFuture<byte[]> reply = new CompletableFuture<>();

    /** {@code sameTerm} is false once another server may have led since the entry was made. */
    Proposal(int group, byte[] entry, BooleanSupplier sameTerm) {
        this.group = group;
        this.entry = UnsafeByteOperations.unsafeWrap(entry);
        this.sameTerm = sameTerm;
    }

    CompletableFuture<byte[]> reply() {
        return reply;
    }

    /** Asked just before it is appended. */
    boolean admit() {
        return sameTerm.getAsBoolean() && fate.compareAndSet(Fate.WAITING, Fate.APPENDED);
    }

    /** False if it is too late. */
    boolean withdraw(String reason) {
        fate.compareAndSet(Fate.WAITING, Fate.WITHDRAWN);
        if (fate.get() == Fate.APPENDED) {
            return false;
        }
        reply.completeExceptionally(
                new CompletionException(new Groups.NotProposedException(Groups.name(group) + ": " + reason)));
        return true;
    }

    void fail(Throwable cause) {
        if (!withdraw(String.valueOf(cause))) {
            reply.completeExceptionally(new CompletionException(cause));
        }
    }

    @Override
    public ByteString getContent() {
        return entry;
    }
}
