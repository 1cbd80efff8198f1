package io.tailwatch.server.trace;

import io.tailwatch.model.Schedule;
import io.tailwatch.model.wire.ByteReader;
import io.tailwatch.model.wire.ByteWriter;
import io.tailwatch.runtime.TickTrace;
import io.tailwatch.runtime.TickTrace.Step;
import io.tailwatch.transport.Liveness;
import java.util.EnumMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Servers' newest {@link TickTrace traces}, as their heartbeats carry them. Times are milliseconds after a tick's scheduled close. */
public record TraceNews(TickTrace trace, Liveness liveness, Schedule schedule) {
    private static final Logger LOG = LoggerFactory.getLogger(TraceNews.class);
    private static final String SUBJECT = "trace";

    /** Each tick is told with the next ones too, as a server may hear only the newest of several gossiped values. */
    private static final int TOLD_TICKS = 3;

    private static final long NEVER = Short.MIN_VALUE;

    /** When this server has ended each step so far. */
    public Map<Step, Long> own(long tick) {
        long now = liveness.nowMillis() - schedule.closeMillis(tick);
        Map<Step, Long> ends = trace.millisSinceEnds(tick);
        ends.replaceAll((_, ago) -> now - ago);
        return ends;
    }

    /** Tells of the ticks whose deadlines have just passed. */
    public void tell() {
        var out = new ByteWriter(128);
        long newest = schedule.lastClosedAt(liveness.nowMillis()) - 1;
        for (long tick = newest - TOLD_TICKS + 1; tick <= newest; tick++) {
            Map<Step, Long> ends = own(tick);
            if (!ends.isEmpty()) {
                out.signed(tick);
                for (Step step : Step.values()) {
                    out.signed(ends.getOrDefault(step, NEVER));
                }
            }
        }
        if (out.size() > 0) {
            LOG.debug("Tick {}: {}", newest - 1, own(newest - 1));
            liveness.gossip(SUBJECT, out.toArray());
        }
    }

    /** By tick, what that server has last told. */
    public NavigableMap<Long, Map<Step, Long>> toldBy(int server) {
        NavigableMap<Long, Map<Step, Long>> ticks = new TreeMap<>();
        for (var in = new ByteReader(liveness.announced(server, SUBJECT).orElse(new byte[0])); in.hasMore(); ) {
            Map<Step, Long> ends = new EnumMap<>(Step.class);
            ticks.put(in.signed(), ends);
            for (Step step : Step.values()) {
                ends.put(step, in.signed());
            }
            ends.values().removeIf(end -> end == NEVER);
        }
        return ticks;
    }
}
