package io.tailwatch.gateway.http.request;

import io.tailwatch.control.QueryBook;
import io.tailwatch.model.Schedule;
import io.tailwatch.model.StandingQuery;
import io.vertx.ext.web.RoutingContext;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Predicate;

/**
 * The query that a request is about. An added version names exactly one. Without it, the id and a tick must do, and a
 * tick that could be of two riders' queries is refused.
 */
public record NamedQuery(long id, OptionalLong addedVersion) {
    public static final String PARAMETER = "added_version";

    public static long id(RoutingContext request) {
        return Numbers.id("the query id", request.pathParam("id"));
    }

    public static NamedQuery of(RoutingContext request) {
        String version = request.request().getParam(PARAMETER);
        return new NamedQuery(
                id(request), version == null ? OptionalLong.empty() : OptionalLong.of(Numbers.id(PARAMETER, version)));
    }

    /** Oldest first. */
    public List<StandingQuery> candidates(QueryBook book) {
        return book.lives(id).stream()
                .filter(life -> life.addedVersion() == addedVersion.orElse(life.addedVersion()))
                .toList();
    }

    public StandingQuery newest(QueryBook book) {
        return known(book).getLast();
    }

    /** The query that starts at this tick, has it, or ended just before it. Otherwise the newest. */
    public StandingQuery from(QueryBook book, long tick) {
        List<StandingQuery> lives = known(book).reversed();
        Optional<StandingQuery> starting = first(lives, life -> life.firstTick() == tick);
        Optional<StandingQuery> covering = first(lives, life -> life.covers(tick));
        if (starting.isPresent()
                && covering.isPresent()
                && starting.get().query().rider() != covering.get().query().rider()) {
            throw new Refusal(
                    409,
                    "a query %d that was to start at tick %d has ended, and another rider's has that tick; give %s"
                            .formatted(id, tick, PARAMETER));
        }
        return covering.or(() -> starting)
                .or(() -> first(lives, life -> life.covers(tick - 1)))
                .orElse(lives.getFirst());
    }

    /** The query whose event of that tick a subscriber has had, or else the next. */
    public StandingQuery after(QueryBook book, long tick) {
        List<StandingQuery> lives = known(book);
        StandingQuery found = first(lives, life -> life.lastTick() >= Math.max(tick, life.firstTick()))
                .orElse(lives.getLast());
        boolean mayBeForgotten = tick >= 0 && tick < book.fixedThrough() - Schedule.KEPT_TICKS;
        if (addedVersion.isEmpty() && mayBeForgotten && found.firstTick() > tick) {
            throw new Refusal(
                    404,
                    "no query %d is known to have had tick %d; the one that has that id now began at tick %d"
                            .formatted(id, tick, lives.getLast().firstTick()));
        }
        return found;
    }

    private List<StandingQuery> known(QueryBook book) {
        List<StandingQuery> lives = candidates(book);
        if (lives.isEmpty()) {
            throw new Refusal(404, QueryBook.noSuchQuery(id, addedVersion));
        }
        return lives;
    }

    private static Optional<StandingQuery> first(List<StandingQuery> lives, Predicate<StandingQuery> test) {
        return lives.stream().filter(test).findFirst();
    }
}
