package io.tailwatch.faults.inject;

import com.fasterxml.jackson.databind.JsonNode;
import io.tailwatch.faults.history.Event.Exchange;
import io.tailwatch.faults.history.RecordedReplies;
import io.tailwatch.faults.load.Wire;
import io.tailwatch.transport.Member;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;

/** What an operator does over HTTP: watches the status, and adds and retires servers. */
public final class Operator {
    /** The cluster did not get somewhere that it should have reached by itself. */
    public static final class StuckException extends IOException {
        private static final long serialVersionUID = 1;

        StuckException(String message) {
            super(message);
        }
    }

    private interface Obstacle {
        Optional<String> find() throws InterruptedException;
    }

    private static final Duration TIMEOUT = Duration.ofSeconds(5);
    private static final Duration LIMIT = Duration.ofMinutes(2);

    private final Wire wire;

    public Operator(Wire wire) {
        this.wire = wire;
    }

    /** Waits until every server is ready, has no problem, and sees every region and replica in place. */
    public void awaitWhole() throws StuckException, InterruptedException {
        awaitWhole(LIMIT);
    }

    void awaitWhole(Duration limit) throws StuckException, InterruptedException {
        await("to be whole", limit, () -> {
            for (int server : wire.servers()) {
                Optional<String> flaw = flawOf(server);
                if (flaw.isPresent()) {
                    return flaw.map(what -> "server " + server + ": " + what);
                }
            }
            return Optional.empty();
        });
    }

    private Optional<String> flawOf(int server) throws InterruptedException {
        Optional<String> unready = unready(server);
        Exchange exchange = wire.call(server, "GET", "/v1/status", TIMEOUT);
        if (unready.isPresent() || !exchange.isOk()) {
            return unready.or(() -> Optional.of(exchange.toString()));
        }
        JsonNode status = RecordedReplies.json(exchange);
        if (!status.path("problems").isEmpty() || status.path("control_leader").asInt(-1) < 0) {
            return Optional.of(
                    "control leader %s, problems %s".formatted(status.path("control_leader"), status.path("problems")));
        }
        List<Integer> servers = wire.servers();
        if (!Roles.ids(status.path("map").path("servers")).containsAll(servers)) {
            return Optional.of("regions are on " + status.path("map").path("servers"));
        }
        return status.path("shards")
                .valueStream()
                .filter(shard -> !servers.contains(shard.path("leader").asInt(-1))
                        || shard.path("replicas").size() != Roles.replicas(status)
                        || !servers.containsAll(Roles.ids(shard.path("replicas"))))
                .map(JsonNode::toString)
                .findFirst();
    }

    /** Whether the server answers, is ready, and finds itself in the current map. */
    public boolean hasRegion(int server) throws InterruptedException {
        Exchange status = wire.call(server, "GET", "/v1/status", TIMEOUT);
        return status.isOk()
                && unready(server).isEmpty()
                && Roles.ids(RecordedReplies.json(status).path("map").path("servers"))
                        .contains(server);
    }

    boolean reports(int server, String problem) throws InterruptedException {
        Exchange status = wire.call(server, "GET", "/v1/status", TIMEOUT);
        return status.isOk()
                && RecordedReplies.json(status).path("problems").toString().contains(problem);
    }

    /** Waits until the server's status passes the test, and gives that status. */
    JsonNode awaitStatus(int server, String goal, Predicate<JsonNode> test)
            throws StuckException, InterruptedException {
        List<JsonNode> passed = new ArrayList<>();
        await(goal, () -> {
            Exchange exchange = wire.call(server, "GET", "/v1/status", TIMEOUT);
            if (!exchange.isOk() || !test.test(RecordedReplies.json(exchange))) {
                return Optional.of(exchange.toString());
            }
            passed.add(RecordedReplies.json(exchange));
            return Optional.empty();
        });
        return passed.getFirst();
    }

    void awaitReady(int server) throws StuckException, InterruptedException {
        await("for server " + server + " to be ready", () -> unready(server));
    }

    private Optional<String> unready(int server) throws InterruptedException {
        return failure(wire.call(server, "GET", "/readyz", TIMEOUT));
    }

    void add(Member member) throws StuckException, InterruptedException {
        await("to add a server", () -> failure(wire.call(wire.anyServer(), "POST", "/v1/members", member, TIMEOUT)));
    }

    void setReplicas(int count) throws StuckException, InterruptedException {
        Map<String, Integer> body = Map.of("replicas", count);
        await("to set the replicas", () -> failure(wire.call(wire.anyServer(), "PUT", "/v1/replicas", body, TIMEOUT)));
        for (int server : wire.servers()) {
            awaitStatus(
                    server,
                    "for the replicas to be in place",
                    now -> Roles.replicas(now) == count
                            && now.path("replicas_in_place").asBoolean());
        }
    }

    /** Returns once the witness no longer lists the server. */
    void retire(int server, int witness) throws StuckException, InterruptedException {
        await("to retire a server", () -> failure(wire.call(witness, "DELETE", "/v1/members/" + server, TIMEOUT)));
        await("for server " + server + " to leave", () -> {
            Exchange status = wire.call(witness, "GET", "/v1/status", TIMEOUT);
            return failure(status)
                    .or(() -> RecordedReplies.json(status)
                            .path("servers")
                            .valueStream()
                            .filter(listed -> listed.path("id").asInt() == server)
                            .map(JsonNode::toString)
                            .findFirst());
        });
    }

    private static Optional<String> failure(Exchange exchange) {
        return exchange.status() / 100 == 2 ? Optional.empty() : Optional.of(exchange.toString());
    }

    private static void await(String goal, Obstacle obstacle) throws StuckException, InterruptedException {
        await(goal, LIMIT, obstacle);
    }

    private static void await(String goal, Duration limit, Obstacle obstacle)
            throws StuckException, InterruptedException {
        long giveUpMs = System.currentTimeMillis() + limit.toMillis();
        for (Optional<String> found = obstacle.find(); found.isPresent(); found = obstacle.find()) {
            if (System.currentTimeMillis() > giveUpMs) {
                throw new StuckException("waited %d s %s: %s".formatted(limit.toSeconds(), goal, found.get()));
            }
            Thread.sleep(250);
        }
    }
}
