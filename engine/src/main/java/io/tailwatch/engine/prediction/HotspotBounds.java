package io.tailwatch.engine.prediction;

import io.tailwatch.engine.store.CrowdBounds;
import io.tailwatch.engine.store.SlotKeys;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/**
 * Lends a {@link HotspotTally} to a search of the forest. A rider gets one once the members have cost it as much as that would have,
 * whether it is among them or far away. One thread at a time.
 */
public final class HotspotBounds implements CrowdBounds {
    // Nanoseconds for one member: in the forest, to pass it and to read a tick of its window. In a tally, for a tick and for a term.
    private static final int PASSED = Integer.getInteger("passed", 40);
    private static final int READ = 14;
    private static final int TALLIED = 2;
    private static final double TERM = Double.parseDouble(System.getProperty("term", "0.7"));

    /** So many windows that one search has read may found a hotspot. */
    private static final int FOUNDERS = 400;

    private final Hotspot hotspot;
    private final HotspotTerms terms;
    private final int window;
    private final Forecast none;

    /** The paths that it has read and that are no members, as {@link SlotKeys}. */
    private final LongArrayList strangers = new LongArrayList();

    private Forecast forecast;
    private int size;
    private int passed;

    HotspotBounds(Indexes indexes, HotspotTerms terms) {
        this.terms = terms;
        hotspot = indexes.hotspot;
        window = indexes.paths.window();
        none = new Forecast(indexes, new io.tailwatch.engine.store.Question(1, new io.tailwatch.engine.store.Rider(indexes.paths), new long[0]));
        forecast = none;
    }

    /** For a forecast that has been given up. */
    public void begin(Forecast searching) {
        forecast = searching;
        strangers.clear();
        passed = 0;
        size = hotspot.isEmpty() ? 0 : hotspot.read(hotspot::size);
        if (forecast.tally != null && !forecast.tally.catchUp(terms)) {
            forecast.tally = null;
        }
        if (forecast.tally != null) {
            forecast.tally.cover(terms, forecast.deferred);
        }
    }

    @Override
    public long lowerBound(int slot) {
        if (size == 0 || hotspot.memberAt(slot) == Hotspot.NONE) {
            return 0;
        }
        passed++;
        return forecast.tally == null ? 0 : Math.max(0, forecast.tally.lowerBoundOf(slot));
    }

    @Override
    public void beforeReading(int[] slots, int count) {
        for (int i = 0; i < count; i++) {
            if (size == 0 || hotspot.memberAt(slots[i]) == Hotspot.NONE) {
                strangers.add(slots[i]);
            } else if (forecast.tally == null) {
                forecast.untalliedNanos += (long) READ * window;
            }
        }
        tallyIfOverdue();
    }

    private void tallyIfOverdue() {
        if (size > 0 && forecast.tally == null && forecast.untalliedNanos > TERM * window * size) {
            forecast.untalliedNanos = 0;
            forecast.startTally().cover(terms, forecast.deferred);
        }
    }

    public void end() {
        long saving = (long) PASSED * passed - (long) TALLIED * size;
        if (forecast.tally == null) {
            forecast.untalliedNanos = Math.max(0, forecast.untalliedNanos + saving);
        } else if (2L * PASSED * passed < (long) TALLIED * size) {
            forecast.tally = null;
        }
        hotspot.enlistPacked(strangers.elements(), strangers.size(), passed > 0 ? Collector.FEW_NEWCOMERS : FOUNDERS);
        forecast = none;
    }
}
