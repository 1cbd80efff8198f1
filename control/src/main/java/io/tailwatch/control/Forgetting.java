package io.tailwatch.control;

import io.tailwatch.log.lease.Tenure;
import io.tailwatch.model.Query;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** Drops old queries, changes, rows and generations, a bounded number with each command. */
final class Forgetting {
    /** On the wall clock, no query is kept longer only because there are few: each names a rider. */
    static final int SPARE_KEPT_TICKS = 3600;

    /** More than one command can add, so that forgetting keeps up. */
    private static final int MOST_FORGOTTEN = Query.MAX_PER_REQUEST + 1;

    private Forgetting() {}

    static void ofQueries(Draft draft) {
        int kept = draft.queriesKeptTicks();
        countFixedTick(draft);
        long before = ticksAgo(draft, kept);
        draft.queries = draft.queries.forgettingEndedBefore(
                before,
                before == Long.MIN_VALUE || draft.manual
                        ? Long.MIN_VALUE
                        : before - Math.max(0, SPARE_KEPT_TICKS - kept),
                MOST_FORGOTTEN,
                (query, table) -> leaveRow(draft, query, table));
        draft.changes = draft.changes.forgettingBefore(ticksAgo(draft, Draft.ENDED_KEPT_TICKS), MOST_FORGOTTEN);
    }

    /** With the layouts that they belong to. They answer repeats and exports for as long as their ticks' queries are kept. */
    static void ofGenerations(Draft draft, long fixedTick) {
        int kept = draft.queriesKeptTicks();
        countFixedTick(draft);
        long before = draft.rules == 0 ? fixedTick - kept : ticksAgo(draft, kept);
        draft.clusterState =
                draft.clusterState.with(draft.clusterState.generations().forgettingBefore(before));
    }

    /** No command ends a query that runs out, so its row's hour begins here. */
    private static void leaveRow(Draft draft, StoredQuery query, QueryTable table) {
        Rows rows = draft.rows;
        if (!rows.areKept()) {
            return;
        }
        Row stored = rows.stored(query.id());
        Row row = stored == null ? Row.of(Objects.requireNonNull(table.newest(query.id())), table) : stored;
        row = table.before(query) == null ? row.forgettingFirst() : row;
        draft.rows = stored == null || !query.deleted() ? rows.keeping(row) : rows.with(row);
    }

    /**
     * A restored cluster keeps the backup's rows for an hour. The changes that the backup lacks can then be sent again,
     * also those that are older than one that it has.
     */
    static void ofRows(Draft draft) {
        boolean isBeingRestored = draft.tenure().role() == Tenure.Role.FOLLOWING && draft.fixedThrough() < 0;
        if (!isBeingRestored && !draft.rows.restored().isRecentAt(draft.rows.now())) {
            draft.rows = draft.rows.sweeping(draft.queries, draft.version, draft.rules > 0);
        }
    }

    private static void countFixedTick(Draft draft) {
        List<Long> fixed = draft.recentlyFixed;
        if (!draft.manual && (fixed.isEmpty() || fixed.getLast() < draft.fixedThrough())) {
            draft.recentlyFixed = Stream.concat(fixed.stream(), Stream.of(draft.fixedThrough()))
                    .skip(Math.max(0, fixed.size() - draft.queriesKeptTicks()))
                    .toList();
        }
    }

    /** On the wall clock an outage counts as one tick, since subscribers are still owed the ticks before it. */
    private static long ticksAgo(Draft draft, int ticks) {
        if (draft.manual) {
            return draft.clusterState.published() - ticks;
        }
        List<Long> fixed = draft.recentlyFixed;
        return fixed.size() > ticks ? fixed.get(fixed.size() - 1 - ticks) : Long.MIN_VALUE;
    }
}
