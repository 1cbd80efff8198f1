package io.tailwatch.client;

import io.tailwatch.client.MissedChanges.Change;
import io.tailwatch.client.QueryChange.Ended;
import io.tailwatch.model.Query;
import io.tailwatch.model.StandingQuery;
import io.tailwatch.model.wire.Json;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Starts and ends a client's queries, and makes one answer of two clusters'. Thread-safe. */
final class Queries {
    private record Started(long firstTick, @Nullable Long addedVersion) {}

    private record Starts(QueryChange change, List<Started> each) {}

    private record EndedFeed(long lastTick) {}

    private final Copies copies;

    Queries(Copies copies) {
        this.copies = copies;
    }

    List<StandingQuery> add(Destinations clusters, List<Query> queries) throws InterruptedException {
        Call call = Call.json(
                "POST", "/v1/queries", queries.stream().map(ShownQuery::of).toList());
        BothClusters<Starts> both = BothClusters.change(
                clusters,
                queries.stream().map(Change::adding).toList(),
                change -> startOriginal(change, call, clusters.isMoving()),
                (copy, first) -> {
                    Starts starts = startCopy(copy.change(), call);
                    if (first.isPresent()) {
                        copy.endOvertaken(queries, first.get().change(), call);
                    }
                    return starts;
                },
                starts -> MissedChanges.NOTHING_ENDED);
        List<StandingQuery> added = new ArrayList<>(queries.size());
        for (int i = 0; i < queries.size(); i++) {
            Started started = both.answer().each().get(i);
            Long version = started.addedVersion();
            // If the two start it at different ticks, only from the later can either serve it.
            StandingQuery standing = new StandingQuery(
                    queries.get(i),
                    Math.max(
                            started.firstTick(),
                            both.otherAnswer().each().get(i).firstTick()),
                    queries.get(i).untilTick(),
                    version == null ? StandingQuery.NO_VERSION : version);
            Map<Router, Long> known = new HashMap<>();
            for (Starts starts : List.of(both.answer(), both.otherAnswer())) {
                Long its = starts.each().get(i).addedVersion();
                if (its != null) {
                    known.put(starts.change().cluster, its);
                }
            }
            added.add(copies.note(standing, known));
        }
        return added;
    }

    private static Starts start(QueryChange change, Call call) throws InterruptedException {
        return new Starts(change, List.of(Json.read(change.make(call), Started[].class)));
    }

    private static Starts startOriginal(QueryChange change, Call call, boolean isMoving) throws InterruptedException {
        try {
            return start(change, call);
        } catch (ClientException failure) {
            if (!isMoving || failure.status() != 409) {
                throw failure;
            }
            throw new ClientException(
                    409,
                    failure.getMessage()
                            + " in the old cluster; if a backend that has finished the move has ended it, finish too, or use another id",
                    failure.mayHaveTakenEffect());
        }
    }

    /** The end that has freed an id in the old cluster may still be on its way to this one. */
    private static Starts startCopy(QueryChange change, Call call) throws InterruptedException {
        Backoff wait = change.backoff.atMost(Destinations.STANDBY_PATIENCE);
        while (true) {
            try {
                return start(change, call);
            } catch (ClientException failure) {
                if (failure.status() != 409 || failure.mayHaveTakenEffect()) {
                    throw failure;
                }
                if (!wait.pause()) {
                    throw new ClientException(
                            409,
                            failure.getMessage()
                                    + " in the new cluster; if other backends have finished or abandoned the move, do so too, and repeat this");
                }
            }
        }
    }

    /** Ends that query, or without one whichever has the id. Returns its life in each cluster that had it. */
    List<Ended> end(Destinations clusters, long id, @Nullable StandingQuery standing) throws InterruptedException {
        BothClusters<Optional<Ended>> both = BothClusters.change(
                clusters,
                List.of(Change.ending(id, standing)),
                change -> endIn(change, id, standing, null),
                (copy, first) -> endIn(copy.change(), id, standing, copy),
                life -> life.map(its -> its.after().last()).orElse(MissedChanges.NOTHING_ENDED));
        List<Ended> ended = Stream.of(both.first(), both.second())
                .flatMap(Optional::stream)
                .flatMap(Optional::stream)
                .toList();
        if (ended.isEmpty()) {
            throw new ClientException(
                    404,
                    "there is no query " + id
                            + (standing == null
                                    ? ""
                                    : " that is this one; if it is from another cluster, end it by its id"));
        }
        return ended;
    }

    /** @param copy the same change, if the old cluster has taken it already */
    private Optional<Ended> endIn(
            QueryChange change, long id, @Nullable StandingQuery standing, @Nullable CopiedChange copy)
            throws InterruptedException {
        Long version = standing == null ? null : copies.versionIn(change.cluster, standing);
        Optional<ShownQuery> found =
                version == null ? Optional.empty() : ShownQuery.read(change.cluster, id, version, change.backoff);
        if (found.isEmpty() && (standing == null || copies.mayHaveCopy(change.cluster, standing))) {
            found = ShownQuery.read(change.cluster, id, null, change.backoff);
            if (found.isEmpty()) {
                change.keepFree(id);
            }
        }
        if (found.isEmpty()) {
            return Optional.empty();
        }
        ShownQuery query = found.get();
        if (standing != null && !copies.isSame(change.cluster, standing, query)) {
            return Optional.empty();
        }
        Long itsVersion = query.addedVersion();
        // The old cluster has no say on a query that was added to the new one alone.
        boolean isOriginal =
                standing != null && version != null && version == standing.addedVersion() && version.equals(itsVersion);
        Optional<Ended> ended = copy == null || isOriginal ? change.endUnless(query, () -> false) : copy.end(query);
        if (standing != null && itsVersion != null && ended.isPresent()) {
            copies.note(standing, Map.of(change.cluster, itsVersion));
        }
        return ended;
    }

    /** If two clusters end it at different ticks, only up to the earlier can either serve it. */
    static long lastTickOf(List<Ended> lives) {
        // A cluster that some backends have left may still have an earlier query as the id's newest.
        Ended latest = Collections.max(
                lives,
                Comparator.comparing(Ended::isCutShortNow)
                        .thenComparingLong(life -> life.after().last()));
        ShownQuery ended = latest.after();
        // If an earlier try reached only the old cluster, the new one has gone on since.
        boolean isRepeat = latest.isCutShortNow() && !lives.get(0).isCutShortNow();
        return lives.stream()
                .filter(life ->
                        life.isCutShortNow() || (!isRepeat && life.after().last() >= ended.first()))
                .map(Ended::after)
                .filter(copy -> copy.stated().equals(ended.stated()))
                .mapToLong(ShownQuery::last)
                .reduce(ended.last(), Math::min);
    }

    long endFeed(Destinations clusters, String feed) throws InterruptedException {
        Call call = Call.of("DELETE", Call.feedPath(feed) + "/queries");
        BothClusters<Long> both = BothClusters.change(
                clusters,
                List.of(Change.endingFeed(feed)),
                change -> lastTickOfFeed(change.make(call)),
                (copy, first) -> copy.endFeed(feed, call),
                Long::longValue);
        return Math.max(both.answer(), both.otherAnswer());
    }

    static long lastTickOfFeed(byte[] reply) {
        return Json.read(reply, EndedFeed.class).lastTick();
    }
}
