package io.tailwatch.server.streams;

import io.tailwatch.control.QueryBook;
import io.tailwatch.model.FeedEvent;
import io.tailwatch.model.Result;
import io.tailwatch.model.Schedule;
import io.tailwatch.model.StandingQuery;
import io.tailwatch.net.Liveness;
import io.tailwatch.server.results.ResultSource;
import io.tailwatch.server.streams.Round.Claim;
import io.vertx.core.Vertx;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gathers what all of a gateway's streams want into as few collects as possible. Streams claim ticks ahead of time, so
 * every live stream is in the one round that starts just before a tick closes. Claims that come after that, from
 * streams that are catching up, form further rounds that delay nobody else. Thread-safe.
 */
final class Pump {
    private static final Logger LOG = LoggerFactory.getLogger(Pump.class);

    /** How long before the close a round starts, so that its requests are already waiting at the regions. */
    private static final long LEAD_MILLIS = 200;

    /** A round waits until claims pause for this long, but in all no longer than {@link #MAX_GATHER_MILLIS}. */
    private static final long QUIET_MILLIS = 3;

    private static final long MAX_GATHER_MILLIS = 50;

    /** How long a tick that is asked for after its cutoff may take to be computed again. */
    static final long RECOMPUTE_MILLIS = 45_000;

    private record Key(long tick, Subject subject, Effort effort) {}

    private final Vertx timers;
    private final Schedule schedule;
    private final Liveness liveness;
    private final QueryBook book;
    private final ResultSource source;
    private final Lanes lanes = new Lanes();

    private final NavigableMap<Long, Round> unstarted = new TreeMap<>();
    private final Map<Key, Claim> unanswered = new HashMap<>();
    private boolean awaitingFix;
    private boolean closed;

    Pump(Vertx timers, Schedule schedule, Liveness liveness, QueryBook book, ResultSource source) {
        this.timers = timers;
        this.schedule = schedule;
        this.liveness = liveness;
        this.book = book;
        this.source = source;
    }

    /** Asks for a subject's event. A caller that stops waiting for it must {@link #release} it. */
    synchronized Claim claim(long tick, Subject subject, Effort effort) {
        Claim claim = unanswered.compute(
                new Key(tick, subject, effort), (key, known) -> known != null && canShare(known) ? known : join(key));
        claim.holders++;
        claim.round.effort = claim.round.effort.max(effort);
        return claim;
    }

    /** A resuming stream is promised the whole wait for its tick, of which a round under way has used some. */
    private boolean canShare(Claim claim) {
        return claim.effort != Effort.RECOMPUTE || claim.round.equals(unstarted.get(claim.round.tick));
    }

    private Claim join(Key key) {
        Round round = unstarted.computeIfAbsent(key.tick(), Round::new);
        Claim claim = new Claim(round, key.subject(), key.effort());
        round.claims.add(claim);
        round.lastJoinedNanos = System.nanoTime();
        if (round.claims.size() == 1) {
            reviewIn(QUIET_MILLIS, round);
        }
        return claim;
    }

    void release(Claim claim) {
        Round round = claim.round;
        synchronized (this) {
            if (--claim.holders > 0 || claim.publication.isDone()) {
                return;
            }
            unanswered.remove(new Key(round.tick, claim.subject, claim.effort), claim);
            round.claims.remove(claim);
            if (!round.claims.isEmpty()) {
                return;
            }
            unstarted.remove(round.tick, round);
        }
        round.abandoned.complete(true);
    }

    synchronized void close() {
        closed = true;
        lanes.close();
    }

    private void reviewIn(long millis, Round round) {
        if (!round.timerSet && !closed) {
            round.timerSet = true;
            timers.setTimer(millis, _ -> review(round));
        }
    }

    /** Starts the round if its time has come. The book is never called under the lock, since it calls back. */
    private void review(Round round) {
        boolean fixed = round.tick <= book.fixedThrough();
        long untilLead = fixed && !schedule.manual() ? millisUntilClose(round.tick) - LEAD_MILLIS : 0;
        synchronized (this) {
            round.timerSet = false;
            if (closed || round.claims.isEmpty()) {
                return;
            }
            if (fixed) {
                long gatherNanos = Math.min(
                                round.lastJoinedNanos + TimeUnit.MILLISECONDS.toNanos(QUIET_MILLIS),
                                round.openedNanos + TimeUnit.MILLISECONDS.toNanos(MAX_GATHER_MILLIS))
                        - System.nanoTime();
                long wait = Math.max(untilLead, TimeUnit.NANOSECONDS.toMillis(gatherNanos));
                if (wait > 0) {
                    // At most a tick at a time, because the cluster's clock may be corrected meanwhile.
                    reviewIn(Math.min(wait, schedule.tickMillis()), round);
                } else {
                    unstarted.remove(round.tick);
                    List<Claim> claims = List.copyOf(round.claims);
                    workersFor(round).execute(() -> start(round, claims));
                }
                return;
            }
        }
        awaitFix();
    }

    /** One wait serves all rounds, so a stream that starts in the far future leaves nothing behind in the book. */
    private void awaitFix() {
        long fixedThrough = book.fixedThrough();
        synchronized (this) {
            unstarted.headMap(fixedThrough, true).values().forEach(round -> reviewIn(1, round));
            if (awaitingFix || closed || unstarted.higherKey(fixedThrough) == null) {
                return;
            }
            awaitingFix = true;
        }
        var _ = book.whenFixed(fixedThrough + 1)
                .whenComplete((_, _) -> timers.setTimer(1, _ -> {
                    synchronized (this) {
                        awaitingFix = false;
                    }
                    awaitFix();
                }));
    }

    private Executor workersFor(Round round) {
        long now = liveness.nowMillis();
        if (schedule.manual() || now <= schedule.deadlineMillis(round.tick)) {
            return lanes.live();
        }
        return isTooOld(round, now) ? lanes.history() : lanes.catchUp();
    }

    private boolean isTooOld(Round round, long nowMillis) {
        return round.effort == Effort.NONE
                || round.tick < schedule.lastClosedAt(nowMillis) - Schedule.RECOMPUTABLE_TICKS;
    }

    private void start(Round round, List<Claim> claims) {
        var _ = CompletableFuture.completedFuture(new Round.Order())
                .thenCompose(order -> {
                    claims.forEach(claim -> order.add(claim, claim.subject.queries(book, round.tick)));
                    CompletableFuture<List<Result>> collecting = collect(round, order.queries());
                    var _ = round.abandoned.thenRun(() -> collecting.cancel(false));
                    return collecting.thenAcceptAsync(
                            results -> order.distribute(results, this::publish),
                            task -> workersFor(round).execute(task));
                })
                .exceptionally(failure -> {
                    if (!round.abandoned.isDone()) {
                        LOG.error("Could not collect tick {}; its streams end", round.tick, failure);
                    }
                    claims.forEach(claim -> answer(claim).completeExceptionally(failure));
                    return null;
                });
    }

    private CompletableFuture<List<Result>> collect(Round round, List<StandingQuery> queries) {
        long tick = round.tick;
        if (queries.isEmpty()) {
            long wait = schedule.manual() ? 0 : millisUntilClose(tick);
            return wait <= 0
                    ? CompletableFuture.completedFuture(List.of())
                    : new CompletableFuture<List<Result>>().completeOnTimeout(List.of(), wait, TimeUnit.MILLISECONDS);
        }
        if (schedule.manual()) {
            return source.collect(tick, queries, ResultSource.NEVER);
        }
        long now = liveness.nowMillis();
        if (isTooOld(round, now)) {
            return CompletableFuture.completedFuture(queries.stream()
                    .map(standing -> Result.incomplete(standing.query().id(), tick))
                    .toList());
        }
        long cutoff = schedule.cutoffMillis(tick);
        long latePatience = round.effort == Effort.RECOMPUTE ? RECOMPUTE_MILLIS : schedule.tickMillis();
        // A reconnect just before the cutoff still needs time for one round trip, or it would lose a real result.
        long giveUp = now >= cutoff ? now + latePatience : Math.max(cutoff, now + schedule.tickMillis() / 4);
        return source.collect(tick, queries, giveUp);
    }

    private void publish(Claim claim, List<Result> results) {
        long tick = claim.round.tick;
        long deadline = schedule.manual() ? FeedEvent.NO_DEADLINE : schedule.deadlineMillis(tick);
        answer(claim).complete(new Publication(new FeedEvent(tick, deadline, results), workersFor(claim.round)));
    }

    private synchronized CompletableFuture<Publication> answer(Claim claim) {
        unanswered.remove(new Key(claim.round.tick, claim.subject, claim.effort), claim);
        return claim.publication;
    }

    private long millisUntilClose(long tick) {
        return schedule.closeMillis(tick) - liveness.nowMillis();
    }
}
