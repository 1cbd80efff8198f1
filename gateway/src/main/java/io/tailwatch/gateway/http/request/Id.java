package io.tailwatch.gateway.http.request;

import io.tailwatch.model.BadInputException;
import io.tailwatch.model.Names;
import io.tailwatch.model.Query;
import io.vertx.ext.web.RoutingContext;
import org.jspecify.annotations.Nullable;

/** A query's or a vehicle's id as a request gives it: a number, and its name if it was given as one. */
public record Id(long number, @Nullable String name) {
    /** A refusal begins with {@code what}. */
    public static Id parse(String what, String text) {
        try {
            return new Id(Names.number(text), Names.nameOf(text));
        } catch (BadInputException noName) {
            throw new Refusal(400, what + ": " + noName.getMessage());
        }
    }

    /** The route's {@code :id}. */
    public static Id inPath(RoutingContext request, String what) {
        return parse(what, UrlPaths.id(request));
    }

    public static Id of(Query query) {
        return new Id(query.id(), query.names().query());
    }

    /** A plain number means whichever name has it. */
    public boolean means(Id other) {
        return number == other.number && (name == null || other.name == null || name.equals(other.name));
    }

    /** With the name of another that it {@link #means}, if it has none itself. */
    public Id namedAs(Id other) {
        return name == null ? other : this;
    }

    /** For a message. */
    @Override
    public String toString() {
        return name == null ? Long.toString(number) : Numbers.quote(name);
    }
}
