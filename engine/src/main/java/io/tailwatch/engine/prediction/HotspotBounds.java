package io.tailwatch.engine.prediction;

import io.tailwatch.engine.store.CrowdBounds;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/**
 * Lends a {@link HotspotTally} to one search of the forest. A rider gets one once the members have cost it more than starting one
 * would, whether it is among them or far away.
 */
public final class HotspotBounds implements CrowdBounds {
    // Nanoseconds for a member: in the forest, to pass it and to read one tick of its window. Then to keep it in a
    // tally.
    private static final int PASSED = 40;
    private static final int READ = 14;
    private static final int TALLIED = 2;

    /** A tally is often lost within an epoch, as the spot's paths change owner. */
    private static final double RISK = 1.5;

    /** The rider may be far from the hotspot, and reach a new stretch so often. */
    private static final int TICKS_A_STRETCH = 8;

    private final Hotspot hotspot;
    private final HotspotTerms terms;
    private final Forecast forecast;
    private final int window;
    private final int size;

    /** The slots that it has read and that are no members. */
    private final LongArrayList strangers = new LongArrayList();

    private int passed;

    /** For a forecast that has been given up. */
    HotspotBounds(Indexes indexes, HotspotTerms terms, Forecast forecast) {
        this.terms = terms;
        this.forecast = forecast;
        hotspot = indexes.hotspot;
        window = indexes.paths.window();
        size = hotspot.isEmpty() ? 0 : hotspot.read(hotspot::size);
        HotspotTally known = forecast.tally;
        if (known != null && known.catchUp(terms)) {
            known.cover(terms, forecast.deferred);
        } else if (known != null) {
            forecast.tally = null;
        }
    }

    private boolean isMember(int slot) {
        return size > 0 && hotspot.memberAt(slot) != Hotspot.NONE;
    }

    @Override
    public long lowerBound(int slot) {
        if (!isMember(slot)) {
            return 0;
        }
        passed++;
        return forecast.tally == null ? 0 : Math.max(0, forecast.tally.lowerBoundOf(slot));
    }

    @Override
    public void beforeReading(int[] slots, int count) {
        for (int i = 0; i < count; i++) {
            if (!isMember(slots[i])) {
                strangers.add(slots[i]);
            } else if (forecast.tally == null) {
                forecast.untalliedNanos += (long) READ * window;
            }
        }
        if (size > 0 && forecast.tally == null && forecast.untalliedNanos > RISK * (double) startNanos()) {
            forecast.startTally().cover(terms, forecast.deferred);
        }
    }

    private long startNanos() {
        return hotspot.tallyNanos() + hotspot.rowNanos() * window / TICKS_A_STRETCH;
    }

    /** Call it when the search has ended. */
    public void settle() {
        long passing = (long) PASSED * passed;
        long tallying = (long) TALLIED * size + hotspot.rowNanos() / TICKS_A_STRETCH;
        if (forecast.tally == null) {
            forecast.untalliedNanos = Math.max(0, forecast.untalliedNanos + passing - tallying);
        } else if (2 * passing < tallying) {
            forecast.tally = null;
        }
        if (passed > 0 || strangers.size() >= PackedPaths.FOUNDERS) {
            hotspot.enlistPacked(strangers.elements(), strangers.size());
        }
    }
}
