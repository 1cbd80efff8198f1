package io.tailwatch.client;

import com.sun.net.httpserver.HttpExchange;
import io.tailwatch.model.FeedEvent;
import io.tailwatch.model.Query;
import io.tailwatch.model.Result;
import io.tailwatch.model.StandingQuery;
import io.tailwatch.model.Status;
import io.tailwatch.model.wire.FeedCodec;
import io.tailwatch.model.wire.Json;
import io.tailwatch.model.wire.WireQuery;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/** One server that keeps queries as a cluster does. A result lists one vehicle, which is its query's rider. */
final class FakeCluster implements AutoCloseable {
    final FakeServer server;

    /** Every change that reached it. */
    final List<String> changes = new CopyOnWriteArrayList<>();

    /** Every stream that it has agreed to. */
    final List<String> streams = new CopyOnWriteArrayList<>();

    /** The newest tick that has results, and whose queries are fixed. */
    volatile long tick;

    /** A request that passes the test gets no answer until it no longer does. */
    volatile Predicate<HttpExchange> holds = exchange -> false;

    volatile boolean down;

    /** If it is set, each change is made twice, with this in between, and only the second reply is passed on. */
    volatile Runnable betweenCopies;

    private final List<StandingQuery> lives = new ArrayList<>();
    private final Map<Long, Long> changedAt = new HashMap<>();

    /** The added versions of those that have been ended, even if at their own last tick. */
    private final Set<Long> deleted = new HashSet<>();

    private long version;

    private record Answer(int status, Object body) {}

    FakeCluster(long firstVersion) throws IOException {
        version = firstVersion;
        server = new FakeServer((number, exchange) -> answer(exchange));
    }

    static void await(BooleanSupplier condition) throws InterruptedException {
        while (!condition.getAsBoolean()) {
            Thread.sleep(2);
        }
    }

    ClientOptions options() {
        return FakeServer.options(server);
    }

    synchronized StandingQuery add(Query query) {
        return add(query, tick);
    }

    private StandingQuery add(Query query, long after) {
        changedAt.put(query.id(), ++version);
        lives.add(new StandingQuery(query, Math.max(query.fromTick(), after + 1), query.untilTick(), version));
        return lives.get(lives.size() - 1);
    }

    synchronized StandingQuery end(long id) {
        return end(newest(life -> life.query().id() == id).orElseThrow(), tick);
    }

    private StandingQuery end(StandingQuery life, long after) {
        changedAt.put(life.query().id(), ++version);
        deleted.add(life.addedVersion());
        var ended = new StandingQuery(
                life.query(), life.firstTick(), Math.min(life.lastTick(), after), life.addedVersion());
        lives.set(lives.indexOf(life), ended);
        return ended;
    }

    synchronized List<Query> standing() {
        return lives.stream().filter(this::stands).map(StandingQuery::query).toList();
    }

    private boolean stands(StandingQuery life) {
        return !deleted.contains(life.addedVersion());
    }

    private synchronized Optional<StandingQuery> newest(Predicate<StandingQuery> test) {
        return lives.stream().filter(test).reduce((older, newer) -> newer);
    }

    private static long parameter(HttpExchange exchange, String name, long otherwise) {
        return Arrays.stream(String.valueOf(exchange.getRequestURI().getQuery()).split("&"))
                .filter(pair -> pair.startsWith(name + "="))
                .mapToLong(pair -> Long.parseLong(pair.substring(name.length() + 1)))
                .findFirst()
                .orElse(otherwise);
    }

    private static Predicate<StandingQuery> named(HttpExchange exchange) {
        long id = Long.parseLong(exchange.getRequestURI().getPath().replaceAll("/v1/queries/(\\d+).*", "$1"));
        return life -> life.query().id() == id
                && parameter(exchange, "added_version", life.addedVersion()) == life.addedVersion();
    }

    private void answer(HttpExchange exchange) throws IOException, InterruptedException {
        await(() -> !holds.test(exchange));
        if (down) {
            FakeServer.reply(exchange, 503, "{}");
        } else if (exchange.getRequestURI().getPath().endsWith("/results")) {
            stream(exchange);
        } else {
            byte[] body = exchange.getRequestBody().readAllBytes();
            boolean reads = exchange.getRequestMethod().equals("GET");
            Answer answer = reads ? read(exchange) : change(exchange, body);
            Runnable between = betweenCopies;
            if (!reads && between != null) {
                betweenCopies = null;
                between.run();
                answer = change(exchange, body);
            }
            FakeServer.reply(exchange, answer.status(), new String(Json.write(answer.body()), StandardCharsets.UTF_8));
        }
    }

    private synchronized Answer read(HttpExchange exchange) {
        return switch (exchange.getRequestURI().getPath()) {
            case "/v1/queries/version" -> new Answer(200, Map.of("version", version));
            default -> newest(named(exchange)).map(FakeCluster::shown).orElse(new Answer(404, Map.of()));
        };
    }

    private static Answer shown(StandingQuery life) {
        return new Answer(200, WireQuery.shown(life));
    }

    private synchronized Answer change(HttpExchange exchange, byte[] body) {
        changes.add(exchange.getRequestMethod() + " " + exchange.getRequestURI());
        long since = parameter(exchange, "unchanged_since", version);
        long after = tick;
        if (exchange.getRequestMethod().equals("POST")) {
            Query query = Json.read(body, WireQuery[].class)[0].toQuery();
            Optional<StandingQuery> same =
                    newest(life -> life.query().equals(query) && life.lastTick() == query.untilTick());
            if (same.isPresent()) {
                if (changedAt.get(query.id()) <= since) {
                    changedAt.put(query.id(), ++version);
                }
                return new Answer(200, List.of(shown(same.get()).body()));
            }
            if (changedAt.getOrDefault(query.id(), 0L) > since) {
                boolean repeated = newest(life ->
                                life.addedVersion() > since && life.query().equals(query))
                        .isPresent();
                return new Answer(412, repeated ? Map.of("repeated", true) : Map.of());
            }
            if (newest(life -> life.query().id() == query.id() && life.lastTick() > after)
                    .isPresent()) {
                return new Answer(409, Map.of());
            }
            return new Answer(200, List.of(shown(add(query, after)).body()));
        }
        if (exchange.getRequestURI().getPath().startsWith("/v1/feeds")) {
            lives.stream().filter(life -> life.addedVersion() <= since).toList().forEach(life -> end(life, after));
            return new Answer(200, Map.of("last_tick", after));
        }
        StandingQuery life = newest(named(exchange)).orElse(null);
        if (life == null || life.lastTick() <= tick) {
            return life == null ? new Answer(404, Map.of()) : shown(life);
        }
        return changedAt.get(life.query().id()) > since ? new Answer(412, Map.of()) : shown(end(life, after));
    }

    private void stream(HttpExchange exchange) throws IOException, InterruptedException {
        long next = parameter(exchange, "from", tick + 1);
        boolean isFeed = exchange.getRequestURI().getPath().startsWith("/v1/feeds");
        Predicate<StandingQuery> subject = life -> true;
        if (!isFeed) {
            long had = next - 1;
            boolean resumes = exchange.getRequestHeaders().containsKey("Last-Event-ID");
            StandingQuery chosen = newest(named(exchange).and(life -> resumes && life.covers(had)))
                    .or(() -> newest(named(exchange)))
                    .orElse(null);
            if (chosen == null) {
                FakeServer.reply(exchange, 404, "{}");
                return;
            }
            exchange.getResponseHeaders().add("Tailwatch-Added-Version", Long.toString(chosen.addedVersion()));
            exchange.getResponseHeaders()
                    .add("Tailwatch-Rider", Long.toString(chosen.query().rider()));
            next = Math.max(next, chosen.firstTick());
            if (next > chosen.lastTick()) {
                FakeServer.reply(exchange, 204, "");
                return;
            }
            subject = life -> life.addedVersion() == chosen.addedVersion();
        }
        exchange.sendResponseHeaders(200, 0);
        streams.add(exchange.getRequestURI().toString());
        for (; !down && (isFeed || next <= newest(subject).orElseThrow().lastTick()); Thread.sleep(2)) {
            exchange.getResponseBody().write(next <= tick ? event(subject, next++) : FeedCodec.keepAlive());
            exchange.getResponseBody().flush();
        }
    }

    private synchronized byte[] event(Predicate<StandingQuery> subject, long at) {
        List<StandingQuery> covering =
                lives.stream().filter(subject.and(life -> life.covers(at))).toList();
        List<Result> results = covering.stream()
                .map(StandingQuery::query)
                .map(query -> new Result(
                        query.id(), at, Status.EXACT, 0, new long[] {query.rider()}, new long[1], new int[1]))
                .toList();
        List<Long> started = covering.stream()
                .filter(life -> life.firstTick() == at)
                .map(life -> life.query().id())
                .toList();
        return FeedCodec.frame(new FeedEvent(at, FeedEvent.NO_DEADLINE, results, started));
    }

    @Override
    public void close() {
        server.close();
    }
}
