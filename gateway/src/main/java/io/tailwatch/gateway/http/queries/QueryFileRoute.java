package io.tailwatch.gateway.http.queries;

import io.tailwatch.control.QueryFile;
import io.tailwatch.control.QueryFileReader;
import io.tailwatch.control.QuerySnapshot;
import io.tailwatch.gateway.http.access.Access;
import io.tailwatch.gateway.http.access.AuditLog;
import io.tailwatch.gateway.http.connections.Connections;
import io.tailwatch.gateway.http.request.GatewayParts;
import io.tailwatch.gateway.http.request.Numbers;
import io.tailwatch.gateway.http.request.Refusal;
import io.tailwatch.gateway.http.request.ReplySource;
import io.tailwatch.runtime.Priority;
import io.vertx.core.Context;
import io.vertx.core.Future;
import io.vertx.core.Handler;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpConnection;
import io.vertx.core.http.HttpServerResponse;
import io.vertx.ext.web.RoutingContext;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Collections;
import java.util.Iterator;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.WeakHashMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Gives the queries to a backup or a standby, a piece at a time, from a view that has every acknowledged change. */
public final class QueryFileRoute {
    /** Each keeps one version of the table in memory, of which little is shared if queries change quickly. */
    static final int MOST_AT_ONCE = 4;

    private static final long STALLED_MILLIS = 30_000;

    private static final String GOES_ON = "goes-on";

    /** What a connection was last given. */
    private record Served(@Nullable String token, long version) {}

    private final GatewayParts parts;
    private final Handler<RoutingContext> audited;
    private final Map<HttpConnection, Served> served = Collections.synchronizedMap(new WeakHashMap<>());
    private final Semaphore places = new Semaphore(MOST_AT_ONCE);

    public QueryFileRoute(GatewayParts parts, AuditLog audit) {
        this.parts = parts;
        audited = audit.ofStream(this::answer, request -> request.get(GOES_ON, false));
    }

    public void get(RoutingContext request) {
        audited.handle(request);
    }

    /**
     * A standby asks several times a second. Like a stream, that has one line in the audit log, for as long as one token
     * gets just the changes since its last reply on the connection.
     */
    private void noteReply(RoutingContext request, byte[] firstPiece) {
        try (var reply = new QueryFileReader(new ByteArrayInputStream(firstPiece), "the reply")) {
            Access.Caller caller = Access.callerOf(request);
            var now = new Served(
                    caller == null ? null : caller.token().name(),
                    reply.header().version());
            Served before = served.put(request.request().connection(), now);
            Long since = reply.header().since();
            request.put(
                    GOES_ON,
                    before != null
                            && Objects.equals(before.token(), now.token())
                            && since != null
                            && since >= before.version());
        } catch (IOException inMemory) {
            throw new UncheckedIOException(inMemory);
        }
    }

    private void answer(RoutingContext request) {
        String sinceText = request.request().getParam("since");
        OptionalLong since = sinceText == null
                ? OptionalLong.empty()
                : OptionalLong.of(Numbers.whole("since", sinceText, 0, Long.MAX_VALUE));
        Context eventLoop = request.vertx().getOrCreateContext();
        Refusal.requireMajority(parts.liveness());
        Future.fromCompletionStage(Refusal.unavailableIfFails(parts.book().sync(), "read the queries"), eventLoop)
                .map(_ -> parts.book().snapshot())
                .onComplete(snapshot -> send(request, snapshot, since), request::fail);
    }

    private void send(RoutingContext request, QuerySnapshot snapshot, OptionalLong since) {
        if (!places.tryAcquire()) {
            request.fail(new Refusal(
                    429, "this server is already sending its queries " + MOST_AT_ONCE + " times; use another"));
        } else {
            HttpServerResponse response = request.response();
            ReplySource.of(parts).nameIn(response);
            response.setChunked(true).putHeader("Content-Type", QueryFile.CONTENT_TYPE);
            var source = QueryFile.Source.of(parts.config(), parts.graph());
            long now = parts.liveness().nowMillis();
            writeNext(request, snapshot.file(source, now, since));
        }
    }

    private void writeNext(RoutingContext request, Iterator<byte[]> pieces) {
        var made = CompletableFuture.supplyAsync(pieces::next, parts.platform().workers(Priority.BACKGROUND));
        Future.fromCompletionStage(made, request.vertx().getOrCreateContext())
                .compose(piece -> write(request, piece))
                .onComplete(written -> {
                    if (written.succeeded() && pieces.hasNext()) {
                        writeNext(request, pieces);
                        return;
                    }
                    places.release();
                    if (written.succeeded()) {
                        request.response().end();
                    } else {
                        Connections.breakOff(request.request().connection());
                    }
                });
    }

    private Future<Void> write(RoutingContext request, byte[] piece) {
        if (!request.response().headWritten()) {
            noteReply(request, piece);
        }
        return request.response().write(Buffer.buffer(piece)).timeout(STALLED_MILLIS, TimeUnit.MILLISECONDS);
    }
}
