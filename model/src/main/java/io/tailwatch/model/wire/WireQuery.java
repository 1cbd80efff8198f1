package io.tailwatch.model.wire;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.tailwatch.model.AsOf;
import io.tailwatch.model.BadInputException;
import io.tailwatch.model.Measure;
import io.tailwatch.model.Query;
import io.tailwatch.model.QueryNames;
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
        @Nullable Long addedVersion,
        @Nullable String queryName,
        @Nullable String riderName,
        @Nullable List<String> excludeNames,
        @Nullable String asOf) {

    /** As a request states it. */
    public static WireQuery stated(Query query) {
        return of(query, /* texts= */ false, StandingQuery.UNSETTLED, Query.FOREVER, null, StandingQuery.NO_TIME);
    }

    /** As it was stated, and its identity. It can be posted again. */
    public static WireQuery listed(StandingQuery standing) {
        return of(
                standing.query(),
                /* texts= */ true,
                StandingQuery.UNSETTLED,
                Query.FOREVER,
                standing.addedVersion(),
                standing.asOf());
    }

    /** With all that is known of it. */
    public static WireQuery shown(StandingQuery standing) {
        return of(
                standing.query(),
                /* texts= */ true,
                standing.firstTick(),
                standing.lastTick(),
                standing.addedVersion(),
                standing.asOf());
    }

    /** An archive knows a query by its id and first tick. */
    public static WireQuery archived(StandingQuery standing) {
        return of(
                standing.query(),
                /* texts= */ false,
                standing.firstTick(),
                standing.lastTick(),
                null,
                StandingQuery.NO_TIME);
    }

    private static WireQuery of(
            Query query, boolean texts, long firstTick, long lastTick, @Nullable Long addedVersion, long asOf) {
        QueryNames names = query.names();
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
                firstTick == StandingQuery.UNSETTLED ? null : firstTick,
                lastTick == Query.FOREVER ? null : lastTick,
                addedVersion,
                names.query(),
                names.rider(),
                names.exclude().isEmpty() ? null : names.exclude(),
                asOf == StandingQuery.NO_TIME ? null : AsOf.format(asOf));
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
                                        .formatted(query, measure))),
                queryName == null && riderName == null && excludeNames == null
                        ? QueryNames.NONE
                        : new QueryNames(queryName, riderName, Objects.requireNonNullElse(excludeNames, List.of())));
    }

    /** Of one that was {@link #shown} or {@link #archived}. */
    public StandingQuery standing() {
        return new StandingQuery(
                toQuery(),
                Objects.requireNonNullElse(firstTick, StandingQuery.UNSETTLED),
                Objects.requireNonNullElse(lastTick, Query.FOREVER),
                Objects.requireNonNullElse(addedVersion, StandingQuery.NO_VERSION),
                asOf == null ? StandingQuery.NO_TIME : AsOf.parse(asOf));
    }
}
