package io.tailwatch.control;

import io.tailwatch.consensus.Groups;
import io.tailwatch.log.lease.Tenure;
import io.tailwatch.model.BadInputException;
import io.tailwatch.model.Change;
import io.tailwatch.model.ChangeReceipt;
import io.tailwatch.model.Query;
import io.tailwatch.model.Schedule;
import io.tailwatch.model.StandingQuery;
import io.tailwatch.model.wire.ByteWriter;
import io.tailwatch.runtime.Platform;
import io.tailwatch.runtime.Priority;
import io.tailwatch.transport.Failures;
import io.tailwatch.transport.Liveness;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The queries, changed through the control group and read from this server's view. */
public final class ReplicatedQueryBook implements QueryBook {
    private static final int CHANGED_AT_ONCE = 2000;

    /** Of a command's queries, which its JSON holds in base 64. */
    private static final int MOST_BYTES = (Groups.MAX_ENTRY_BYTES - 1024) / 4 * 3;

    /** Changes that need not apply together are sent in parts of about this size. */
    private static final int PART_BYTES = 256 << 10;

    private static final int PART_CHANGES = 1000;

    /** So few queries cost the log less than the entry that it takes to check them first. */
    private static final int FEW = 32;

    private final Schedule schedule;
    private final Liveness liveness;
    private final Control control;
    private final ControlView view;
    private final Supplier<QueryLimit> limit;
    private final Batcher<Command, Command> syncs;
    private final Executor checker;

    public ReplicatedQueryBook(
            Platform platform, Schedule schedule, Liveness liveness, Control control, Supplier<QueryLimit> limit) {
        this.schedule = schedule;
        this.liveness = liveness;
        this.control = control;
        this.limit = limit;
        view = control.view();
        checker = platform.workers(Priority.BACKGROUND);
        syncs = new Batcher<>(
                control.loop(), _ -> 0, all -> control.submit(Command.NOTHING).thenApply(_ -> all));
    }

    @Override
    public String history() {
        return control.history();
    }

    /** Through the log, since a leader that has been deposed without knowing it would give an old one. */
    @Override
    public CompletableFuture<Long> version() {
        return sync().handle((_, failure) -> {
            if (failure != null) {
                throw new ChangeException(
                        ChangeException.Kind.UNAVAILABLE, "the control group has no leader that this server can reach");
            }
            return view.state().version();
        });
    }

    @Override
    public CompletableFuture<List<StandingQuery>> add(List<Query> queries, long unchangedSince) {
        CompletableFuture<Command> command = queries.size() <= FEW
                ? whenSureOfTime().thenApply(_ -> adding(queries, unchangedSince))
                : version()
                        .thenCompose(_ -> whenSureOfTime())
                        .thenApplyAsync(_ -> checked(queries, unchangedSince), checker)
                        .exceptionallyCompose(failure -> noteIfConflict(failure, queries, unchangedSince));
        return commit(command, queries);
    }

    @Override
    public CompletableFuture<List<StandingQuery>> replace(long addedVersion, Query next, long unchangedSince) {
        List<Query> one = List.of(next);
        return commit(
                whenSureOfTime().thenApply(_ -> new Command.ReplaceQuery(addedVersion, adding(one, unchangedSince))),
                one);
    }

    private CompletableFuture<List<StandingQuery>> commit(CompletableFuture<Command> command, List<Query> queries) {
        return command.thenCompose(control::commit)
                .thenApply(reply -> IntStream.range(0, queries.size())
                        .mapToObj(i -> new StandingQuery(
                                queries.get(i),
                                reply.ticks()[2 * i],
                                reply.ticks()[2 * i + 1],
                                reply.addedVersions()[i]))
                        .toList());
    }

    private CompletableFuture<Command> noteIfConflict(Throwable failure, List<Query> queries, long unchangedSince) {
        boolean conflict = unchangedSince != PLAIN
                && Failures.cause(failure) instanceof ChangeException refused
                && refused.kind() == ChangeException.Kind.CONFLICT;
        return conflict
                ? control.commit(new Command.NoteRefusal(queries.getFirst().id(), unchangedSince))
                        .thenCompose(_ -> CompletableFuture.failedFuture(failure))
                : CompletableFuture.failedFuture(failure);
    }

    private Command.AddQueries adding(List<Query> queries, long unchangedSince) {
        return new Command.AddQueries(
                nowTick(), fitting(QueryCodec.encode(queries)), unchangedSince, limit.get(), true, Command.AT_ONCE);
    }

    private static byte[] fitting(byte[] encoded) {
        if (encoded.length > MOST_BYTES) {
            throw new ChangeException(
                    ChangeException.Kind.TOO_LARGE,
                    "these queries and their names take %d KB, and a request that adds all or none may take %d; send fewer at a time"
                            .formatted(encoded.length >> 10, MOST_BYTES >> 10));
        }
        return encoded;
    }

    /** A refusal changes no query, so a view that has every acknowledged change may give it in the log's place. */
    private Command checked(List<Query> queries, long unchangedSince) {
        Command.AddQueries command = adding(queries, unchangedSince);
        new VersionedChange(new Draft(view.state()), unchangedSince).check(command, queries);
        return command;
    }

    @Override
    public CompletableFuture<StandingQuery> end(
            long id, @Nullable String name, OptionalLong addedVersion, long unchangedSince) {
        Long named = addedVersion.isPresent() ? addedVersion.getAsLong() : null;
        return whenSureOfTime()
                .thenCompose(_ -> control.commit(new Command.EndQuery(
                        nowTick(), id, named, unchangedSince, Command.AT_ONCE, true, name, limit.get())))
                .thenApply(reply -> Objects.requireNonNull(reply.lastEnded()));
    }

    @Override
    public CompletableFuture<EndedFeed> endFeed(String feed, long unchangedSince) {
        CompletableFuture<?> checked = unchangedSince == PLAIN
                ? version().thenApplyAsync(_ -> checkPlainEnd(feed), checker)
                : CompletableFuture.completedFuture(null);
        return checked.thenCompose(_ -> endFeed(feed, unchangedSince, -1, new EndedFeed(0, -1)));
    }

    /** Each part is checked as it applies. This check of the whole feed only keeps a refusal from coming half way. */
    private List<StoredQuery> checkPlainEnd(String feed) {
        Draft now = new Draft(view.state());
        now.requireOwnership(nowTick());
        List<StoredQuery> standing =
                now.queries.inFeed(feed, -1, Integer.MAX_VALUE, query -> query.standsAfter(now.fixedThrough()));
        FirstQueryRule.checkEnd(now, feed, standing);
        return standing;
    }

    /** A few at a time, so that a large feed holds up no other entry. */
    private CompletableFuture<EndedFeed> endFeed(String feed, long unchangedSince, long afterId, EndedFeed before) {
        return whenSureOfTime()
                .thenCompose(_ -> control.commit(new Command.EndFeed(
                        nowTick(), feed, afterId, CHANGED_AT_ONCE, unchangedSince, Command.AT_ONCE, true)))
                .exceptionallyCompose(failure -> CompletableFuture.failedFuture(
                        before.ended() == 0
                                ? failure
                                : new ChangeException(
                                        ChangeException.Kind.UNKNOWN,
                                        "only some of the feed's queries were ended; repeat the request")))
                .thenCompose(reply -> {
                    CommandReply.FeedPart part = Objects.requireNonNull(reply.feedPart());
                    var soFar =
                            new EndedFeed(before.ended() + reply.ended(), Math.max(before.lastTick(), part.lastTick()));
                    Long nextAfter = part.nextAfter();
                    return nextAfter == null
                            ? CompletableFuture.completedFuture(soFar)
                            : endFeed(feed, unchangedSince, nextAfter, soFar);
                });
    }

    @Override
    public CompletableFuture<List<ChangeReceipt>> apply(List<Change> changes) {
        return apply(changes, new ArrayList<>(changes.size()));
    }

    @Override
    public CompletableFuture<ChangeReceipt> apply(Change change, long unchangedSince) {
        byte[] encoded = QueryCodec.encodeChanges(List.of(change));
        return whenSureOfTime()
                .thenCompose(
                        _ -> control.commit(new Command.ApplyChanges(nowTick(), encoded, limit.get(), unchangedSince)))
                .thenApply(reply -> reply.receipts().getFirst());
    }

    /** A few at a time, from the first that has no receipt, so that many changes hold up no other entry. */
    private CompletableFuture<List<ChangeReceipt>> apply(List<Change> changes, List<ChangeReceipt> receipts) {
        if (receipts.size() == changes.size()) {
            return CompletableFuture.completedFuture(receipts);
        }
        return whenSureOfTime()
                .thenApplyAsync(_ -> nextPart(changes.listIterator(receipts.size())), executorFor(changes))
                .thenCompose(part -> control.commit(new Command.ApplyChanges(nowTick(), part, limit.get())))
                .exceptionallyCompose(failure -> CompletableFuture.failedFuture(
                        receipts.isEmpty()
                                ? failure
                                : new ChangeException(
                                        ChangeException.Kind.UNKNOWN,
                                        "only some of the changes were applied; repeat the request")))
                .thenCompose(reply -> {
                    receipts.addAll(reply.receipts());
                    return apply(changes, receipts);
                });
    }

    private static byte[] nextPart(Iterator<Change> changes) {
        ByteWriter out = new ByteWriter(256);
        QueryCodec codec = new QueryCodec();
        for (int i = 0; i < PART_CHANGES && out.size() < PART_BYTES && changes.hasNext(); i++) {
            codec.write(changes.next(), out);
        }
        return out.toArray();
    }

    private Executor executorFor(List<Change> changes) {
        return changes.size() <= FEW ? Runnable::run : checker;
    }

    @Override
    public CompletableFuture<List<StandingQuery>> startAll(List<Change> starts, long unchangedSince) {
        return whenSureOfTime()
                .thenApplyAsync(_ -> startingAll(starts, unchangedSince), executorFor(starts))
                .thenCompose(control::commit)
                .thenApply(reply -> IntStream.range(0, starts.size())
                        .mapToObj(i -> started(starts.get(i), reply.receipts().get(i)))
                        .toList());
    }

    private Command startingAll(List<Change> starts, long unchangedSince) {
        long second = TimeUnit.MILLISECONDS.toSeconds(liveness.nowMillis());
        for (Change start : starts) {
            if (OrderedChanges.isTooFarAhead(start.asOf(), second)) {
                throw new BadInputException(OrderedChanges.tooFarAhead(start.asOf()));
            }
        }
        return new Command.StartAll(nowTick(), fitting(QueryCodec.encodeChanges(starts)), unchangedSince, limit.get());
    }

    private static StandingQuery started(Change start, ChangeReceipt receipt) {
        return new StandingQuery(
                Objects.requireNonNull(start.query()),
                Objects.requireNonNullElse(receipt.firstTick(), StandingQuery.UNSETTLED),
                Objects.requireNonNullElse(receipt.lastTick(), Query.FOREVER),
                Objects.requireNonNull(receipt.addedVersion()),
                start.asOf());
    }

    @Override
    public CompletableFuture<Long> raiseFloor(String feed, long asOf) {
        return whenSureOfTime()
                .thenCompose(
                        _ -> raiseFloor(feed, Math.min(asOf, TimeUnit.MILLISECONDS.toNanos(liveness.nowMillis())), -1))
                .thenApply(_ -> view.state().rows().feeds().floor(feed));
    }

    private CompletableFuture<Void> raiseFloor(String feed, long asOf, long afterId) {
        return whenSureOfTime()
                .thenCompose(
                        _ -> control.commit(new Command.RaiseFloor(nowTick(), feed, asOf, afterId, CHANGED_AT_ONCE)))
                .exceptionallyCompose(failure -> CompletableFuture.failedFuture(
                        afterId < 0
                                ? failure
                                : new ChangeException(
                                        ChangeException.Kind.UNKNOWN,
                                        "only some of the feed's queries were given the time; repeat the request")))
                .thenCompose(reply -> {
                    Long nextAfter = reply.nextAfter();
                    return nextAfter == null
                            ? CompletableFuture.completedFuture(null)
                            : raiseFloor(feed, asOf, nextAfter);
                });
    }

    @Override
    public OptionalLong floor(String feed) {
        long floor = view.state().rows().feeds().floor(feed);
        return floor == StandingQuery.NO_TIME ? OptionalLong.empty() : OptionalLong.of(floor);
    }

    @Override
    public Optional<StandingQuery> firstQuery(long id) {
        ControlState state = view.state();
        Row row = state.rows().stored(id);
        return row != null && row.firstForgotten()
                ? Optional.empty()
                : lives(state, id).stream().findFirst();
    }

    @Override
    public boolean hasOtherName(long id, String name) {
        ControlState state = view.state();
        Row row = state.rows().of(id, state.queries());
        return row != null && row.hasOtherName(Row.fingerprintOf(name));
    }

    @Override
    public long restoredAt() {
        return view.state().rows().restored().firstTick();
    }

    @Override
    public boolean isDateSettled() {
        ClusterState state = view.clusterState();
        return !state.mayBeAWrongDate(state.firstNamed());
    }

    /** A server that has just woken from a suspend would date the change in the past, and one whose clock has leapt in the future. */
    private CompletableFuture<Void> whenSureOfTime() {
        return whenSureOfTime(ControlTiming.CONFIRM_TIME.dividedBy(ControlTiming.RECHECK));
    }

    /** It counts its looks, since the clock is what it doubts. */
    private CompletableFuture<Void> whenSureOfTime(long looksLeft) {
        if (!(liveness.mayBeBehind() || liveness.mayBeAhead()) || !liveness.hasMajority()) {
            return CompletableFuture.completedFuture(null);
        }
        if (looksLeft == 0) {
            return CompletableFuture.failedFuture(new ChangeException(
                    ChangeException.Kind.UNAVAILABLE, "this server cannot confirm the time with the others"));
        }
        var later = new CompletableFuture<Void>();
        control.loop().after(ControlTiming.RECHECK, () -> later.complete(null));
        return later.thenCompose(_ -> whenSureOfTime(looksLeft - 1));
    }

    private long nowTick() {
        return schedule.manual() || !liveness.hasMajority() ? -1 : schedule.tickAt(liveness.nowMillis());
    }

    @Override
    public CompletableFuture<Void> sync() {
        return syncs.add(Command.NOTHING).thenApply(_ -> null);
    }

    @Override
    public QuerySnapshot snapshot() {
        return QuerySnapshot.of(view);
    }

    @Override
    public List<StandingQuery> lives(long id) {
        return lives(view.state(), id);
    }

    private static List<StandingQuery> lives(ControlState state, long id) {
        QueryTable table = state.queries();
        return told(state, table.lives(id).stream().map(table::shown).toList());
    }

    /** Only a query that has not been ended can still be brought forward. */
    private static List<StandingQuery> told(ControlState state, List<StandingQuery> queries) {
        if (state.clusterState().fixedThrough() >= 0) {
            return queries;
        }
        return queries.stream()
                .map(query -> {
                    StoredQuery newest = state.queries().newest(query.query().id());
                    return newest == null || newest.addedVersion() != query.addedVersion()
                            ? query
                            : new StandingQuery(
                                    query.query(),
                                    newest.firstTickToTell(state.clusterState()),
                                    query.lastTick(),
                                    query.addedVersion(),
                                    query.asOf());
                })
                .toList();
    }

    @Override
    public List<StandingQuery> ofFeed(String feed, long firstTick, long lastTick) {
        return view.state().queries().ofFeed(feed, firstTick, lastTick);
    }

    @Override
    public List<StandingQuery> standingIn(String feed, int limit) {
        ControlState state = view.state();
        return told(state, state.queries().standingIn(feed, limit));
    }

    @Override
    public Page standing(long afterId, int limit) {
        ControlState state = view.state();
        Page page = state.queries().standing(afterId, limit);
        return new Page(told(state, page.queries()), page.nextAfter(), page.fixedThrough(), page.forgottenThrough());
    }

    @Override
    public Page begunOrEndedSince(long tick, long afterId, int limit) {
        return view.state().queries().begunOrEndedSince(tick, afterId, limit);
    }

    @Override
    public long forgottenThrough() {
        return view.state().queries().forgottenThrough();
    }

    @Override
    public Tenure tenure() {
        return view.clusterState().tenure();
    }

    @Override
    public long fixedThrough() {
        return view.clusterState().fixedThrough();
    }

    @Override
    public CompletableFuture<Void> whenFixed(long tick) {
        return view.whenFixed(tick);
    }

    @Override
    public CompletableFuture<Void> nameTick(long tick, int votes) {
        return control.submit(new Command.Name(tick, votes));
    }

    @Override
    public OptionalLong currentTick() {
        ClusterState clusterState = view.clusterState();
        long current = clusterState.fixedThrough() >= 0 ? clusterState.fixedThrough() + 1 : clusterState.firstNamed();
        return current < 0 ? OptionalLong.empty() : OptionalLong.of(current);
    }

    @Override
    public OptionalLong firstTick() {
        long first = view.clusterState().firstNamed();
        return first < 0 ? OptionalLong.empty() : OptionalLong.of(first);
    }

    @Override
    public CompletableFuture<Void> close(long tick) {
        return control.submitToAll(new Command.Fix(tick));
    }
}
