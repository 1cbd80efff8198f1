package io.tailwatch.gateway.http.queries;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.tailwatch.control.QueryBook;
import io.tailwatch.gateway.http.request.GatewayParts;
import io.tailwatch.gateway.http.request.Id;
import io.tailwatch.gateway.http.request.Numbers;
import io.tailwatch.gateway.http.request.Refusal;
import io.tailwatch.gateway.http.request.ReplySource;
import io.tailwatch.model.Query;
import io.tailwatch.model.QueryNames;
import io.tailwatch.model.StandingQuery;
import io.tailwatch.model.wire.Json;
import io.tailwatch.model.wire.LargeIds;
import io.tailwatch.model.wire.WireQuery;
import io.tailwatch.runtime.Priority;
import io.vertx.ext.web.RoutingContext;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Lists the cluster's queries by pages. */
public final class QueryListing {
    private static final int DEFAULT_LIMIT = 1000;

    /** JSON may take six bytes for each, and a reply that is larger than the memory for requests is broken off. */
    private static final int MOST_NAME_CHARS = 4 << 20;

    @JsonInclude(JsonInclude.Include.NON_NULL)
    private record StandingPage(
            List<WireQuery> queries,
            @Nullable Long nextAfter,
            @Nullable String nextAfterText) {}

    @JsonInclude(JsonInclude.Include.NON_NULL)
    private record HistoryPage(
            List<WireQuery> queries,
            @Nullable Long nextAfter,
            @Nullable String nextAfterText,
            long fixedThrough,
            long forgottenThrough,
            String clusterId,
            String history) {}

    private final GatewayParts parts;
    private final QueryBook book;
    private final QueryRoutes queries;
    private final Executor encoder;

    public QueryListing(GatewayParts parts, QueryRoutes queries) {
        this.parts = parts;
        this.queries = queries;
        book = parts.book();
        encoder = parts.platform().workers(Priority.BACKGROUND);
    }

    public CompletableFuture<?> standing(RoutingContext request) {
        long after = after(request);
        int limit = limit(request);
        return named(request, queries.sync())
                .thenApplyAsync(
                        _ -> {
                            QueryBook.Page page = fitting(book.standing(after, limit));
                            return Json.write(new StandingPage(
                                    page.queries().stream()
                                            .map(WireQuery::listed)
                                            .toList(),
                                    nextAfter(page),
                                    LargeIds.text(nextAfter(page))));
                        },
                        encoder);
    }

    /**
     * For an archive, which must also learn of a query that began and ended between two of its requests. A cluster's last tick
     * is fixed as it hands over, so it answers after that too. So does one whose lease has run out: it has fixed only its own ticks.
     */
    public CompletableFuture<?> history(RoutingContext request) {
        long from = Numbers.tick("from", request.request().getParam("from", "0"));
        long after = after(request);
        int limit = limit(request);
        Refusal.requireMajority(parts.liveness());
        CompletableFuture<Void> synced = switch (book.tenure().role()) {
            case HANDED_OVER -> CompletableFuture.completedFuture(null);
            case OWNING -> Refusal.unavailableIfFails(book.sync(), "read the queries");
            case FOLLOWING -> queries.sync();
        };
        return named(request, synced)
                .thenApplyAsync(
                        source -> {
                            QueryBook.Page page = fitting(book.begunOrEndedSince(from, after, limit));
                            return Json.write(new HistoryPage(
                                    page.queries().stream()
                                            .map(WireQuery::shown)
                                            .toList(),
                                    nextAfter(page),
                                    LargeIds.text(nextAfter(page)),
                                    page.fixedThrough(),
                                    page.forgottenThrough(),
                                    source.clusterId(),
                                    source.history()));
                        },
                        encoder);
    }

    /** How many of the first fit one reply. Those with one id stay together. */
    static int countThatFits(List<StandingQuery> queries) {
        long chars = 0;
        for (int i = 0; i < queries.size(); i++) {
            Query query = queries.get(i).query();
            if (chars > MOST_NAME_CHARS
                    && query.id() != queries.get(i - 1).query().id()) {
                return i;
            }
            QueryNames names = query.names();
            chars += Stream.concat(Stream.of(names.query(), names.rider()), names.exclude().stream())
                    .mapToInt(name -> name == null ? 0 : name.length())
                    .sum();
        }
        return queries.size();
    }

    private static QueryBook.Page fitting(QueryBook.Page page) {
        List<StandingQuery> first = page.queries().subList(0, countThatFits(page.queries()));
        return first.size() == page.queries().size()
                ? page
                : new QueryBook.Page(
                        first,
                        OptionalLong.of(first.getLast().query().id()),
                        page.fixedThrough(),
                        page.forgottenThrough());
    }

    private CompletableFuture<ReplySource> named(RoutingContext request, CompletableFuture<Void> synced) {
        return synced.thenApply(_ -> {
            ReplySource source = ReplySource.of(parts);
            source.nameIn(request.response());
            return source;
        });
    }

    private static long after(RoutingContext request) {
        String text = request.request().getParam("after");
        return text == null ? -1 : Id.parse("after", text).number();
    }

    private static int limit(RoutingContext request) {
        String text = request.request().getParam("limit", Integer.toString(DEFAULT_LIMIT));
        return (int) Numbers.whole("limit", text, 1, Query.MAX_PER_REQUEST);
    }

    private static @Nullable Long nextAfter(QueryBook.Page page) {
        return page.nextAfter().isPresent() ? page.nextAfter().getAsLong() : null;
    }
}
