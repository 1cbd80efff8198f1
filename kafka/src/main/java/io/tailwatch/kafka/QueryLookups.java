package io.tailwatch.kafka;

import com.fasterxml.jackson.databind.JsonNode;
import io.tailwatch.client.ClientException;
import io.tailwatch.client.TailwatchClient;
import io.tailwatch.model.StandingQuery;
import io.tailwatch.model.wire.Json;
import io.tailwatch.model.wire.WireQuery;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;

/** Reads the cluster's queries by number, which also finds one of 0.6.0 that has no name. Thread-safe. */
final class QueryLookups implements AutoCloseable {
    private static final int LOOKS_AT_ONCE = 16;

    private final TailwatchClient client;
    private final ExecutorService looks = Executors.newFixedThreadPool(LOOKS_AT_ONCE);

    QueryLookups(TailwatchClient client) {
        this.client = client;
    }

    /** The newest query of each id that has one, though it may have ended. */
    Map<Long, StandingQuery> newest(Stream<Long> ids) throws InterruptedException, ExecutionException {
        List<Callable<Optional<StandingQuery>>> jobs = ids.distinct()
                .<Callable<Optional<StandingQuery>>>map(id -> () -> newest(id))
                .toList();
        Map<Long, StandingQuery> found = new HashMap<>();
        for (Future<Optional<StandingQuery>> answer : looks.invokeAll(jobs)) {
            answer.get().ifPresent(one -> found.put(one.query().id(), one));
        }
        return found;
    }

    private Optional<StandingQuery> newest(long id) throws InterruptedException {
        try {
            return Optional.of(read(client.request("GET", "/v1/queries/" + id, null)));
        } catch (ClientException e) {
            if (Outage.isFromTheApi(e, 404)) {
                return Optional.empty();
            }
            throw e;
        }
    }

    /** A listing gives no first or last ticks. */
    Map<Long, StandingQuery> standingIn(String feed) throws InterruptedException {
        Map<Long, StandingQuery> standing = new HashMap<>();
        for (String page = ""; page != null; ) {
            JsonNode reply = client.request("GET", "/v1/queries" + page, null);
            reply.required("queries")
                    .valueStream()
                    .map(QueryLookups::read)
                    .filter(one -> one.query().feed().equals(feed))
                    .forEach(one -> standing.put(one.query().id(), one));
            page = reply.hasNonNull("next_after")
                    ? "?after=" + reply.get("next_after").asText()
                    : null;
        }
        return standing;
    }

    private static StandingQuery read(JsonNode json) {
        return Json.MAPPER.convertValue(json, WireQuery.class).standing();
    }

    @Override
    public void close() {
        looks.shutdownNow();
    }
}
