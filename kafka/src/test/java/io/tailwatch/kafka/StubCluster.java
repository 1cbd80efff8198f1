package io.tailwatch.kafka;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.tailwatch.kafka.StubQueries.Reply;
import io.tailwatch.model.FeedEvent;
import io.tailwatch.model.Outcome;
import io.tailwatch.model.PositionBatch;
import io.tailwatch.model.Result;
import io.tailwatch.model.Schedule;
import io.tailwatch.model.wire.FeedCodec;
import io.tailwatch.model.wire.Json;
import io.tailwatch.model.wire.PositionBatchCodec;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import java.util.function.LongUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.kafka.common.config.ConfigDef;

/** Stands in for one server, and for a proxy before it. Thread-safe. */
final class StubCluster implements AutoCloseable {
    final StubQueries queries = new StubQueries();

    /** Each position that was saved, as its vehicle and tick. */
    final Set<List<Long>> saved = ConcurrentHashMap.newKeySet();

    /** Each batch, as it came. */
    final Queue<PositionBatch> batches = new ConcurrentLinkedQueue<>();

    /** Of each position that came with its own. */
    final Queue<Long> times = new ConcurrentLinkedQueue<>();

    /** How many requests but for the status the proxy has answered itself. */
    final AtomicInteger turnedAway = new AtomicInteger();

    final AtomicInteger statuses = new AtomicInteger();

    volatile Schedule schedule;
    volatile LongSupplier clock = System::currentTimeMillis;
    volatile LongUnaryOperator lastClosedTick;
    volatile boolean majority = true;
    volatile String role = "owning";
    volatile LongPredicate partial = tick -> false;

    /** Gives the proxy's own status for a request's method, or 200 to pass it on. */
    volatile Function<String, Integer> proxy = method -> 200;

    /** A stream gives the events up to this tick. */
    volatile long publishedTick;

    volatile LongFunction<List<Result>> results = tick -> List.of(Result.noPath(1, tick));

    private final ExecutorService threads = Executors.newCachedThreadPool();
    private final HttpServer server =
            HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 1000);

    StubCluster(long tickMillis, long closeDelayMillis) throws IOException {
        schedule = new Schedule(false, tickMillis, closeDelayMillis);
        lastClosedTick = millis -> schedule.lastClosedAt(millis);
        server.setExecutor(threads);
        server.createContext("/", this::handle);
        server.start();
    }

    String url() {
        return "http://127.0.0.1:" + server.getAddress().getPort();
    }

    Settings settings(ConfigDef definition, Map<String, String> more) {
        Map<String, String> all =
                new HashMap<>(Map.of(Settings.SERVERS, url(), "errors.tolerance", "all", "name", "results"));
        all.putAll(more);
        return Records.settings(definition, all);
    }

    private void handle(HttpExchange exchange) throws IOException {
        try (exchange) {
            byte[] body = exchange.getRequestBody().readAllBytes();
            String path = exchange.getRequestURI().getPath();
            Map<String, Long> parameters = Stream.of(
                            String.valueOf(exchange.getRequestURI().getQuery()).split("&", -1))
                    .filter(pair -> pair.matches(".*=\\d+"))
                    .map(pair -> pair.split("=", -1))
                    .collect(Collectors.toMap(pair -> pair[0], pair -> Long.parseLong(pair[1])));
            int proxyStatus = proxy.apply(exchange.getRequestMethod());
            if (proxyStatus != 200) {
                turnedAway.addAndGet(path.equals("/v1/status") ? 0 : 1);
                send(exchange, new Reply(proxyStatus, "no route"));
                return;
            }
            switch (path) {
                case "/v1/status", "/readyz", "/healthz" -> send(exchange, status());
                case "/v1/positions" -> send(exchange, save(decode(exchange, body)));
                case "/v1/queries" -> send(exchange, queries.list(parameters.getOrDefault("after", -1L)));
                case "/v1/changes" -> send(exchange, queries.apply(body, schedule.tickAt(clock.getAsLong())));
                case "/v1/feeds/kafka/floor", "/v1/feeds/other/floor" -> send(exchange, queries.floor(body));
                case "/v1/feeds/kafka/results" -> stream(exchange, parameters.getOrDefault("from", 0L));
                default -> send(exchange, queries.show(Long.parseLong(path.substring("/v1/queries/".length()))));
            }
        } catch (InterruptedException closed) {
            // The test is over.
        }
    }

    private PositionBatch decodeJson(JsonNode body) {
        var batch = new PositionBatch.Builder(body.path("tick").asLong());
        for (JsonNode position : body.path("positions")) {
            batch.add(
                    position.path("vehicle").asLong(),
                    position.path("vehicle_name").textValue(),
                    position.path("edge").asInt(),
                    (int) Math.round(10 * position.path("offset_m").asDouble()));
            if (body.has("max_age_ms") && position.has("time")) {
                times.add(position.path("time").asLong());
            }
        }
        return batch.build();
    }

    private PositionBatch decode(HttpExchange exchange, byte[] body) {
        if ("application/json".equals(exchange.getRequestHeaders().getFirst("Content-Type"))) {
            return decodeJson(Json.read(body, JsonNode.class));
        }
        return PositionBatchCodec.NAMED_MEDIA_TYPE.equals(
                        exchange.getRequestHeaders().getFirst("Content-Type"))
                ? PositionBatchCodec.decodeNamed(body)
                : PositionBatchCodec.decode(body);
    }

    private static void send(HttpExchange exchange, Reply reply) throws IOException {
        byte[] json = Json.write(reply.body());
        exchange.sendResponseHeaders(reply.status(), json.length);
        exchange.getResponseBody().write(json);
    }

    private Reply status() {
        statuses.incrementAndGet();
        return new Reply(
                200,
                Map.ofEntries(
                        Map.entry("majority", majority),
                        Map.entry("tenure", Map.of("role", role)),
                        Map.entry("tick_ms", schedule.tickMillis()),
                        Map.entry("close_delay_ms", schedule.closeDelayMillis()),
                        Map.entry("now_ms", clock.getAsLong())));
    }

    private Reply save(PositionBatch batch) {
        Outcome outcome = outcomeOf(batch.tick(), clock.getAsLong());
        batches.add(batch);
        if (outcome == Outcome.ACCEPTED) {
            LongStream.of(batch.vehicles()).forEach(vehicle -> saved.add(List.of(vehicle, batch.tick())));
        }
        return new Reply(200, Map.of("outcomes", Byte.toString(outcome.code()).repeat(batch.size())));
    }

    private Outcome outcomeOf(long tick, long now) {
        if (tick > schedule.tickAt(now) + Schedule.MAX_TICKS_AHEAD) {
            return Outcome.EARLY;
        }
        long closed = lastClosedTick.applyAsLong(now);
        return tick > closed ? Outcome.ACCEPTED : tick > closed - 225 ? Outcome.LATE : Outcome.EXPIRED;
    }

    private void stream(HttpExchange exchange, long from) throws IOException, InterruptedException {
        exchange.getResponseHeaders().add("Content-Type", FeedCodec.MEDIA_TYPE);
        exchange.sendResponseHeaders(200, 0);
        OutputStream out = exchange.getResponseBody();
        for (long tick = from; proxy.apply("GET") == 200; out.flush()) {
            if (tick <= publishedTick) {
                out.write(FeedCodec.frame(new FeedEvent(
                        tick, schedule.deadlineMillis(tick), results.apply(tick), List.of(), partial.test(tick))));
                tick++;
            } else {
                out.write(FeedCodec.keepAlive());
                Thread.sleep(5);
            }
        }
    }

    @Override
    public void close() {
        server.stop(0);
        threads.shutdownNow();
    }
}
