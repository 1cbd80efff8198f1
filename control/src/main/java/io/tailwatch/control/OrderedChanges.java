package io.tailwatch.control;

import io.tailwatch.control.QueryBook.ChangeException;
import io.tailwatch.control.QueryBook.ChangeException.Kind;
import io.tailwatch.model.AsOf;
import io.tailwatch.model.Change;
import io.tailwatch.model.ChangeOutcome;
import io.tailwatch.model.ChangeReceipt;
import io.tailwatch.model.Query;
import io.tailwatch.model.Sequence;
import io.tailwatch.model.StandingQuery;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Starts and ends that are ordered by their {@code as_of}. A start applies only if it is newer than its id's row, and
 * an end if it is no older. {@link LastChanges} orders those of one time. Every change that is seen, and not turned away for lack of room, stays covered by a row or
 * by its feed's floor. So no copy of it can apply later. See journal/ordered-changes.md.
 */
final class OrderedChanges {
    private final Draft draft;
    private final QueryLimit limit;

    private OrderedChanges(Draft draft, QueryLimit limit) {
        this.draft = draft;
        this.limit = limit;
    }

    static OrderedChanges at(Draft draft, long nowTick, QueryLimit limit) {
        draft.requireOwnership(nowTick);
        draft.fix(nowTick);
        return new OrderedChanges(draft, limit);
    }

    /** Such a time would hold its id, and then its feed's floor, against every change until then. */
    static boolean isTooFarAhead(long asOf, long nowSecond) {
        return TimeUnit.NANOSECONDS.toSeconds(asOf) > nowSecond + Row.KEPT_SECONDS;
    }

    static String tooFarAhead(long asOf) {
        return "as_of %s is over an hour ahead of the cluster's time".formatted(AsOf.format(asOf));
    }

    CommandReply applyEach(Command.ApplyChanges command) {
        List<ChangeReceipt> receipts = new ArrayList<>();
        List<Change> changes = QueryCodec.decodeChanges(command.changes());
        requireUnchanged(changes, Objects.requireNonNullElse(command.unchangedSince(), QueryBook.PLAIN));
        changes.forEach(change -> receipts.add(apply(change)));
        return CommandReply.applied(draft.version, receipts);
    }

    /** A version holds beside a time. Only the repeat of a change that is still in force passes it. */
    private void requireUnchanged(List<Change> changes, long since) {
        if (since != QueryBook.PLAIN) {
            VersionedChange versioned = new VersionedChange(draft, since);
            changes.stream()
                    .filter(change -> change.asOf() != StandingQuery.NO_TIME && !new Attempt(change).isRepeat())
                    .forEach(versioned::requireUnchanged);
        }
    }

    CommandReply startAll(Command.StartAll command) {
        List<Change> starts = QueryCodec.decodeChanges(command.starts());
        if (starts.stream().distinct().count()
                > starts.stream().mapToLong(Change::id).distinct().count()) {
            throw new ChangeException(Kind.CONFLICT, "a query is given twice, and differs");
        }
        if (draft.rules > 0) {
            requireUnchanged(starts, command.unchangedSince());
        }
        Draft.Savepoint before = draft.savepoint();
        List<Query> untimed = starts.stream()
                .filter(start -> start.asOf() == StandingQuery.NO_TIME)
                .map(start -> Objects.requireNonNull(start.query()))
                .toList();
        if (!untimed.isEmpty()) {
            long since = command.unchangedSince();
            new VersionedChange(draft, since)
                    .add(new Command.AddQueries(
                            command.nowTick(), QueryCodec.encode(untimed), since, limit, true, Command.AT_ONCE));
        }
        List<ChangeReceipt> receipts = new ArrayList<>();
        for (Change start : starts) {
            ChangeReceipt receipt = start.asOf() == StandingQuery.NO_TIME
                    ? receipt(start.id(), ChangeOutcome.APPLIED, null, draft.queries.newest(start.id()))
                    : apply(start);
            if (receipt.outcome() != ChangeOutcome.APPLIED) {
                // A lone start has changed nothing but the record of its refusal.
                if (starts.size() > 1) {
                    draft.rollBack(before);
                }
                throw asException(receipt);
            }
            receipts.add(receipt);
        }
        return CommandReply.applied(draft.version, receipts);
    }

    private static ChangeException asException(ChangeReceipt refused) {
        Kind kind = switch (refused.outcome()) {
            case SUPERSEDED, TOO_OLD -> Kind.OVERTAKEN;
            case FULL -> Kind.TOO_MANY;
            case NAME_TAKEN, OTHER_FEED, INVALID, APPLIED -> Kind.CONFLICT;
        };
        return new ChangeException(kind, "query %d: %s".formatted(refused.query(), refused.detail()));
    }

    CommandReply raise(Command.RaiseFloor command) {
        draft.rows = draft.rows.with(draft.rows.feeds().raising(command.feed(), command.asOf(), draft.version));
        List<StoredQuery> part = draft.queries.inFeed(command.feed(), command.afterId(), command.most(), _ -> true);
        for (StoredQuery query : part) {
            if (query.standsAfter(draft.fixedThrough()) && query.asOf() == StandingQuery.NO_TIME) {
                Row row = Objects.requireNonNull(draft.row(query.id()));
                if (row.asOf() < command.asOf()) {
                    draft.queries = draft.queries.changing(query, query.restated(query.names(), command.asOf()));
                    date(query.id(), Row.NO_NAME, command.feed(), command.asOf(), LastChanges.NONE, false);
                }
            }
        }
        return CommandReply.raised(
                draft.version,
                part.size() < command.most() ? null : part.getLast().id());
    }

    private ChangeReceipt apply(Change change) {
        if (isTooFarAhead(change.asOf(), draft.rows.now())) {
            return ChangeReceipt.refused(change.id(), ChangeOutcome.INVALID, tooFarAhead(change.asOf()));
        }
        Draft.Savepoint before = draft.savepoint();
        try {
            return new Attempt(change).apply();
        } catch (ChangeException noRoom) {
            draft.rollBack(before);
            return ChangeReceipt.refused(change.id(), ChangeOutcome.FULL, String.valueOf(noRoom.getMessage()));
        }
    }

    /** Gives the id's own row a change's time. The time that it had in another feed must still reach that feed's floor. */
    private void date(long id, long fingerprint, String feed, long asOf, LastChanges lasts, boolean isEnd) {
        Row row = Objects.requireNonNullElseGet(draft.row(id), () -> Row.blank(id, Row.Use.NONE));
        if (row.hasTime() && !row.feed().equals(feed)) {
            draft.rows = draft.rows.withOther(id, Row.NO_NAME, row.feed(), row.asOf());
        }
        draft.rows = draft.rows.keeping(row.named(fingerprint).at(feed, asOf, lasts, isEnd));
        draft.noteChange(id);
    }

    private ChangeReceipt receipt(
            long id, ChangeOutcome outcome, @Nullable String detail, @Nullable StoredQuery query) {
        if (query == null) {
            return new ChangeReceipt(id, outcome, detail, null, null, null);
        }
        long firstTick = query.firstTickToTell(draft.clusterState);
        return new ChangeReceipt(
                id,
                outcome,
                detail,
                firstTick == StandingQuery.UNSETTLED ? null : firstTick,
                query.hasAnEnd() ? query.lastTick() : null,
                query.addedVersion());
    }

    /** One change, and what was known of its id before it. It throws only for lack of room. */
    private final class Attempt {
        private final long id;
        private final long asOf;
        private final @Nullable Sequence sequence;
        private final @Nullable Query query;
        private final long fingerprint;
        private final @Nullable Row row;
        private final @Nullable StoredQuery newest;
        private final @Nullable StoredQuery standing;
        private final String feed;
        private final boolean isUnderFloor;

        Attempt(Change change) {
            id = change.id();
            asOf = change.asOf();
            sequence = change.sequence();
            query = change.query();
            fingerprint = Row.fingerprintOf(change.name());
            row = draft.row(id);
            newest = draft.queries.newest(id);
            standing = newest != null && newest.standsAfter(draft.fixedThrough()) ? newest : null;
            feed = !change.feed().equals(QueryBook.ANY_FEED) || row == null
                    ? change.feed()
                    : newest == null ? row.feed() : newest.feed();
            isUnderFloor = asOf <= draft.rows.feeds().floor(feed);
        }

        ChangeReceipt apply() {
            if (row != null && row.hasOtherName(fingerprint)) {
                remember(fingerprint);
                return ChangeReceipt.refused(id, ChangeOutcome.NAME_TAKEN, QueryBook.nameTaken(id));
            }
            noteIfItLoses();
            if (isRepeat()) {
                return applied();
            }
            if (row != null && (asOf < row.asOf() || (asOf == row.asOf() && !winsTheTie(row)))) {
                return superseded("its last change is as of " + AsOf.format(row.asOf()));
            }
            if (standing != null && !standing.feed().equals(feed)) {
                remember(Row.NO_NAME);
                return ChangeReceipt.refused(id, ChangeOutcome.OTHER_FEED, "a query of another feed has this id");
            }
            if (draft.rows.hasOther(id, fingerprint, feed, asOf) && (query != null || !hasOwnTime())) {
                return superseded("it has had a change that is no older");
            }
            long untimed = draft.rules == 0 ? StandingQuery.NO_TIME : lastUntimed();
            if (UntimedChanges.precedes(asOf, untimed)) {
                if (query == null) {
                    requireRoomForNewRow();
                    date(id, Row.NO_NAME, feed, asOf, LastChanges.NONE, true);
                }
                return superseded("it was changed with no as_of at " + AsOf.format(untimed));
            }
            return query == null ? end() : start(query);
        }

        /** The time of the last change that had none, if this one would undo it. */
        private long lastUntimed() {
            if (query == null && standing == null) {
                return StandingQuery.NO_TIME;
            }
            long last = UntimedChanges.lastNoted(draft, id);
            if (query != null && !restates(query)) {
                last = Math.max(last, draft.rows.feeds().of(feed).endedAt());
            }
            return newest == null || (query != null && restates(query))
                    ? last
                    : Math.max(last, UntimedChanges.additionOf(draft, newest));
        }

        private boolean restates(Query wanted) {
            return newest != null && !newest.deleted() && newest.hasBodyOf(wanted);
        }

        /** The row's, if this change has their time and they can order it. */
        private @Nullable LastChanges tied() {
            return sequence != null
                            && row != null
                            && row.asOf() == asOf
                            && row.orders(feed)
                            && row.lasts().canOrder(sequence)
                    ? row.lasts()
                    : null;
        }

        /** An end wins unless its own partition has a later change, and a start only after its own partition's. */
        private boolean winsTheTie(Row before) {
            LastChanges lasts = tied();
            if (lasts != null && sequence != null && lasts.hasPartitionOf(sequence)) {
                return lasts.isNews(sequence, query == null)
                        && (query == null || !lasts.with(sequence, false).hasAnEnd());
            }
            return query == null && (!before.ended() || (!before.lasts().all().isEmpty() && standing == null));
        }

        private LastChanges lastsAfter() {
            LastChanges lasts = tied();
            if (lasts != null && sequence != null) {
                return lasts.with(sequence, query == null);
            }
            return row != null && row.asOf() == asOf ? LastChanges.NONE : LastChanges.of(sequence, query == null);
        }

        /** A change that has no effect may still be its partition's last, or an end that must be known when it comes again. */
        private void noteIfItLoses() {
            LastChanges lasts = tied();
            if (row != null
                    && lasts != null
                    && !winsTheTie(row)
                    && !lastsAfter().equals(lasts)) {
                draft.rows = draft.rows.keeping(row.at(row.feed(), asOf, lastsAfter(), row.ended()));
                draft.noteChange(id);
            }
        }

        /** Only then does the row prove that an end is no older than the query that stands. */
        private boolean hasOwnTime() {
            return standing == null || standing.asOf() != StandingQuery.NO_TIME;
        }

        private boolean isRepeat() {
            if (row == null || row.asOf() != asOf || !row.orders(feed) || winsTheTie(row)) {
                return false;
            }
            return query == null
                    ? row.ended() && standing == null
                    : newest != null && !newest.deleted() && newest.asOf() == asOf && newest.hasBodyOf(query);
        }

        private ChangeReceipt end() {
            if (isUnderFloor && !hasOwnTime()) {
                return tooOld();
            }
            if (standing != null) {
                draft.queries = draft.queries.deleting(standing, draft.fixedThrough());
            } else if (isUnderFloor) {
                // The floor already turns away every start that this could.
                return receipt(id, ChangeOutcome.APPLIED, null, null);
            } else {
                requireRoomForNewRow();
            }
            date(id, fingerprint, feed, asOf, lastsAfter(), true);
            return applied();
        }

        private ChangeReceipt start(Query wanted) {
            // The floor stands in for forgotten rows, and a start that has won a tie has its own.
            if (isUnderFloor && tied() == null) {
                return tooOld();
            }
            if (newest != null && restates(wanted)) {
                StoredQuery restated = newest.restated(wanted.names(), asOf);
                if (!restated.names().equals(newest.names()) || newest.asOf() == StandingQuery.NO_TIME) {
                    Admission.requireRoomForRow(draft, id, limit);
                }
                if (!Sequence.areComparable(sequence, Sequence.TAKEOVER)) {
                    UntimedChanges.noteAddition(draft, newest, asOf);
                }
                draft.queries = draft.queries.changing(newest, restated);
            } else {
                begin(wanted);
            }
            date(id, fingerprint, feed, asOf, lastsAfter(), false);
            return applied();
        }

        private void begin(Query wanted) {
            long earliestTick = draft.fixedThrough() + 1;
            boolean takesOverARide = standing != null && draft.isRunning(standing, earliestTick);
            if (standing != null) {
                draft.queries = draft.queries.deleting(standing, draft.fixedThrough());
            }
            Admission.requireRoom(draft, List.of(wanted), draft.fixedThrough(), limit);
            Admission.requireRoomForRow(draft, id, null);
            if (wanted.fromTick() != Query.AT_ONCE) {
                draft.clusterState = draft.clusterState.namingForGood(wanted.fromTick());
            }
            // One command may start several queries under an id, and each needs a version of its own.
            if (newest != null && newest.addedVersion() == draft.version) {
                draft.version++;
            }
            draft.start(
                    wanted,
                    draft.version,
                    takesOverARide ? earliestTick : draft.firstTickOf(wanted, earliestTick),
                    asOf);
        }

        private void requireRoomForNewRow() {
            if (row == null || !row.feed().equals(feed)) {
                Admission.requireRoomForRow(draft, id, limit);
            }
        }

        private ChangeReceipt applied() {
            StoredQuery now = draft.queries.newest(id);
            return receipt(
                    id, ChangeOutcome.APPLIED, null, now != null && now.feed().equals(feed) ? now : null);
        }

        private ChangeReceipt superseded(String cause) {
            Row own = draft.rows.stored(id);
            if (own == null || !own.orders(feed) || own.asOf() < asOf) {
                remember(Row.NO_NAME);
            }
            return receipt(
                    id,
                    ChangeOutcome.SUPERSEDED,
                    "as_of %s is too early for this id: %s".formatted(AsOf.format(asOf), cause),
                    standing != null && standing.feed().equals(feed) ? standing : null);
        }

        private ChangeReceipt tooOld() {
            return ChangeReceipt.refused(
                    id,
                    ChangeOutcome.TOO_OLD,
                    "as_of %s must be after the feed's floor, %s, since earlier changes have been forgotten"
                            .formatted(
                                    AsOf.format(asOf),
                                    AsOf.format(draft.rows.feeds().floor(feed))));
        }

        /** A change that the id's own row does not cover must stay refused once that row has gone. */
        private void remember(long ofName) {
            if (!isUnderFloor && !draft.rows.hasOther(id, fingerprint, feed, asOf)) {
                Admission.requireRoomForRow(draft, id, limit);
                draft.rows = draft.rows.withOther(id, ofName, feed, asOf);
                draft.noteChange(id);
            }
        }
    }
}
