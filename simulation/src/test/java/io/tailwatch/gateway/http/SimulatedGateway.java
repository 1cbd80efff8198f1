package io.tailwatch.gateway.http;

import io.tailwatch.control.QueryBook;
import io.tailwatch.gateway.http.positions.PositionRoutes;
import io.tailwatch.gateway.http.queries.QueryJson;
import io.tailwatch.gateway.http.request.Admin;
import io.tailwatch.gateway.http.request.LastEventId;
import io.tailwatch.gateway.http.request.NamedQuery;
import io.tailwatch.gateway.http.request.Ownership;
import io.tailwatch.gateway.http.request.Refusal;
import io.tailwatch.gateway.streams.Format;
import io.tailwatch.gateway.streams.Sink;
import io.tailwatch.gateway.streams.Streams;
import io.tailwatch.gateway.streams.Subject;
import io.tailwatch.gateway.streams.SubscriptionRequest;
import io.tailwatch.log.Overload;
import io.tailwatch.log.PositionLog;
import io.tailwatch.model.AsOf;
import io.tailwatch.model.Change;
import io.tailwatch.model.ChangeOutcome;
import io.tailwatch.model.ChangeReceipt;
import io.tailwatch.model.Outcome;
import io.tailwatch.model.PositionBatch;
import io.tailwatch.model.Query;
import io.tailwatch.model.wire.WireQuery;
import io.tailwatch.roads.RoadGraph;
import io.tailwatch.transport.ClusterConfig;
import io.tailwatch.transport.Liveness;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** What the routes do between a parsed request and its reply. A refusal is thrown, or fails the future. */
public record SimulatedGateway(
        Executor eventLoop,
        ClusterConfig config,
        RoadGraph graph,
        Liveness liveness,
        PositionLog log,
        QueryBook book,
        Streams streams,
        Admin admin) {

    public static int statusOf(Throwable failure) {
        return Refusal.of(failure).status();
    }

    public static boolean isNotOwner(Throwable failure) {
        return Refusal.of(failure).body().containsKey("not_owner");
    }

    private Ownership ownership() {
        return new Ownership(config, liveness, book);
    }

    public CompletableFuture<?> save(PositionBatch batch) {
        Refusal.requireMajority(liveness);
        long tick = batch.tick();
        long[] points = IntStream.range(0, batch.size())
                .mapToLong(i -> graph.point(batch.edgeIds()[i], batch.offsetsDm()[i]))
                .toArray();

        CompletableFuture<Void> named = config.schedule().manual()
                ? PositionRoutes.readManualClock(book, tick, 1)
                : CompletableFuture.completedFuture(null);
        return named.thenCompose(_ -> ownership()
                        .save(
                                tick,
                                points,
                                () -> log.save(tick, batch.vehicles().clone(), points)))
                .thenApply(outcomes -> receipt(tick, outcomes));
    }

    public CompletableFuture<Long> version() {
        Refusal.requireMajority(liveness);
        return book.version().whenComplete((_, _) -> ownership().require());
    }

    public CompletableFuture<?> put(Query query, OptionalLong unchangedSince) {
        Refusal.requireMajority(liveness);
        return ownership()
                .change(() -> book.add(List.of(query), unchangedSince.orElse(QueryBook.PLAIN)))
                .thenApply(added -> QueryJson.Added.of(added.getFirst()));
    }

    public CompletableFuture<?> delete(long id, OptionalLong unchangedSince) {
        Refusal.requireMajority(liveness);
        return ownership()
                .change(() -> book.end(id, null, OptionalLong.empty(), unchangedSince.orElse(QueryBook.PLAIN)))
                .thenApply(WireQuery::shown);
    }

    public CompletableFuture<?> put(Query query, Instant asOf) {
        Refusal.requireMajority(liveness);
        return ownership()
                .change(() -> book.startAll(List.of(Change.start(query, asOf)), QueryBook.PLAIN))
                .thenApply(added -> QueryJson.Added.of(added.getFirst()));
    }

    /** The checker needs the rider, so the reply is the query that the receipt names. */
    public CompletableFuture<?> delete(Query query, Instant asOf) {
        Refusal.requireMajority(liveness);
        var end = new Change(query.id(), query.names().query(), query.feed(), AsOf.of(asOf), null);
        return ownership().change(() -> book.apply(List.of(end))).thenApply(receipts -> {
            ChangeReceipt receipt = receipts.getFirst();
            if (receipt.outcome() != ChangeOutcome.APPLIED) {
                throw new Refusal(
                        receipt.outcome() == ChangeOutcome.FULL ? 429 : 412, String.valueOf(receipt.detail()));
            }
            return book.lives(query.id()).stream()
                    .filter(life -> Objects.equals(life.addedVersion(), receipt.addedVersion()))
                    .map(WireQuery::shown)
                    .findFirst()
                    .orElseThrow(() -> new Refusal(404, "the end found no query"));
        });
    }

    public CompletableFuture<Void> close(long tick) {
        return administer(() -> book.close(tick));
    }

    public CompletableFuture<Void> administer(Supplier<CompletableFuture<Void>> change) {
        Refusal.requireMajority(liveness);
        return change.get();
    }

    public CompletableFuture<Optional<Streams.Handle>> followFeed(String feed, long from, Sink sink) {
        return sync(config.schedule().manual())
                .thenApplyAsync(_ -> open(new Subject.Feed(feed), Format.FEED_EVENTS, from, sink), eventLoop);
    }

    /** A subscriber that resumes names the tick before as its last event. */
    public CompletableFuture<Optional<Streams.Handle>> followQuery(
            NamedQuery named, long from, boolean resumes, Sink sink) {
        boolean certain =
                from <= book.fixedThrough() && named.candidates(book).stream().anyMatch(life -> life.covers(from));
        return sync(!certain)
                .thenApplyAsync(
                        _ -> {
                            Subject subject = named.followed(
                                    book,
                                    config.schedule(),
                                    OptionalLong.of(from),
                                    resumes ? Optional.of(new LastEventId(from - 1, true)) : Optional.empty());
                            return open(subject, Format.QUERY_EVENTS, from, sink);
                        },
                        eventLoop);
    }

    private Optional<Streams.Handle> open(Subject subject, Format format, long from, Sink sink) {
        ownership().requireStream(Math.max(from, subject.firstTick()));
        return streams.open(new SubscriptionRequest(subject, format, OptionalLong.of(from), 15_000), sink);
    }

    private CompletableFuture<Void> sync(boolean needed) {
        Refusal.requireMajority(liveness);
        return needed
                ? Refusal.unavailableIfFails(book.sync(), "read the queries").thenRun(ownership()::require)
                : CompletableFuture.completedFuture(null);
    }

    private record Receipt(long tick, int accepted, List<Rejection> rejected) {}

    private record Rejection(int index, String reason) {}

    private static Receipt receipt(long tick, byte[] outcomes) {
        List<Rejection> rejected = IntStream.range(0, outcomes.length)
                .filter(i -> outcomes[i] != Outcome.ACCEPTED.code())
                .mapToObj(i -> new Rejection(i, Overload.outcomeOf(outcomes[i]).reason()))
                .toList();
        return new Receipt(tick, outcomes.length - rejected.size(), rejected);
    }
}
