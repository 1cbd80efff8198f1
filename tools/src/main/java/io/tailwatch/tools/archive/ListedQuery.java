package io.tailwatch.tools.archive;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.tailwatch.model.BadInputException;
import io.tailwatch.model.Measure;
import io.tailwatch.model.Query;
import io.tailwatch.model.StandingQuery;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A query as the HTTP API shows it. What the reply left out is null. */
@JsonInclude(JsonInclude.Include.NON_NULL)
record ListedQuery(
        long query,
        long rider,
        int k,
        @Nullable String measure,
        String feed,
        List<Long> exclude,
        @Nullable Long fromTick,
        @Nullable Long untilTick,
        @Nullable Long firstTick,
        @Nullable Long lastTick) {

    StandingQuery standing() {
        return new StandingQuery(
                new Query(
                        query,
                        rider,
                        k,
                        feed,
                        exclude,
                        Objects.requireNonNullElse(fromTick, Query.AT_ONCE),
                        Objects.requireNonNullElse(untilTick, Query.FOREVER),
                        Measure.named(measure)
                                .orElseThrow(() -> new BadInputException(
                                        "query %d has the measure %s, which this release does not know"
                                                .formatted(query, measure)))),
                Objects.requireNonNull(firstTick),
                Objects.requireNonNullElse(lastTick, Query.FOREVER));
    }
}
