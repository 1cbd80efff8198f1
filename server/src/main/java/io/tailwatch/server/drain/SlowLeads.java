package io.tailwatch.server.drain;

import io.tailwatch.runtime.TickTrace.Step;
import io.tailwatch.server.trace.TraceNews;
import io.tailwatch.transport.Drain;
import io.tailwatch.transport.Liveness;
import io.tailwatch.transport.Member;
import java.util.Collections;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.DoubleSupplier;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Whether this server should lead nothing, although no {@link Symptom} is bad enough to take its region. That is so if regions keep waiting far
 * longer for its shards than for the others', whatever the cause, or if it alone keeps being stopped for moments.
 */
final class SlowLeads {
    /** One stall delays a tick or two. */
    private static final int TICKS = 3;

    private static final int SERVES_LATER_BY = 2;
    private static final int WAKES_LATER_BY = 3;

    /** A change of leader costs about as much. */
    private static final long LEAST_LAG_MILLIS = 100;

    /** If all have begun to wake late, this server hears of it within that time. */
    private static final long NEWS_MILLIS = 600;

    /** Until then it may be running code that is not compiled. */
    private static final long FIRST_TICKS = 30;

    /** More than such code explains. */
    private static final long FIRST_LAG_MILLIS = 250;

    /** Counting the leads was a fifth of an idle server's draining, and a lead lasts for ticks. */
    private static final int REVIEWS_A_BURDEN = 10;

    private final int self;
    private final TraceNews news;
    private final Liveness liveness;
    private final LateWakes wakes;
    private final DoubleSupplier burden;

    /** By tick, the greatest. */
    private final NavigableMap<Long, Double> burdens = new TreeMap<>();

    private long firstLedTick = Long.MAX_VALUE;
    private long wokeWellMillis;
    private long reviews;

    /** @param burden the shards that it leads, over a server's even share */
    SlowLeads(int self, TraceNews news, DoubleSupplier burden) {
        this.burden = burden;
        this.self = self;
        this.news = news;
        liveness = news.liveness();
        wakes = new LateWakes(liveness);
    }

    /** Called many times a second, with how late that call is. */
    boolean review(long lateNanos) {
        if (news.schedule().manual() || !liveness.hasMajority()) {
            return false;
        }
        long now = liveness.nowMillis();
        long newest = news.schedule().lastClosedAt(now);
        wakes.add(lateNanos);
        if (reviews++ % REVIEWS_A_BURDEN == 0 || !burdens.containsKey(newest)) {
            burdens.merge(newest, Math.max(1, burden.getAsDouble()), Math::max);
            burdens.headMap(newest - TICKS).clear();
        }
        if (firstLedTick > newest && servedAt(news.own(newest)) == 0) {
            return false;
        }
        firstLedTick = Math.min(firstLedTick, newest);
        wokeWellMillis = wakesLate() ? wokeWellMillis : now;
        return newest - firstLedTick < FIRST_TICKS
                ? servesLate(newest, FIRST_LAG_MILLIS)
                : now - wokeWellMillis >= NEWS_MILLIS || servesLate(newest, LEAST_LAG_MILLIS);
    }

    /** Its own matching never does that to it. */
    boolean isOftenStopped() {
        return wakes.ownTenths() >= WAKES_LATER_BY;
    }

    private boolean wakesLate() {
        int own = wakes.ownTenths();
        return own >= WAKES_LATER_BY
                && usual(wakes::tenthsOf).stream().anyMatch(usual -> own >= WAKES_LATER_BY * usual);
    }

    private boolean servesLate(long newest, long leastLagMillis) {
        if (servedAt(news.own(newest)) <= leastLagMillis) {
            return false;
        }
        long first = newest - TICKS + 1;
        long best = LongStream.rangeClosed(first, newest)
                .map(tick -> servedAt(news.own(tick)))
                .min()
                .orElseThrow();
        IntToLongFunction worst = server -> news.toldBy(server).tailMap(first).values().stream()
                .mapToLong(SlowLeads::servedAt)
                .max()
                .orElse(0);
        // A successor is later for its second shard. If it then gave up both, so would its successors.
        double fairBest = (double) best / Collections.max(burdens.values());
        return best > leastLagMillis
                && usual(worst).stream()
                        .anyMatch(usual ->
                                fairBest >= (double) (SERVES_LATER_BY * usual) && best >= usual + leastLagMillis);
    }

    /** 0 for a server that led nothing. */
    private static long servedAt(Map<Step, Long> ends) {
        return ends.containsKey(Step.SEAL) ? Math.max(ends.get(Step.SEAL), ends.getOrDefault(Step.SERVE, 0L)) : 0;
    }

    /** One that has taken over leads is slower for that, and must not pass them on until few servers have them all. */
    boolean othersHaveRoom() {
        long out = others().filter(server -> !Drain.accepts(liveness, server, Drain.Work.LEADS))
                .count();
        return out <= liveness.members().size() / 10;
    }

    /** What three quarters of the other servers are within, leaving out those with 0. */
    private OptionalLong usual(IntToLongFunction ofServer) {
        long[] all =
                others().mapToLong(ofServer).filter(value -> value > 0).sorted().toArray();
        return all.length == 0 ? OptionalLong.empty() : OptionalLong.of(all[all.length * 3 / 4]);
    }

    private IntStream others() {
        return liveness.members().stream().mapToInt(Member::id).filter(server -> server != self);
    }
}
