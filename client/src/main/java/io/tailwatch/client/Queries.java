package io.tailwatch.client;

import io.tailwatch.model.AsOf;
import io.tailwatch.model.Change;
import io.tailwatch.model.ChangeReceipt;
import io.tailwatch.model.Query;
import io.tailwatch.model.StandingQuery;
import io.tailwatch.model.wire.ApiNames;
import io.tailwatch.model.wire.ChangeJson;
import io.tailwatch.model.wire.Json;
import io.tailwatch.model.wire.WireQuery;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Starts and ends a client's queries. Thread-safe. */
final class Queries {
    static final String ADDED_VERSION = "added_version";

    private static final Duration LONGEST_LOOK = Duration.ofSeconds(2);

    /** What a reply says of one of the queries that have had an id. */
    record Life(
            long addedVersion,
            @Nullable Long firstTick,
            @Nullable Long lastTick) {
        long first() {
            return Objects.requireNonNullElse(firstTick, StandingQuery.UNSETTLED);
        }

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
        Life[] lives = Json.read(new VersionedRequest(router).make(call), Life[].class);
        return IntStream.range(0, queries.size())
                .mapToObj(i -> new StandingQuery(
                        queries.get(i), lives[i].first(), queries.get(i).untilTick(), lives[i].addedVersion()))
                .toList();
    }

    StandingQuery replace(StandingQuery standing, Query next) throws InterruptedException {
        if (next.id() != standing.query().id()) {
            throw new IllegalArgumentException("query %d cannot replace query %d"
                    .formatted(next.id(), standing.query().id()));
        }
        Call call = Call.json("PUT", QueryId.of(next).path(), WireQuery.stated(next))
                .with(ADDED_VERSION, standing.addedVersion());
        Life life = Json.read(new VersionedRequest(router).make(call), Life.class);
        return new StandingQuery(next, life.first(), next.untilTick(), life.addedVersion());
    }

    /** Ends the query with that added version, or without one whichever has the id now. */
    Life end(QueryId id, @Nullable Long addedVersion) throws InterruptedException {
        VersionedRequest change = new VersionedRequest(router);
        Call call = Call.of("DELETE", id.path());
        return Json.read(
                addedVersion == null
                        ? change.makeOnce(call)
                        : change.makeAnyNumberOfTimes(call.with(ADDED_VERSION, addedVersion)),
                Life.class);
    }

    /** Whether a server promptly says that the id has had no later query. */
    boolean isNewest(QueryId id, long addedVersion) throws InterruptedException {
        Reply reply =
                router.lastReply(Call.of("GET", id.path()), router.newBackoff().atMost(LONGEST_LOOK));
        return reply.isSuccess() && Json.read(reply.body(), Life.class).addedVersion() == addedVersion;
    }

    /** Their times order them, so they need no version. */
    List<ChangeReceipt> apply(List<Change> changes) throws InterruptedException {
        Call call = Call.json(
                "POST", "/v1/changes", changes.stream().map(ChangeJson::of).toList());
        return List.of(Json.read(router.settle(call), ChangeReceipt[].class));
    }

    void raiseFloor(String feed, long asOf) throws InterruptedException {
        router.settle(Call.json("PUT", Call.feedPath(feed) + "/floor", Map.of(ApiNames.AS_OF, AsOf.format(asOf))));
    }

    long endFeed(String feed) throws InterruptedException {
        Call call = Call.of("DELETE", Call.feedPath(feed) + "/queries");
        return Json.read(new VersionedRequest(router).make(call), EndedFeed.class)
                .lastTick();
    }
}
