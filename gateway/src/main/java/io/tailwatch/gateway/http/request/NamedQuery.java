package io.tailwatch.gateway.http.request;

import io.tailwatch.control.QueryBook;
import io.tailwatch.model.Schedule;
import io.tailwatch.model.StandingQuery;
import io.vertx.ext.web.RoutingContext;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Predicate;
import java.util.stream.Stream;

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

    /** For a reply that does not show which query it is about. */
    public StandingQuery only(QueryBook book) {
        List<StandingQuery> lives = known(book);
        if (lives.size() > 1 && addedVersion.isEmpty()) {
            throw new Refusal(
                    428,
                    "the id %d has been used again, so this may mean another query; give %s".formatted(id, PARAMETER));
        }
        return lives.getLast();
    }

    /** The query that has this tick, was to start at it, or ended just before it. Otherwise the next to have a tick, or else the newest. */
    public StandingQuery from(QueryBook book, long tick) {
        List<StandingQuery> lives = known(book).reversed();
        List<StandingQuery> near = lives.stream()
                .filter(life -> life.firstTick() == tick || life.covers(tick - 1))
                .toList();
        StandingQuery found = first(near, life -> life.covers(tick))
                .or(() -> first(near, life -> life.firstTick() == tick))
                .or(() -> near.stream().findFirst())
                .or(() -> first(lives.reversed(), life -> life.firstTick() > tick && life.covers(life.firstTick())))
                .orElse(lives.getFirst());
        // A subscriber of any earlier query may ask for the present, or may have waited for this tick.
        List<StandingQuery> earlier = lives.subList(near.isEmpty() ? 0 : lives.indexOf(found), lives.size());
        if (Stream.concat(near.stream(), earlier.stream())
                        .map(life -> life.query().rider())
                        .distinct()
                        .count()
                > 1) {
            throw new Refusal(
                    409,
                    "several riders' queries have had the id %d, and tick %d does not tell which is meant; give %s"
                            .formatted(id, tick, PARAMETER));
        }
        return found;
    }

    /** The query whose event of that tick a subscriber has had, or else as {@link #from} the next tick. */
    public StandingQuery after(QueryBook book, long tick) {
        List<StandingQuery> lives = known(book);
        StandingQuery found = first(lives, life -> life.lastTick() >= Math.max(tick, life.firstTick()))
                .orElse(lives.getLast());
        boolean mayBeForgotten = tick >= 0 && tick < book.fixedThrough() - Schedule.KEPT_TICKS;
        if (addedVersion.isEmpty() && mayBeForgotten && found.firstTick() > tick) {
            throw forgotten(book, tick);
        }
        return found.covers(tick) ? found : from(book, tick + 1);
    }

    /** The query that a subscriber was told would begin at this tick. */
    public StandingQuery promisedAt(QueryBook book, long tick) {
        StandingQuery found = from(book, tick);
        if (addedVersion.isEmpty() && found.firstTick() != tick) {
            throw forgotten(book, tick);
        }
        return found;
    }

    private Refusal forgotten(QueryBook book, long tick) {
        return new Refusal(
                404,
                "no query %d is known to have had tick %d; the one that has that id now began at tick %d"
                        .formatted(id, tick, newest(book).firstTick()));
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
