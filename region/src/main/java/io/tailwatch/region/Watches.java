package io.tailwatch.region;

import io.tailwatch.engine.Engine;
import io.tailwatch.engine.Matches;
import io.tailwatch.engine.Watch;
import io.tailwatch.model.Measure;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;

/**
 * A region's watches, by query id. A watch serves its query whether the rider is here or in another region, so it
 * stays warm when the rider crosses the border.
 */
final class Watches {
    /** Queries near a border need a neighbour on some ticks only, so its watch outlives a short silence. */
    private static final int IDLE_TICKS = 4;

    /** About what a search takes for a rider that has just turned costly. */
    private static final int USUAL_NANOS = 50_000;

    /** A cold search ranks behind every warm one. Ahead of them, it would make them cold in their turn, and an overload would never end. */
    private static final int COLD_NANOS = Integer.MAX_VALUE;

    /** Lock it while searching: a repeated probe may overlap the first. */
    static final class Entry {
        final Watch watch;
        private final Measure measure;
        private final int k;
        private final long[] leftOut;
        private long usedTick;

        /** The limit of the last probe. */
        long probedDm = Watch.NO_LIMIT;

        /** What that probe's query had taken in all regions, beyond an ordinary one. */
        long probedNanos;

        /** The watch's {@link Watch#extraNanos} after that probe. Asking the watch takes several cache misses. */
        private int lastNanos;

        private Entry(Watch watch, Measure measure, int k, long[] leftOut, long tick) {
            this.watch = watch;
            this.measure = measure;
            this.k = k;
            this.leftOut = leftOut;
            this.usedTick = tick;
        }

        private boolean isFor(Measure otherMeasure, int otherK, long[] otherLeftOut) {
            return measure == otherMeasure && k == otherK && Arrays.equals(leftOut, otherLeftOut);
        }

        Watch at(long tick) {
            usedTick = tick;
            return watch;
        }

        void probedBy(Probe probe) {
            probedDm = probe.limitDm();
            probedNanos = probe.extraNanos();
        }

        Matches answer(Probe probe, long tick) {
            probedBy(probe);
            Matches matches = at(tick).search(probe.riderPoints(), probe.limitDm());
            lastNanos = watch.extraNanos();
            return matches;
        }

        int lastNanos() {
            return lastNanos;
        }

        boolean usedSince(long tick) {
            return usedTick >= tick;
        }

        boolean idleAt(long tick) {
            return tick - usedTick > IDLE_TICKS;
        }
    }

    private final Engine engine;
    private final Map<Long, Entry> byQuery = new ConcurrentHashMap<>();

    Watches(Engine engine) {
        this.engine = engine;
    }

    /** What a costly query's next search here is expected to take. */
    long nanosOf(long query) {
        Entry entry = byQuery.get(query);
        return entry == null ? COLD_NANOS : entry.watch.extraNanos() == 0 ? USUAL_NANOS : entry.watch.extraNanos();
    }

    /** The same for a query of another region. */
    long probeNanos(long query) {
        Entry entry = byQuery.get(query);
        return entry == null ? COLD_NANOS : entry.lastNanos == 0 ? USUAL_NANOS : entry.lastNanos;
    }

    /** An id may be used again by a different query, which then gets a watch of its own. */
    Entry of(long query, Measure measure, int k, long[] leftOut, long tick) {
        Entry found = byQuery.get(query);
        if (found != null && found.isFor(measure, k, leftOut)) {
            return found;
        }
        return Objects.requireNonNull(byQuery.compute(query, (_, known) -> {
            if (known != null && known.isFor(measure, k, leftOut)) {
                return known;
            }
            if (known != null) {
                known.watch.close();
            }
            Watch watch = measure == Measure.TRAIL ? engine.watchTrail(k, leftOut) : engine.watch(k, leftOut);
            return new Entry(watch, measure, k, leftOut, tick);
        }));
    }

    /** Closes the idle ones. An entry that is not {@link Entry#idleAt idle} is still open. */
    void sweep(long tick) {
        byQuery.values().removeIf(entry -> {
            boolean idle = entry.idleAt(tick);
            if (idle) {
                entry.watch.close();
            }
            return idle;
        });
    }
}
