package io.tailwatch.control;

import io.tailwatch.model.StandingQuery;
import java.util.concurrent.TimeUnit;

/**
 * Orders changes that have an {@code as_of} against those that have none. For an hour, one that has none counts as made
 * when the cluster applied it. That time raises no floor. See journal/ordered-changes.md.
 */
final class UntimedChanges {
    private static final long SECOND = TimeUnit.SECONDS.toNanos(1);

    private UntimedChanges() {}

    /** Of the command that is being applied. A leader that doubts its clock dates nothing in the future. */
    static long now(Draft draft) {
        return draft.rules == 0
                ? StandingQuery.NO_TIME
                : Math.min(timeOf(draft, draft.version), (draft.rows.sweptAt() + 1) * SECOND);
    }

    /** A version's last digits may have carried over into the next millisecond. */
    private static long timeOf(Draft draft, long version) {
        return TimeUnit.MILLISECONDS.toNanos(
                Math.max(0, (version - draft.lead) / Command.Leap.VERSIONS_PER_MILLISECOND - 1));
    }

    /** Of an end, or of a request that confirms a query. An addition has its version for this, and needs no row. */
    static void note(Draft draft, long id) {
        if (draft.rules > 0 && draft.rows.areKept()) {
            draft.rows = draft.rows.withOther(id, Row.NO_NAME, Row.UNTIMED, now(draft));
        }
    }

    /** For a query that is about to be given a time, after which its version no longer counts. */
    static void noteAddition(Draft draft, StoredQuery query, long asOf) {
        long added = additionOf(draft, query);
        if (precedes(asOf, added)) {
            draft.rows = draft.rows.withOther(query.id(), Row.NO_NAME, Row.UNTIMED, added);
        }
    }

    static long lastNoted(Draft draft, long id) {
        return draft.rows.ids().of(id).stream()
                .filter(row -> row.feed().equals(Row.UNTIMED))
                .mapToLong(Row::asOf)
                .reduce(StandingQuery.NO_TIME, Math::max);
    }

    static long additionOf(Draft draft, StoredQuery query) {
        long time = timeOf(draft, query.addedVersion());
        // A restore raises the lead, which the versions in its backup did not have.
        long beforeRestore = timeOf(draft, query.addedVersion() + Restorer.MARGIN);
        time = beforeRestore / SECOND <= draft.rows.restored().second() ? beforeRestore : time;
        return query.asOf() == StandingQuery.NO_TIME && time / SECOND + Row.KEPT_SECONDS >= draft.rows.now()
                ? Math.min(time, now(draft))
                : StandingQuery.NO_TIME;
    }

    /** A time in whole seconds may mean any moment of its second. */
    static boolean precedes(long asOf, long untimed) {
        return asOf % SECOND == 0 ? asOf / SECOND < untimed / SECOND : asOf < untimed;
    }
}
