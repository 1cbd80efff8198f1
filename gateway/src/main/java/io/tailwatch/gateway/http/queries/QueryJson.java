package io.tailwatch.gateway.http.queries;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import io.tailwatch.gateway.http.request.Refusal;
import io.tailwatch.model.Query;
import io.tailwatch.model.StandingQuery;
import io.tailwatch.model.wire.Json;
import io.tailwatch.model.wire.LargeIds;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Queries as the API states them. */
public final class QueryJson {

    /** The answer to adding a query. */
    @JsonInclude(JsonInclude.Include.NON_NULL)
    public record Added(long query, @Nullable String queryText, long firstTick, long addedVersion) {
        public static Added of(StandingQuery standing) {
            return new Added(
                    standing.query().id(),
                    LargeIds.text(standing.query().id()),
                    standing.firstTick(),
                    standing.addedVersion());
        }
    }

    record Version(long version) {}

    /** A standing query. A tick that was not given, or is not known yet, is left out. */
    @JsonInclude(JsonInclude.Include.NON_NULL)
    public record Shown(
            long query,
            @Nullable String queryText,
            long rider,
            @Nullable String riderText,
            int k,
            @Nullable String measure,
            String feed,
            List<Long> exclude,
            @Nullable List<String> excludeText,
            @Nullable Long fromTick,
            @Nullable Long untilTick,
            long firstTick,
            @Nullable Long lastTick,
            long addedVersion) {
        public static Shown of(StandingQuery standing) {
            Query query = standing.query();
            return new Shown(
                    query.id(),
                    LargeIds.text(query.id()),
                    query.rider(),
                    LargeIds.text(query.rider()),
                    query.k(),
                    query.measure().stated(),
                    query.feed(),
                    query.exclude(),
                    LargeIds.texts(query.exclude()),
                    query.fromTick() == Query.AT_ONCE ? null : query.fromTick(),
                    query.untilTick() == Query.FOREVER ? null : query.untilTick(),
                    standing.firstTick(),
                    standing.lastTick() == Query.FOREVER ? null : standing.lastTick(),
                    standing.addedVersion());
        }
    }

    private QueryJson() {}

    public static JsonNode tree(byte[] json) {
        try {
            return Json.MAPPER
                    .reader(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
                    .readTree(json);
        } catch (IOException e) {
            throw Refusal.badJson(e);
        }
    }

    /** A feed's name must fit in one segment of a path. */
    public static String feedName(@Nullable String name) {
        if (name == null
                || name.isEmpty()
                || name.getBytes(StandardCharsets.UTF_8).length > Query.MAX_FEED_BYTES
                || !StandardCharsets.UTF_8.newEncoder().canEncode(name)
                || name.equals(".")
                || name.equals("..")) {
            throw new Refusal(
                    400, "feed must be a name of 1 to " + Query.MAX_FEED_BYTES + " bytes in UTF-8, other than . or ..");
        }
        return name;
    }
}
