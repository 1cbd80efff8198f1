package io.tailwatch.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tailwatch.model.Query;
import io.tailwatch.model.wire.Json;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * The queries whose changes may not have reached a cluster while it stood by. They are made good by comparing each with
 * the serving cluster's, not by repeating the changes, which later ones may have overtaken. Thread-safe.
 */
final class MissedChanges {
    /** What a query's reply has that its request had. */
    private static final List<String> STATED = List.of("rider", "k", "feed", "exclude", "from_tick", "until_tick");

    /** A query that was just started has its first result, and a stream can move to it, within this many ticks. */
    private static final int TICKS_TO_START = 3;

    /** An end and a start, each perhaps overtaken once. A query that changes more often gets those changes directly. */
    private static final int MOST_STEPS = 4;

    private final Set<Long> ids = ConcurrentHashMap.newKeySet();
    private final Set<String> feedPaths = ConcurrentHashMap.newKeySet();

    void addQuery(long id) {
        ids.add(id);
    }

    void addFeed(String path) {
        feedPaths.add(path);
    }

    /** What is missed meanwhile, or is left when it throws, stays for the next call. */
    void makeGood(Router serving, Router standby, Workers workers) throws InterruptedException {
        if (ids.isEmpty() && feedPaths.isEmpty()) {
            return;
        }
        Set<String> feeds = Set.copyOf(feedPaths);
        boolean mayHaveMore = false;
        for (String path : feeds) {
            JsonNode listed = get(standby, path + "/queries?limit=" + Query.MAX_PER_REQUEST);
            listed.forEach(query -> ids.add(query.path("query").asLong()));
            mayHaveMore |= listed.size() == Query.MAX_PER_REQUEST;
        }
        JsonNode status = get(serving, "/v1/status");
        AtomicBoolean changed = new AtomicBoolean();
        workers.forEach(List.copyOf(ids), id -> {
            ids.remove(id);
            try {
                long tick = status.path("fixed_through").asLong();
                for (int step = 0; step < MOST_STEPS && takeAStep(serving, standby, id, tick); step++) {
                    changed.set(true);
                }
            } catch (InterruptedException | RuntimeException e) {
                ids.add(id);
                throw e;
            }
        });
        if (changed.get()) {
            Thread.sleep(TICKS_TO_START * status.path("tick_ms").asLong()
                    + status.path("close_delay_ms").asLong());
        }
        if (changed.get() && mayHaveMore) {
            makeGood(serving, standby, workers);
        }
        feedPaths.removeAll(feeds);
    }

    /** Ends or starts the standby's query if it differs, and says whether it did. The version keeps it from undoing a later change. */
    private static boolean takeAStep(Router serving, Router standby, long id, long tick) throws InterruptedException {
        long version = get(standby, "/v1/queries/version").path("version").asLong();
        String path = "/v1/queries/" + id;
        Optional<JsonNode> wanted = standing(serving, path, tick);
        Optional<JsonNode> had = standing(standby, path, tick);
        if (wanted.equals(had)) {
            return false;
        }
        Call step = had.isPresent() ? Call.of("DELETE", path) : Call.json("PUT", path, wanted.orElseThrow());
        try {
            standby.settle(step.unchangedSince(version));
            return true;
        } catch (ClientException e) {
            // 412: a later change came first. 400: the query has run out meanwhile.
            if (e.status() != 412 && e.status() != 400) {
                throw e;
            }
            return e.status() == 412;
        }
    }

    /** The query as it was stated, unless it has been deleted, or runs out by this tick. */
    private static Optional<JsonNode> standing(Router cluster, String path, long tick) throws InterruptedException {
        try {
            ObjectNode query = (ObjectNode) get(cluster, path);
            long last = query.path("last_tick").asLong(Query.FOREVER);
            boolean ended = last < query.path("until_tick").asLong(Query.FOREVER) || last <= tick;
            return ended ? Optional.empty() : Optional.of(query.retain(STATED));
        } catch (ClientException e) {
            if (e.status() == 404) {
                return Optional.empty();
            }
            throw e;
        }
    }

    private static JsonNode get(Router cluster, String path) throws InterruptedException {
        return Json.read(cluster.settle(Call.of("GET", path)), JsonNode.class);
    }
}
