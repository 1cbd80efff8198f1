package io.tailwatch.tools;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.JsonNode;
import io.tailwatch.client.TailwatchClient;
import io.tailwatch.model.Query;
import io.tailwatch.model.StandingQuery;
import io.tailwatch.model.wire.Json;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A query as the HTTP API shows it. What the reply left out is null. */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record ListedQuery(
        long query,
        long rider,
        int k,
        String feed,
        List<Long> exclude,
        @Nullable Long fromTick,
        @Nullable Long untilTick,
        @Nullable Long firstTick,
        @Nullable Long lastTick) {

    public static ListedQuery of(JsonNode object) {
        return Json.MAPPER.convertValue(object, ListedQuery.class);
    }

    /** Reads every page of a list. The path must have a parameter already. */
    public static List<ListedQuery> readAll(TailwatchClient client, String path, Consumer<JsonNode> eachPage)
            throws InterruptedException {
        List<ListedQuery> all = new ArrayList<>();
        for (String after = ""; ; ) {
            JsonNode page = client.request("GET", path + after, null);
            eachPage.accept(page);
            page.path("queries").forEach(object -> all.add(of(object)));
            if (!page.has("next_after")) {
                return all;
            }
            after = "&after=" + page.get("next_after").asLong();
        }
    }

    /** Only what can be posted. */
    public ListedQuery stated() {
        return new ListedQuery(query, rider, k, feed, exclude, fromTick, untilTick, null, null);
    }

    public StandingQuery standing() {
        return new StandingQuery(
                new Query(
                        query,
                        rider,
                        k,
                        feed,
                        exclude,
                        Objects.requireNonNullElse(fromTick, Query.AT_ONCE),
                        Objects.requireNonNullElse(untilTick, Query.FOREVER)),
                Objects.requireNonNull(firstTick),
                Objects.requireNonNullElse(lastTick, Query.FOREVER));
    }
}
