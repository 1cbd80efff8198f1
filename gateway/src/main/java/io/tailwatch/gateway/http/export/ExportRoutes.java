package io.tailwatch.gateway.http.export;

import io.tailwatch.gateway.http.request.GatewayParts;
import io.tailwatch.gateway.http.request.Numbers;
import io.tailwatch.gateway.http.request.Ownership;
import io.tailwatch.gateway.http.request.Refusal;
import io.tailwatch.log.PositionLog;
import io.tailwatch.log.PositionLog.TickPositions;
import io.tailwatch.log.lease.Tenure;
import io.tailwatch.model.ShardTick;
import io.tailwatch.model.wire.ShardTickCodec;
import io.tailwatch.runtime.Priority;
import io.tailwatch.transport.Failures;
import io.vertx.ext.web.RoutingContext;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Streams the saved positions of sealed ticks. A tick is given whole or not at all, unless the client takes parts. */
public final class ExportRoutes {
    /** Each holds a connection that is neither idle nor a stream, and so counts against no other limit. */
    static final int MOST_WAITING = 32;

    private final GatewayParts parts;
    private final Export.Places places = new Export.Places("exports");

    // Guarded by this.
    private final Set<Export> waiting = new HashSet<>();

    public ExportRoutes(GatewayParts parts) {
        this.parts = parts;
    }

    static long from(RoutingContext request) {
        return Numbers.tick("from", request.request().getParam("from"));
    }

    static long until(RoutingContext request) {
        String text = request.request().getParam("until", Long.toString(Numbers.MAX_TICK));
        return Numbers.whole("until", text, from(request), Numbers.MAX_TICK);
    }

    /** The head waits for the first positions, so that a tick which has left the log is refused in words. */
    public void get(RoutingContext request) {
        Export export = new WholeTicks(request);
        export.start(() -> {
            stopWaiting(export);
            places.forget(export);
        });
    }

    private synchronized void await(Export export) {
        if (!waiting.contains(export) && waiting.size() == MOST_WAITING) {
            throw new Refusal(
                    429,
                    "this server already has " + MOST_WAITING + " exports that wait for a later tick; use another");
        }
        waiting.add(export);
    }

    private synchronized void stopWaiting(Export export) {
        waiting.remove(export);
    }

    private final class WholeTicks extends Export {
        private final long until;
        private long tick;
        private int shard;
        private boolean admitted;

        /** The newest tick of which a shard was away. */
        private long partialTick = -1;

        WholeTicks(RoutingContext request) {
            super(ExportRoutes.this.parts, request);
            tick = from(request);
            until = until(request);
        }

        /** An export of the future holds no positions, so it takes none of the places until its first tick is next. */
        @Override
        void check() {
            if (tick <= until) {
                requireKnown();
            }
            if (admitted) {
                return;
            }
            if (tick > parts.book().fixedThrough() + 1) {
                await(this);
            } else {
                admitted = true;
                stopWaiting(this);
                places.admit(this);
                readAfterTrying(parts.config().shards() - 1);
            }
        }

        /** A successor's shards seal the ticks that it never got as if they were empty. */
        private void requireKnown() {
            Tenure tenure = new Ownership(parts).tenureFor(tick);
            if (tenure.role() == Tenure.Role.FOLLOWING) {
                throw notOwner("this server's cluster is starting, or has not taken over; try another server");
            }
            if (tenure.role() == Tenure.Role.HANDED_OVER && tick > tenure.lastTick()) {
                throw notOwner("tick " + tick + " belongs to the cluster that has taken over from this one");
            }
            if (tick < tenure.firstKnownFrom(tick)) {
                throw new Refusal(404, "this cluster has positions only from tick " + tenure.firstKnownFrom(tick));
            }
        }

        private Refusal notOwner(String message) {
            return Refusal.notOwner(parts.config().clusterId(), message, false);
        }

        /** Shards drop a tick at different times, and a whole tick is too large to hold back. So the others are tried first. */
        private void readAfterTrying(int lastShard) {
            if (lastShard == 0) {
                readNext();
            } else {
                read(lastShard, PositionLog.WITHOUT_NAMES, _ -> readAfterTrying(lastShard - 1));
            }
        }

        private void read(int wanted, long namedSince, Consumer<TickPositions> next) {
            after(parts.log().readTick(wanted, tick, namedSince), next, failOrIfAway(() -> {
                partialTick = tick;
                nameAllAfter(tick);
                after(
                        parts.log().readPart(wanted, tick),
                        next,
                        failOrIfAway(() -> next.accept(new TickPositions(new long[0], new long[0]))));
            }));
        }

        private Consumer<Throwable> failOrIfAway(Runnable instead) {
            return failure -> {
                if (takesParts && Failures.cause(failure) instanceof PositionLog.AwayException) {
                    instead.run();
                } else {
                    fail(failure);
                }
            };
        }

        private void readNext() {
            if (tick > until) {
                response.end();
            } else {
                read(shard, namedSince(tick), this::send);
            }
        }

        /** After a tick's last batch comes its mark. That of a whole tick is an empty batch. */
        private void send(TickPositions saved) {
            requireSettled(tick);
            requireKnown();
            long read = tick;
            int count = saved.points().length;
            shard = (shard + 1) % parts.config().shards();
            boolean endsTick = shard == 0;
            ShardTick.Mark mark = partialTick == tick ? ShardTick.Mark.PART : ShardTick.Mark.WHOLE;
            CompletableFuture<byte[]> encoded = CompletableFuture.supplyAsync(
                    () -> withNames(
                            read,
                            saved,
                            endsTick
                                    ? ShardTickCodec.encode(read, count, byEdgeId(saved), mark)
                                    : ShardTickCodec.encode(read, count, byEdgeId(saved))),
                    parts.platform().workers(Priority.BACKGROUND));
            after(
                    encoded,
                    bytes -> write(bytes, () -> {
                        tick += endsTick ? 1 : 0;
                        readNext();
                    }),
                    this::fail);
        }
    }
}
