package io.tailwatch.model.wire;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.tailwatch.model.BadInputException;
import io.tailwatch.model.Measure;
import io.tailwatch.model.Query;
import io.tailwatch.model.StandingQuery;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A query's JSON, in requests, replies, backups and archives. A field that is left out is null. */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record WireQuery(
        @Nullable Long query,
        @Nullable String queryText,
        @Nullable Long rider,
        @Nullable String riderText,
        @Nullable Integer k,
        @Nullable String measure,
        @Nullable String feed,
        @Nullable List<Long> exclude,
        @Nullable List<String> excludeText,
        @Nullable Long fromTick,
        @Nullable Long untilTick,
        @Nullable Long firstTick,
        @Nullable Long lastTick,
        @Nullable Long addedVersion) {

    /** As a request states it. */
    public static WireQuery stated(Query query) {
        return of(query, /* texts= */ false, null, Query.FOREVER, null);
    }

    /** As it was stated, and its identity. It can be posted again. */
    public static WireQuery listed(StandingQuery standing) {
        return of(standing.query(), /* texts= */ true, null, Query.FOREVER, standing.addedVersion());
    }

    /** With all that is known of it. */
    public static WireQuery shown(StandingQuery standing) {
        return of(
                standing.query(),
                /* texts= */ true,
                standing.firstTick(),
                standing.lastTick(),
                standing.addedVersion());
    }

    /** An archive knows a query by its id and first tick. */
    public static WireQuery archived(StandingQuery standing) {
        return of(standing.query(), /* texts= */ false, standing.firstTick(), standing.lastTick(), null);
    }

    private static WireQuery of(
            Query query, boolean texts, @Nullable Long firstTick, long lastTick, @Nullable Long addedVersion) {
        return new WireQuery(
                query.id(),
                texts ? LargeIds.text(query.id()) : null,
                query.rider(),
                texts ? LargeIds.text(query.rider()) : null,
                query.k(),
                query.measure().stated(),
                query.feed(),
                query.exclude(),
                texts ? LargeIds.texts(query.exclude()) : null,
                query.fromTick() == Query.AT_ONCE ? null : query.fromTick(),
                query.untilTick() == Query.FOREVER ? null : query.untilTick(),
                firstTick,
                lastTick == Query.FOREVER ? null : lastTick,
                addedVersion);
    }

    /** It checks no limits, so it is only for what a server or this class has written. */
    public Query toQuery() {
        return new Query(
                Objects.requireNonNull(query),
                Objects.requireNonNull(rider),
                Objects.requireNonNull(k),
                Objects.requireNonNull(feed),
                Objects.requireNonNull(exclude),
                Objects.requireNonNullElse(fromTick, Query.AT_ONCE),
                Objects.requireNonNullElse(untilTick, Query.FOREVER),
                Measure.named(measure)
                        .orElseThrow(() ->
                                new BadInputException("query %d has the measure %s, which this release does not know"
                                        .formatted(query, measure))));
    }

    /** Of one that was {@link #shown} or {@link #archived}. */
    public StandingQuery standing() {
        return new StandingQuery(
                toQuery(),
                Objects.requireNonNull(firstTick),
                Objects.requireNonNullElse(lastTick, Query.FOREVER),
                Objects.requireNonNullElse(addedVersion, StandingQuery.NO_VERSION));
    }
}
