package io.tailwatch.gateway.http.queries;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import io.tailwatch.gateway.http.request.Numbers;
import io.tailwatch.gateway.http.request.Refusal;
import io.tailwatch.model.AsOf;
import io.tailwatch.model.BadInputException;
import io.tailwatch.model.Query;
import io.tailwatch.model.StandingQuery;
import io.tailwatch.model.wire.Json;
import io.tailwatch.model.wire.LargeIds;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/** The small replies of the queries' routes, and the checks of what they read. */
public final class QueryJson {
    /** In 2001. An earlier one counts from another epoch, or is a date's digits, and would lose to every other change. */
    private static final Instant EARLIEST_AS_OF = Instant.ofEpochSecond(1_000_000_000);

    /** The answer to adding a query. */
    @JsonInclude(JsonInclude.Include.NON_NULL)
    public record Added(
            long query,
            @Nullable String queryText,
            @Nullable String queryName,

            @JsonInclude(JsonInclude.Include.ALWAYS) @Nullable
            Long firstTick,

            long addedVersion) {
        public static Added of(StandingQuery standing) {
            return new Added(
                    standing.query().id(),
                    LargeIds.text(standing.query().id()),
                    standing.query().names().query(),
                    standing.firstTick() == StandingQuery.UNSETTLED ? null : standing.firstTick(),
                    standing.addedVersion());
        }
    }

    record Version(long version) {}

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

    static long asOf(String text) {
        long asOf;
        try {
            asOf = AsOf.parse(text);
        } catch (BadInputException noTime) {
            throw new Refusal(400, noTime.getMessage() + ", not " + Numbers.quote(text));
        }
        if (AsOf.instant(asOf).isBefore(EARLIEST_AS_OF)) {
            throw new Refusal(
                    400,
                    "as_of %s reads as %s, which is too long ago; give ISO 8601, or Unix time, which counts from 1970"
                            .formatted(Numbers.quote(text), AsOf.format(asOf)));
        }
        return asOf;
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
