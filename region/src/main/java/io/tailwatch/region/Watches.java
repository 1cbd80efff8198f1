package io.tailwatch.region;

import io.tailwatch.engine.Engine;
import io.tailwatch.engine.Matches;
import io.tailwatch.engine.Watch;
import io.tailwatch.model.Measure;
import io.tailwatch.paths.Workers;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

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

    private static final int PAGE_ENTRIES = 1024;

    static final class Entry {
        final Watch watch;
        private final long query;
        private final Measure measure;
        private final int k;
        private final long[] leftOut;
        private long usedTick;

        /** By one of the {@link Routines}, whose searches do not say that they use it. */
        boolean held;

        /** The limit of the last probe. */
        long probedDm = Watch.NO_LIMIT;

        /** What that probe's query had taken in all regions, beyond an ordinary one. */
        long probedNanos;

        /** The watch's {@link Watch#extraNanos} after that probe. Asking the watch takes several cache misses. */
        private int lastNanos;

        private Entry(long query, Watch watch, Measure measure, int k, long[] leftOut, long tick) {
            this.query = query;
            this.watch = watch;
            this.measure = measure;
            this.k = k;
            this.leftOut = leftOut;
            this.usedTick = tick;
        }

        private boolean isFor(Measure otherMeasure, int otherK, long[] otherLeftOut) {
            return measure == otherMeasure && k == otherK && Arrays.equals(leftOut, otherLeftOut);
        }

        void use(long tick) {
            usedTick = tick;
        }

        void probedBy(Probe probe) {
            watch.planLast(probe.tier() > 0);
            probedDm = probe.limitDm();
            probedNanos = probe.extraNanos();
        }

        /** Null if it was broken off. */
        @Nullable
        Matches answer(Probe probe, long tick, BooleanSupplier stop) {
            probedBy(probe);
            use(tick);
            Matches matches = watch.searchUnless(stop, probe.riderPoints(), probe.limitDm());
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
            return tick - usedTick > IDLE_TICKS && !held;
        }
    }

    private final Engine engine;
    private final Map<Long, Entry> byQuery = new ConcurrentHashMap<>();

    /** In order of opening, which is about their order in memory. In pages, which workers sweep side by side. */
    private final List<List<Entry>> pages = new ArrayList<>();

    private volatile long mostKept = QueryRoom.USUAL.mostGuests();

    Watches(Engine engine) {
        this.engine = engine;
    }

    int size() {
        return byQuery.size();
    }

    /** Beyond so many, a probe's watch lasts for one search. */
    void keepAtMost(long watches) {
        mostKept = watches;
    }

    /** Gives the visitor the entry of a probe's query. It is locked, since a repeated probe may overlap the first. */
    void visit(Probe probe, long tick, Consumer<Entry> visitor) {
        boolean kept = byQuery.size() < mostKept || byQuery.containsKey(probe.query());
        Entry entry = kept
                ? of(probe.query(), probe.measure(), probe.k(), probe.leftOut(), tick)
                : open(probe.query(), probe.measure(), probe.k(), probe.leftOut(), tick);
        synchronized (entry) {
            visitor.accept(entry);
        }
        if (!kept) {
            entry.watch.close();
        }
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
            return listed(open(query, measure, k, leftOut, tick));
        }));
    }

    private Entry open(long query, Measure measure, int k, long[] leftOut, long tick) {
        Watch watch = measure == Measure.TRAIL ? engine.watchTrail(k, leftOut) : engine.watch(k, leftOut);
        return new Entry(query, watch, measure, k, leftOut, tick);
    }

    private synchronized Entry listed(Entry entry) {
        if (pages.isEmpty() || pages.getLast().size() >= PAGE_ENTRIES) {
            pages.add(new ArrayList<>());
        }
        pages.getLast().add(entry);
        return entry;
    }

    /** Closes the idle ones of some pages, so that each has its turn in a few ticks. An entry that is not {@link Entry#idleAt idle} is still open. */
    void sweep(long tick, Workers workers) {
        workers.run(pages.size(), page -> {
            if ((page + tick) % IDLE_TICKS == 0) {
                pages.get(page).removeIf(entry -> closeIfIdle(entry, tick));
            }
        });
        for (int page = pages.size() - 1; page > 0; page--) {
            if (pages.get(page - 1).size() + pages.get(page).size() <= PAGE_ENTRIES) {
                pages.get(page - 1).addAll(pages.remove(page));
            }
        }
    }

    private boolean closeIfIdle(Entry entry, long tick) {
        // One whose id went to another query is closed already.
        if (entry.idleAt(tick) && byQuery.remove(entry.query, entry)) {
            entry.watch.close();
        }
        return entry.idleAt(tick);
    }
}
