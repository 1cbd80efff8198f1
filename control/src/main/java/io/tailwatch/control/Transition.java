package io.tailwatch.control;

import io.tailwatch.control.QueryBook.ChangeException;
import io.tailwatch.control.QueryBook.ChangeException.Kind;
import io.tailwatch.log.lease.ShardLine;
import io.tailwatch.log.lease.Tenure;
import io.tailwatch.model.Query;
import io.tailwatch.model.StandingQuery;
import io.tailwatch.model.wire.Json;
import io.tailwatch.transport.Member;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What one command of the control log does: every legal change of the control state is here. It depends on nothing but
 * the state and the command, and touches a bounded number of queries, so that no command holds up the next tick's.
 */
final class Transition {
    record Outcome(ControlState state, CommandReply reply) {}

    /** Changes, and ended queries at least, are kept while a resumed stream may need them. Part of the log's format. */
    private static final int ENDED_KEPT_TICKS = 120;

    /** In earlier releases' entries, a query that has run out holds its id for this long. */
    private static final int FORMERLY_HELD_TICKS = 105;

    /** On the wall clock, none is kept longer only because there are few: each names a rider. */
    static final int SPARE_KEPT_TICKS = 3600;

    /** More than one command can add, so that forgetting keeps up. */
    private static final int MOST_FORGOTTEN = Query.MAX_PER_REQUEST + 1;

    /** A change can be put off by this many ticks: one, and one more for another cluster's clock. Part of the log's format. */
    private static final int MOST_TICKS_PUT_OFF = 2;

    private long version;
    private long lead;
    private ClusterState clusterState;
    private int endedKeptTicks;
    private List<Long> recentlyFixed;
    private RecentChanges changes;
    private QueryTable queries;
    private CopyProgress copied;

    private Transition(ControlState before) {
        version = before.version() + 1;
        lead = before.lead();
        clusterState = before.clusterState();
        endedKeptTicks = before.endedKeptTicks();
        recentlyFixed = before.recentlyFixed();
        changes = before.changes();
        queries = before.queries();
        copied = before.copied();
    }

    static Outcome apply(ControlState before, byte[] command) {
        Transition step = new Transition(before);
        CommandReply reply;
        try {
            reply = step.execute(Json.read(command, Command.class));
        } catch (ChangeException refused) {
            reply = CommandReply.refused(step.version, refused.kind(), String.valueOf(refused.getMessage()));
        }
        step.forget(before.manual());
        return new Outcome(
                new ControlState(
                        before.manual(),
                        step.version,
                        step.lead,
                        step.clusterState,
                        step.endedKeptTicks,
                        step.recentlyFixed,
                        step.changes,
                        step.queries,
                        step.copied),
                reply);
    }

    /** Throws the {@link ChangeException} that the command would be refused with in this state. */
    static void check(ControlState state, Command.AddQueries command, List<Query> wanted) {
        new Transition(state).admit(command, wanted);
    }

    private CommandReply execute(Command command) {
        switch (command) {
            case Command.AddQueries add -> {
                return add(add);
            }
            case Command.ReplaceQuery(long addedVersion, var next) -> {
                return replace(addedVersion, next);
            }
            case Command.EndQuery end -> {
                return end(end);
            }
            case Command.EndFeed end -> {
                return end(end);
            }
            case Command.NoteRefusal(long firstId, long since) ->
                noteChange(RecentChanges.keyOfRefusal(firstId), since);
            case Command.Fix(long tick) -> fix(tick);
            case Command.KeepEnded(int ticks) -> endedKeptTicks = ticks;
            case Command.Leap(long least) -> leap(least);
            case Command.Name name -> clusterState = clusterState.naming(name);
            case Command.Publish publish -> clusterState = clusterState.publishing(publish);
            case Command.Rewind(long tick) -> clusterState = clusterState.rewinding(tick);
            case Command.Plan(MapPlan plan, boolean recovery) -> clusterState = clusterState.planning(plan, recovery);
            case Command.SetBackfill _ -> {}
            case Command.Suspend(int shard, int generation, int unusedTicks) ->
                change(shard, line -> line.suspending(generation, clusterState.fixedThrough(), unusedTicks));
            case Command.Resume(int shard, int generation) -> change(shard, line -> line.resuming(generation));
            case Command.Renew(int shard, int generation, var founders) ->
                change(shard, line -> line.renewing(generation, founders, clusterState.fixedThrough()));
            case Command.Limit(long tick, String successor, var urls) ->
                change(tenure().limiting(tick, successor, urls, clusterState.fixedThrough()));
            case Command.Confirm(long tick, String successor) -> change(tenure().confirming(tick, successor));
            case Command.Follow(long tick, String successor, boolean dropsUnlikeCopies) ->
                follow(tenure().following(successor, tick, dropsUnlikeCopies));
            case Command.Copied ticks -> note(ticks);
            case Command.Locate(String cluster, var urls) -> change(tenure().locating(cluster, urls));
            case Command.FeedFrom(String source, var feed) -> feed(tenure().fedBy(source, feed));
            case Command.DropOffMap(String source) -> change(tenure().droppingOffMap(source));
            case Command.Release(String standby, long number) -> change(tenure().releasing(standby, number));
            case Command.OfForce old -> replay(old);
            case Command.CopyQueries part -> copy(part);
            case Command.TakeOver order -> takeOver(order);
            case Command.AddMember(Member member) ->
                clusterState = clusterState.with(clusterState.membership().adding(member));
            case Command.CountMember(int id) ->
                clusterState = clusterState.with(clusterState.membership().counting(id));
            case Command.ReconcileMembers newest ->
                clusterState = clusterState.with(clusterState.membership().reconciled(newest));
            case Command.RetireMember(int id) ->
                clusterState = clusterState.with(clusterState.membership().startingToRetire(id));
            case Command.SetZones(var zones) ->
                clusterState = clusterState.with(clusterState.membership().inZones(zones));
            case Command.RemoveMember(int id) ->
                clusterState = clusterState.with(clusterState.membership().removing(id));
        }
        return CommandReply.done(version);
    }

    /** Versions that have got ahead of the time keep their lead, and so go on rising with it. */
    private void leap(long least) {
        if (version > least + lead + Command.Leap.SLACK) {
            lead = version - least;
        }
        version = Math.max(version, Math.min(least + lead, Command.Leap.HIGHEST));
    }

    /** Only the cluster's own ticks. */
    private void fix(long tick) {
        if (clusterState.tenure().role() == Tenure.Role.OWNING) {
            change(tenure().reaching(tick));
            fixThrough(Math.min(tick, Math.min(tenure().lastTick(), tenure().grantedThrough())));
        }
    }

    /** Those that were added while a wrong, later date was current would wait for that date. */
    private void bringQueriesForward() {
        long first = clusterState.firstNamed();
        for (StoredQuery query : queries.startingFrom(first + 1)) {
            if (query.fromTick() == Query.AT_ONCE
                    && !query.deleted()
                    && !ClusterState.areOfOneDate(first, query.firstTick())) {
                queries = queries.moving(query, first);
                // A standby copies the ids that have changed.
                noteChange(query.id(), version - 1);
            }
        }
    }

    private void fixThrough(long tick) {
        if (clusterState.settlesTheDate(tick)) {
            bringQueriesForward();
        }
        clusterState = clusterState.fixing(tick);
        clusterState = clusterState.with(clusterState.generations().forgettingBefore(tick - queriesKeptTicks()));
        queries = queries.fixing(tick);
    }

    private void change(int shard, UnaryOperator<ShardLine> step) {
        clusterState = clusterState.with(clusterState.generations().changing(shard, step));
    }

    private Tenure tenure() {
        return clusterState.tenure();
    }

    private void change(Tenure next) {
        clusterState = clusterState.with(next);
    }

    private void note(Command.Copied ticks) {
        Tenure next =
                tenure().copying(ticks.source(), ticks.tick(), ticks.knownFrom(), ticks.alike(), ticks.offMapTick());
        if (!next.equals(tenure())) {
            change(next);
            lead = Math.max(lead, ticks.lead());
            fixThrough(ticks.tick());
        }
    }

    /** What it once copied from an earlier cluster says nothing of its queries now. */
    private void follow(Tenure next) {
        if (!next.equals(tenure())) {
            change(next);
            copied = new CopyProgress(copied.begun() + 1, -1, copied.lineage());
        }
    }

    private void feed(Tenure next) {
        if (!next.equals(tenure())) {
            change(next);
            copied = new CopyProgress(copied.begun(), -1, copied.lineage());
        }
    }

    private void copy(Command.CopyQueries part) {
        Long since = part.since();
        if (tenure().role() != Tenure.Role.FOLLOWING
                || part.version() < copied.begun()
                || (since != null && since > copied.whole())) {
            throw new ChangeException(Kind.OVERTAKEN, "these queries do not follow on from those that are here");
        }
        CopiedRows rows = CopiedRows.decode(part.rows());
        queries = queries.replacing(rows.ids(), part.forgottenThrough());
        changes = changes.copying(rows.changes(), since == null ? part.forgotten() : 0);
        copied = new CopyProgress(part.version(), part.last() ? part.version() : copied.whole(), part.lineage());
    }

    /** No new log has such an entry. */
    private void replay(Command.OfForce old) {
        Tenure before = tenure();
        change(ForceReplay.tenureAfter(old, before, version, clusterState.fixedThrough()));
        if (old instanceof Command.Force(long firstTick, long pastVersion) && ForceReplay.allows(before, firstTick)) {
            RecentChanges listed = changes;
            if (takesOverAt(firstTick) && copied.whole() >= 0 && copied.begun() > copied.whole()) {
                queries = queries.withoutBatchesAfter(Math.max(copied.whole(), listed.newestListed()));
            }
            takeOver(new Command.TakeOver(firstTick, firstTick, pastVersion, 0, true));
            changes = listed.copying(List.of(), changes.forgotten());
        }
    }

    /** An order for a tick that is fixed is from an earlier time that this cluster followed. */
    private boolean takesOverAt(long firstTick) {
        return tenure().role() == Tenure.Role.FOLLOWING && firstTick > clusterState.fixedThrough();
    }

    private void takeOver(Command.TakeOver order) {
        if (!takesOverAt(order.firstTick())) {
            return;
        }
        version = Math.max(version + Math.max(0, order.lead() - lead), order.pastVersion() + 1);
        lead = Math.max(lead, order.lead());
        changes = order.mayLackChanges() ? RecentChanges.allForgottenAt(version) : changes;
        change(
                order.mayLackChanges() || tenure().copy() == null
                        ? tenure().replacing(order.firstTick(), order.knownFrom())
                        : tenure().succeeding(order.firstTick()));
        fixThrough(order.firstTick() - 1);
    }

    /** A change that is dated after the handover would take effect in the past. */
    private void requireOwnership(long nowTick) {
        if (tenure().reaching(nowTick).role() != Tenure.Role.OWNING
                || Math.max(nowTick, clusterState.fixedThrough()) >= tenure().grantedThrough()) {
            throw new ChangeException(Kind.NOT_OWNER, "another cluster owns the queries");
        }
    }

    /** The queries that the command would start. Changes nothing. */
    private Collection<Query> admit(Command.AddQueries command, List<Query> wanted) {
        Long since = command.unchangedSince();
        requireOwnership(command.nowTick());
        requireReached(since);
        Collection<Query> fresh = notStanding(command, wanted);
        Map<String, Boolean> feedEnds = new HashMap<>();
        for (Query query : fresh) {
            if (changedSince(query.id(), since)
                    || feedEnds.computeIfAbsent(query.feed(), feed -> wasEndedSince(feed, since))) {
                throw fresh.stream().anyMatch(each -> wasAddedSince(each, since))
                        ? new ChangeException(
                                Kind.REPEATED,
                                "a copy of this request has taken effect since version %d, and its query has ended"
                                        .formatted(since))
                        : overtaken("query " + query.id(), since);
            }
        }
        if (!fresh.isEmpty()) {
            long firstId = wanted.getFirst().id();
            if (command.afterTick() != null && changedSince(RecentChanges.keyOfRefusal(firstId), since)) {
                throw new ChangeException(
                        Kind.OVERTAKEN,
                        "a request to add query %d has been refused since version %d".formatted(firstId, since));
            }
            requireRoom(fresh, queries.fixing(command.nowTick()), command.limit());
        }
        return fresh;
    }

    private boolean wasEndedSince(String feed, @Nullable Long since) {
        return changedSince(RecentChanges.keyOfEnd(feed), since)
                || changedSince(RecentChanges.formerKeyOf(feed), since);
    }

    private boolean wasAddedSince(Query query, @Nullable Long since) {
        return since != null
                && queries.lives(query.id()).stream()
                        .anyMatch(life ->
                                life.addedVersion() > since && life.query().equals(query));
    }

    /** The last tick that a change leaves as it was. */
    private long tickBefore(@Nullable Long afterTick) {
        long fixed = clusterState.fixedThrough();
        return afterTick == null ? fixed : Math.min(Math.max(fixed, afterTick), fixed + MOST_TICKS_PUT_OFF);
    }

    /** Adds all or none. */
    private CommandReply add(Command.AddQueries command) {
        List<Query> wanted = QueryCodec.decode(command.queries());
        Collection<Query> fresh;
        try {
            fresh = admit(command, wanted);
        } catch (ChangeException refused) {
            if (refused.kind() == Kind.CONFLICT && command.afterTick() != null) {
                noteConflict(wanted, command);
            }
            throw refused;
        }
        fix(command.nowTick());
        long earliestTick = tickBefore(command.afterTick()) + 1;
        // A replica may have an earlier release's query from a checkpoint, where another has it from the log.
        long addedVersion = command.afterTick() == null ? StandingQuery.NO_VERSION : version;
        wanted.stream()
                .filter(query -> query.fromTick() != Query.AT_ONCE)
                .findFirst()
                .ifPresent(query -> clusterState = clusterState.namingForGood(query.fromTick()));
        long currentTick = earliestTick > 0 ? earliestTick : Math.max(0, clusterState.firstNamed());
        for (Query query : fresh) {
            long firstTick = query.fromTick() == Query.AT_ONCE ? currentTick : Math.max(earliestTick, query.fromTick());
            queries = queries.adding(query, addedVersion, Math.max(firstTick, firstFreeTick(query.id())));
        }
        long[] ticks = new long[2 * wanted.size()];
        long[] addedVersions = new long[wanted.size()];
        for (int i = 0; i < wanted.size(); i++) {
            StoredQuery stored =
                    Objects.requireNonNull(queries.newest(wanted.get(i).id()));
            ticks[2 * i] = stored.firstTick();
            ticks[2 * i + 1] = stored.lastTick();
            addedVersions[i] = stored.addedVersion();
            noteChange(stored.id(), command.unchangedSince());
        }
        return CommandReply.added(version, ticks, addedVersions);
    }

    private CommandReply replace(long addedVersion, Command.AddQueries command) {
        Query next = QueryCodec.decode(command.queries()).getFirst();
        StoredQuery old = queries.newest(next.id());
        long earliestTick = earliestTick(command);
        if (old == null
                || old.deleted()
                || old.lastTick() < earliestTick
                || old.addedVersion() != addedVersion
                || old.query().equals(next)) {
            if (!admit(command, List.of(next)).isEmpty() || !isRepeat(addedVersion, next.id(), command)) {
                throw new ChangeException(
                        Kind.CONFLICT,
                        "no query %d with added_version %d stands, so none is replaced"
                                .formatted(next.id(), addedVersion));
            }
            return add(command);
        }
        requireOwnership(command.nowTick());
        // One that has just replaced another has not begun, but its ride has.
        boolean isRunning = old.firstTick() <= earliestTick
                && queries.lives(next.id()).stream().anyMatch(life -> life.covers(earliestTick - 1));
        if (isRunning && next.fromTick() > earliestTick) {
            noteConflict(List.of(next), command);
            throw new ChangeException(
                    Kind.CONFLICT,
                    "query %d is running, so its replacement cannot have a later from_tick".formatted(next.id()));
        }
        fix(command.nowTick());
        QueryTable before = queries;
        queries = queries.deleting(old, tickBefore(command.afterTick()));
        try {
            return add(command);
        } catch (ChangeException refused) {
            queries = before;
            throw refused;
        }
    }

    /** Whether the id's newest query, which has the replacement's body, is the named one or took its place. */
    private boolean isRepeat(long addedVersion, long id, Command.AddQueries command) {
        List<StoredQuery> lives = queries.lives(id).reversed();
        StoredQuery newest = lives.getFirst();
        if (newest.addedVersion() == addedVersion) {
            return newest.lastTick() >= earliestTick(command);
        }
        if (lives.size() == 1) {
            return wasAddedSince(newest.query(), command.unchangedSince());
        }
        StoredQuery before = lives.get(1);
        return before.addedVersion() == addedVersion
                && before.deleted()
                && (!before.hasTicks() || before.lastTick() + 1 == newest.firstTick());
    }

    /**
     * Time alone may end the conflict before a delayed copy comes. The copies of a request that has been overtaken are shut out
     * already, and a note would turn away the next change.
     */
    private void noteConflict(List<Query> refused, Command.AddQueries command) {
        Long since = command.unchangedSince();
        if (!command.knowsStaleCopies() || !refused.stream().allMatch(query -> changedSince(query.id(), since))) {
            noteChange(RecentChanges.keyOfRefusal(refused.getFirst().id()), since);
        }
    }

    /** An end that was put off leaves its query a tick that is not fixed yet. */
    private long firstFreeTick(long id) {
        return queries.lives(id).stream()
                .filter(StoredQuery::hasTicks)
                .mapToLong(life -> life.lastTick() + 1)
                .max()
                .orElse(0);
    }

    private long earliestTick(Command.AddQueries command) {
        return Math.max(clusterState.fixedThrough(), command.nowTick()) + 1;
    }

    private Collection<Query> notStanding(Command.AddQueries command, List<Query> wanted) {
        long heldFrom = earliestTick(command) - (command.freesRunOut() ? 0 : FORMERLY_HELD_TICKS);
        Long2ObjectMap<Query> fresh = new Long2ObjectLinkedOpenHashMap<>();
        Long2ObjectMap<Query> asked = new Long2ObjectLinkedOpenHashMap<>();
        for (Query query : wanted) {
            if (command.freesRunOut() && !query.equals(asked.computeIfAbsent(query.id(), _ -> query))) {
                throw new ChangeException(Kind.CONFLICT, "query " + query.id() + " is given twice, and differs");
            }
            StoredQuery known = queries.newest(query.id());
            Query rival = known != null && holdsItsId(known, query, heldFrom)
                    ? known.query()
                    : fresh.putIfAbsent(query.id(), query);
            if (rival != null && !rival.equals(query)) {
                throw new ChangeException(
                        Kind.CONFLICT, "query " + query.id() + " already stands with a different body");
            }
        }
        return fresh.values();
    }

    /** A query that has run out gives way to another body. Its own body is a repeat, and starts nothing. */
    private static boolean holdsItsId(StoredQuery known, Query against, long heldFrom) {
        return !known.deleted()
                && (known.lastTick() >= heldFrom || known.query().equals(against));
    }

    private void requireRoom(Collection<Query> fresh, QueryTable table, @Nullable QueryLimit limit) {
        if (table.ids() + fresh.size() > QueryTable.MAX_IDS) {
            throw new ChangeException(
                    Kind.TOO_MANY,
                    "the query table is full: it holds %d queries, counting those that ended in the last %d ticks"
                            .formatted(QueryTable.MAX_IDS, queriesKeptTicks()));
        }
        QueryLoad load = table.load();
        QueryLoad more = fresh.stream().map(QueryLoad::of).reduce(QueryLoad.NONE, QueryLoad::plus);
        if (limit != null && limit.bytesOf(load.plus(more)) > limit.maxBytes()) {
            long room = limit.roomForEachOf(Math.ceilDiv(limit.bytesOf(more), fresh.size()), load);
            throw new ChangeException(
                    Kind.TOO_MANY,
                    ("the memory for queries and their results is full: %d queries stand, whose k adds up to %d, and"
                                    + " there is room for %d more like these; end some, lower k, or add servers")
                            .formatted(load.standing(), load.sumOfK(), room));
        }
    }

    private CommandReply end(Command.EndQuery command) {
        long id = command.id();
        Long since = command.unchangedSince();
        requireOwnership(command.nowTick());
        requireReached(since);
        fix(command.nowTick());
        StoredQuery query = queries.newest(id);
        Long addedVersion = command.addedVersion();
        if (addedVersion != null && (query == null || query.addedVersion() != addedVersion)) {
            return CommandReply.ended(version, earlier(id, addedVersion));
        }
        if (query != null && !query.deleted()) {
            if (changedSince(id, since)) {
                throw overtaken("query " + id, since);
            }
            queries = queries.deleting(query, tickBefore(command.afterTick()));
        }
        // Also if there is no such query, since the request that adds it may still be on its way.
        noteChange(id, since);
        if (query == null) {
            if (command.noted()) {
                noteChange(RecentChanges.keyOfEnd(id), since);
            }
            throw new ChangeException(Kind.NOT_FOUND, QueryBook.noSuchQuery(id, OptionalLong.empty()));
        }
        return CommandReply.ended(
                version, Objects.requireNonNull(queries.newest(id)).standing());
    }

    /** It has ended, since a later query has its id. */
    private StandingQuery earlier(long id, long addedVersion) {
        return queries.lives(id).reversed().stream()
                .map(queries::shown)
                .filter(life -> life.addedVersion() == addedVersion)
                .findFirst()
                .orElseThrow(() ->
                        new ChangeException(Kind.NOT_FOUND, QueryBook.noSuchQuery(id, OptionalLong.of(addedVersion))));
    }

    /** One that has been asked for again since the version can be neither ended nor left, so nothing is done. */
    private CommandReply end(Command.EndFeed command) {
        long since = command.unchangedSince();
        boolean byAddedVersion = command.afterTick() != null;
        requireOwnership(command.nowTick());
        requireReached(since);
        if (!byAddedVersion && changes.forgotten() > since) {
            throw overtaken("the feed", since);
        }
        fix(command.nowTick());
        List<StoredQuery> part = queries.inFeed(
                command.feed(),
                command.afterId(),
                command.most(),
                query -> query.lastTick() > clusterState.fixedThrough()
                        && (byAddedVersion ? query.addedVersion() <= since : !changedSince(query.id(), since)));
        List<StoredQuery> ending =
                part.stream().filter(query -> !query.deleted()).toList();
        if (ending.stream().anyMatch(query -> changedSince(query.id(), since))) {
            throw overtaken("a query of the feed", since);
        }
        noteChange(
                command.noted() ? RecentChanges.keyOfEnd(command.feed()) : RecentChanges.formerKeyOf(command.feed()),
                since);
        long tick = tickBefore(command.afterTick());
        for (StoredQuery query : ending) {
            queries = queries.deleting(query, tick);
            if (byAddedVersion) {
                noteChange(query.id(), since);
            }
        }
        long lastTick = part.stream()
                .filter(StoredQuery::deleted)
                .mapToLong(StoredQuery::lastTick)
                .reduce(tick, Math::max);
        Long nextAfter = part.size() < command.most() ? null : part.getLast().id();
        return CommandReply.ended(version, ending.size(), new CommandReply.FeedPart(lastTick, nextAfter));
    }

    /** A version from the future would hold nothing back. */
    private void requireReached(@Nullable Long since) {
        if (since != null && since >= version) {
            throw new ChangeException(Kind.OVERTAKEN, "this cluster has not reached version " + since);
        }
    }

    private boolean changedSince(long key, @Nullable Long since) {
        return since != null && changes.changedSince(key, since);
    }

    /** A copy that comes after its own change, or a later one, notes nothing: it would turn away the next. */
    private void noteChange(long key, @Nullable Long since) {
        if (since != null && !changes.changedSince(key, since)) {
            changes = changes.with(new RecentChanges.Change(key, version, clusterState.fixedThrough()));
        }
    }

    private static ChangeException overtaken(String what, @Nullable Long since) {
        return new ChangeException(Kind.OVERTAKEN, what + " may have been changed since version " + since);
    }

    private int queriesKeptTicks() {
        return Math.max(ENDED_KEPT_TICKS, endedKeptTicks);
    }

    private void forget(boolean manual) {
        int kept = queriesKeptTicks();
        if (!manual && (recentlyFixed.isEmpty() || recentlyFixed.getLast() < clusterState.fixedThrough())) {
            recentlyFixed = Stream.concat(recentlyFixed.stream(), Stream.of(clusterState.fixedThrough()))
                    .skip(Math.max(0, recentlyFixed.size() - kept))
                    .toList();
        }
        long before = ticksAgo(kept, manual);
        queries = queries.forgettingEndedBefore(
                before,
                before == Long.MIN_VALUE || manual ? Long.MIN_VALUE : before - Math.max(0, SPARE_KEPT_TICKS - kept),
                MOST_FORGOTTEN);
        changes = changes.forgettingBefore(ticksAgo(ENDED_KEPT_TICKS, manual), MOST_FORGOTTEN);
    }

    /** On the wall clock an outage counts as one tick, since subscribers are still owed the ticks before it. */
    private long ticksAgo(int ticks, boolean manual) {
        if (manual) {
            return clusterState.published() - ticks;
        }
        return recentlyFixed.size() > ticks ? recentlyFixed.get(recentlyFixed.size() - 1 - ticks) : Long.MIN_VALUE;
    }
}
