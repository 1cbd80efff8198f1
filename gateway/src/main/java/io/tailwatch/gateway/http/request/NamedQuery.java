package io.tailwatch.gateway.http.request;

import io.tailwatch.control.QueryBook;
import io.tailwatch.gateway.streams.Subject;
import io.tailwatch.model.Schedule;
import io.tailwatch.model.StandingQuery;
import io.tailwatch.model.wire.ApiNames;
import io.vertx.ext.web.RoutingContext;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Stream;

/** The query that a request is about. An added version names exactly one. Without it, only the id's first is reached. */
public record NamedQuery(Id id, OptionalLong addedVersion) {
    public static final String ADDED_VERSION = "added_version";

    /** Those that {@link #of} reads, and these others. */
    public static String[] parameters(String... others) {
        return Stream.concat(Stream.of(ADDED_VERSION, ApiNames.QUERY_NAME), Stream.of(others))
                .toArray(String[]::new);
    }

    public static NamedQuery of(RoutingContext request) {
        Id inPath = Id.inPath(request, "the query id");
        String name = request.request().getParam(ApiNames.QUERY_NAME);
        Id named = name == null ? inPath : Id.parse(ApiNames.QUERY_NAME, name);
        if (!named.means(inPath)) {
            throw new Refusal(400, "the path names query %s, but query_name is %s".formatted(inPath, named));
        }
        return new NamedQuery(named.namedAs(inPath), Numbers.optionalId(request, ADDED_VERSION));
    }

    /** Oldest first, and none of another name. */
    public List<StandingQuery> candidates(QueryBook book) {
        return book.lives(id.number()).stream()
                .filter(life -> life.addedVersion() == addedVersion.orElse(life.addedVersion()))
                .filter(life -> id.means(Id.of(life.query())))
                .toList();
    }

    /** For a reply that shows which query it is. */
    public StandingQuery newest(QueryBook book) {
        return known(book).getLast();
    }

    /** For a request that names no tick. */
    public StandingQuery only(QueryBook book) {
        StandingQuery newest = newest(book);
        if (addedVersion.isEmpty() && book.isReused(id.number())) {
            throw usedAgain();
        }
        return newest;
    }

    /** What a stream follows. With a last event's id, {@code from} is the tick after it. */
    public Subject.Single followed(QueryBook book, OptionalLong from, Optional<LastEventId> last) {
        if (addedVersion.isPresent()) {
            return Subject.Single.of(withVersion(book, from, last));
        }
        return Subject.Single.byIdAlone(from.isEmpty() ? only(book) : first(book, from.getAsLong(), last));
    }

    /** Queries of a release before 0.4.0 may share a version. */
    private StandingQuery withVersion(QueryBook book, OptionalLong from, Optional<LastEventId> last) {
        List<StandingQuery> lives = known(book);
        long tick = last.map(LastEventId::tick).orElse(from.orElse(Long.MAX_VALUE));
        return lives.stream().filter(life -> life.covers(tick)).findFirst().orElse(lives.getLast());
    }

    private StandingQuery first(QueryBook book, long from, Optional<LastEventId> last) {
        StandingQuery newest = newest(book);
        StandingQuery first = book.isReused(id.number())
                ? book.firstQuery(id.number())
                        .filter(life -> id.means(Id.of(life.query())) && hasTick(book, life, from, last))
                        .orElseThrow(this::usedAgain)
                : newest;
        if (from < book.restoredAt() && (last.isPresent() || first.firstTick() < book.restoredAt())) {
            throw new Refusal(
                    428,
                    ("this cluster was restored at tick %d, and cannot know whose query %s was before then; give %s,"
                                    + " or check the query's rider and start again with no tick")
                            .formatted(book.restoredAt(), id, ADDED_VERSION));
        }
        if (last.isPresent() && isOfAForgottenQuery(book, first, last.get())) {
            throw new Refusal(
                    404,
                    "no query %s is known to have had tick %d; the one that has that id now began at tick %d"
                            .formatted(id, last.get().tick(), first.firstTick()));
        }
        return first;
    }

    /** Any other tick may be meant for a later query, which must get neither this one's results nor its end. */
    private static boolean hasTick(QueryBook book, StandingQuery first, long from, Optional<LastEventId> last) {
        if (last.isEmpty() || last.get().wasRead()) {
            return first.covers(last.isEmpty() ? from : from - 1);
        }
        return book.lives(first.query().id()).stream()
                .filter(life -> life.firstTick() == from)
                .toList()
                .equals(List.of(first));
    }

    /** An id that the cluster has forgotten counts as new. */
    private static boolean isOfAForgottenQuery(QueryBook book, StandingQuery first, LastEventId last) {
        return last.wasRead()
                ? last.tick() >= 0
                        && last.tick() < Math.min(first.firstTick(), book.fixedThrough() - Schedule.KEPT_TICKS)
                : last.tick() + 1 != first.firstTick();
    }

    private Refusal usedAgain() {
        return new Refusal(
                428,
                "the id %s has been used again, and with no version a request reaches only its first query; give %s"
                        .formatted(id, ADDED_VERSION));
    }

    private List<StandingQuery> known(QueryBook book) {
        List<StandingQuery> lives = candidates(book);
        if (!lives.isEmpty()) {
            return lives;
        }
        String name = id.name();
        throw new Refusal(
                404,
                "there is no query " + id
                        + (name != null && book.hasOtherName(id.number(), name)
                                ? ": another name has its number"
                                : addedVersion.isEmpty()
                                        ? ""
                                        : " with added_version %d: it ended long ago, or is another cluster's"
                                                .formatted(addedVersion.getAsLong())));
    }
}
