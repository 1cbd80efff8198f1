package io.tailwatch.client;

import io.tailwatch.model.Query;
import io.tailwatch.model.StandingQuery;
import io.tailwatch.model.wire.Json;
import io.tailwatch.model.wire.WireQuery;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Starts and ends a client's queries. Thread-safe. */
final class Queries {
    static final String ADDED_VERSION = "added_version";

    /** What a reply says of one of the queries that have had an id. */
    record Life(long addedVersion, long firstTick, @Nullable Long lastTick) {
        long last() {
            return Objects.requireNonNullElse(lastTick, Query.FOREVER);
        }
    }

    private record EndedFeed(long lastTick) {}

    private final Router router;

    Queries(Router router) {
        this.router = router;
    }

    List<StandingQuery> add(List<Query> queries) throws InterruptedException {
        Call call = Call.json(
                "POST", "/v1/queries", queries.stream().map(WireQuery::stated).toList());
        Life[] lives = Json.read(new QueryChange(router).make(call), Life[].class);
        return IntStream.range(0, queries.size())
                .mapToObj(i -> new StandingQuery(
                        queries.get(i), lives[i].firstTick(), queries.get(i).untilTick(), lives[i].addedVersion()))
                .toList();
    }

    /** Ends the query with that added version, or without one whichever has the id now. */
    Life end(long id, @Nullable Long addedVersion) throws InterruptedException {
        QueryChange change = new QueryChange(router);
        long version = addedVersion == null ? newest(id, change).addedVersion() : addedVersion;
        Call call = Call.of("DELETE", Call.queryPath(id)).with(ADDED_VERSION, version);
        return Json.read(change.makeAnyNumberOfTimes(call), Life.class);
    }

    private Life newest(long id, QueryChange change) throws InterruptedException {
        Reply reply = router.lastReply(Call.of("GET", Call.queryPath(id)), change.backoff);
        if (reply.status() == 404) {
            change.keepFree(id);
        }
        return Json.read(reply.bodyOfRead(), Life.class);
    }

    long endFeed(String feed) throws InterruptedException {
        Call call = Call.of("DELETE", Call.feedPath(feed) + "/queries");
        return Json.read(new QueryChange(router).make(call), EndedFeed.class).lastTick();
    }
}
