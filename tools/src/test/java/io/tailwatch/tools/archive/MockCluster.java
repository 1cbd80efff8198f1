package io.tailwatch.tools.archive;

import com.sun.net.httpserver.HttpExchange;
import io.tailwatch.model.PositionBatch;
import io.tailwatch.model.ShardTick.Mark;
import io.tailwatch.model.VehicleNames;
import io.tailwatch.model.wire.ApiNames;
import io.tailwatch.model.wire.Json;
import io.tailwatch.model.wire.LogDescription;
import io.tailwatch.model.wire.PositionBatchCodec;
import io.tailwatch.model.wire.ShardTickCodec;
import io.tailwatch.model.wire.WireQuery;
import java.io.IOException;
import java.io.OutputStream;
import java.net.URI;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.LongFunction;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Answers an archive's requests. A test moves its clock, and says what each shard has. */
final class MockCluster {
    private final Semaphore described = new Semaphore(0);
    final AtomicInteger refusals = new AtomicInteger();
    final String id;
    final String graph;
    final int window;
    final int shards;
    volatile String lineage;
    volatile String history = "founded";
    volatile String clock = "wall";
    volatile String predecessor;
    volatile LogDescription.Tenure tenure = new LogDescription.Tenure("owning", 0L, 0L, null);
    volatile LogDescription.Copies copies;
    volatile long closed = -1;
    volatile long oldestTick;
    volatile long tickMs = 1000;
    volatile List<URI> servers = List.of();
    volatile boolean takesToken = true;
    volatile String revokedToken = "";
    volatile boolean hasMajority = true;
    volatile boolean givesShards = true;
    volatile boolean givesNames = true;
    volatile boolean listsQueries = true;
    volatile long forgottenThrough = -1;
    volatile List<WireQuery> queries = List.of();
    volatile LongFunction<PositionBatch> positions;

    /** By shard and tick. */
    volatile BiFunction<Integer, Long, Mark> marks = (_, _) -> Mark.WHOLE;

    volatile LongPredicate savedInLeap = _ -> false;

    /** Before it was forced to take over. */
    volatile LongPredicate hadCopied = _ -> false;

    MockCluster(String id, String graph, int window, int shards, LongFunction<PositionBatch> positions) {
        this.id = id;
        lineage = id;
        this.graph = graph;
        this.window = window;
        this.shards = shards;
        this.positions = positions;
    }

    void takeOver(MockCluster from, long firstTick, long knownFrom) {
        lineage = from.lineage;
        predecessor = from.id;
        tenure = new LogDescription.Tenure("owning", firstTick, knownFrom, null);
    }

    void handOver(MockCluster to, long tick, URI... urls) {
        var limit = new LogDescription.Limit(tick, to.id, List.of(urls));
        tenure = new LogDescription.Tenure("handed_over", tenure.firstTick(), tenure.knownFrom(), limit);
    }

    /** Until the archive has asked for a description from now on, and has come back for another. */
    void awaitRound() throws InterruptedException {
        described.drainPermits();
        described.acquire(2);
    }

    LogDescription describe() {
        return new LogDescription(
                1,
                id,
                lineage,
                predecessor,
                history,
                graph,
                shards,
                window,
                tickMs,
                500,
                clock,
                closed,
                oldestTick,
                tenure,
                servers,
                Collections.nCopies(shards, null),
                copies,
                givesNames);
    }

    /** @param isHere whether the address still leads to this cluster */
    void answer(HttpExchange exchange, BooleanSupplier isHere) throws IOException {
        String path = exchange.getRequestURI().getPath();
        boolean admits = takesToken
                && !("Bearer " + revokedToken)
                        .equals(exchange.getRequestHeaders().getFirst("Authorization"));
        if (!admits || !hasMajority || (!givesShards && path.startsWith("/v1/log/shards/"))) {
            refusals.incrementAndGet();
            exchange.sendResponseHeaders(admits ? 503 : 401, -1);
            exchange.close();
            return;
        }
        if (path.startsWith("/v1/log/shards/")) {
            stream(exchange, Integer.parseInt(path.replaceAll(".*/", "")), isHere);
            return;
        }
        if (!listsQueries && path.startsWith("/v1/queries")) {
            throw new IOException("no control leader");
        }
        if (path.equals("/v1/log")) {
            described.release();
        }
        long fixed = closed;
        byte[] body = Json.write(
                path.equals("/v1/log")
                        ? describe()
                        : Map.of(
                                "now_ms",
                                System.currentTimeMillis(),
                                "cluster_id",
                                id,
                                "history",
                                history,
                                "fixed_through",
                                fixed,
                                "queries",
                                queries,
                                "forgotten_through",
                                forgottenThrough));
        exchange.sendResponseHeaders(200, body.length);
        exchange.getResponseBody().write(body);
        exchange.close();
    }

    private void stream(HttpExchange exchange, int shard, BooleanSupplier isHere) throws IOException {
        Map<String, String> asked = Stream.of(
                        exchange.getRequestURI().getQuery().split("&", -1))
                .map(parameter -> parameter.split("=", 2))
                .collect(Collectors.toMap(parameter -> parameter[0], parameter -> parameter[1]));
        long until = asked.containsKey("until") ? Long.parseLong(asked.get("until")) : Long.MAX_VALUE;
        String tenureName = tenure.name();
        exchange.getResponseHeaders().add("Content-Type", PositionBatchCodec.MEDIA_TYPE);
        exchange.getResponseHeaders().add("Tailwatch-Cluster", id);
        exchange.getResponseHeaders().add("Tailwatch-History", history);
        exchange.getResponseHeaders().add(ApiNames.TENURE_HEADER, tenureName);
        exchange.sendResponseHeaders(200, 0);
        OutputStream out = exchange.getResponseBody();
        for (long tick = Long.parseLong(asked.get("from")); tick <= until && !hasHandedOver(tick); ) {
            boolean isClosed = tick <= closed;
            if (!isHere.getAsBoolean() || !givesShards || !tenureName.equals(tenure.name())) {
                throw new IOException("breaks the connection");
            }
            if (isClosed && !hasHandedOver(tick)) {
                write(out, shard, tick++, asked.containsKey("partial"), asked.containsKey("names"));
            } else {
                out.flush();
                LockSupport.parkNanos(5_000_000);
            }
        }
        exchange.close();
    }

    private boolean hasHandedOver(long tick) {
        LogDescription.Tenure now = tenure;
        return now.hasHandedOver() && tick >= now.limit().tick();
    }

    private void write(OutputStream out, int shard, long tick, boolean takesParts, boolean takesNames)
            throws IOException {
        Mark mark = tick < tenure.knownFrom() && !hadCopied.test(tick) ? Mark.GONE : marks.apply(shard, tick);
        mark = mark == Mark.PART && !takesParts ? Mark.AWAY : mark;
        PositionBatch all = positions.apply(tick);
        int[] own = IntStream.range(
                        0,
                        (mark == Mark.WHOLE || mark == Mark.PART || (mark == Mark.LEAPT && savedInLeap.test(tick)))
                                ? all.size()
                                : 0)
                .filter(i -> all.vehicles()[i] % shards == shard)
                .toArray();
        PositionBatch its = all.select(own);
        if (takesNames) {
            out.write(ShardTickCodec.encodeNames(tick, its.vehicles(), VehicleNames.of(its.names())));
        }
        out.write(ShardTickCodec.encode(
                tick,
                its.size(),
                (i, record) -> record.putLong(its.vehicles()[i])
                        .putInt(its.edgeIds()[i])
                        .putInt(its.offsetsDm()[i]),
                mark));
    }
}
