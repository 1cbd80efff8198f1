package io.tailwatch.gateway.http.results;

import io.tailwatch.gateway.http.access.Access;
import io.tailwatch.gateway.http.access.QueryTokens.Grant;
import io.tailwatch.gateway.http.queries.QueryRoutes;
import io.tailwatch.gateway.http.request.GatewayParts;
import io.tailwatch.gateway.http.request.Id;
import io.tailwatch.gateway.http.request.Numbers;
import io.tailwatch.gateway.http.request.Refusal;
import io.tailwatch.gateway.http.request.Replies;
import io.tailwatch.gateway.streams.Format;
import io.tailwatch.gateway.streams.Sink;
import io.tailwatch.gateway.streams.Streams;
import io.tailwatch.gateway.streams.Subject;
import io.tailwatch.gateway.streams.SubscriptionRequest;
import io.tailwatch.model.FeedEvent;
import io.tailwatch.model.Schedule;
import io.tailwatch.model.wire.FeedCodec;
import io.vertx.ext.web.RoutingContext;
import java.util.Arrays;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** What a token for one query reaches: that query, and the vehicles that it lists. */
public final class GrantedQuery {
    /** A phone asks for a path a moment after the result that named it. */
    private static final int LISTED_TICKS = 3;

    private static final long PATIENCE_MILLIS = 5000;

    /** Room for a few phones, and for streams that a lost network has left open. */
    public static final int MOST_STREAMS = 32;

    private final GatewayParts parts;
    private final Map<String, Integer> streamsByQuery = new ConcurrentHashMap<>();
    private final QueryRoutes queries;

    public GrantedQuery(GatewayParts parts, QueryRoutes queries) {
        this.parts = parts;
        this.queries = queries;
    }

    /** Counts a stream until its request ends. A phone is not trusted, so it gets only a few of the server's. */
    void countStream(Grant grant, RoutingContext request) {
        int open = streamsByQuery.merge(grant.query(), 1, Integer::sum);
        request.addEndHandler(
                _ -> streamsByQuery.computeIfPresent(grant.query(), (_, count) -> count == 1 ? null : count - 1));
        if (open > MOST_STREAMS) {
            throw new Refusal(429, "this query's tokens already have " + MOST_STREAMS + " streams open on this server");
        }
    }

    CompletableFuture<Subject.Single> subject(Grant grant) {
        return known(grant)
                .map(CompletableFuture::completedFuture)
                .orElseGet(() -> queries.sync()
                        .thenApply(
                                _ -> known(grant).orElseThrow(() -> new Refusal(404, "the token's query has ended"))));
    }

    private Optional<Subject.Single> known(Grant grant) {
        return parts.book().lives(Numbers.id("the token's query", grant.query())).stream()
                .filter(grant::isFor)
                .reduce((_, newer) -> newer)
                .map(Subject.Single::of);
    }

    /** Answers a request for a vehicle's path in the usual way, unless the caller's grant does not reach it. */
    public Replies.Endpoint ifListed(Replies.Endpoint path) {
        return request -> {
            Grant grant = Access.grantOf(request);
            if (grant == null) {
                return path.answer(request);
            }
            Id vehicle = Id.inPath(request, "the vehicle id");
            var eventLoop = request.vertx().getOrCreateContext();
            return subject(grant)
                    .thenCompose(query -> lists(query, vehicle.number(), request))
                    .thenComposeAsync(
                            listed -> listed
                                    ? path.answer(request)
                                    : CompletableFuture.failedFuture(new Refusal(
                                            403, "vehicle " + vehicle + " is not among the query's latest matches")),
                            task -> eventLoop.runOnContext(_ -> task.run()));
        };
    }

    private CompletableFuture<Boolean> lists(Subject.Single query, long vehicle, RoutingContext request) {
        Schedule schedule = parts.config().schedule();
        long newest = schedule.manual()
                ? parts.book().fixedThrough()
                : schedule.lastClosedAt(parts.liveness().nowMillis());
        long last = Math.min(newest, query.lastTick(parts.book()));
        if (query.firstTick() > last || !query.isSettled()) {
            return CompletableFuture.completedFuture(false);
        }
        Search search = new Search(vehicle, last, new CompletableFuture<>());
        OptionalLong from = OptionalLong.of(newest - LISTED_TICKS + 1);
        Optional<Streams.Handle> stream =
                parts.streams().open(new SubscriptionRequest(query, Format.BINARY, from, PATIENCE_MILLIS), search);
        if (stream.isEmpty()) {
            return CompletableFuture.completedFuture(false);
        }
        long timer = request.vertx().setTimer(PATIENCE_MILLIS, _ -> search.end());
        return search.found().whenComplete((_, _) -> {
            request.vertx().cancelTimer(timer);
            stream.get().left();
        });
    }

    /** Reads the query's own stream, so that it sees just what a subscriber does. */
    private record Search(long vehicle, long lastTick, CompletableFuture<Boolean> found) implements Sink {
        @Override
        public void write(Write write) {
            byte[] frames = write.begin();
            if (frames == null) {
                return;
            }
            for (int at = 0; at < frames.length; ) {
                int from = at + FeedCodec.LENGTH_BYTES;
                at = from + FeedCodec.payloadLength(Arrays.copyOfRange(frames, at, from));
                look(FeedCodec.decode(Arrays.copyOfRange(frames, from, at)));
            }
            write.finished();
        }

        private void look(FeedEvent event) {
            boolean listed = event.results().stream()
                    .flatMapToLong(result -> Arrays.stream(result.vehicles()))
                    .anyMatch(match -> match == vehicle);
            if (listed || event.tick() >= lastTick) {
                found.complete(listed);
            }
        }

        @Override
        public boolean isSubscriber() {
            return false;
        }

        @Override
        public void keepAlive(byte[] bytes) {}

        @Override
        public void end() {
            found.completeExceptionally(new Refusal(503, "the query's latest results are not at hand just now"));
        }

        @Override
        public void abort() {
            end();
        }
    }
}
