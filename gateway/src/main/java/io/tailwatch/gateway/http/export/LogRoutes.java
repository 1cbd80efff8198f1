package io.tailwatch.gateway.http.export;

import io.tailwatch.gateway.http.access.AuditLog;
import io.tailwatch.gateway.http.request.GatewayParts;
import io.tailwatch.gateway.http.request.Numbers;
import io.tailwatch.gateway.http.request.Refusal;
import io.tailwatch.log.PositionLog;
import io.tailwatch.log.PositionLog.TickPositions;
import io.tailwatch.log.lease.Tenure;
import io.tailwatch.log.lease.TickClock;
import io.tailwatch.log.replica.Retention;
import io.tailwatch.model.Schedule;
import io.tailwatch.model.ShardTick.Mark;
import io.tailwatch.model.wire.ApiNames;
import io.tailwatch.model.wire.LogDescription;
import io.tailwatch.model.wire.ShardTickCodec;
import io.tailwatch.paths.store.Stamp;
import io.tailwatch.transport.ClusterConfig;
import io.tailwatch.transport.Failures;
import io.tailwatch.transport.Origin;
import io.vertx.ext.web.RoutingContext;
import java.net.URI;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The log by shard, for an archive or a standby. No shard waits for another, and an unready server answers too. */
public final class LogRoutes {
    private final GatewayParts parts;
    private final List<Export.Places> placesByShard;

    public LogRoutes(GatewayParts parts) {
        this.parts = parts;
        placesByShard = IntStream.range(0, parts.config().shards())
                .mapToObj(shard -> new Export.Places("streams of shard " + shard))
                .toList();
    }

    public CompletableFuture<?> describe(RoutingContext request) {
        AuditLog.markAsPoll(request);
        Tenure tenure = knownTenure();
        ClusterConfig config = parts.config();
        Schedule schedule = config.schedule();
        Origin origin = config.origin();
        Tenure.Copy copy = tenure.copy();
        Map<Integer, URI> urls = new TreeMap<>();
        parts.liveness()
                .members()
                .forEach(member -> urls.put(member.id(), URI.create(member.url(parts.keys() != null))));
        List<@Nullable URI> leaders = new ArrayList<>();
        for (int shard = 0; shard < config.shards(); shard++) {
            leaders.add(urls.get(parts.log().leaderOf(shard).orElse(-1)));
        }
        long fixedThrough = parts.book().fixedThrough();
        long keptFrom = fixedThrough - Retention.ticksKept(schedule, config.window());
        return CompletableFuture.completedFuture(new LogDescription(
                ShardTickCodec.FORMAT,
                config.clusterId(),
                config.lineage(),
                copy != null ? copy.source() : origin == null ? null : origin.predecessor(),
                parts.book().history(),
                parts.graph(),
                config.shards(),
                config.window(),
                schedule.tickMillis(),
                schedule.closeDelayMillis(),
                schedule.manual() ? "manual" : "wall",
                fixedThrough,
                Math.max(keptFrom, Math.min(tenure.knownFrom(), fixedThrough + 1)),
                tenure.shown(),
                List.copyOf(urls.values()),
                leaders,
                copy == null ? null : new LogDescription.Copies(tenure.firstKnownFrom(0), copy.alike()),
                true));
    }

    private Tenure knownTenure() {
        Refusal.requireMajority(parts.liveness());
        Tenure tenure = parts.book().tenure();
        boolean hasNoView = tenure.equals(Tenure.FOUNDER)
                && !parts.config().schedule().manual()
                && parts.book().fixedThrough() < 0;
        if (hasNoView || parts.book().history().isEmpty()) {
            throw new Refusal(503, "this server is starting; try another server");
        }
        return tenure;
    }

    public void stream(RoutingContext request) {
        int shard = (int) Numbers.whole("the shard", request.pathParam("shard"), 0, placesByShard.size() - 1L);
        Export export = new OneShard(request, shard);
        Export.Places places = placesByShard.get(shard);
        places.admit(export);
        export.start(() -> places.forget(export));
    }

    private final class OneShard extends Export {
        private final int shard;
        private final long until;
        private final String tenureName;
        private final boolean takesTimes;
        private long tick;

        OneShard(RoutingContext request, int shard) {
            super(LogRoutes.this.parts, request);
            this.shard = shard;
            tick = ExportRoutes.from(request);
            until = ExportRoutes.until(request);
            takesTimes =
                    ShardTickCodec.TIMED_MEDIA_TYPE.equals(request.request().getHeader("Accept"));
            Tenure tenure = knownTenure();
            if (tenure.knownFrom() == TickClock.NEVER) {
                throw new Refusal(503, "this cluster has no ticks yet");
            }
            tenureName = tenure.shown().name();
        }

        @Override
        void check() {
            if (!response.headWritten()) {
                response.putHeader(ApiNames.TENURE_HEADER, tenureName);
                write(new byte[0], this::readNext);
            } else if (tick > lastTick()) {
                response.end();
            }
        }

        private Tenure tenure() {
            Tenure tenure = parts.book().tenure();
            if (!tenure.shown().name().equals(tenureName)) {
                throw new Refusal(503, "the cluster's tenure has changed");
            }
            return tenure;
        }

        private long lastTick() {
            Tenure tenure = tenure();
            return tenure.role() == Tenure.Role.HANDED_OVER ? Math.min(until, tenure.lastTick()) : until;
        }

        private void readNext() {
            if (tick > lastTick()) {
                response.end();
            } else if (!skipsUnknown()) {
                after(
                        parts.log().readTickUnlessAway(shard, tick, namedSince(tick)),
                        saved -> send(saved, saved.leapt() ? Mark.LEAPT : Mark.WHOLE),
                        this::sendPartOrSkip);
            }
        }

        /** A successor's shards seal the ticks that it never got as if they were empty. */
        private boolean skipsUnknown() {
            long knownFrom = tenure().firstKnownFrom(tick);
            if (tick >= knownFrom) {
                return false;
            }
            skipThrough(knownFrom - 1, Mark.GONE);
            return true;
        }

        private void send(TickPositions saved, Mark mark) {
            requireSettled(tick);
            if (skipsUnknown()) {
                return;
            }
            long read = tick;
            if (mark == Mark.PART) {
                nameAllAfter(read);
            }
            CompletableFuture<byte[]> encoded = CompletableFuture.supplyAsync(
                    () -> withTimes(
                            read,
                            saved,
                            withNames(
                                    read,
                                    saved,
                                    ShardTickCodec.encode(read, saved.points().length, byEdgeId(saved), mark))),
                    parts.platform().workers(parts.log().priorityOfReading(read)));
            after(encoded, bytes -> writeThrough(read, bytes), this::fail);
        }

        private byte[] withTimes(long read, TickPositions saved, byte[] rest) {
            if (!takesTimes || saved.stamps().length == 0) {
                return rest;
            }
            byte[] times = ShardTickCodec.encodeTimes(
                    read, Arrays.stream(saved.stamps()).map(Stamp::millis).toArray());
            return ByteBuffer.allocate(times.length + rest.length)
                    .put(times)
                    .put(rest)
                    .array();
        }

        private void sendPartOrSkip(Throwable failure) {
            if (takesParts && Failures.cause(failure) instanceof PositionLog.AwayException away) {
                after(parts.log().readPart(shard, tick), left -> send(left, Mark.PART), cause -> {
                    if (Failures.cause(cause) instanceof PositionLog.AwayException none) {
                        skipThrough(Math.min(away.throughTick(), none.throughTick()), Mark.AWAY);
                    } else {
                        fail(cause);
                    }
                });
            } else {
                skip(failure);
            }
        }

        private void skip(Throwable failure) {
            switch (Failures.cause(failure)) {
                case PositionLog.ExpiredException gone -> skipThrough(gone.keptFrom() - 1, Mark.GONE);
                case PositionLog.AwayException away -> skipThrough(away.throughTick(), Mark.AWAY);
                default -> fail(failure);
            }
        }

        private void skipThrough(long through, Mark mark) {
            long last = Math.min(lastTick(), Math.max(tick, through));
            if (last < tick) {
                response.end();
                return;
            }
            nameAllAfter(last);
            writeThrough(last, ShardTickCodec.encode(last, mark));
        }

        private void writeThrough(long last, byte[] bytes) {
            tick = last + 1;
            write(bytes, this::readNext);
        }
    }
}
