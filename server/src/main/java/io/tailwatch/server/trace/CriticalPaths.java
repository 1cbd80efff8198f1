package io.tailwatch.server.trace;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.tailwatch.model.Schedule;
import io.tailwatch.runtime.Loop;
import io.tailwatch.runtime.TickTrace.Step;
import io.tailwatch.transport.Liveness;
import io.tailwatch.transport.Member;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongFunction;
import java.util.stream.Stream;

/** Tells this server's trace, and makes each tick's {@link CriticalPath} of all servers' traces. */
public final class CriticalPaths {
    private static final int KEPT_TICKS = 60;

    /** Gossip takes up to half of this to reach every server. */
    private static final long NEWS_MILLIS = 1_000;

    private final int self;
    private final TraceNews news;
    private final Liveness liveness;
    private final Schedule schedule;
    private final LongFunction<List<Set<Integer>>> regionsAt;
    private final MeterRegistry registry;

    /** By tick and server. */
    private final NavigableMap<Long, Map<Integer, Map<Step, Long>>> heard = new TreeMap<>();

    private long settled = -1;
    private volatile List<CriticalPath> recent = List.of();

    public CriticalPaths(int self, TraceNews news, LongFunction<List<Set<Integer>>> regionsAt, MeterRegistry registry) {
        this.self = self;
        this.news = news;
        liveness = news.liveness();
        schedule = news.schedule();
        this.regionsAt = regionsAt;
        this.registry = registry;
    }

    /** The manual clock's ticks have no time to count from. */
    public void start(Loop loop) {
        if (!schedule.manual()) {
            loop.every(Duration.ofMillis(schedule.tickMillis()), this::review);
        }
    }

    /** Oldest first, up to about five ticks ago. For any thread. */
    public List<CriticalPath> recent() {
        return recent;
    }

    private void review() {
        if (!liveness.hasMajority()) {
            return;
        }
        news.tell();
        for (Member member : liveness.members()) {
            news.toldBy(member.id())
                    .tailMap(settled, false)
                    .forEach((tick, ends) ->
                            heard.computeIfAbsent(tick, _ -> new TreeMap<>()).put(member.id(), ends));
        }
        // A tick's deadline is the next one's close, and each server tells of it within a tick more.
        settled = schedule.lastClosedAt(liveness.nowMillis() - NEWS_MILLIS) - 2;
        Map<Long, Map<Integer, Map<Step, Long>>> due = heard.headMap(settled, true);
        due.forEach((tick, ends) -> keep(CriticalPath.ofQuickestTeam(tick, schedule, ends, regionsAt.apply(tick))));
        due.clear();
    }

    /** Each server counts only what is charged to itself, so the metrics add up over the cluster and name the server. */
    private void keep(CriticalPath path) {
        recent = Stream.concat(recent.stream().filter(old -> old.tick() > path.tick() - KEPT_TICKS), Stream.of(path))
                .toList();
        for (CriticalPath.Leg leg : path.steps()) {
            boolean own = leg.server() == self;
            Counter.builder("tailwatch.critical.path.seconds")
                    .description("How long ticks have waited for this server to end that step")
                    .tag("step", leg.step())
                    .register(registry)
                    .increment(own ? (double) leg.ms() / 1000 : 0);
            Counter.builder("tailwatch.late.ticks")
                    .description("Late ticks whose longest wait was for that step on this server")
                    .tag("step", leg.step())
                    .register(registry)
                    .increment(own && path.late() && leg.equals(path.longest()) ? 1 : 0);
        }
    }
}
