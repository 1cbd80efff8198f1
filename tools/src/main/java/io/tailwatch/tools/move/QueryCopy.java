package io.tailwatch.tools.move;

import io.tailwatch.client.ClientException;
import io.tailwatch.client.TailwatchClient;
import io.tailwatch.model.Query;
import io.tailwatch.model.StandingQuery;
import io.tailwatch.tools.ListedQuery;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Makes the new cluster's queries those of the old one.
 *
 * <p>Clients change the old cluster first, and then the new. A pass takes the new one's version before it lists either,
 * and names that in each change. So a client's change has either reached the old cluster before the listing, or
 * reaches the new one after that version, which then refuses to undo it.
 */
final class QueryCopy {
    /** A batch is refused whole if a client has changed any query in it. */
    private static final int BATCH = 1000;

    private static final int BATCH_SHRINKS_BY = 4;

    /** A query that ends within this many ticks is over before it could be copied. */
    private static final int ENDING_TICKS = 3;

    private static final int IDS_NAMED = 20;

    /** Enough for a client's change to have gone from one cluster to the other. */
    private static final Duration CHANGE_UNDER_WAY = Duration.ofSeconds(1);

    /**
     * @param standing on the old cluster
     * @param changed how many queries this pass started or ended on the new one
     * @param feeds those with a query that has begun
     * @param onlyOnNew the ids of the queries that it left alone
     * @param problem why the new cluster may still lack a query
     */
    record Pass(int standing, int changed, Set<String> feeds, List<Long> onlyOnNew, Optional<String> problem) {
        Pass after(Pass earlier) {
            return new Pass(standing, earlier.changed + changed, feeds, onlyOnNew, problem);
        }
    }

    private record Difference(long version, OldQueries.Listing old, Map<Long, ListedQuery> onNew, long oldTick) {
        List<ListedQuery> missing() {
            return old.queries().stream()
                    .filter(query -> !query.equals(onNew.get(query.query())))
                    .filter(query ->
                            Objects.requireNonNullElse(query.untilTick(), Query.FOREVER) > oldTick + ENDING_TICKS)
                    .toList();
        }

        Set<String> runningFeeds() {
            return old.queries().stream()
                    .filter(query -> Objects.requireNonNullElse(query.fromTick(), 0L) <= oldTick + 1)
                    .map(ListedQuery::feed)
                    .collect(Collectors.toCollection(TreeSet::new));
        }

        List<ListedQuery> surplus() {
            Set<ListedQuery> wanted = new HashSet<>(old.queries());
            return onNew.values().stream()
                    .filter(query -> !wanted.contains(query))
                    .toList();
        }
    }

    private final OldQueries old;
    private final TailwatchClient next;
    private final Path recordFile;
    private MoveRecord record;

    QueryCopy(OldQueries old, String oldId, TailwatchClient next, Path recordFile)
            throws IOException, InterruptedException {
        this.old = old;
        this.next = next;
        this.recordFile = recordFile;
        record = MoveRecord.read(recordFile, oldId, foundingOf(next));
    }

    /** A history is a founding and the time of the latest restore. Clients that have moved stay through a restore. */
    private static String foundingOf(TailwatchClient cluster) throws InterruptedException {
        String history = cluster.request("GET", "/v1/queries/history?limit=1", null)
                .path("history")
                .asText();
        return history.replaceFirst("-[0-9]+$", "");
    }

    /** Must come before anybody is told that they may leave the old cluster. */
    void noteReady() throws IOException {
        keep(record.ready());
    }

    private void keep(MoveRecord changed) throws IOException {
        changed.write(recordFile);
        record = changed;
    }

    Pass pass() throws IOException, InterruptedException {
        return pass(Set.of(), BATCH);
    }

    /**
     * Changes only what differs alike in two looks in a row, so that a change on its way to both clusters does not count.
     *
     * @param freed ids whose queries have just been ended to make room for the old cluster's
     */
    private Pass pass(Set<Long> freed, int batch) throws IOException, InterruptedException {
        Difference now = look();
        Set<ListedQuery> wereMissing = new HashSet<>(now.missing());
        Set<ListedQuery> wereSurplus = new HashSet<>(now.surplus());
        if (!wereMissing.isEmpty() || !wereSurplus.isEmpty()) {
            Thread.sleep(CHANGE_UNDER_WAY);
            now = look();
        }
        Set<Long> taken = now.onNew().keySet();
        List<Long> surplus = idsOf(now.surplus().stream().filter(wereSurplus::contains));
        Set<Long> ended = endThoseOver(surplus, now);
        List<ListedQuery> missing =
                now.missing().stream().filter(wereMissing::contains).toList();
        Set<Long> withheld = endedOnNew(
                idsOf(missing.stream()
                        .filter(query -> !taken.contains(query.query()) && !freed.contains(query.query()))),
                now);
        List<ListedQuery> wanted = missing.stream()
                .filter(query -> !taken.contains(query.query()) && !withheld.contains(query.query()))
                .toList();
        List<Long> started = start(wanted, batch, now.version());
        remember(now, started);
        Pass done = new Pass(
                now.old().queries().size(),
                started.size() + ended.size(),
                now.runningFeeds(),
                surplus.stream().filter(id -> !ended.contains(id)).sorted().toList(),
                problem(now, withheld, missing.size() - started.size()));
        // An id that has just been freed can be taken only under a version that is newer than its end.
        boolean hasMadeRoom = missing.stream().anyMatch(query -> ended.contains(query.query()));
        // What was refused for another query's sake is owed by this pass. A later one would put it down to a client.
        int refused = wanted.size() - started.size();
        if (!hasMadeRoom && (refused == 0 || batch == 1)) {
            return done;
        }
        Set<Long> stillFree = new HashSet<>(freed);
        started.forEach(stillFree::remove);
        stillFree.addAll(ended);
        int smaller = refused == 0 ? batch : Math.max(1, Math.min(batch, refused) / BATCH_SHRINKS_BY);
        return pass(stillFree, smaller).after(done);
    }

    private static List<Long> idsOf(Stream<ListedQuery> queries) {
        return queries.map(ListedQuery::query).toList();
    }

    private Set<Long> endThoseOver(List<Long> surplus, Difference seen) throws InterruptedException {
        Precedence precedence = new Precedence(record, seen.oldTick());
        Map<Long, StandingQuery> onOld = OldQueries.findAll(old.client(), surplus);
        Set<Long> ended = new HashSet<>();
        for (StandingQuery onNew : OldQueries.findAll(next, surplus).values()) {
            long id = onNew.query().id();
            if (precedence.isOver(onNew, Optional.ofNullable(onOld.get(id)))
                    && change("DELETE", "/v1/queries/" + id, null, seen.version())) {
                ended.add(id);
            }
        }
        return ended;
    }

    /** Of these ids, which stand only on the old cluster, those that a copy might bring back from their end. */
    private Set<Long> endedOnNew(List<Long> ids, Difference seen) throws InterruptedException {
        if (ids.isEmpty()) {
            return Set.of();
        }
        Map<Long, StandingQuery> onNew = OldQueries.findAll(next, ids);
        long forgottenThrough = next.request("GET", "/v1/queries/history?limit=1", null)
                .path("forgotten_through")
                .asLong();
        Precedence precedence = new Precedence(record, seen.oldTick());
        return OldQueries.findAll(old.client(), record.readyTick() == null ? onNew.keySet() : ids).values().stream()
                .filter(onOld -> precedence.mayHaveBeenEnded(
                        onOld, Optional.ofNullable(onNew.get(onOld.query().id())), forgottenThrough))
                .map(onOld -> onOld.query().id())
                .collect(Collectors.toCollection(TreeSet::new));
    }

    private List<Long> start(List<ListedQuery> queries, int size, long version) throws InterruptedException {
        List<Long> started = new ArrayList<>();
        for (int from = 0; from < queries.size(); from += size) {
            List<ListedQuery> batch = queries.subList(from, Math.min(queries.size(), from + size));
            if (change("POST", "/v1/queries", batch, version)) {
                started.addAll(idsOf(batch.stream()));
            }
        }
        return started;
    }

    private void remember(Difference seen, List<Long> started) throws IOException {
        Set<Long> onBoth = new HashSet<>(started);
        onBoth.addAll(idsOf(seen.old().queries().stream()
                .filter(query -> query.equals(seen.onNew().get(query.query())))));
        keep(record.seeing(onBoth, seen.oldTick(), seen.version()));
    }

    private Optional<String> problem(Difference seen, Set<Long> withheld, int uncopied) throws InterruptedException {
        if (!withheld.isEmpty()) {
            return Optional.of(("%,d queries stand on the old cluster but may have been ended on the new one, so they"
                            + " were not copied: %s. End each on the old cluster, or start it on the new")
                    .formatted(withheld.size(), some(withheld)));
        }
        if (uncopied > 0) {
            return Optional.of("%,d queries are not copied yet: their ids are in use on the new cluster, or changing"
                    .formatted(uncopied));
        }
        return seen.old().isWhole()
                ? Optional.empty()
                : old.doubtAbout(seen.old(), seen.onNew().keySet());
    }

    static String some(Collection<Long> ids) {
        return ids.stream().limit(IDS_NAMED).map(String::valueOf).collect(Collectors.joining(", "))
                + (ids.size() > IDS_NAMED ? " and others" : "");
    }

    private Difference look() throws InterruptedException {
        long version =
                next.request("GET", "/v1/queries/version", null).path("version").asLong();
        Map<Long, ListedQuery> onNew = ListedQuery.readAll(next, OldQueries.ALL, _ -> {}).stream()
                .collect(Collectors.toMap(ListedQuery::query, query -> query));
        return new Difference(
                version, old.list(onNew.keySet()), onNew, old.client().fixedThrough());
    }

    /** False if a client's change came first. */
    private boolean change(String method, String path, @Nullable Object body, long version)
            throws InterruptedException {
        try {
            next.request(method, path + "?unchanged_since=" + version, body);
            return true;
        } catch (ClientException e) {
            if (Set.of(404, 409, 412).contains(e.status())) {
                return false;
            }
            throw e;
        }
    }
}
