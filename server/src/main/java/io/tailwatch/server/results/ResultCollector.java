package io.tailwatch.server.results;

import io.tailwatch.model.Result;
import io.tailwatch.model.Schedule;
import io.tailwatch.model.StandingQuery;
import io.tailwatch.net.Liveness;
import io.tailwatch.net.Member;
import io.tailwatch.net.Peers;
import io.tailwatch.net.Topic;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/** Gathers results from every region, and asks for a backfill when the live run has passed a tick without them. */
public final class ResultCollector implements ResultSource {
    private static final long LONGEST_WAIT_MILLIS = 10_000;
    /** Regions are told to reply this long before the collector gives up, so that their replies still count. */
    private static final long REPLY_MARGIN_MILLIS = 40;

    private static final Duration TIMEOUT = Duration.ofMillis(LONGEST_WAIT_MILLIS + 5000);
    /** In a healthy tick every region replies once, well within this time of the first. */
    private static final long ASK_AGAIN_NANOS = Duration.ofMillis(100).toNanos();

    private static final long BACKFILL_AGAIN_NANOS = Duration.ofMillis(250).toNanos();
    private static final long RECHECK_MILLIS = 15;
    /** After an outage hundreds of ticks may wait for a backfill at once. */
    private static final long BACKFILL_RECHECK_MILLIS = 100;

    /** A backfill starts by reading whole windows, so one that is wanted sooner than this would be wasted. */
    private static final long SHORTEST_BACKFILL_MILLIS = 2000;

    /** The exchange with one server. */
    private static final class Poll {
        volatile boolean waiting;
        volatile int seen;
        volatile boolean passed;
        volatile long repliedNanos = System.nanoTime() - ASK_AGAIN_NANOS;
    }

    private final Peers peers;
    private final Liveness liveness;
    private final LongSupplier newestTick;
    private final LongConsumer requestBackfill;
    private final Executor executor;

    /** The newest tick is the last whose results could have been published. */
    public ResultCollector(
            Peers peers, Liveness liveness, LongSupplier newestTick, LongConsumer requestBackfill, Executor executor) {
        this.peers = peers;
        this.liveness = liveness;
        this.newestTick = newestTick;
        this.requestBackfill = requestBackfill;
        this.executor = executor;
    }

    @Override
    public CompletableFuture<List<Result>> collect(long tick, List<StandingQuery> queries, long giveUpMillis) {
        CompletableFuture<List<Result>> outcome = new CompletableFuture<>();
        Thread.startVirtualThread(() -> {
            Gathering gathering =
                    new Gathering(tick, queries, giveUpMillis - liveness.nowMillis() > SHORTEST_BACKFILL_MILLIS);
            try {
                gather(tick, gathering, giveUpMillis, outcome::isDone);
            } catch (InterruptedException stopped) {
                Thread.currentThread().interrupt();
            } finally {
                outcome.complete(gathering.resultsFor(queries));
            }
        });
        return outcome;
    }

    private void gather(long tick, Gathering gathering, long giveUpMillis, BooleanSupplier cancelled)
            throws InterruptedException {
        Map<Integer, Poll> polls = new HashMap<>();
        Semaphore replies = new Semaphore(0);
        long backfillAskedNanos = System.nanoTime();
        while (!gathering.settled() && !cancelled.getAsBoolean()) {
            long leftMillis = giveUpMillis - liveness.nowMillis();
            if (leftMillis <= 0) {
                return;
            }
            long waitMillis = Math.min(LONGEST_WAIT_MILLIS, leftMillis - REPLY_MARGIN_MILLIS);
            boolean allPassed = liveness.hasMajority();
            byte[] wanted = null;
            for (Member member : liveness.members()) {
                Poll poll = polls.computeIfAbsent(member.id(), _ -> new Poll());
                if (liveness.isUp(member.id())) {
                    allPassed &= poll.passed;
                    if (!poll.waiting && waitMillis >= 0 && System.nanoTime() - poll.repliedNanos >= ASK_AGAIN_NANOS) {
                        wanted = wanted == null ? ResultRequest.encodeQueries(gathering.missingQueries()) : wanted;
                        ask(
                                member.id(),
                                poll,
                                ResultRequest.encode(tick, poll.seen, waitMillis, wanted),
                                gathering,
                                replies::release);
                    }
                }
            }
            if (!allPassed) {
                // A region that only seems to be down is back within this time, and saves all of them a backfill.
                backfillAskedNanos = System.nanoTime();
            }
            if (allPassed
                    && leftMillis > SHORTEST_BACKFILL_MILLIS
                    && !gathering.settled()
                    && System.nanoTime() - backfillAskedNanos >= BACKFILL_AGAIN_NANOS) {
                if (tick < newestTick.getAsLong() - Schedule.RECOMPUTABLE_TICKS) {
                    return;
                }
                requestBackfill.accept(tick);
                backfillAskedNanos = System.nanoTime();
            }
            if (!replies.tryAcquire(
                    Math.min(allPassed ? BACKFILL_RECHECK_MILLIS : RECHECK_MILLIS, leftMillis),
                    TimeUnit.MILLISECONDS)) {
                suspectLast(polls);
            }
        }
    }

    /** All regions finish at about the same time, so the last few are overdue. */
    private void suspectLast(Map<Integer, Poll> polls) {
        List<Integer> silent = polls.entrySet().stream()
                .filter(poll -> poll.getValue().waiting && poll.getValue().seen == 0)
                .map(Map.Entry::getKey)
                .toList();
        if (silent.size() <= Math.ceilDiv(polls.size(), 4)) {
            silent.forEach(peers::suspect);
        }
    }

    private void ask(int server, Poll poll, byte[] request, Gathering gathering, Runnable replied) {
        poll.waiting = true;
        var _ = peers.callRepeatable(server, Topic.RESULTS, request, TIMEOUT)
                .thenApplyAsync(bytes -> gathering.accept(server, bytes), executor)
                .whenComplete((reply, failure) -> {
                    // A server that broke off may come back with an empty store, so what was seen is forgotten.
                    poll.seen = failure == null ? reply.revision() : 0;
                    poll.passed = failure == null && reply.passed();
                    poll.repliedNanos = failure == null && reply.revision() == 0
                            ? System.nanoTime() - ASK_AGAIN_NANOS
                            : System.nanoTime();
                    poll.waiting = false;
                    replied.run();
                });
    }
}
