package io.tailwatch.client;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Batches of one tick and form that travel as one request, and each get a receipt of their own. Not thread-safe. */
final class Bundle {
    /** Servers refuse large requests first, so a bundle stays well below the limit. */
    static final int MAX_POSITIONS = 16_384;

    private record Share(int from, int to, CompletableFuture<Receipt> receipt, Consumer<Receipt> soFar) {
        Receipt of(Receipt all) {
            return new Receipt(all.tick(), Arrays.copyOfRange(all.codes(), from, to));
        }
    }

    private final long tick;
    private final List<Cargo> batches = new ArrayList<>();
    private final List<Share> shares = new ArrayList<>();
    private int size;

    Bundle(long tick) {
        this.tick = tick;
    }

    long tick() {
        return tick;
    }

    int size() {
        return size;
    }

    boolean hasRoomFor(Cargo batch) {
        return size + batch.size() <= MAX_POSITIONS
                && batch.getClass() == batches.get(0).getClass();
    }

    CompletableFuture<Receipt> add(Cargo batch, Consumer<Receipt> soFar) {
        Share share = new Share(size, size + batch.size(), new CompletableFuture<>(), soFar);
        batches.add(batch);
        shares.add(share);
        size = share.to;
        return share.receipt;
    }

    /** All positions in the order added. The bundle lets go of them, so that settled ones take no memory. */
    Cargo takePositions() {
        Cargo all = batches.get(0).join(batches);
        batches.clear();
        return all;
    }

    boolean isWanted() {
        return shares.stream().anyMatch(share -> !share.receipt.isCancelled());
    }

    void tellSoFar(Receipt ofAll) {
        shares.forEach(share -> share.soFar.accept(share.of(ofAll)));
    }

    void complete(Receipt ofAll) {
        shares.forEach(share -> share.receipt.complete(share.of(ofAll)));
    }

    void fail(Throwable cause) {
        shares.forEach(share -> share.receipt.completeExceptionally(cause));
    }
}
