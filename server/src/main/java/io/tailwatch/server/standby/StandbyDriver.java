package io.tailwatch.server.standby;

import io.tailwatch.control.Command;
import io.tailwatch.control.QueryBook.ChangeException;
import io.tailwatch.control.QueryCopy;
import io.tailwatch.control.QueryFile;
import io.tailwatch.control.QueryFileReader;
import io.tailwatch.control.QueryLimit;
import io.tailwatch.log.lease.Tenure;
import io.tailwatch.model.BadInputException;
import io.tailwatch.model.Schedule;
import io.tailwatch.model.wire.Switch;
import io.tailwatch.runtime.Futures;
import io.tailwatch.runtime.Loop;
import io.tailwatch.runtime.Priority;
import io.tailwatch.server.standby.ShardCopier.Progress;
import io.tailwatch.transport.Failures;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.EnumSet;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What a standby's control leader does: it copies the queries, closes the ticks that have come, confirms a limit, and
 * takes over. All that it commits is true whoever leads by then, so a new leader just begins afresh. On its loop.
 */
final class StandbyDriver {
    /** Each has one step under way at most, and none waits for another's. */
    private enum Duty {
        QUERIES,
        TICKS,
        LOCATING,
        CONFIRMING,
        TAKING_OVER
    }

    /** A limit is confirmed no sooner than this before it is settled, or than two ticks. */
    private static final long CONFIRM_MILLIS = 2000;

    private static final long RECOUNT_MILLIS = 10_000;

    private final Follower.Parts parts;
    private final Loop loop;
    private final BooleanSupplier whole;
    private final Runnable onStep;
    private final CopyTracker tracker = new CopyTracker();
    private final Set<Duty> busy = EnumSet.noneOf(Duty.class);

    /** Of the newest file that is here in full. */
    private QueryFile.@Nullable Header copied;

    /** A file of changes adds some ids before it ends others, so only a file of all queries shows whether they fit. */
    private boolean lacksRoom;

    private long recountedMillis;
    private long askedMillis;
    private volatile @Nullable String trouble;

    StandbyDriver(Follower.Parts parts, Loop loop, BooleanSupplier whole, Runnable onStep) {
        this.parts = parts;
        this.loop = loop;
        this.whole = whole;
        this.onStep = onStep;
    }

    /** For any thread. */
    Optional<String> trouble() {
        // A copy of the queries that lost the race with the takeover is no trouble.
        return Optional.ofNullable(trouble).filter(_ -> parts.tenure().role() == Tenure.Role.FOLLOWING);
    }

    void note(Progress report, Tenure.Copy copy) {
        tracker.note(report, copy);
    }

    /** @param source null while it has not answered */
    void step(Tenure tenure, Tenure.Copy copy, @Nullable SourceCluster source) {
        long now = parts.liveness().nowMillis();
        if (source == null) {
            return;
        }
        if (tenure.role() != Tenure.Role.FOLLOWING) {
            close(copy, source, tenure.firstTick() - 1, 0);
        } else {
            SourceCluster.moveOf(source.description(), copy.urls()).ifPresent(move -> commit(Duty.LOCATING, move));
            follow(copy, source, now);
        }
    }

    private void follow(Tenure.Copy copy, SourceCluster source, long now) {
        Schedule schedule = source.schedule();
        QueryFile.Header header = copied;
        Tenure.Limit limit = header == null ? null : ownLimit(header.tenure());
        long untilSettled = limit == null ? Long.MAX_VALUE : (limit.tick() - 1) * schedule.tickMillis() - now;
        long pause = Math.min(schedule.tickMillis() / 2, 500);
        // Nobody takes a change of a query between the handover and the news of it.
        if (now - askedMillis >= (untilSettled <= 0 ? Follower.PERIOD.toMillis() : pause)
                && !busy.contains(Duty.QUERIES)
                && (header != null || source.description().tenure().firstTick() != null)) {
            askedMillis = now;
            attend(Duty.QUERIES, () -> copyQueries(source));
        }
        if (header == null) {
            return;
        }
        long newest = Math.min(header.fixedThrough(), schedule.lastClosedAt(now));
        if (copy.through() < 0 || newest - copy.through() > mostTicksBehind()) {
            commit(Duty.TICKS, new Command.Copied(copy.source(), newest, newest + 1, isAlike(source), header.lead()));
        } else {
            close(copy, source, header.fixedThrough(), header.lead());
        }
        if (limit == null) {
            return;
        }
        if (header.tenure().role() == Tenure.Role.HANDED_OVER) {
            commit(Duty.TAKING_OVER, new Command.TakeOver(limit.tick(), 0, header.version(), header.lead(), false));
        } else if (!limit.confirmed()
                && untilSettled <= Math.max(CONFIRM_MILLIS, 2 * schedule.tickMillis())
                && whole.getAsBoolean()) {
            var claim = new Switch.Claim(source.id(), limit.successor(), limit.urls(), limit.tick());
            attend(Duty.CONFIRMING, () -> source.calls().ask(claim));
        }
    }

    /** Further behind, it is whole sooner if it begins again. */
    private long mostTicksBehind() {
        return Math.max(2L * parts.config().window(), Schedule.RESUMABLE_TICKS);
    }

    private Tenure.@Nullable Limit ownLimit(Tenure theirs) {
        Tenure.Limit limit = theirs.limit();
        return limit != null && limit.successor().equals(parts.config().clusterId()) ? limit : null;
    }

    private void close(Tenure.Copy copy, SourceCluster source, long lastTick, long lead) {
        tracker.next(copy, source.description().shards(), lastTick, isAlike(source), lead)
                .ifPresent(next -> commit(Duty.TICKS, next));
    }

    private boolean isAlike(SourceCluster source) {
        return source.description().graph().equals(parts.abroad().graph())
                && source.description().window() == parts.config().window()
                && !SourceCluster.hasUnlikeTicksFrom(parts.tenure().knownFrom(), source.description());
    }

    private CompletableFuture<?> copyQueries(SourceCluster source) {
        Executor workers = parts.platform().workers(Priority.LIVE);
        boolean recounts = lacksRoom && askedMillis - recountedMillis > RECOUNT_MILLIS;
        recountedMillis = recounts ? askedMillis : recountedMillis;
        CompletableFuture<QueryFile.Header> copy = source.calls()
                .queries(
                        source.description(),
                        recounts
                                ? OptionalLong.empty()
                                : parts.queries().snapshot().copiedThrough())
                .thenCompose(bytes -> Futures.after(
                        CompletableFuture.supplyAsync(() -> open(bytes), workers)
                                .thenCompose(file -> copy(file, source, workers)),
                        (_, _) -> discard(bytes)));
        loop.when(copy, (header, failure) -> {
            copied = failure == null ? header : copied;
            trouble = failure == null ? null : Switchover.causeOf(failure);
            lacksRoom = failure != null
                    && Failures.cause(failure) instanceof ChangeException refused
                    && refused.kind() == ChangeException.Kind.TOO_MANY;
            onStep.run();
        });
        return copy;
    }

    /** After news of another tenure a file of changes is refused, and the next one has all queries. */
    private CompletableFuture<QueryFile.Header> copy(QueryFileReader file, SourceCluster source, Executor workers) {
        QueryFile.Header header = file.header();
        if (header.tenure().role() == Tenure.Role.FOLLOWING) {
            throw new BadInputException(source.isNoOwner());
        }
        var feed = new Tenure.Feed(
                source.nameOf(header.tenure()), header.settings().closeDelayMs());
        Tenure.Copy copy = parts.tenure().copy();
        CompletableFuture<?> bound = copy != null && feed.equals(copy.feed())
                ? CompletableFuture.completedFuture(null)
                : parts.control().submit(new Command.FeedFrom(source.id(), feed));
        QueryLimit room = QueryCopy.roomFor(
                header, parts.config().clusterId(), parts.queryLimit().get());
        return bound.thenCompose(_ -> QueryCopy.run(file, parts.control(), room, workers))
                .thenApply(_ -> header);
    }

    private static QueryFileReader open(InputStream file) {
        try {
            return new QueryFileReader(file, "the other cluster's reply");
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static void discard(InputStream file) {
        try {
            file.close();
        } catch (IOException _) {
            // It was only read.
        }
    }

    private void commit(Duty duty, Command command) {
        attend(duty, () -> parts.control().submit(command));
    }

    /** A step that fails is decided again. */
    private void attend(Duty duty, Supplier<CompletableFuture<?>> step) {
        if (busy.add(duty)) {
            loop.when(step.get(), (_, _) -> busy.remove(duty));
        }
    }
}
