package io.tailwatch.client;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.tailwatch.model.Query;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A query as a request states it. */
@JsonInclude(JsonInclude.Include.NON_NULL)
record StatedQuery(
        long query,
        long rider,
        int k,
        @Nullable String measure,
        String feed,
        List<Long> exclude,
        @Nullable Long fromTick,
        @Nullable Long untilTick) {
    static StatedQuery of(Query query) {
        return new StatedQuery(
                query.id(),
                query.rider(),
                query.k(),
                query.measure().stated(),
                query.feed(),
                query.exclude(),
                query.fromTick() == Query.AT_ONCE ? null : query.fromTick(),
                query.untilTick() == Query.FOREVER ? null : query.untilTick());
    }
}
