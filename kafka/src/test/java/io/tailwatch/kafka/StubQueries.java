package io.tailwatch.kafka;

import io.tailwatch.model.Query;
import io.tailwatch.model.StandingQuery;
import io.tailwatch.model.wire.Json;
import io.tailwatch.model.wire.WireQuery;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/** The query routes of a {@link StubCluster}. Thread-safe. */
final class StubQueries {
    record Reply(int status, Object body) {}

    private final Map<Long, StandingQuery> running = new HashMap<>();
    private final Map<Long, Long> changedAt = new HashMap<>();
    private final Map<Long, StandingQuery> remembered = new HashMap<>();
    private long version = 1;
    private int room = Integer.MAX_VALUE;
    private int mostK = Query.MAX_K;
    private int ends;
    private int looks;

    synchronized void setRoom(int queries) {
        room = queries;
    }

    synchronized void setMostK(int k) {
        mostK = k;
    }

    synchronized Map<Long, StandingQuery> running() {
        return Map.copyOf(running);
    }

    synchronized int ends() {
        return ends;
    }

    synchronized void endOverHttp(long id, boolean remembers) {
        StandingQuery ended = Objects.requireNonNull(running.remove(id));
        if (remembers) {
            remembered.put(id, new StandingQuery(ended.query(), ended.firstTick(), ended.firstTick()));
        }
    }

    synchronized int looks() {
        return looks;
    }

    synchronized Reply version() {
        return new Reply(200, Map.of("version", version));
    }

    synchronized Reply answer(String method, long id, Map<String, Long> parameters, byte[] body, long tick) {
        StandingQuery before = running.get(id);
        Reply shown =
                before == null ? refusal(404, "there is no query " + id) : new Reply(200, WireQuery.shown(before));
        if (method.equals("GET")) {
            looks++;
            StandingQuery ended = remembered.get(id);
            return before == null && ended != null ? new Reply(200, WireQuery.shown(ended)) : shown;
        }
        if (changedAt.getOrDefault(id, 0L) > parameters.getOrDefault("unchanged_since", -1L)) {
            return refusal(412, "changed");
        }
        if (method.equals("DELETE")) {
            changedAt.put(id, ++version);
            ends += running.remove(id) == null ? 0 : 1;
            return before == null
                    ? shown
                    : new Reply(200, WireQuery.shown(new StandingQuery(before.query(), before.firstTick(), tick)));
        }
        Query query = Json.read(body, WireQuery.class).toQuery();
        if (query.k() > mostK) {
            return refusal(400, "k is too large");
        }
        if (before == null || !before.query().equals(query)) {
            if (before != null && before.addedVersion() != parameters.getOrDefault("added_version", -1L)) {
                return refusal(409, "another query has the id");
            }
            if (running.size() >= room) {
                return refusal(429, "the memory for queries and their results is full");
            }
            running.put(id, new StandingQuery(query, tick + 1, query.untilTick(), version));
        }
        changedAt.put(id, ++version);
        return new Reply(200, WireQuery.shown(Objects.requireNonNull(running.get(id))));
    }

    private static Reply refusal(int status, String why) {
        return new Reply(status, Map.of("error", why));
    }
}
