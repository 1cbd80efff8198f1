package io.tailwatch.runtime;

import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongSupplier;

/** When this server last ended each step of its newest ticks. Thread-safe. */
public final class TickTrace {
    /** In the order in which a result waits for them. Ordinals are part of the wire format. */
    public enum Step {
        /** The region is done with the tick before, has this one's map, and asks for its paths. */
        START,
        /** A shard's leader has applied the seal. */
        SEAL,
        /** A replica has made the reply to a region that had asked before the seal. */
        SERVE,
        /** The region has applied all replies. */
        LOAD,
        /** It has searched its own paths for its own queries. */
        SEARCH,
        /** It has answered another's probes. */
        PROBE,
        /** It has stopped waiting for answers. */
        MERGE,
        /** A second server has its results. */
        COPY,
        /** A gateway has written them to a subscriber. */
        WRITE;

        public String label() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    private static final int KEPT_TICKS = 16;

    private final LongSupplier nanos;
    private final NavigableMap<Long, Map<Step, Long>> ends = new TreeMap<>();

    public TickTrace(LongSupplier nanos) {
        this.nanos = nanos;
    }

    public synchronized void mark(Step step, long tick) {
        ends.computeIfAbsent(tick, _ -> new EnumMap<>(Step.class)).put(step, nanos.getAsLong());
        if (ends.size() > KEPT_TICKS) {
            ends.pollFirstEntry();
        }
    }

    /** For each step that has been marked. */
    public synchronized Map<Step, Long> millisSinceEnds(long tick) {
        long now = nanos.getAsLong();
        Map<Step, Long> since = new EnumMap<>(Step.class);
        ends.getOrDefault(tick, Map.of()).forEach((step, end) -> since.put(step, (now - end) / 1_000_000));
        return since;
    }
}
