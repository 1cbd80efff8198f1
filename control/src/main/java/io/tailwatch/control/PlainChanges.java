package io.tailwatch.control;

import io.tailwatch.control.QueryBook.ChangeException;
import io.tailwatch.model.Query;
import java.util.List;

/**
 * Refuses a change that names no version, wherever the state shows that it could be a delayed copy or mean another
 * query. The change must then name a version no newer than that state, so that nothing comes in between.
 */
final class PlainChanges {
    private final ControlState state;

    PlainChanges(ControlState state) {
        this.state = state;
    }

    void checkAddition(Query query) {
        List<StoredQuery> lives = state.queries().lives(query.id());
        if (lives.isEmpty() ? lastChange(RecentChanges.keyOfEnd(query.id())) >= 0 : revives(query, lives)) {
            throw refusal(
                    "query %d has been ended, and this may be a delayed copy of the request that added it"
                            .formatted(query.id()),
                    "unchanged_since");
        }
    }

    /** One that stands with no end refuses another body by itself. */
    private static boolean revives(Query query, List<StoredQuery> lives) {
        StoredQuery newest = lives.getLast();
        boolean keepsItsId =
                !newest.deleted() && (!newest.hasAnEnd() || newest.query().equals(query));
        return !keepsItsId && lives.stream().anyMatch(life -> life.query().equals(query));
    }

    void checkEnd(long id) {
        List<StoredQuery> lives = state.queries().lives(id);
        if (!lives.isEmpty() && (isReused(id) || lastChange(RecentChanges.keyOfEnd(id)) >= 0)) {
            throw refusal(
                    "the id %d has been used again, so this may mean another query".formatted(id), "added_version");
        }
    }

    /** Passes over all the feed's queries. */
    void checkEnd(String feed) {
        long lastEnd = lastChange(RecentChanges.keyOfEnd(feed));
        long fixed = state.clusterState().fixedThrough();
        for (StoredQuery doubted : state.queries()
                .inFeed(
                        feed,
                        -1,
                        1,
                        query -> query.lastTick() > fixed
                                && !query.deleted()
                                && ((lastEnd >= 0 && query.addedVersion() > lastEnd) || isReused(query.id())))) {
            throw refusal(
                    "the feed or the id of its query %d has been used again, so this may mean other queries"
                            .formatted(doubted.id()),
                    "unchanged_since");
        }
    }

    private boolean isReused(long id) {
        return state.queries().lives(id).size() > 1;
    }

    /** Or -1. A quiet cluster lists changes for ever, but one that outlasts every ended query holds nothing back. */
    private long lastChange(long key) {
        RecentChanges.Change change = state.changes().of(key);
        return change == null || change.tick() < state.clusterState().fixedThrough() - Transition.SPARE_KEPT_TICKS
                ? -1
                : change.version();
    }

    private static ChangeException refusal(String cause, String parameter) {
        return new ChangeException(ChangeException.Kind.NEEDS_VERSION, cause + "; give " + parameter);
    }
}
