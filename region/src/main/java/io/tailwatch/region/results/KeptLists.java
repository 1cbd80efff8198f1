package io.tailwatch.region.results;

import io.tailwatch.runtime.Loop;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The lists of queries that a store keeps, so that gateways need not send them again. On the store's loop. */
final class KeptLists {
    /** After a request's wait comes the roll call. */
    private static final long KEPT_AFTER_WAIT_MILLIS = 300;

    private final Loop loop;
    private final Map<Long, QueryKeys> byFetch = new HashMap<>();

    /** By gateway, the request that brought its {@link StandingList}. */
    private final Map<Integer, ResultRequest.Queries> standing = new HashMap<>();

    KeptLists(Loop loop) {
        this.loop = loop;
    }

    /** Null if the request names a list that is not here. */
    @Nullable
    QueryKeys wantedBy(ResultRequest request) {
        ResultRequest.Queries sent = request.queries();
        if (sent == null) {
            return byFetch.get(request.fetch());
        }
        QueryKeys wanted = sent.additions();
        if (sent.list() != ResultRequest.Queries.NO_LIST) {
            if (sent.listed().size() > 0) {
                standing.put(request.gateway().id(), sent);
            }
            ResultRequest.Queries kept = standing.get(request.gateway().id());
            if (kept == null || kept.list() != sent.list()) {
                return null;
            }
            wanted = kept.listed().plus(wanted);
        }
        if (request.waitMillis() > 0 && byFetch.put(request.fetch(), wanted) == null) {
            loop.after(
                    Duration.ofMillis(request.waitMillis() + KEPT_AFTER_WAIT_MILLIS),
                    () -> byFetch.remove(request.fetch()));
        }
        return wanted;
    }
}
