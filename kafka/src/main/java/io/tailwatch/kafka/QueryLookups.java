package io.tailwatch.kafka;

import com.fasterxml.jackson.databind.JsonNode;
import io.tailwatch.client.ClientException;
import io.tailwatch.client.TailwatchClient;
import io.tailwatch.model.Query;
import io.tailwatch.model.StandingQuery;
import io.tailwatch.model.wire.Json;
import io.tailwatch.model.wire.WireQuery;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Reads the cluster's queries by number, which also finds one of 0.6.0 that has no name. Thread-safe. */
final class QueryLookups implements AutoCloseable {
    private static final int LOOKS_AT_ONCE = 16;

    /** A request for one query takes about as long as listing this many. */
    private static final int LISTED_FOR_A_LOOK = 100;

    private record Page(List<StandingQuery> queries, long throughId) {}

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

    /** Those that stand after that tick. For a backlog's many ids it reads the listing, for as long as that is quicker. */
    Map<Long, StandingQuery> standing(Stream<Long> ids, long tick) throws InterruptedException, ExecutionException {
        NavigableSet<Long> left = ids.collect(Collectors.toCollection(TreeSet::new));
        Map<Long, StandingQuery> found = new HashMap<>();
        for (int settled = left.size(); Math.min(settled, left.size()) * LISTED_FOR_A_LOOK >= Query.MAX_PER_REQUEST; ) {
            Page page = page(left.first() - 1);
            Set<Long> covered = left.headSet(page.throughId, true);
            page.queries.stream()
                    .filter(one -> covered.contains(one.query().id()))
                    .forEach(one -> found.put(one.query().id(), one));
            settled = covered.size();
            covered.clear();
        }
        newest(left.stream()).forEach((id, one) -> {
            if (one.lastTick() == one.query().untilTick()) {
                found.put(id, one);
            }
        });
        found.values().removeIf(one -> one.query().untilTick() <= tick);
        return found;
    }

    Map<Long, StandingQuery> standingIn(String feed) throws InterruptedException {
        Map<Long, StandingQuery> standing = new HashMap<>();
        for (long after = -1; after < Long.MAX_VALUE; ) {
            Page page = page(after);
            page.queries.stream()
                    .filter(one -> one.query().feed().equals(feed))
                    .forEach(one -> standing.put(one.query().id(), one));
            after = page.throughId;
        }
        return standing;
    }

    /** A listing gives no first or last ticks. */
    private Page page(long afterId) throws InterruptedException {
        JsonNode reply = client.request(
                "GET", "/v1/queries?limit=" + Query.MAX_PER_REQUEST + (afterId < 0 ? "" : "&after=" + afterId), null);
        return new Page(
                reply.required("queries").valueStream().map(QueryLookups::read).toList(),
                reply.path("next_after").asLong(Long.MAX_VALUE));
    }

    private static StandingQuery read(JsonNode json) {
        return Json.MAPPER.convertValue(json, WireQuery.class).standing();
    }

    @Override
    public void close() {
        looks.shutdownNow();
    }
}
