package io.tailwatch.gateway.http.queries;

import io.tailwatch.control.QueryBook;
import io.tailwatch.gateway.http.access.OwnQueries;
import io.tailwatch.gateway.http.request.Refusal;
import io.tailwatch.model.Query;
import io.tailwatch.model.StandingQuery;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * Keeps a token that only watches from filling the room for queries. Ended queries and their ids take room for an hour, so
 * the rate is limited too. Each token is known by the {@link OwnQueries#prefixOf prefix} of its queries. Thread-safe.
 */
final class WatcherQuota {
    static final int MOST_STANDING = 100;
    static final int BURST = 200;

    private static final long MILLIS_PER_CHANGE = 500;

    /** A larger body counts as several changes. */
    private static final int BYTES_PER_CHANGE = 256;

    private final QueryBook book;
    private final LongSupplier nowMillis;

    /** When each token will have its whole burst again. */
    private final Map<String, Long> restedMillis = new HashMap<>();

    WatcherQuota(QueryBook book, LongSupplier nowMillis) {
        this.book = book;
        this.nowMillis = nowMillis;
    }

    void admitAddition(String prefix, long id, int bodyBytes) {
        charge(prefix, 1 + bodyBytes / BYTES_PER_CHANGE);
        List<StandingQuery> ofTheMap = book.standingIn(OwnQueries.FEED, Query.MAX_PER_REQUEST);
        long others = ofTheMap.stream()
                .map(StandingQuery::query)
                .filter(query -> query.id() != id
                        && String.valueOf(query.names().query()).startsWith(prefix))
                .count();
        if (others >= MOST_STANDING || ofTheMap.size() == Query.MAX_PER_REQUEST) {
            throw new Refusal(
                    429,
                    "a token that only watches may have %d queries, and the feed %s %d; end some"
                            .formatted(MOST_STANDING, OwnQueries.FEED, Query.MAX_PER_REQUEST));
        }
    }

    /** The end of a known query has been paid for. */
    void admitEnd(String prefix, long id) {
        if (book.find(id).isEmpty()) {
            charge(prefix, 1);
        }
    }

    private synchronized void charge(String prefix, int changes) {
        long now = nowMillis.getAsLong();
        long rested = Math.max(now, restedMillis.getOrDefault(prefix, now)) + changes * MILLIS_PER_CHANGE;
        if (rested - now > BURST * MILLIS_PER_CHANGE) {
            throw new Refusal(429, "a token that only watches may make two small changes a second; wait");
        }
        restedMillis.put(prefix, rested);
    }
}
