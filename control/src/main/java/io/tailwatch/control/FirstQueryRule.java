package io.tailwatch.control;

import io.tailwatch.control.QueryBook.ChangeException;
import io.tailwatch.model.Query;
import java.util.List;

/**
 * A change that names no version reaches only its id's first query. A delayed copy has the same bytes as a new change,
 * so this refuses both, as {@code NEEDS_VERSION}. See journal/first-query.md.
 */
final class FirstQueryRule {
    private FirstQueryRule() {}

    /** Of a query that does not stand. */
    static void checkAddition(Draft draft, Query query) {
        if (draft.row(query.id()) != null) {
            throw refusal(
                    "the id %d has been used or ended, and this may be a delayed request from before that"
                            .formatted(query.id()),
                    "unchanged_since, or use a new id");
        }
        if (draft.rows.feeds().of(query.feed()).wasEnded()) {
            throw refusal(
                    "the feed of query %d has been ended, and this may be a delayed request from before that"
                            .formatted(query.id()),
                    "unchanged_since, or use a new feed");
        }
    }

    /** Of a query that is to be ended, or stated again. */
    static void checkNewest(Draft draft, long id) {
        if (draft.queries.newest(id) != null && !isFirst(draft, id)) {
            throw refusal(
                    "the id %d may have been used before, so this may mean another query".formatted(id),
                    "added_version or unchanged_since");
        }
    }

    /** Of the queries that a feed's end would end. */
    static void checkEnd(Draft draft, String feed, List<StoredQuery> standing) {
        FeedRow row = draft.rows.feeds().of(feed);
        for (StoredQuery query : standing) {
            if ((row.wasEnded() && query.addedVersion() > row.firstEnd()) || !isFirst(draft, query.id())) {
                throw refusal(
                        "the feed or the id of its query %d may have been used before, so this may mean other queries"
                                .formatted(query.id()),
                        "unchanged_since");
            }
        }
    }

    /**
     * Of a query that has just been added under a version. Its sender may be using the id again, and a restored cluster
     * would not know: the backup lacks what came after it.
     */
    static void noteVersionedAddition(Draft draft, long id) {
        if (draft.rows.restored().isRecentAt(draft.rows.now())) {
            Row row = draft.row(id);
            if (row != null && row.use() == Row.Use.FIRST) {
                draft.rows = draft.rows.keeping(row.with(Row.Use.FIRST_AFTER_AN_END));
            }
        }
    }

    private static boolean isFirst(Draft draft, long id) {
        Row row = draft.row(id);
        return row == null || row.use() == Row.Use.FIRST;
    }

    private static ChangeException refusal(String cause, String cure) {
        return new ChangeException(ChangeException.Kind.NEEDS_VERSION, cause + "; give " + cure);
    }
}
