package io.tailwatch.client;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.tailwatch.model.Query;
import io.tailwatch.model.wire.Json;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A query as the HTTP API has it. A listing has no first and last tick, and a release before 0.4.0 no added version. */
@JsonInclude(JsonInclude.Include.NON_NULL)
record ShownQuery(
        long query,
        long rider,
        int k,
        String feed,
        List<Long> exclude,
        @Nullable Long fromTick,
        @Nullable Long untilTick,
        @Nullable Long firstTick,
        @Nullable Long lastTick,
        @Nullable Long addedVersion) {
    static final String ADDED_VERSION = "added_version";

    /** What release 0.2.0 answers. It cannot end a feed either. */
    static final int CANNOT_LIST = 405;

    private record Page(List<ShownQuery> queries, @Nullable Long nextAfter) {}

    static ShownQuery of(Query query) {
        return new ShownQuery(
                query.id(),
                query.rider(),
                query.k(),
                query.feed(),
                query.exclude(),
                query.fromTick() == Query.AT_ONCE ? null : query.fromTick(),
                query.untilTick() == Query.FOREVER ? null : query.untilTick(),
                null,
                null,
                null);
    }

    /** The query with that added version, or without one the newest with the id. It may have ended. */
    static Optional<ShownQuery> read(Router cluster, long id, @Nullable Long addedVersion, Backoff backoff)
            throws InterruptedException {
        Reply reply = cluster.lastReply(call("GET", id, addedVersion), backoff);
        return reply.status() == 404 ? Optional.empty() : Optional.of(Json.read(reply.bodyOfRead(), ShownQuery.class));
    }

    /** Whether an old cluster, which must hold nobody back if it is dead, is worth asking for its queries. */
    static boolean answers(Router cluster, Backoff backoff) throws InterruptedException {
        return cluster.lastReply(Call.of("GET", "/v1/queries/version"), backoff.atMost(Destinations.STANDBY_PATIENCE))
                .isSuccess();
    }

    /** By id, all that stand or are yet to start. */
    static Map<Long, Query> standing(Router cluster, Backoff backoff) throws InterruptedException {
        Map<Long, Query> all = new HashMap<>();
        list(cluster, backoff).forEach(query -> all.put(query.query(), query.stated()));
        return all;
    }

    static List<ShownQuery> list(Router cluster, Backoff backoff) throws InterruptedException {
        Call first = Call.of("GET", "/v1/queries").with("limit", Query.MAX_PER_REQUEST);
        List<ShownQuery> all = new ArrayList<>();
        for (Call call = first; ; ) {
            Page page = page(cluster, call, backoff);
            all.addAll(page.queries());
            Long after = page.nextAfter();
            if (after == null) {
                return all;
            }
            call = first.with("after", after);
        }
    }

    static boolean isListed(Router cluster, long id, Backoff backoff) throws InterruptedException {
        Call first = Call.of("GET", "/v1/queries").with("limit", 1);
        return page(cluster, id == 0 ? first : first.with("after", id - 1), backoff).queries().stream()
                .anyMatch(query -> query.query() == id);
    }

    private static Page page(Router cluster, Call call, Backoff backoff) throws InterruptedException {
        return Json.read(cluster.lastReply(call, backoff).bodyOfRead(), Page.class);
    }

    static Call call(String method, long id, @Nullable Long addedVersion) {
        Call call = Call.of(method, Call.queryPath(id));
        return addedVersion == null ? call : call.with(ADDED_VERSION, addedVersion);
    }

    /** What its copy in another cluster has too. */
    Query stated() {
        return new Query(
                query,
                rider,
                k,
                feed,
                exclude,
                Objects.requireNonNullElse(fromTick, Query.AT_ONCE),
                Objects.requireNonNullElse(untilTick, Query.FOREVER));
    }

    long first() {
        return Objects.requireNonNull(firstTick);
    }

    long last() {
        return Objects.requireNonNullElse(lastTick, Query.FOREVER);
    }

    boolean wasCutShort() {
        return last() < stated().untilTick();
    }
}
