package io.tailwatch.control;

import io.tailwatch.model.StandingQuery;
import java.util.List;

/** How a tick's queries differ from those of the tick before. Each list is in order of id, and an id may be in both. */
public record QueryChanges(List<StandingQuery> started, List<StandingQuery> ended) {
    public boolean isEmpty() {
        return started.isEmpty() && ended.isEmpty();
    }
}
