package io.tailwatch.engine;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** The trackers of the open watches, one for each distinct question. Thread-safe. */
final class Trackers {
    private record Question(int k, LongArrayList leftOut) {}

    private final PathStore paths;
    private final Horizon horizon;

    /** Places in {@link #open}, which can be listed without a cache miss for each. */
    private final Map<Question, Integer> places = new HashMap<>();

    private final List<Tracker> open = new ArrayList<>();

    Trackers(PathStore paths, Horizon horizon) {
        this.paths = paths;
        this.horizon = horizon;
    }

    synchronized Tracker open(int k, long[] leftOut) {
        int place = places.computeIfAbsent(new Question(k, new LongArrayList(leftOut)), _ -> open.size());
        if (place == open.size()) {
            open.add(new Tracker(paths, horizon, k, leftOut.clone()));
        }
        open.get(place).watches++;
        return open.get(place);
    }

    /** Says whether that was its last watch. */
    synchronized boolean close(Tracker tracker) {
        if (--tracker.watches == 0) {
            int place = Objects.requireNonNull(places.remove(question(tracker)));
            Tracker last = open.removeLast();
            if (place < open.size()) {
                open.set(place, last);
                places.put(question(last), place);
            }
        }
        return tracker.watches == 0;
    }

    synchronized Tracker[] all() {
        return open.toArray(Tracker[]::new);
    }

    private static Question question(Tracker tracker) {
        return new Question(tracker.forecast().k, LongArrayList.wrap(tracker.forecast().leftOut));
    }
}
