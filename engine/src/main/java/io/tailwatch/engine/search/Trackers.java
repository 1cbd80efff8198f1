package io.tailwatch.engine.search;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** One {@link Tracker} for each distinct question of the open watches. Thread-safe. */
final class Trackers {
    record Key(int k, LongArrayList leftOut) {}

    private final Map<Key, Tracker> byKey = new HashMap<>();

    /** Going through the map would wait for one cache miss after another. */
    private final List<Tracker> all = new ArrayList<>();

    synchronized Tracker open(Key key, Supplier<Tracker> maker) {
        Tracker tracker = byKey.computeIfAbsent(key, _ -> maker.get());
        if (tracker.watches++ == 0) {
            tracker.place = all.size();
            all.add(tracker);
        }
        return tracker;
    }

    synchronized void close(Key key, Tracker tracker) {
        if (--tracker.watches == 0) {
            byKey.remove(key);
            all.getLast().place = tracker.place;
            all.set(tracker.place, all.getLast());
            all.removeLast();
        }
    }

    synchronized Tracker[] toArray() {
        return all.toArray(new Tracker[0]);
    }
}
