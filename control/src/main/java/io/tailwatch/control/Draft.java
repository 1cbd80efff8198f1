package io.tailwatch.control;

import io.tailwatch.control.QueryBook.ChangeException;
import io.tailwatch.control.QueryBook.ChangeException.Kind;
import io.tailwatch.log.lease.Tenure;
import io.tailwatch.model.Query;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** The {@link ControlState} that a {@link Transition} is making, and the steps that its commands share. */
final class Draft {
    /** Changes, and ended queries at least, are kept while a resumed stream may need them. Part of the log's format. */
    static final int ENDED_KEPT_TICKS = 120;

    /** What a change of queries can alter. */
    record Savepoint(ClusterState clusterState, RecentChanges changes, QueryTable queries, Rows rows) {}

    final boolean manual;
    long version;
    long lead;
    ClusterState clusterState;
    int endedKeptTicks;
    int rules;
    List<Long> recentlyFixed;
    RecentChanges changes;
    QueryTable queries;
    Rows rows;
    CopyProgress copied;
    private final Map<Long, Long> bytesOfIds = new HashMap<>();

    Draft(ControlState before) {
        manual = before.manual();
        version = before.version() + 1;
        lead = before.lead();
        clusterState = before.clusterState();
        endedKeptTicks = before.endedKeptTicks();
        rules = before.rules();
        recentlyFixed = before.recentlyFixed();
        changes = before.changes();
        queries = before.queries();
        rows = before.rows();
        copied = before.copied();
    }

    ControlState state() {
        return new ControlState(
                manual,
                version,
                lead,
                clusterState,
                endedKeptTicks,
                rules,
                recentlyFixed,
                changes,
                queries.settled(),
                rows,
                copied);
    }

    Savepoint savepoint() {
        return new Savepoint(clusterState, changes, queries, rows);
    }

    void rollBack(Savepoint point) {
        clusterState = point.clusterState();
        changes = point.changes();
        queries = point.queries();
        rows = point.rows();
    }

    Tenure tenure() {
        return clusterState.tenure();
    }

    void change(Tenure next) {
        clusterState = clusterState.with(next);
    }

    long fixedThrough() {
        return clusterState.fixedThrough();
    }

    int queriesKeptTicks() {
        return Math.max(ENDED_KEPT_TICKS, endedKeptTicks);
    }

    QueryLoad load() {
        return queries.load().plusBytes(rows.bytes());
    }

    /** A change that is dated after the handover would take effect in the past. */
    void requireOwnership(long nowTick) {
        if (tenure().reaching(nowTick).role() != Tenure.Role.OWNING
                || Math.max(nowTick, fixedThrough()) >= tenure().grantedThrough()) {
            throw new ChangeException(Kind.NOT_OWNER, "another cluster owns the queries");
        }
    }

    /** Only the cluster's own ticks. */
    void fix(long tick) {
        if (tenure().role() == Tenure.Role.OWNING) {
            change(tenure().reaching(tick));
            fixThrough(Math.min(tick, Math.min(tenure().lastTick(), tenure().grantedThrough())));
        }
    }

    void fixThrough(long tick) {
        // Releases up to 0.6.0 took only a close that bore the current date out.
        if (clusterState.settlesTheDate(tick)
                || (rows.areKept()
                        && tick >= 0
                        && tenure().role() == Tenure.Role.OWNING
                        && clusterState.mayBeAWrongDate(Query.FOREVER))) {
            bringQueriesForward(clusterState.firstOfDate(tick));
        }
        clusterState = clusterState.fixing(tick);
        Forgetting.ofGenerations(this, tick);
        queries = queries.fixing(tick);
    }

    /** Those that were added while a wrong, later date was current would wait for that date. */
    private void bringQueriesForward(long first) {
        clusterState = clusterState.beginningBy(first);
        for (StoredQuery query : queries.startingFrom(first + 1)) {
            if (query.followsTheDate() && !ClusterState.areOfOneDate(first, query.firstTick())) {
                queries = queries.changing(query, query.startingAt(first));
                // A standby copies the ids that have changed.
                noteChange(query.id());
            }
        }
    }

    @Nullable
    Row row(long id) {
        return rows.of(id, queries);
    }

    /** The first tick of a query that is added now, when the ticks before that one can no longer be had. */
    long firstTickOf(Query query, long earliestTick) {
        long currentTick = earliestTick > 0 ? earliestTick : Math.max(0, clusterState.firstNamed());
        long wanted = query.fromTick() == Query.AT_ONCE ? currentTick : Math.max(earliestTick, query.fromTick());
        // An end that was put off leaves its query a tick that is not fixed yet.
        return queries.newestFirst(query.id())
                .filter(StoredQuery::hasTicks)
                .limit(1)
                .mapToLong(life -> life.lastTick() + 1)
                .reduce(wanted, Math::max);
    }

    /** One that has just replaced another has not begun, but its ride has. */
    boolean isRunning(StoredQuery query, long earliestTick) {
        return query.firstTick() <= earliestTick
                && queries.newestFirst(query.id())
                        .filter(StoredQuery::hasTicks)
                        .takeWhile(life -> life.lastTick() >= earliestTick - 1)
                        .anyMatch(life -> life.covers(earliestTick - 1));
    }

    /** What the id's queries take in the table. It is counted once in a command, which can add only a few that stay. */
    long bytesOf(long id) {
        if (queries.newest(id) == null) {
            return 0;
        }
        if (rules == 0) {
            bytesOfIds.remove(id);
        }
        return bytesOfIds.computeIfAbsent(
                id,
                _ -> queries.lives(id).stream()
                        .mapToLong(life -> life.load(Query.FOREVER, 1).tableBytes())
                        .sum());
    }

    void start(Query query, long addedVersion, long firstTick, long asOf) {
        Row before = rows.areKept() ? row(query.id()) : null;
        queries = queries.adding(query, addedVersion, firstTick, asOf);
        if (rules > 0) {
            queries = queries.thinning(query.id());
        }
        if (before != null) {
            rows = rows.keeping(
                    before.starting().named(Row.fingerprintOf(query.names().query())));
        }
    }

    /** Ends a query after this tick. */
    void end(StoredQuery query, long tick) {
        queries = queries.deleting(query, tick);
        noteEnd(query.id(), null);
        UntimedChanges.note(this, query.id());
    }

    /** Also if no query has the id, since the request that adds it may still be on its way. */
    void noteEnd(long id, @Nullable String name) {
        if (rows.areKept()) {
            Row row = row(id);
            row = row == null ? Row.blank(id, Row.Use.NONE).named(Row.fingerprintOf(name)) : row.ending();
            rows = rows.keeping(rules == 0 ? row : row.withoutLasts());
        }
    }

    boolean changedSince(long key, @Nullable Long since) {
        return since != null && changes.changedSince(key, since);
    }

    void noteChange(long key) {
        noteChange(key, version - 1);
    }

    /** A copy that comes after its own change, or a later one, notes nothing: it would turn away the next. */
    void noteChange(long key, @Nullable Long since) {
        noteChanges(LongStream.of(key), since);
    }

    void noteChanges(LongStream keys, @Nullable Long since) {
        if (since != null) {
            changes = changes.with(keys.distinct()
                    .filter(key -> !changes.changedSince(key, since))
                    .mapToObj(key -> new RecentChanges.Change(key, version, fixedThrough()))
                    .toList());
        }
    }
}
