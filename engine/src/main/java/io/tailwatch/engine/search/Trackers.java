package io.tailwatch.engine.search;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** One {@link Tracker} for each list of vehicles that an open watch leaves out, which starts with its rider. Thread-safe. */
final class Trackers {

    private final Map<LongArrayList, Tracker> byLeftOut = new HashMap<>();

    /** Going through the map would wait for one cache miss after another. */
    private final List<Tracker> all = new ArrayList<>();

    synchronized Tracker open(LongArrayList leftOut, Supplier<Tracker> maker) {
        Tracker tracker = byLeftOut.computeIfAbsent(leftOut, _ -> maker.get());
        if (tracker.watches++ == 0) {
            tracker.place = all.size();
            all.add(tracker);
        }
        return tracker;
    }

    synchronized void close(LongArrayList leftOut, Tracker tracker) {
        if (--tracker.watches == 0) {
            byLeftOut.remove(leftOut);
            all.getLast().place = tracker.place;
            all.set(tracker.place, all.getLast());
            all.removeLast();
        }
    }

    synchronized Tracker[] toArray() {
        return all.toArray(new Tracker[0]);
    }
}
