package io.tailwatch.benchmarks.delivery;

import io.tailwatch.control.QueryBook;
import io.tailwatch.model.Query;
import io.tailwatch.model.StandingQuery;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** Queries that have always stood and never change, with no control group behind them. */
final class FixedQueries {
    private FixedQueries() {}

    static QueryBook of(List<Query> queries) {
        List<StandingQuery> all = queries.stream()
                .sorted(Comparator.comparingLong(Query::id))
                .map(query -> new StandingQuery(query, 0, Query.FOREVER))
                .toList();
        Map<Long, List<StandingQuery>> byId =
                all.stream().collect(Collectors.groupingBy(one -> one.query().id()));
        Map<String, List<StandingQuery>> byFeed =
                all.stream().collect(Collectors.groupingBy(one -> one.query().feed()));
        return stub(QueryBook.class, (book, method, arguments) -> switch (method.getName()) {
            case "lives" -> byId.getOrDefault((Long) arguments[0], List.of());
            case "firstQuery" ->
                byId.getOrDefault((Long) arguments[0], List.of()).stream().findFirst();
            case "ofFeed" -> byFeed.getOrDefault((String) arguments[0], List.of());
            case "fixedThrough" -> DeliveryBenchmark.SCHEDULE.tickAt(System.currentTimeMillis());
            case "forgottenThrough" -> -1L;
            case "restoredAt" -> 0L;
            case "sync" -> CompletableFuture.completedFuture(null);
            default -> InvocationHandler.invokeDefault(book, method, arguments);
        });
    }

    static <T> T stub(Class<T> type, InvocationHandler answers) {
        return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, answers));
    }
}
