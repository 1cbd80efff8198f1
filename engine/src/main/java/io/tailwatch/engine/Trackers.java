package io.tailwatch.engine;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.LinkedHashMap;
import java.util.Map;

/** The trackers of the open watches, one for each distinct question. Thread-safe. */
final class Trackers {
    private record Question(int k, LongArrayList leftOut) {}

    private final PathStore paths;
    private final Horizon horizon;

    private final Map<Question, Tracker> open = new LinkedHashMap<>();

    Trackers(PathStore paths, Horizon horizon) {
        this.paths = paths;
        this.horizon = horizon;
    }

    synchronized Tracker open(int k, long[] leftOut) {
        Tracker tracker = open.computeIfAbsent(
                new Question(k, new LongArrayList(leftOut)), _ -> new Tracker(paths, horizon, k, leftOut.clone()));
        tracker.watches++;
        return tracker;
    }

    /** Says whether that was its last watch. */
    synchronized boolean close(Tracker tracker) {
        Question question = new Question(tracker.forecast.k, LongArrayList.wrap(tracker.forecast.leftOut));
        return --tracker.watches == 0 && open.remove(question, tracker);
    }

    synchronized Tracker[] all() {
        return open.values().toArray(Tracker[]::new);
    }
}
