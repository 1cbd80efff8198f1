package io.tailwatch.gateway.http.export;

import io.netty.buffer.Unpooled;
import io.tailwatch.gateway.http.connections.Connections;
import io.tailwatch.gateway.http.request.GatewayParts;
import io.tailwatch.gateway.http.request.Numbers;
import io.tailwatch.gateway.http.request.Refusal;
import io.tailwatch.gateway.http.request.Replies;
import io.tailwatch.gateway.http.request.ReplySource;
import io.tailwatch.log.PositionLog;
import io.tailwatch.log.PositionLog.TickPositions;
import io.tailwatch.log.lease.Tenure;
import io.tailwatch.model.wire.PositionBatchCodec;
import io.tailwatch.model.wire.ShardTickCodec;
import io.tailwatch.roads.Point;
import io.tailwatch.roads.RoadGraph;
import io.vertx.core.Context;
import io.vertx.core.Future;
import io.vertx.core.http.HttpServerResponse;
import io.vertx.core.internal.buffer.BufferInternal;
import io.vertx.ext.web.RoutingContext;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** A reply of saved positions, which holds one shard's part of one tick at a time. On its connection's event loop. */
abstract class Export {
    static final int MOST_AT_ONCE = 4;

    private static final long CHECK_MILLIS = 250;

    /** An export whose client has not taken a part in this time gives its place to any other that wants it. */
    private static final long STALLED_NANOS = Duration.ofSeconds(2).toNanos();

    /** Room for a few exports. Thread-safe. */
    static final class Places {
        private final String kind;
        private final List<Export> open = new ArrayList<>();

        Places(String kind) {
            this.kind = kind;
        }

        synchronized void admit(Export export) {
            if (open.size() == MOST_AT_ONCE) {
                Export stalled = open.stream()
                        .filter(Export::isStalled)
                        .findFirst()
                        .orElseThrow(() -> new Refusal(
                                429, "this server already has %d %s open; use another".formatted(MOST_AT_ONCE, kind)));
                open.remove(stalled);
                Connections.breakOff(stalled.request.request().connection());
            }
            open.add(export);
        }

        synchronized void forget(Export export) {
            open.remove(export);
        }
    }

    final GatewayParts parts;
    final HttpServerResponse response;

    /** Whether the client takes what is left of a lost generation's ticks. */
    final boolean takesParts;

    private final boolean takesNames;

    /** The client has been given every tick from this one on whole, with its names. */
    private long namedFrom;

    private final RoutingContext request;
    private final Context eventLoop;
    private volatile OptionalLong untakenSinceNanos = OptionalLong.empty();
    private CompletableFuture<?> awaited = CompletableFuture.completedFuture(null);

    Export(GatewayParts parts, RoutingContext request) {
        this.parts = parts;
        this.request = request;
        response = request.response();
        takesParts = Numbers.flag("partial", request.request().getParam("partial"));
        takesNames = Numbers.flag("names", request.request().getParam("names"));
        namedFrom = ExportRoutes.from(request);
        eventLoop = request.vertx().getOrCreateContext();
    }

    /** Called at the start, and then a few times a second. It may throw a {@link Refusal}. */
    abstract void check();

    final void start(Runnable atEnd) {
        long checks = request.vertx().setPeriodic(CHECK_MILLIS, _ -> step(this::checkWithMajority));
        request.addEndHandler(_ -> {
            request.vertx().cancelTimer(checks);
            awaited.cancel(false);
            atEnd.run();
        });
        step(this::checkWithMajority);
    }

    private void checkWithMajority() {
        Refusal.requireMajority(parts.liveness());
        check();
    }

    /** Goes on when that is done, unless the reply has ended by then. */
    final <T> void after(CompletableFuture<T> work, Consumer<T> next, Consumer<Throwable> otherwise) {
        awaited = work;
        Future.fromCompletionStage(work, eventLoop)
                .onComplete(value -> step(() -> next.accept(value)), failure -> step(() -> otherwise.accept(failure)));
    }

    private void step(Runnable step) {
        try {
            if (!response.closed() && !response.ended() && !awaited.isCancelled()) {
                step.run();
            }
        } catch (Refusal refusal) {
            fail(refusal);
        }
    }

    /** A shard's leader may seal a copied tick before this server has heard whether the copy was whole. */
    final void requireSettled(long tick) {
        Tenure tenure = parts.book().tenure();
        Tenure.Copy copy = tenure.copy();
        if (copy != null && tick > copy.through() && tick < tenure.firstTick()) {
            throw new Refusal(503, "tick " + tick + " is still being copied from the cluster before; ask again");
        }
    }

    final ShardTickCodec.Positions byEdgeId(TickPositions saved) {
        RoadGraph graph = parts.roads().graph();
        long[] vehicles = saved.vehicles();
        long[] points = saved.points();
        return (i, out) -> out.putLong(vehicles[i])
                .putInt(graph.edgeId(Point.edge(points[i])))
                .putInt(Point.offset(points[i]));
    }

    /** See {@link PositionLog#readTick}. */
    final long namedSince(long tick) {
        return takesNames
                ? Math.min(tick, Math.max(namedFrom, tick - tick % ShardTickCodec.NAME_TICKS))
                : PositionLog.WITHOUT_NAMES;
    }

    /** For a tick that the client did not get whole, and whose names it may therefore lack. */
    final void nameAllAfter(long tick) {
        namedFrom = tick + 1;
    }

    /** Puts the names, if they are wanted, before the positions' batches. */
    final byte[] withNames(long tick, TickPositions saved, byte[] batches) {
        if (!takesNames || saved.names().isEmpty()) {
            return batches;
        }
        byte[] names = ShardTickCodec.encodeNames(tick, saved.vehicles(), saved.names());
        return ByteBuffer.allocate(names.length + batches.length)
                .put(names)
                .put(batches)
                .array();
    }

    final void write(byte[] bytes, Runnable next) {
        if (!response.headWritten()) {
            ReplySource.of(parts).nameIn(response);
            response.setChunked(true)
                    .putHeader("Content-Type", PositionBatchCodec.MEDIA_TYPE)
                    .putHeader("Cache-Control", Replies.UNBUFFERED);
        }
        untakenSinceNanos = OptionalLong.of(parts.platform().nanos());
        response.write(BufferInternal.buffer(Unpooled.wrappedBuffer(bytes))).onSuccess(_ -> {
            untakenSinceNanos = OptionalLong.empty();
            step(next);
        });
    }

    /** On any thread. */
    private boolean isStalled() {
        return untakenSinceNanos.stream().anyMatch(since -> parts.platform().nanos() - since > STALLED_NANOS);
    }

    /** Once the head has gone, only a broken connection tells that the export is not whole. */
    final void fail(Throwable failure) {
        if (response.headWritten()) {
            Connections.breakOff(request.request().connection());
        } else {
            request.fail(failure);
        }
    }
}
