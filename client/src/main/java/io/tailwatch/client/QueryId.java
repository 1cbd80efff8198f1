package io.tailwatch.client;

import io.tailwatch.model.Names;
import io.tailwatch.model.Query;
import io.tailwatch.model.wire.ApiNames;
import org.jspecify.annotations.Nullable;

/** A query's number, and its name if it has one. */
record QueryId(long number, @Nullable String name) {
    static QueryId of(String id) {
        return new QueryId(Names.number(id), Names.nameOf(id));
    }

    static QueryId of(long number) {
        return new QueryId(number, null);
    }

    static QueryId of(Query query) {
        return new QueryId(query.id(), query.names().query());
    }

    String path() {
        return path("");
    }

    /** The name goes in a parameter, since proxies rewrite or refuse a path with dots or an encoded slash. */
    String path(String below) {
        return "/v1/queries/" + number + below
                + (name == null ? "" : "?" + ApiNames.QUERY_NAME + "=" + Call.encoded(name));
    }
}
