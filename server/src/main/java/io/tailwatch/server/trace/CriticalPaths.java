package io.tailwatch.server.trace;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.tailwatch.model.Schedule;
import io.tailwatch.model.wire.ByteReader;
import io.tailwatch.model.wire.ByteWriter;
import io.tailwatch.runtime.Loop;
import io.tailwatch.runtime.TickTrace;
import io.tailwatch.runtime.TickTrace.Step;
import io.tailwatch.transport.Liveness;
import io.tailwatch.transport.Member;
import java.time.Duration;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongFunction;
import java.util.stream.Stream;

/** Tells this server's {@link TickTrace} with its heartbeats, and makes each tick's {@link CriticalPath} of all servers' traces. */
public final class CriticalPaths {
    private static final String SUBJECT = "trace";
    private static final int KEPT_TICKS = 60;

    /** A mention takes up to half of this to reach every server. */
    private static final long NEWS_MILLIS = 1_000;

    /** Each tick is told with the next ones too, as a server may hear only the newest of several mentions. */
    private static final int TOLD_TICKS = 3;

    private static final long NEVER = Short.MIN_VALUE;

    private final int self;
    private final TickTrace trace;
    private final Liveness liveness;
    private final Schedule schedule;
    private final LongFunction<Set<Integer>> regionsAt;
    private final MeterRegistry registry;

    /** By tick and server. */
    private final NavigableMap<Long, Map<Integer, Map<Step, Long>>> heard = new TreeMap<>();

    private long settled = -1;
    private volatile List<CriticalPath> recent = List.of();

    public CriticalPaths(
            int self,
            TickTrace trace,
            Liveness liveness,
            Schedule schedule,
            LongFunction<Set<Integer>> regionsAt,
            MeterRegistry registry) {
        this.self = self;
        this.trace = trace;
        this.liveness = liveness;
        this.schedule = schedule;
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
        long now = liveness.nowMillis();
        tell(schedule.lastClosedAt(now) - 1);
        for (Member member : liveness.members()) {
            liveness.announced(member.id(), SUBJECT).ifPresent(told -> hear(member.id(), told));
        }
        // A tick's deadline is the next one's close, and each server tells of it within a tick more.
        settled = schedule.lastClosedAt(now - NEWS_MILLIS) - 2;
        Map<Long, Map<Integer, Map<Step, Long>>> due = heard.headMap(settled, true);
        due.forEach((tick, ends) -> keep(CriticalPath.of(tick, schedule, ends, regionsAt.apply(tick))));
        due.clear();
    }

    private void tell(long newest) {
        var out = new ByteWriter(128);
        long now = liveness.nowMillis();
        for (long tick = newest - TOLD_TICKS + 1; tick <= newest; tick++) {
            Map<Step, Long> ends = trace.millisSinceEnds(tick);
            if (!ends.isEmpty()) {
                out.signed(tick);
                for (Step step : Step.values()) {
                    Long ago = ends.get(step);
                    out.signed(ago == null ? NEVER : now - ago - schedule.closeMillis(tick));
                }
            }
        }
        if (out.size() > 0) {
            liveness.mention(SUBJECT, out.toArray());
        }
    }

    private void hear(int server, byte[] told) {
        for (var in = new ByteReader(told); in.hasMore(); ) {
            long tick = in.signed();
            Map<Step, Long> ends = new EnumMap<>(Step.class);
            for (Step step : Step.values()) {
                ends.put(step, in.signed());
            }
            ends.values().removeIf(end -> end == NEVER);
            if (tick > settled) {
                heard.computeIfAbsent(tick, _ -> new TreeMap<>()).put(server, ends);
            }
        }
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
