package io.tailwatch.server.drain;

import io.tailwatch.runtime.TickTrace.Step;
import io.tailwatch.server.trace.TraceNews;
import io.tailwatch.transport.Drain;
import io.tailwatch.transport.Member;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Whether regions keep waiting far longer for this server's shards than for any other's. It goes by the effect, so it finds causes
 * that no {@link Symptom} measures, or that are too mild for one, such as a host that takes half of the cores.
 */
final class SlowLeads {
    /** One stall delays a tick or two. */
    private static final int TICKS = 3;

    private static final int SLOWER_BY = 2;

    /** A change of leader costs about as much. */
    private static final long LEAST_LAG_MILLIS = 100;

    /** Until then it may be running code that is not compiled. */
    private static final long FIRST_TICKS = 30;

    private final int self;
    private final TraceNews news;
    private long firstLedTick = Long.MAX_VALUE;

    SlowLeads(int self, TraceNews news) {
        this.self = self;
        this.news = news;
    }

    boolean review() {
        long newest = news.schedule().lastClosedAt(news.liveness().nowMillis());
        if (news.schedule().manual() || servedAt(news.own(newest)) == 0) {
            return false;
        }
        firstLedTick = Math.min(firstLedTick, newest);
        long first = newest - TICKS + 1;
        long best = LongStream.rangeClosed(first, newest)
                .map(tick -> servedAt(news.own(tick)))
                .min()
                .orElseThrow();
        return newest - firstLedTick >= FIRST_TICKS
                && best > LEAST_LAG_MILLIS
                && othersHaveRoom()
                && usualMillis(first).stream()
                        .anyMatch(usual -> best >= Math.max(SLOWER_BY * usual, usual + LEAST_LAG_MILLIS));
    }

    /** 0 for a server that led nothing. */
    private static long servedAt(Map<Step, Long> ends) {
        return ends.containsKey(Step.SEAL) ? Math.max(ends.get(Step.SEAL), ends.getOrDefault(Step.SERVE, 0L)) : 0;
    }

    /** One that has taken over leads is slower for that, and must not pass them on until few servers have them all. */
    private boolean othersHaveRoom() {
        long out = others().filter(server -> !Drain.accepts(news.liveness(), server, Drain.Work.LEADS))
                .count();
        return out <= news.liveness().members().size() / 10;
    }

    /** The time by which three quarters of the other leaders have served each tick from that one on. */
    private OptionalLong usualMillis(long firstTick) {
        long[] worst = others().mapToLong(server -> news.toldBy(server).tailMap(firstTick).values().stream()
                        .mapToLong(SlowLeads::servedAt)
                        .max()
                        .orElse(0))
                .filter(millis -> millis > 0)
                .sorted()
                .toArray();
        return worst.length == 0 ? OptionalLong.empty() : OptionalLong.of(worst[worst.length * 3 / 4]);
    }

    private IntStream others() {
        return news.liveness().members().stream().mapToInt(Member::id).filter(server -> server != self);
    }
}
