package io.tailwatch.client;

import io.tailwatch.model.Outcome;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One caller's batch on its way to a receipt. It has its own positions, room, time limit and listener, so that nothing
 * depends on which batches it travels with. Thread-safe.
 */
final class Delivery {
    /** A batch, its future and its timer cost about as much memory as this many positions. */
    private static final int BATCH_WEIGHT = 24;

    /** A settled position keeps one byte of the 21 that an open one takes. */
    private static final int SETTLED_PER_OPEN = 20;

    final Payload.Kind kind;
    final Backoff backoff;

    private final CompletableFuture<Receipt> receipt = new CompletableFuture<>();
    private final Consumer<Receipt> soFar;
    private final @Nullable IntPredicate isCancelled;
    private final Semaphore room;
    private final Consumer<Delivery> onEnd;

    /** Each position's outcome. An open one is {@code UNKNOWN} if an attempt may have stored it, or else {@code UNAVAILABLE}. */
    private final byte[] codes;

    /** The positions without a final outcome. Null once the delivery has ended. */
    private @Nullable Open open;

    private @Nullable Future<?> expiry;
    private boolean isUnderWay;
    private boolean mayHaveSaved;

    /** @param indexes in the whole batch */
    private record Open(Payload positions, int[] indexes) {}

    /** @param room from which its {@link #weight} has been taken */
    Delivery(
            Payload batch,
            Consumer<Receipt> soFar,
            @Nullable IntPredicate isCancelled,
            Semaphore room,
            Backoff backoff,
            Consumer<Delivery> onEnd) {
        this.soFar = soFar;
        this.isCancelled = isCancelled;
        this.room = room;
        this.backoff = backoff;
        this.onEnd = onEnd;
        kind = batch.kind();
        codes = unsent(batch).codes();
        open = new Open(batch, new int[batch.size()]);
        Arrays.setAll(open.indexes, index -> index);
    }

    static Receipt unsent(Payload batch) {
        byte[] codes = new byte[batch.size()];
        Arrays.fill(codes, Outcome.UNAVAILABLE.code());
        return new Receipt(batch.tick(), codes);
    }

    static int weight(int positions, int unsettledWeight) {
        return BATCH_WEIGHT + positions / SETTLED_PER_OPEN + unsettledWeight;
    }

    /** Starts its time. To cancel the future ends the delivery. */
    synchronized CompletableFuture<Receipt> begin() {
        expiry = Background.after(backoff.leftForAttempt(), this::finish);
        var unused = receipt.whenComplete((outcomes, failure) -> {
            if (receipt.isCancelled()) {
                finish();
            }
        });
        return receipt;
    }

    synchronized int unsettled() {
        return open == null ? 0 : open.indexes.length;
    }

    synchronized boolean hasEnded() {
        return open == null;
    }

    /** The positions for an attempt, or null if it has ended. */
    @Nullable
    Payload depart() {
        synchronized (this) {
            if (open == null) {
                return null;
            }
            Open left = withoutCancelled(open);
            isUnderWay = isCancelled == null || left.indexes.length > 0;
            if (isUnderWay) {
                return left.positions;
            }
        }
        finish();
        return null;
    }

    private Open withoutCancelled(Open all) {
        IntPredicate isGone = isCancelled;
        return isGone == null
                ? all
                : keepOnly(
                        all,
                        IntStream.range(0, all.indexes.length)
                                .filter(place -> !isGone.test(all.indexes[place]))
                                .toArray());
    }

    /** Takes in the reply to its attempt. If that is a success, its outcomes begin at {@code from}. */
    void learn(Reply reply, byte[] outcomes, int from) {
        Receipt partial;
        boolean isSettled;
        synchronized (this) {
            Open sent = open;
            if (sent == null) {
                return;
            }
            isUnderWay = false;
            if (reply.hidesOutcome()) {
                doubt(sent);
            }
            if (reply.isSuccess()) {
                settle(sent, outcomes, from);
            }
            isSettled = reply.isSuccess() && unsettled() == 0;
            partial = !isSettled && unsettled() < sent.indexes.length ? new Receipt(kind.tick(), codes.clone()) : null;
        }
        if (partial != null) {
            tell(partial);
        }
        if (!reply.isSuccess() && !reply.isWorthRepeating()) {
            fail(reply.asException());
        } else if (isSettled || !backoff.canPauseAfter(reply)) {
            finish();
        }
    }

    private void tell(Receipt partial) {
        try {
            soFar.accept(partial);
        } catch (Throwable thrown) {
            fail(thrown);
        }
    }

    private void doubt(Open sent) {
        mayHaveSaved = true;
        for (int index : sent.indexes) {
            codes[index] = Outcome.UNKNOWN.code();
        }
    }

    private void settle(Open sent, byte[] outcomes, int from) {
        mayHaveSaved = true;
        int[] places = new int[sent.indexes.length];
        int left = 0;
        for (int place = 0; place < places.length; place++) {
            int index = sent.indexes[place];
            Outcome outcome = Outcome.ofCode(outcomes[from + place]);
            boolean maybeStored = codes[index] == Outcome.UNKNOWN.code();
            boolean isOfThisAttemptOnly =
                    outcome == Outcome.UNAVAILABLE || outcome == Outcome.EARLY || outcome == Outcome.EXPIRED;
            if (!(maybeStored && isOfThisAttemptOnly)) {
                codes[index] = outcome.code();
            }
            // An attempt held by a paused server may yet arrive when the tick is no longer early.
            if (outcome == Outcome.UNAVAILABLE
                    || outcome == Outcome.UNKNOWN
                    || (outcome == Outcome.EARLY && maybeStored)) {
                places[left++] = place;
            }
        }
        keepOnly(sent, Arrays.copyOf(places, left));
    }

    /** Of the open positions, those at these places. */
    private Open keepOnly(Open all, int[] places) {
        if (places.length == all.indexes.length) {
            return all;
        }
        Open kept = new Open(
                all.positions.select(places),
                Arrays.stream(places).map(place -> all.indexes[place]).toArray());
        room.release(all.positions.weight() - kept.positions.weight());
        open = kept;
        return kept;
    }

    /** Ends it with the outcomes as they stand. */
    void finish() {
        if (end()) {
            // What the caller has chained to the future must hold up none of the client's threads.
            Background.run(() -> receipt.complete(new Receipt(kind.tick(), codes)));
        }
    }

    void fail(Throwable cause) {
        if (end()) {
            Throwable told = mayHaveSaved && cause instanceof ClientException refusal ? refusal.afterAnEffect() : cause;
            Background.run(() -> receipt.completeExceptionally(told));
        }
    }

    /** True only the first time. Nothing changes afterwards. */
    private boolean end() {
        synchronized (this) {
            if (open == null) {
                return false;
            }
            if (isUnderWay) {
                doubt(open);
            }
            room.release(weight(codes.length, open.positions.weight()));
            open = null;
            if (expiry != null) {
                expiry.cancel(false);
            }
        }
        onEnd.accept(this);
        return true;
    }
}
