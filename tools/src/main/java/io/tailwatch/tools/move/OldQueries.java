package io.tailwatch.tools.move;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import io.tailwatch.client.ClientException;
import io.tailwatch.client.TailwatchClient;
import io.tailwatch.model.Query;
import io.tailwatch.model.StandingQuery;
import io.tailwatch.tools.ListedQuery;
import java.net.URLEncoder;
import java.time.Duration;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * Lists the queries of the cluster that is being left. One of 0.2.0 or before has no list of them all, so it is asked
 * for the feeds and ids that the operator names.
 */
public record OldQueries(TailwatchClient client, List<String> feeds, List<Long> ids) {
    static final String ALL = "/v1/queries?limit=" + Query.MAX_PER_REQUEST;

    private static final int REQUESTS_AT_ONCE = 16;

    /** A status counts the queries as they stood up to 250 ms before. */
    private static final Duration COUNT_LAG = Duration.ofMillis(300);

    private static final int MOST_COUNTS = 4;

    /** @param isWhole whether the cluster vouches that there are no others */
    record Listing(List<ListedQuery> queries, boolean isWhole) {}

    /** @param likely further ids to ask for, if it cannot list them all */
    Listing list(Set<Long> likely) throws InterruptedException {
        try {
            return new Listing(ListedQuery.readAll(client, ALL, _ -> {}), true);
        } catch (ClientException e) {
            if (e.status() != 405) {
                throw e;
            }
            return new Listing(named(likely), false);
        }
    }

    /** Why a listing that is not whole may lack a query. Only a query that is listed before and after a count is surely in it. */
    Optional<String> doubtAbout(Listing listing, Set<Long> likely) throws InterruptedException {
        List<ListedQuery> before = listing.queries();
        for (int count = 0; count < MOST_COUNTS; count++) {
            Thread.sleep(COUNT_LAG);
            JsonNode status = client.status();
            long counted = status.at("/headroom/queries").asLong();
            List<ListedQuery> after = named(likely);
            Set<ListedQuery> either = new HashSet<>(before);
            either.addAll(after);
            long throughout = (long) before.size() + after.size() - either.size();
            if (status.path("majority").asBoolean(true)) {
                if (counted > either.size()) {
                    return Optional.of(("the old cluster has %,d more queries than the new one, and its release cannot"
                                    + " list them: name their feeds with --feed, or their ids with --ids")
                            .formatted(counted - either.size()));
                }
                // The audit logs' ids are all that there are, so with them the count need not prove it.
                if (counted <= throughout || !ids.isEmpty()) {
                    return Optional.empty();
                }
            }
            before = after;
        }
        return Optional.of("the old cluster's release cannot list its queries, and they change too often to be counted:"
                + " give the ids of its audit logs with --ids");
    }

    private List<ListedQuery> named(Set<Long> likely) throws InterruptedException {
        Map<Long, ListedQuery> found = new LinkedHashMap<>();
        for (String feed : feeds) {
            String path = "/v1/feeds/%s/queries?limit=%d"
                    .formatted(URLEncoder.encode(feed, UTF_8).replace("+", "%20"), Query.MAX_PER_REQUEST);
            client.request("GET", path, null)
                    .valueStream()
                    .map(ListedQuery::of)
                    .forEach(query -> found.put(query.query(), query));
        }
        long fixedThrough = client.fixedThrough();
        for (long id : Stream.concat(ids.stream(), likely.stream()).toList()) {
            if (!found.containsKey(id)) {
                show(client, id)
                        .map(ListedQuery::of)
                        .filter(query -> query.standing().lastTick() > fixedThrough)
                        .ifPresent(query -> found.put(id, query));
            }
        }
        return found.values().stream().map(ListedQuery::stated).toList();
    }

    /** The newest queries with these ids. A cluster is asked for one at a time, so many requests run at once. */
    static Map<Long, StandingQuery> findAll(TailwatchClient client, Collection<Long> ids) {
        return ids.stream()
                .gather(Gatherers.mapConcurrent(REQUESTS_AT_ONCE, id -> {
                    try {
                        return show(client, id).map(OldQueries::standing);
                    } catch (InterruptedException e) {
                        throw new CompletionException(e);
                    }
                }))
                .flatMap(Optional::stream)
                .collect(Collectors.toMap(standing -> standing.query().id(), standing -> standing));
    }

    private static StandingQuery standing(JsonNode shown) {
        StandingQuery standing = ListedQuery.of(shown).standing();
        return new StandingQuery(
                standing.query(),
                standing.firstTick(),
                standing.lastTick(),
                shown.path("added_version").asLong());
    }

    /** The newest query with the id, also if it has lately ended. */
    private static Optional<JsonNode> show(TailwatchClient client, long id) throws InterruptedException {
        try {
            return Optional.of(client.request("GET", "/v1/queries/" + id, null));
        } catch (ClientException e) {
            if (e.status() == 404) {
                return Optional.empty();
            }
            throw e;
        }
    }
}
