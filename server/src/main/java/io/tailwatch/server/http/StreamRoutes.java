package io.tailwatch.server.http;

import io.tailwatch.model.wire.FeedCodec;
import io.tailwatch.server.streams.Format;
import io.tailwatch.server.streams.Streams;
import io.tailwatch.server.streams.Subject;
import io.tailwatch.server.streams.Subscription;
import io.vertx.core.Context;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.ext.web.RoutingContext;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Turns a request for results into a subscription. One instance serves one event loop. */
final class StreamRoutes {
    private static final long DEFAULT_KEEP_ALIVE_MILLIS = 15_000;
    private static final long MAX_KEEP_ALIVE_MILLIS = 300_000;

    private final Gateway.Parts parts;
    private final QueryRoutes queries;
    private final Streams streams;
    private final int maxStreams;
    private final Context eventLoop;

    StreamRoutes(Gateway.Parts parts, QueryRoutes queries, Streams streams, int maxStreams, Context eventLoop) {
        this.parts = parts;
        this.queries = queries;
        this.streams = streams;
        this.maxStreams = maxStreams;
        this.eventLoop = eventLoop;
    }

    void ofQuery(RoutingContext request) {
        long id = QueryRoutes.id(request);
        // An unknown or ended query may have been added a moment ago through another server.
        boolean standing = parts.book()
                .find(id)
                .filter(query -> query.lastTick() > parts.book().fixedThrough())
                .isPresent();
        open(request, Format.QUERY_EVENTS, !standing, () -> Subject.Single.of(queries.find(id)));
    }

    void ofFeed(RoutingContext request) {
        Subject feed = new Subject.Feed(QueryJson.feedName(request.pathParam("feed")));
        open(request, Format.FEED_EVENTS, false, () -> feed);
    }

    private void open(RoutingContext context, Format textFormat, boolean mustSync, Supplier<Subject> subject) {
        HttpServerRequest request = context.request();
        String accept = String.join(",", request.headers().getAll("Accept"));
        Format format = accept.contains(FeedCodec.MEDIA_TYPE)
                ? Format.BINARY
                : accept.contains(FeedCodec.MEDIA_TYPE_V1) ? Format.BINARY_V1 : textFormat;
        OptionalLong fromTick = fromTick(request);
        String keepAlive = request.getParam("keepalive_ms", Long.toString(DEFAULT_KEEP_ALIVE_MILLIS));
        long keepAliveMillis = Numbers.whole("keepalive_ms", keepAlive, 1, MAX_KEEP_ALIVE_MILLIS);
        Refusal.requireMajority(parts.liveness());
        // On the manual clock, which tick is next depends on closes that other servers may have acknowledged.
        boolean sync = mustSync || parts.config().schedule().manual();
        Replies.whenDone(
                context, sync ? queries.sync().thenApply(_ -> true) : CompletableFuture.completedFuture(true), _ -> {
                    if (streams.openCount() >= maxStreams) {
                        throw new Refusal(429, "this server has too many open streams; use a feed, or another server");
                    }
                    streams.open(
                            eventLoop, new Subscription(subject.get(), format, fromTick, keepAliveMillis), request);
                });
    }

    private static OptionalLong fromTick(HttpServerRequest request) {
        String last = request.getHeader("Last-Event-ID");
        if (last != null && !last.isEmpty()) {
            return OptionalLong.of(Numbers.whole("Last-Event-ID", last, -1, Numbers.MAX_TICK) + 1);
        }
        String from = request.getParam("from");
        return from == null ? OptionalLong.empty() : OptionalLong.of(Numbers.tick("from", from));
    }
}
