package io.tailwatch.control;

import io.tailwatch.log.lease.Tenure;
import io.tailwatch.model.Query;
import io.tailwatch.model.Schedule;
import io.tailwatch.model.StandingQuery;
import io.tailwatch.runtime.Platform;
import io.tailwatch.runtime.Priority;
import io.tailwatch.transport.Failures;
import io.tailwatch.transport.Liveness;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** The queries, changed through the control group and read from this server's view. */
public final class ReplicatedQueryBook implements QueryBook {
    private static final int ENDED_AT_ONCE = 2000;

    /** So few queries cost the log less than the entry that it takes to check them first. */
    private static final int FEW = 32;

    private final Schedule schedule;
    private final Liveness liveness;
    private final Control control;
    private final ControlView view;
    private final Supplier<QueryLimit> limit;
    private final Batcher<Command, Command> syncs;
    private final Pauses pauses;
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
        pauses = new Pauses(
                platform.newLoop("pauses"),
                platform::nanos,
                platform.wall(),
                () -> view.state().version());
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
    public OptionalLong versionBeforePause() {
        return pauses.versionBefore();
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

    @Override
    public CompletableFuture<?> admitPlainAddition(List<Query> queries) {
        return CompletableFuture.runAsync(
                () -> queries.forEach(new PlainChanges(view.state())::checkAddition),
                queries.size() <= FEW ? Runnable::run : checker);
    }

    @Override
    public CompletableFuture<?> admitPlainEnd(long id) {
        return CompletableFuture.runAsync(() -> new PlainChanges(view.state()).checkEnd(id), Runnable::run);
    }

    @Override
    public CompletableFuture<?> admitPlainEnd(String feed) {
        return CompletableFuture.runAsync(() -> new PlainChanges(view.state()).checkEnd(feed), checker);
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
        boolean conflict = Failures.cause(failure) instanceof ChangeException refused
                && refused.kind() == ChangeException.Kind.CONFLICT;
        return conflict
                ? control.commit(new Command.NoteRefusal(queries.getFirst().id(), unchangedSince))
                        .thenCompose(_ -> CompletableFuture.failedFuture(failure))
                : CompletableFuture.failedFuture(failure);
    }

    private Command.AddQueries adding(List<Query> queries, long unchangedSince) {
        return new Command.AddQueries(
                nowTick(), QueryCodec.encode(queries), unchangedSince, limit.get(), true, Command.AT_ONCE);
    }

    /** A refusal changes no query, so a view that has every acknowledged change may give it in the log's place. */
    private Command checked(List<Query> queries, long unchangedSince) {
        Command.AddQueries command = adding(queries, unchangedSince);
        Transition.check(view.state(), command, queries);
        return command;
    }

    @Override
    public CompletableFuture<StandingQuery> end(long id, OptionalLong addedVersion, long unchangedSince) {
        Long named = addedVersion.isPresent() ? addedVersion.getAsLong() : null;
        return whenSureOfTime()
                .thenCompose(_ -> control.commit(
                        new Command.EndQuery(nowTick(), id, named, unchangedSince, Command.AT_ONCE, true)))
                .thenApply(reply -> Objects.requireNonNull(reply.lastEnded()));
    }

    @Override
    public CompletableFuture<EndedFeed> endFeed(String feed, long unchangedSince) {
        return endFeed(feed, unchangedSince, -1, new EndedFeed(0, -1));
    }

    /** A few at a time, so that a large feed holds up no other entry. */
    private CompletableFuture<EndedFeed> endFeed(String feed, long unchangedSince, long afterId, EndedFeed before) {
        return whenSureOfTime()
                .thenCompose(_ -> control.commit(new Command.EndFeed(
                        nowTick(), feed, afterId, ENDED_AT_ONCE, unchangedSince, Command.AT_ONCE, true)))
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

    /** A server that has just woken from a suspend would date the change in the past, and one whose clock has leapt in the future. */
    private CompletableFuture<Void> whenSureOfTime() {
        return whenSureOfTime(Timing.CONFIRM_TIME.dividedBy(Timing.RECHECK));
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
        control.loop().after(Timing.RECHECK, () -> later.complete(null));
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
        QueryTable table = view.state().queries();
        return table.lives(id).stream().map(table::shown).toList();
    }

    @Override
    public List<StandingQuery> ofFeed(String feed, long firstTick, long lastTick) {
        return view.state().queries().ofFeed(feed, firstTick, lastTick);
    }

    @Override
    public List<StandingQuery> standingIn(String feed, int limit) {
        return view.state().queries().standingIn(feed, limit);
    }

    @Override
    public Page standing(long afterId, int limit) {
        return view.state().queries().standing(afterId, limit);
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
