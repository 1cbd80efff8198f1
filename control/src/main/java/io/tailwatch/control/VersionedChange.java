package io.tailwatch.control;

import io.tailwatch.control.QueryBook.ChangeException;
import io.tailwatch.control.QueryBook.ChangeException.Kind;
import io.tailwatch.model.Change;
import io.tailwatch.model.Query;
import io.tailwatch.model.StandingQuery;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * One addition, replacement or end that is ordered by the version that it names, or else by the {@link FirstQueryRule}.
 *
 * <p>To note a change turns away those that name an older version. A plain request may be a late copy, so it notes one
 * only if it alters a query, is a first end, or confirms that a query stands. No later query is within its reach, so none
 * can undo it. See journal/bugs/queries/late-copy-turns-away-the-next-change.md.
 */
final class VersionedChange {
    /** In earlier releases' entries, a query that has run out holds its id for this long. */
    private static final int FORMERLY_HELD_TICKS = 105;

    /** A change can be put off by this many ticks: one, and one more for another cluster's clock. Part of the log's format. */
    private static final int MOST_TICKS_PUT_OFF = 2;

    private final Draft draft;
    private final boolean isPlain;

    /** Up to release 0.7.0 a plain request was noted like any other. */
    private final boolean mayBeALateCopy;

    /** A plain change counts as made just now. */
    private final @Nullable Long since;

    VersionedChange(Draft draft, @Nullable Long unchangedSince) {
        this.draft = draft;
        isPlain = unchangedSince != null && unchangedSince == QueryBook.PLAIN;
        mayBeALateCopy = isPlain && draft.rules > 0;
        since = isPlain ? Long.valueOf(draft.version - 1) : unchangedSince;
    }

    /** Throws what {@link #add} would be refused with. Changes nothing. */
    void check(Command.AddQueries command, List<Query> wanted) {
        admit(command, wanted, isPlain);
    }

    /** The queries that the command would start. Changes nothing. */
    private Collection<Query> admit(Command.AddQueries command, List<Query> wanted, boolean mustBeFirst) {
        draft.requireOwnership(command.nowTick());
        requireReached();
        wanted.forEach(query -> requireName(query.id(), query.names().query()));
        Collection<Query> fresh = notStanding(command, wanted);
        if (mustBeFirst) {
            fresh.forEach(query -> FirstQueryRule.checkAddition(draft, query));
            // To state a query again counts as a change, and would turn away its owner's next.
            wanted.forEach(query -> FirstQueryRule.checkNewest(draft, query.id()));
        }
        Map<String, Boolean> feedEnds = new HashMap<>();
        for (Query query : fresh) {
            if (draft.changedSince(query.id(), since) || feedEnds.computeIfAbsent(query.feed(), this::wasEndedSince)) {
                throw fresh.stream().anyMatch(this::wasAddedSince) ? repeated() : overtaken("query " + query.id());
            }
        }
        if (!fresh.isEmpty()) {
            long firstId = wanted.getFirst().id();
            if (command.afterTick() != null && draft.changedSince(RecentChanges.keyOfRefusal(firstId), since)) {
                throw new ChangeException(
                        Kind.OVERTAKEN,
                        "a request to add query %d has been refused since version %d".formatted(firstId, since));
            }
            Admission.requireRoom(draft, fresh, command.nowTick(), command.limit());
        }
        return fresh;
    }

    /** For a change that also has a time. */
    void requireUnchanged(Change change) {
        requireReached();
        Query query = change.query();
        if (draft.changedSince(change.id(), since) || (query != null && wasEndedSince(query.feed()))) {
            StoredQuery newest = draft.queries.newest(change.id());
            boolean isThere = query != null && newest != null && !newest.deleted() && newest.hasBodyOf(query);
            throw query != null && !isThere && wasAddedSince(query) ? repeated() : overtaken("query " + change.id());
        }
    }

    private ChangeException repeated() {
        return new ChangeException(
                Kind.REPEATED,
                "a copy of this request has taken effect since version %d, and its query has ended".formatted(since));
    }

    private void requireName(long id, @Nullable String name) {
        Row row = name == null ? null : draft.row(id);
        if (row != null && row.hasOtherName(Row.fingerprintOf(name))) {
            throw new ChangeException(Kind.CONFLICT, QueryBook.nameTaken(id));
        }
    }

    private boolean wasEndedSince(String feed) {
        return draft.changedSince(RecentChanges.keyOfEnd(feed), since)
                || draft.changedSince(RecentChanges.formerKeyOf(feed), since);
    }

    private boolean wasAddedSince(Query query) {
        return since != null
                && draft.queries.lives(query.id()).stream()
                        .anyMatch(life -> life.addedVersion() > since && life.hasBodyOf(query));
    }

    /** The last tick that a change leaves as it was. */
    private long tickBefore(@Nullable Long afterTick) {
        long fixed = draft.fixedThrough();
        return afterTick == null ? fixed : Math.min(Math.max(fixed, afterTick), fixed + MOST_TICKS_PUT_OFF);
    }

    /** Adds all or none. */
    CommandReply add(Command.AddQueries command) {
        return add(command, isPlain);
    }

    private CommandReply add(Command.AddQueries command, boolean mustBeFirst) {
        List<Query> wanted = QueryCodec.decode(command.queries());
        Collection<Query> fresh;
        try {
            fresh = admit(command, wanted, mustBeFirst);
        } catch (ChangeException refused) {
            if (refused.kind() == Kind.CONFLICT && command.afterTick() != null) {
                noteConflict(wanted, command);
            }
            throw refused;
        }
        draft.fix(command.nowTick());
        long earliestTick = tickBefore(command.afterTick()) + 1;
        if (draft.rules > 0 && fresh.size() < wanted.size()) {
            confirm(wanted, command.limit());
        }
        // A replica may have an earlier release's query from a checkpoint, where another has it from the log.
        long addedVersion = command.afterTick() == null ? StandingQuery.NO_VERSION : draft.version;
        wanted.stream()
                .filter(query -> query.fromTick() != Query.AT_ONCE)
                .findFirst()
                .ifPresent(query -> draft.clusterState = draft.clusterState.namingForGood(query.fromTick()));
        for (Query query : fresh) {
            draft.start(query, addedVersion, draft.firstTickOf(query, earliestTick), StandingQuery.NO_TIME);
            if (!isPlain) {
                FirstQueryRule.noteVersionedAddition(draft, query.id());
            }
        }
        long[] ticks = new long[2 * wanted.size()];
        long[] addedVersions = new long[wanted.size()];
        for (int i = 0; i < wanted.size(); i++) {
            StoredQuery stored =
                    Objects.requireNonNull(draft.queries.newest(wanted.get(i).id()));
            ticks[2 * i] = stored.firstTickToTell(draft.clusterState);
            ticks[2 * i + 1] = stored.lastTick();
            addedVersions[i] = stored.addedVersion();
        }
        draft.noteChanges(
                wanted.stream().mapToLong(Query::id).filter(id -> !mayBeALateCopy || isNewOrStands(id)), since);
        return CommandReply.added(draft.version, ticks, addedVersions);
    }

    /** Those that stand already get the names that they lacked, and outlast a delayed change that has a time. */
    private void confirm(List<Query> wanted, @Nullable QueryLimit limit) {
        Draft.Savepoint before = draft.savepoint();
        try {
            for (Query query : wanted) {
                StoredQuery known = draft.queries.newest(query.id());
                if (known != null && known.standsAfter(draft.fixedThrough())) {
                    if (!draft.changedSince(query.id(), since)) {
                        UntimedChanges.note(draft, query.id());
                    }
                    name(known, query, limit);
                }
            }
        } catch (ChangeException noRoom) {
            draft.rollBack(before);
            throw noRoom;
        }
    }

    private void name(StoredQuery known, Query stated, @Nullable QueryLimit limit) {
        StoredQuery named = known.restated(stated.names(), known.asOf());
        if (!named.names().equals(known.names())) {
            Admission.requireRoomForRow(draft, known.id(), limit);
            draft.queries = draft.queries.changing(known, named);
            Row row = draft.rows.stored(known.id());
            if (row != null) {
                draft.rows = draft.rows.with(
                        row.named(Row.fingerprintOf(named.names().query())));
            }
            // A standby copies the ids that have changed.
            draft.noteChange(known.id());
        }
    }

    private boolean isNewOrStands(long id) {
        StoredQuery query = Objects.requireNonNull(draft.queries.newest(id));
        return query.addedVersion() == draft.version || query.standsAfter(draft.fixedThrough());
    }

    CommandReply replace(long addedVersion, Command.AddQueries command) {
        Query next = QueryCodec.decode(command.queries()).getFirst();
        StoredQuery old = draft.queries.newest(next.id());
        long earliestTick = earliestTick(command);
        if (old == null
                || old.deleted()
                || old.lastTick() < earliestTick
                || old.addedVersion() != addedVersion
                || old.hasBodyOf(next)) {
            if (!admit(command, List.of(next), false).isEmpty() || !isRepeat(addedVersion, next.id(), command)) {
                throw new ChangeException(
                        Kind.CONFLICT,
                        "no query %d with added_version %d stands, so none is replaced"
                                .formatted(next.id(), addedVersion));
            }
            return add(command, false);
        }
        draft.requireOwnership(command.nowTick());
        if (draft.isRunning(old, earliestTick) && next.fromTick() > earliestTick) {
            noteConflict(List.of(next), command);
            throw new ChangeException(
                    Kind.CONFLICT,
                    "query %d is running, so its replacement cannot have a later from_tick".formatted(next.id()));
        }
        draft.fix(command.nowTick());
        QueryTable queries = draft.queries;
        Rows rows = draft.rows;
        draft.end(old, tickBefore(command.afterTick()));
        try {
            return add(command, false);
        } catch (ChangeException refused) {
            draft.queries = queries;
            draft.rows = rows;
            throw refused;
        }
    }

    /** Whether the id's newest query, which has the replacement's body, is the named one or took its place. */
    private boolean isRepeat(long addedVersion, long id, Command.AddQueries command) {
        List<StoredQuery> lives = draft.queries.lives(id).reversed();
        StoredQuery newest = lives.getFirst();
        if (newest.addedVersion() == addedVersion) {
            return newest.lastTick() >= earliestTick(command);
        }
        if (lives.size() == 1) {
            return wasAddedSince(newest.query());
        }
        StoredQuery before = lives.get(1);
        return before.addedVersion() == addedVersion
                && before.deleted()
                && (!before.hasTicks() || before.lastTick() + 1 == newest.firstTick());
    }

    /**
     * Time alone may end the conflict before a delayed copy comes. The copies of a request that has been overtaken are shut out
     * already, and no note holds back those of a plain one. It would only turn away the next change.
     */
    private void noteConflict(List<Query> refused, Command.AddQueries command) {
        boolean isOvertaken =
                command.knowsStaleCopies() && refused.stream().allMatch(query -> draft.changedSince(query.id(), since));
        if (!mayBeALateCopy && !isOvertaken) {
            draft.noteChange(RecentChanges.keyOfRefusal(refused.getFirst().id()), since);
        }
    }

    private long earliestTick(Command.AddQueries command) {
        return Math.max(draft.fixedThrough(), command.nowTick()) + 1;
    }

    private Collection<Query> notStanding(Command.AddQueries command, List<Query> wanted) {
        long heldFrom = earliestTick(command) - (command.freesRunOut() ? 0 : FORMERLY_HELD_TICKS);
        Long2ObjectMap<Query> fresh = new Long2ObjectLinkedOpenHashMap<>();
        Long2ObjectMap<Query> asked = new Long2ObjectLinkedOpenHashMap<>();
        for (Query query : wanted) {
            if (command.freesRunOut() && !query.equals(asked.computeIfAbsent(query.id(), _ -> query))) {
                throw new ChangeException(Kind.CONFLICT, "query " + query.id() + " is given twice, and differs");
            }
            StoredQuery known = draft.queries.newest(query.id());
            boolean isSame = (known != null && holdsItsId(known, query, heldFrom))
                    ? known.hasBodyOf(query)
                    : query.equals(fresh.computeIfAbsent(query.id(), _ -> query));
            if (!isSame) {
                throw new ChangeException(
                        Kind.CONFLICT, "query " + query.id() + " already stands with a different body");
            }
        }
        return fresh.values();
    }

    /** A query that has run out gives way to another body. Its own body is a repeat, and starts nothing. */
    private static boolean holdsItsId(StoredQuery known, Query against, long heldFrom) {
        return !known.deleted() && (known.lastTick() >= heldFrom || known.hasBodyOf(against));
    }

    CommandReply end(Command.EndQuery command) {
        long id = command.id();
        draft.requireOwnership(command.nowTick());
        requireReached();
        draft.fix(command.nowTick());
        requireName(id, command.name());
        StoredQuery query = draft.queries.newest(id);
        Long addedVersion = command.addedVersion();
        if (addedVersion != null && (query == null || query.addedVersion() != addedVersion)) {
            return CommandReply.ended(draft.version, earlier(id, addedVersion));
        }
        if (isPlain && addedVersion == null) {
            FirstQueryRule.checkNewest(draft, id);
        }
        if (query != null && !query.deleted()) {
            if (draft.changedSince(id, since)) {
                throw overtaken("query " + id);
            }
            draft.end(query, tickBefore(command.afterTick()));
            draft.noteChange(id, since);
        } else if (!draft.changedSince(id, since)) {
            boolean isUnused = draft.row(id) == null;
            if (isUnused) {
                Admission.requireRoomForRow(draft, id, command.limit());
            }
            draft.noteEnd(id, command.name());
            // The request that adds the query that is meant may still be on its way.
            if (isUnused || !mayBeALateCopy) {
                UntimedChanges.note(draft, id);
                draft.noteChange(id, since);
            }
        }
        if (query == null) {
            if (command.noted()) {
                draft.noteChange(RecentChanges.keyOfEnd(id), since);
            }
            throw new ChangeException(Kind.NOT_FOUND, QueryBook.noSuchQuery(id, OptionalLong.empty()));
        }
        return CommandReply.ended(
                draft.version, Objects.requireNonNull(draft.queries.newest(id)).standing());
    }

    /** It has ended, since a later query has its id. */
    private StandingQuery earlier(long id, long addedVersion) {
        return draft.queries.lives(id).reversed().stream()
                .map(draft.queries::shown)
                .filter(life -> life.addedVersion() == addedVersion)
                .findFirst()
                .orElseThrow(() ->
                        new ChangeException(Kind.NOT_FOUND, QueryBook.noSuchQuery(id, OptionalLong.of(addedVersion))));
    }

    /** One that has been asked for again since the version can be neither ended nor left, so nothing is done. */
    CommandReply end(Command.EndFeed command) {
        long named = Objects.requireNonNull(since);
        boolean byAddedVersion = command.afterTick() != null;
        draft.requireOwnership(command.nowTick());
        requireReached();
        if (!byAddedVersion && draft.changes.forgotten() > named) {
            throw overtaken("the feed");
        }
        draft.fix(command.nowTick());
        List<StoredQuery> part = draft.queries.inFeed(
                command.feed(),
                command.afterId(),
                command.most(),
                query -> query.lastTick() > draft.fixedThrough()
                        && (byAddedVersion ? query.addedVersion() <= named : !draft.changedSince(query.id(), since)));
        List<StoredQuery> ending =
                part.stream().filter(query -> !query.deleted()).toList();
        if (ending.stream().anyMatch(query -> draft.changedSince(query.id(), since))) {
            throw overtaken("a query of the feed");
        }
        if (isPlain) {
            FirstQueryRule.checkEnd(draft, command.feed(), ending);
        }
        long key = command.noted() ? RecentChanges.keyOfEnd(command.feed()) : RecentChanges.formerKeyOf(command.feed());
        FeedRow feed = draft.rows.feeds().of(command.feed());
        if (!(mayBeALateCopy && feed.wasEnded()) && !draft.changedSince(key, since)) {
            draft.noteChange(key, since);
            feed = feed.endingAt(UntimedChanges.now(draft));
        }
        if (draft.rows.areKept()) {
            draft.rows = draft.rows.with(draft.rows.feeds().with(feed.ending(named, draft.rows.now(), draft.version)));
        }
        long tick = tickBefore(command.afterTick());
        for (StoredQuery query : ending) {
            draft.end(query, tick);
            if (byAddedVersion) {
                draft.noteChange(query.id(), since);
            }
        }
        long lastTick = part.stream()
                .filter(StoredQuery::deleted)
                .mapToLong(StoredQuery::lastTick)
                .reduce(tick, Math::max);
        Long nextAfter = part.size() < command.most() ? null : part.getLast().id();
        return CommandReply.ended(draft.version, ending.size(), new CommandReply.FeedPart(lastTick, nextAfter));
    }

    /** A version from the future would hold nothing back. */
    private void requireReached() {
        if (since != null && since >= draft.version) {
            throw new ChangeException(Kind.OVERTAKEN, "this cluster has not reached version " + since);
        }
    }

    private ChangeException overtaken(String what) {
        return new ChangeException(Kind.OVERTAKEN, what + " may have been changed since version " + since);
    }
}
