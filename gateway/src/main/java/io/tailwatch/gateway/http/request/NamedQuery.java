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
import java.util.function.Predicate;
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
        if (isOfAnotherName(book)) {
            return List.of();
        }
        return book.lives(id.number()).stream()
                .filter(life -> life.addedVersion() == addedVersion.orElse(life.addedVersion()))
                .toList();
    }

    public boolean isOfAnotherName(QueryBook book) {
        String name = id.name();
        return name != null && book.hasOtherName(id.number(), name);
    }

    /** For a reply that shows which query it is. */
    public StandingQuery newest(QueryBook book) {
        return known(book).getLast();
    }

    /** For a request that names no tick. */
    public StandingQuery only(QueryBook book) {
        return addedVersion.isPresent() ? newest(book) : first(book, _ -> false);
    }

    /** What a stream follows. With a last event's id, {@code from} is the tick after it. */
    public Subject.Single followed(QueryBook book, Schedule schedule, OptionalLong from, Optional<LastEventId> last) {
        if (addedVersion.isPresent()) {
            return Subject.Single.of(withVersion(book, from, last));
        }
        StandingQuery first = from.isEmpty() ? only(book) : first(book, schedule, from.getAsLong(), last);
        return Subject.Single.byIdAlone(first, Subject.restartTick(book, schedule, from));
    }

    /** Queries of a release before 0.4.0 may share a version. */
    private StandingQuery withVersion(QueryBook book, OptionalLong from, Optional<LastEventId> last) {
        List<StandingQuery> lives = known(book);
        long tick = last.filter(LastEventId::wasRead).map(LastEventId::tick).orElse(from.orElse(Long.MAX_VALUE));
        return lives.stream().filter(life -> life.covers(tick)).findFirst().orElse(lives.getLast());
    }

    /** The id's first query, if that is the only one or else passes the test. */
    private StandingQuery first(QueryBook book, Predicate<StandingQuery> isMeant) {
        boolean isAlone = known(book).size() == 1;
        return book.firstQuery(id.number())
                .filter(first -> isAlone || isMeant.test(first))
                .orElseThrow(() -> new Refusal(
                        428,
                        "the id %s has been used again, and with no version a request reaches only its first query; give %s"
                                .formatted(id, ADDED_VERSION)));
    }

    private StandingQuery first(QueryBook book, Schedule schedule, long from, Optional<LastEventId> last) {
        StandingQuery first = first(book, life -> hasTick(book, life, from, last));
        if (last.isPresent()
                ? isOfTheOldCluster(book, schedule, last.get())
                : Math.max(from, first.firstTick()) < book.restoredAt()) {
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

    /** The old cluster's manual clock may have got further than this one has. */
    private static boolean isOfTheOldCluster(QueryBook book, Schedule schedule, LastEventId last) {
        boolean isToCome = schedule.manual() && last.wasRead() && last.tick() > book.fixedThrough();
        return last.tick() + 1 < book.restoredAt() || (isToCome && book.restoredAt() > 0);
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

    private List<StandingQuery> known(QueryBook book) {
        List<StandingQuery> lives = candidates(book);
        if (!lives.isEmpty()) {
            return lives;
        }
        throw new Refusal(
                404,
                "there is no query " + id
                        + (isOfAnotherName(book)
                                ? ": another name has its number"
                                : addedVersion.isEmpty()
                                        ? ""
                                        : " with added_version %d: it ended long ago, or is another cluster's"
                                                .formatted(addedVersion.getAsLong())));
    }
}
