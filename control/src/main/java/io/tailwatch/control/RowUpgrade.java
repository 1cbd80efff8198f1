package io.tailwatch.control;

import io.tailwatch.control.QueryFile.Life;
import io.tailwatch.model.StandingQuery;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Works out the rows from what a release up to 0.6.0 has in their place: its queries and its recent changes. */
final class RowUpgrade {
    private RowUpgrade() {}

    /** Once, at the first entry of a release that keeps rows. */
    static void ofOwnState(Draft draft) {
        draft.rows = draft.rows.with(Restored.shownBy(draft.tenure()));
        draft.changes.after(-1).forEach(change -> ofChange(draft, change));
    }

    /** Before an id is given these queries of another cluster. */
    static void ofCopy(Draft draft, long id, List<Life> theirs) {
        List<StoredQuery> own = draft.queries.lives(id);
        Row row = draft.row(id);
        for (Life life : theirs) {
            if (life.addedVersion() > draft.copied.whole() && own.stream().noneMatch(known -> isSame(known, life))) {
                row = row == null ? Row.blank(id, Row.Use.FIRST) : row.starting();
                row = row.named(Row.fingerprintOf(life.query().names().query()));
            }
        }
        boolean losesFirst = !own.isEmpty() && theirs.stream().noneMatch(life -> isSame(own.getFirst(), life));
        if (row != null && (losesFirst || row.use() != Row.Use.FIRST)) {
            draft.rows = draft.rows.keeping(losesFirst ? row.forgettingFirst() : row);
        }
    }

    /** Queries from before 0.4.0 share one version. */
    private static boolean isSame(StoredQuery known, Life life) {
        return known.addedVersion() == life.addedVersion()
                && (life.addedVersion() != StandingQuery.NO_VERSION || known.firstTick() == life.firstTick());
    }

    /** The ends of ids that had no query, and of feeds, are listed under hashes. So each changed id looks for its own. */
    static void ofChange(Draft draft, RecentChanges.Change change) {
        long id = change.key();
        if (id < 0 || !isRecent(draft, change)) {
            return;
        }
        boolean foundNoQuery = isRecent(draft, draft.changes.of(RecentChanges.keyOfEnd(id)));
        Row row = draft.row(id);
        StoredQuery newest = draft.queries.newest(id);
        if (row == null) {
            draft.rows = draft.rows.keeping(
                    foundNoQuery
                            ? Row.blank(id, Row.Use.NONE)
                            : Row.blank(id, Row.Use.FIRST).forgettingFirst());
        } else if (foundNoQuery && row.use() == Row.Use.FIRST) {
            draft.rows = draft.rows.keeping(row.with(Row.Use.FIRST_AFTER_AN_END));
        }
        RecentChanges.Change end = newest == null ? null : draft.changes.of(RecentChanges.keyOfEnd(newest.feed()));
        if (newest != null && end != null && isRecent(draft, end)) {
            FeedTable feeds = draft.rows.feeds();
            draft.rows = draft.rows.with(
                    feeds.with(feeds.of(newest.feed()).ending(end.version(), draft.rows.now(), draft.version)));
        }
    }

    /** A quiet cluster lists changes for ever. */
    private static boolean isRecent(Draft draft, RecentChanges.@Nullable Change change) {
        return change != null && change.tick() >= draft.fixedThrough() - Forgetting.SPARE_KEPT_TICKS;
    }
}
