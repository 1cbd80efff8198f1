package io.tailwatch.log;

import io.tailwatch.runtime.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Hands on items in few, large batches. A batch goes when its most urgent item must. It goes sooner if nothing is in
 * flight and its items have stopped coming, since their senders are then idle, or are waiting for these very replies.
 * On its loop only.
 */
final class Batcher<T, R> {
    /**
     * Items that keep coming have arrived, on average, half way through the time watched. They count as having stopped
     * when that is down to a third. A rule on the mean also sees one sender's burst amid another's steady flow.
     */
    private static final int STOPPED_AT_ONE_IN = 3;

    /** The mean of a few items says little, so a batch also waits this many of the last one's gaps. */
    private static final int GAPS_OF_GRACE = 6;

    /** Items closer than this came in one message. */
    private static final long SHORTEST_GAP_NANOS = 50_000;

    /** Items that each go alone may have one sender or many. Only waiting tells, so one in this many waits. */
    private static final int ALONE_BETWEEN_TRIALS = 16;

    private static final Logger LOG = LoggerFactory.getLogger(Batcher.class);

    private final Loop loop;
    private final LongSupplier nanos;
    private final Function<List<T>, CompletableFuture<List<R>>> send;

    private List<T> items = new ArrayList<>();
    private CompletableFuture<List<R>> results = new CompletableFuture<>();
    private long firstAt;
    private long lastAt;
    private int gaps;
    private long deadline;

    // Arrivals are watched from the first item or the last answer, whichever is later.
    private long watchedFrom;
    private int watched;
    private long sumOfWatchedNanos;

    private int inFlight;
    private long sentAt;
    private long latency;
    private long usualGap;
    private int aloneInARow;

    private Loop.Timer alarm = () -> {};
    private long alarmAt = Long.MAX_VALUE;

    /** {@code send} gives a result for each item. If it throws or fails, so do all of their futures. */
    Batcher(Loop loop, LongSupplier nanos, Function<List<T>, CompletableFuture<List<R>>> send) {
        this.loop = loop;
        this.nanos = nanos;
        this.send = send;
        sentAt = nanos.getAsLong();
    }

    CompletableFuture<R> add(T item, Duration longestWait) {
        long now = nanos.getAsLong();
        int index = items.size();
        if (index == 0) {
            firstAt = now;
            lastAt = now;
            gaps = 0;
            deadline = Long.MAX_VALUE;
            watchFrom(now);
        }
        items.add(item);
        gaps += now - lastAt > SHORTEST_GAP_NANOS ? 1 : 0;
        lastAt = now;
        watched++;
        sumOfWatchedNanos += now - watchedFrom;
        deadline = Math.min(deadline, now + longestWait.toNanos());
        CompletableFuture<R> result = results.thenApply(all -> all.get(index));
        sendIfDue();
        return result;
    }

    Duration sinceLastBatch() {
        return Duration.ofNanos(nanos.getAsLong() - sentAt);
    }

    /** How long the latest answer took. */
    Duration latency() {
        return Duration.ofNanos(latency);
    }

    /** Sends whatever waits. */
    void flush() {
        if (items.isEmpty()) {
            return;
        }
        List<T> batch = items;
        CompletableFuture<List<R>> ofBatch = results;
        items = new ArrayList<>();
        results = new CompletableFuture<>();
        alarm.cancel();
        alarmAt = Long.MAX_VALUE;
        learnGap(batch.size());
        long now = nanos.getAsLong();
        sentAt = now;
        inFlight++;
        var _ = CompletableFuture.completedFuture(batch).thenCompose(send).whenComplete((all, failure) -> {
            inFlight--;
            watchFrom(nanos.getAsLong());
            latency = watchedFrom - now;
            if (failure == null) {
                ofBatch.complete(all);
            } else {
                LOG.error("Unexpected failure while saving positions", failure);
                ofBatch.completeExceptionally(failure);
            }
            sendIfDue();
        });
    }

    private void watchFrom(long now) {
        watchedFrom = now;
        watched = 0;
        sumOfWatchedNanos = 0;
    }

    private void learnGap(int count) {
        aloneInARow = count == 1 ? aloneInARow + 1 : 0;
        long sinceLastBatch = firstAt - sentAt;
        if (count > 1) {
            usualGap = (lastAt - firstAt) / Math.max(1, gaps);
        } else if (aloneInARow % ALONE_BETWEEN_TRIALS == 0 && sinceLastBatch < Rounds.LONGEST.toNanos() / 2) {
            usualGap = 2 * sinceLastBatch / GAPS_OF_GRACE;
        } else {
            usualGap = 0;
        }
    }

    private void sendIfDue() {
        if (items.isEmpty()) {
            return;
        }
        long stoppedAt =
                watchedFrom + STOPPED_AT_ONE_IN * sumOfWatchedNanos / Math.max(1, watched) + GAPS_OF_GRACE * usualGap;
        long dueAt = inFlight > 0 ? deadline : Math.min(deadline, stoppedAt);
        long left = dueAt - nanos.getAsLong();
        if (left <= 0) {
            flush();
        } else if (dueAt < alarmAt) {
            alarm.cancel();
            alarmAt = dueAt;
            alarm = loop.after(Duration.ofNanos(left), () -> {
                alarmAt = Long.MAX_VALUE;
                sendIfDue();
            });
        }
    }
}
