package io.tailwatch.faults.history;

import io.tailwatch.model.Measure;
import io.tailwatch.model.Result;
import io.tailwatch.model.Status;
import io.tailwatch.model.wire.ResultJson;
import java.nio.charset.StandardCharsets;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/** The ids of a history's trail queries. After a new generation they stay incomplete for a window longer than the others. */
public final class TrailQueries implements Consumer<Event> {
    private final Set<Long> ids = ConcurrentHashMap.newKeySet();

    @Override
    public void accept(Event event) {
        if (event instanceof Event.Put put && put.query().measure() == Measure.TRAIL) {
            ids.add(put.query().id());
        }
    }

    public boolean has(long query) {
        return ids.contains(query);
    }

    public boolean isIncomplete(Result result) {
        return result.status() == Status.INCOMPLETE && has(result.query());
    }

    /** Whether each of the event's stale results is an incomplete one of a trail query. */
    public boolean areAllThatIsStaleIn(Event.Received event) {
        return !ids.isEmpty()
                && ResultJson.readEvent(event.data().getBytes(StandardCharsets.UTF_8)).results().stream()
                        .allMatch(result -> !result.status().isStale() || isIncomplete(result));
    }
}
