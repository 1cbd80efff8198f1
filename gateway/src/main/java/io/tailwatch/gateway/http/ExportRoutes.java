package io.tailwatch.gateway.http;

import io.tailwatch.log.PositionLog.TickPositions;
import io.tailwatch.model.PositionBatch;
import io.tailwatch.model.wire.ByteWriter;
import io.tailwatch.model.wire.PositionBatchCodec;
import io.tailwatch.roads.Point;
import io.tailwatch.roads.RoadGraph;
import io.tailwatch.runtime.Priority;
import io.vertx.core.Context;
import io.vertx.core.Future;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpServerResponse;
import io.vertx.ext.web.RoutingContext;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Streams the saved positions of sealed ticks. An export holds one shard's part of one tick at a time. */
final class ExportRoutes {
    static final int MOST_AT_ONCE = 4;

    /** Each holds a connection that is neither idle nor a stream, and so counts against no other limit. */
    static final int MOST_WAITING = 32;

    private static final long CHECK_MILLIS = 250;

    /** An export whose client has not taken a part in this time gives its place to any other that wants it. */
    private static final long STALLED_NANOS = Duration.ofSeconds(2).toNanos();

    private final Gateway.Parts parts;

    // Guarded by this.
    private final List<Export> open = new ArrayList<>();
    private final Set<Export> waiting = new HashSet<>();

    ExportRoutes(Gateway.Parts parts) {
        this.parts = parts;
    }

    void get(RoutingContext request) {
        long from = Numbers.tick("from", request.request().getParam("from"));
        long until = Numbers.whole(
                "until", request.request().getParam("until", Long.toString(Numbers.MAX_TICK)), from, Numbers.MAX_TICK);
        Refusal.requireMajority(parts.liveness());
        Export export = new Export(request, from, until);
        export.start();
    }

    private synchronized void await(Export export) {
        if (!waiting.contains(export) && waiting.size() == MOST_WAITING) {
            throw new Refusal(
                    429,
                    "this server already has " + MOST_WAITING + " exports that wait for a later tick; use another");
        }
        waiting.add(export);
    }

    private synchronized void admit(Export export) {
        waiting.remove(export);
        if (open.size() == MOST_AT_ONCE) {
            Export stalled = open.stream()
                    .filter(Export::isStalled)
                    .findFirst()
                    .orElseThrow(() ->
                            new Refusal(429, "this server already has " + MOST_AT_ONCE + " exports open; use another"));
            open.remove(stalled);
            Connections.breakOff(stalled.request.request().connection());
        }
        open.add(export);
    }

    private synchronized void forget(Export export) {
        open.remove(export);
        waiting.remove(export);
    }

    /** Batches that a cluster would take, and after a tick's last an empty one, which says that the tick is whole. */
    private byte[] encode(long tick, TickPositions saved, boolean endsTick) {
        RoadGraph graph = parts.roads().graph();
        int[] edgeIds = Arrays.stream(saved.points())
                .mapToInt(point -> graph.edgeId(Point.edge(point)))
                .toArray();
        int[] offsetsDm = Arrays.stream(saved.points()).mapToInt(Point::offset).toArray();
        PositionBatch all = new PositionBatch(tick, saved.vehicles(), edgeIds, offsetsDm);
        ByteWriter out = new ByteWriter(PositionBatchCodec.RECORD_BYTES * (all.size() + 2));
        for (int from = 0; from < all.size(); from += PositionBatch.MAX_SIZE) {
            byte[] batch = PositionBatchCodec.encode(all, from, Math.min(all.size(), from + PositionBatch.MAX_SIZE));
            out.raw(batch, 0, batch.length);
        }
        if (endsTick) {
            out.raw(PositionBatchCodec.encode(all, 0, 0), 0, PositionBatchCodec.HEADER_BYTES);
        }
        return out.toArray();
    }

    /** On its connection's event loop. */
    private final class Export {
        private final RoutingContext request;
        private final HttpServerResponse response;
        private final Context eventLoop;
        private final long until;
        private final Source source = Source.of(parts);
        private long tick;
        private int shard;
        private boolean admitted;
        private volatile OptionalLong untakenSinceNanos = OptionalLong.empty();
        private CompletableFuture<?> reading = CompletableFuture.completedFuture(null);

        Export(RoutingContext request, long from, long until) {
            this.request = request;
            this.until = until;
            response = request.response();
            eventLoop = request.vertx().getOrCreateContext();
            tick = from;
        }

        /** The head waits for the first positions, so that a tick which has left the log is refused in words. */
        void start() {
            long checks = request.vertx().setPeriodic(CHECK_MILLIS, _ -> {
                if (!parts.liveness().hasMajority()) {
                    fail(Refusal.noMajority());
                } else {
                    beginIfDue();
                }
            });
            request.addEndHandler(_ -> {
                request.vertx().cancelTimer(checks);
                reading.cancel(false);
                forget(this);
            });
            beginIfDue();
        }

        /** An export of the future holds no positions, so it takes none of the places until its first tick is next. */
        private void beginIfDue() {
            if (admitted || response.closed() || response.ended()) {
                return;
            }
            try {
                if (tick > parts.book().fixedThrough() + 1) {
                    await(this);
                } else {
                    admitted = true;
                    admit(this);
                    readAfterTrying(parts.config().shards() - 1);
                }
            } catch (Refusal full) {
                fail(full);
            }
        }

        /** Shards drop a tick at different times, and a whole tick is too large to hold back. So the others are tried first. */
        private void readAfterTrying(int lastShard) {
            if (lastShard == 0 || response.closed() || response.ended()) {
                readNext();
                return;
            }
            reading = parts.log().readTick(lastShard, tick);
            Future.fromCompletionStage(reading, eventLoop).onComplete(_ -> readAfterTrying(lastShard - 1), this::fail);
        }

        private void readNext() {
            if (response.closed() || response.ended()) {
                return;
            }
            if (tick > until) {
                response.end();
                return;
            }
            long wanted = tick;
            CompletableFuture<TickPositions> read = parts.log().readTick(shard, wanted);
            reading = read;
            shard = (shard + 1) % parts.config().shards();
            boolean endsTick = shard == 0;
            tick += endsTick ? 1 : 0;
            var encoded = read.thenApplyAsync(
                    saved -> encode(wanted, saved, endsTick), parts.platform().workers(Priority.BACKGROUND));
            Future.fromCompletionStage(encoded, eventLoop).onComplete(this::write, this::fail);
        }

        private void write(byte[] bytes) {
            if (response.closed() || response.ended()) {
                return;
            }
            if (!source.equals(Source.of(parts))) {
                fail(new Refusal(503, "the cluster's history has changed; ask again"));
                return;
            }
            if (!response.headWritten()) {
                source.nameIn(response);
                response.setChunked(true).putHeader("Content-Type", PositionBatchCodec.MEDIA_TYPE);
            }
            untakenSinceNanos = OptionalLong.of(parts.platform().nanos());
            response.write(Buffer.buffer(bytes)).onSuccess(_ -> {
                untakenSinceNanos = OptionalLong.empty();
                readNext();
            });
        }

        /** On any thread. */
        boolean isStalled() {
            return untakenSinceNanos.stream().anyMatch(since -> parts.platform().nanos() - since > STALLED_NANOS);
        }

        /** Once the head has gone, only a broken connection tells that the export is not whole. */
        private void fail(Throwable failure) {
            boolean clientLeft = reading.isCancelled();
            if (clientLeft || response.closed() || response.ended()) {
                return;
            }
            if (response.headWritten()) {
                Connections.breakOff(request.request().connection());
            } else {
                request.fail(failure);
            }
        }
    }
}
