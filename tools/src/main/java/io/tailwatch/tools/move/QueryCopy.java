package io.tailwatch.tools.move;

import io.tailwatch.client.ClientException;
import io.tailwatch.client.TailwatchClient;
import io.tailwatch.model.Query;
import io.tailwatch.tools.ListedQuery;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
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

    /** A query that ends within this many ticks is over before it could be copied. */
    private static final int ENDING_TICKS = 3;

    /** Enough for a client's change to have gone from one cluster to the other. */
    private static final Duration CHANGE_UNDER_WAY = Duration.ofSeconds(1);

    /**
     * @param standing on the old cluster
     * @param changed how many queries this pass started or ended on the new one
     * @param problem why the new cluster may still lack a query
     */
    record Pass(int standing, int changed, Set<String> feeds, Optional<String> problem) {
        Pass after(Pass earlier) {
            return new Pass(standing, earlier.changed + changed, feeds, problem);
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

        List<ListedQuery> surplus() {
            Set<ListedQuery> wanted = new HashSet<>(old.queries());
            return onNew.values().stream()
                    .filter(query -> !wanted.contains(query))
                    .toList();
        }
    }

    private final OldQueries old;
    private final TailwatchClient next;

    QueryCopy(OldQueries old, TailwatchClient next) {
        this.old = old;
        this.next = next;
    }

    /** Changes only what differs in two looks in a row, so that a change on its way to both clusters does not count. */
    Pass pass() throws InterruptedException {
        Difference first = look();
        Set<ListedQuery> suspects = new HashSet<>(first.missing());
        suspects.addAll(first.surplus());
        if (suspects.isEmpty()) {
            return summary(first, 0, 0, 0);
        }
        Thread.sleep(CHANGE_UNDER_WAY);
        Difference now = look();
        int ended = 0;
        Set<Long> taken = new HashSet<>();
        for (ListedQuery query : now.surplus()) {
            if (suspects.contains(query) && hasEndedOnOld(query, now.oldTick())) {
                ended += change("DELETE", "/v1/queries/" + query.query(), null, now.version()) ? 1 : 0;
            }
            taken.add(query.query());
        }
        List<ListedQuery> missing =
                now.missing().stream().filter(suspects::contains).toList();
        List<ListedQuery> free =
                missing.stream().filter(query -> !taken.contains(query.query())).toList();
        int started = 0;
        for (int from = 0; from < free.size(); from += BATCH) {
            List<ListedQuery> batch = free.subList(from, Math.min(free.size(), from + BATCH));
            started += change("POST", "/v1/queries", batch, now.version()) ? batch.size() : 0;
        }
        Pass done = summary(now, started, ended, missing.size() - started);
        // An id that has just been freed can be taken only under a version that is newer than its end.
        return ended > 0 && free.size() < missing.size() ? pass().after(done) : done;
    }

    private Pass summary(Difference seen, int started, int ended, int uncopied) throws InterruptedException {
        Optional<String> problem = Optional.empty();
        if (uncopied > 0) {
            problem = Optional.of("%,d queries are not copied yet: their ids are in use on the new cluster, or changing"
                    .formatted(uncopied));
        } else if (!seen.old().isWhole()) {
            long unlisted = old.client().status().at("/headroom/queries").asLong()
                    - (seen.onNew().size() + started - ended);
            problem = Optional.of(("the old cluster has %,d more queries than the new one, and its release cannot list"
                                    + " them: name their feeds with --feed, or their ids with --ids")
                            .formatted(unlisted))
                    .filter(_ -> unlisted > 0);
        }
        return new Pass(
                seen.old().queries().size(),
                started + ended,
                seen.old().queries().stream().map(ListedQuery::feed).collect(Collectors.toCollection(TreeSet::new)),
                problem);
    }

    private Difference look() throws InterruptedException {
        long version =
                next.request("GET", "/v1/queries/version", null).path("version").asLong();
        OldQueries.Listing onOld = old.list();
        Map<Long, ListedQuery> onNew = ListedQuery.readAll(next, OldQueries.ALL, _ -> {}).stream()
                .collect(Collectors.toMap(ListedQuery::query, query -> query));
        return new Difference(
                version,
                onOld,
                onNew,
                old.client().status().path("fixed_through").asLong());
    }

    /** A query that the old cluster never had is left alone: clients may have finished their move. */
    private boolean hasEndedOnOld(ListedQuery copy, long oldTick) throws InterruptedException {
        Optional<ListedQuery> there = OldQueries.find(old.client(), copy.query());
        if (there.isEmpty()) {
            return false;
        }
        if (there.get().stated().equals(copy)) {
            return there.get().standing().lastTick() <= oldTick;
        }
        long began = there.get().standing().firstTick();
        return OldQueries.find(next, copy.query())
                .filter(here -> here.standing().firstTick() < began)
                .isPresent();
    }

    /** False if a client's change came first, or the query has run out meanwhile. */
    private boolean change(String method, String path, @Nullable Object body, long version)
            throws InterruptedException {
        try {
            next.request(method, path + "?unchanged_since=" + version, body);
            return true;
        } catch (ClientException e) {
            if (Set.of(400, 404, 409, 412).contains(e.status())) {
                return false;
            }
            throw e;
        }
    }
}
