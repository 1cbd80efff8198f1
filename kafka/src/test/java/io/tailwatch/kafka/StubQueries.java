package io.tailwatch.kafka;

import com.fasterxml.jackson.databind.JsonNode;
import io.tailwatch.model.AsOf;
import io.tailwatch.model.Change;
import io.tailwatch.model.ChangeOutcome;
import io.tailwatch.model.ChangeReceipt;
import io.tailwatch.model.Query;
import io.tailwatch.model.Sequence;
import io.tailwatch.model.StandingQuery;
import io.tailwatch.model.wire.Json;
import io.tailwatch.model.wire.WireQuery;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The query routes of a {@link StubCluster}, by the rules of docs/api.md but for read_at. Thread-safe. */
final class StubQueries {
    static final int PAGE = 200;

    record Reply(int status, Object body) {}

    private record Row(
            @Nullable String name, long asOf, @Nullable Sequence sequence, boolean ended) {}

    private final Map<Long, StandingQuery> running = new HashMap<>();
    private final Map<Long, StandingQuery> endedOverHttp = new HashMap<>();
    private final Map<Long, Row> rows = new HashMap<>();
    private long floor = StandingQuery.NO_TIME;
    private long version;
    private int room = Integer.MAX_VALUE;
    private int ends;
    private int looks;
    private final List<Change> received = new ArrayList<>();

    synchronized void setRoom(int queries) {
        room = queries;
    }

    synchronized Map<Long, StandingQuery> running() {
        return Map.copyOf(running);
    }

    synchronized int ends() {
        return ends;
    }

    synchronized List<Change> received() {
        return List.copyOf(received);
    }

    synchronized int looks() {
        return looks;
    }

    synchronized void addOverHttp(Query query) {
        addOverHttp(query, 0);
    }

    synchronized void addOverHttp(Query query, long firstTick) {
        running.put(query.id(), new StandingQuery(query, firstTick, query.untilTick(), ++version));
    }

    /** It stays known. */
    synchronized void endOverHttp(long id, long lastTick) {
        StandingQuery was = running.get(id);
        endedOverHttp.put(id, new StandingQuery(was.query(), was.firstTick(), lastTick, was.addedVersion()));
        endOverHttp(id);
    }

    synchronized void endOverHttp(long id) {
        running.remove(id);
        rows.computeIfPresent(id, (same, row) -> new Row(row.name, row.asOf, null, true));
    }

    /** As an hour later. */
    synchronized void forgetEnded() {
        rows.values().stream().filter(Row::ended).forEach(row -> floor = Math.max(floor, row.asOf));
        rows.values().removeIf(Row::ended);
    }

    synchronized Reply floor(byte[] body) {
        if (body.length > 0) {
            floor = Math.max(
                    floor,
                    AsOf.parse(Json.read(body, JsonNode.class).required("as_of").asText()));
        }
        return new Reply(200, floor == StandingQuery.NO_TIME ? Map.of() : Map.of("as_of", AsOf.format(floor)));
    }

    /** Long names can make a page this short. */
    synchronized Reply list(long afterId) {
        List<WireQuery> rest = new TreeMap<>(running)
                .tailMap(afterId, false).values().stream()
                        .map(WireQuery::listed)
                        .toList();
        return new Reply(
                200,
                rest.size() <= PAGE
                        ? Map.of("queries", rest)
                        : Map.of(
                                "queries",
                                rest.subList(0, PAGE),
                                "next_after",
                                rest.get(PAGE - 1).query()));
    }

    synchronized Reply show(long id) {
        looks++;
        StandingQuery query = running.getOrDefault(id, endedOverHttp.get(id));
        return query == null
                ? new Reply(404, Map.of("error", "there is no query " + id))
                : new Reply(200, WireQuery.shown(query));
    }

    synchronized Reply apply(byte[] body, long tick) {
        List<ChangeReceipt> receipts = new ArrayList<>();
        for (JsonNode json : Json.read(body, JsonNode.class)) {
            Instant asOf = AsOf.instant(AsOf.parse(json.required("as_of").asText()));
            Change change = json.has("end")
                    ? Change.end(
                            json.required("query").asText(),
                            json.required("feed").asText(),
                            asOf)
                    : Change.start(
                            Json.MAPPER.convertValue(json, WireQuery.class).toQuery(), asOf);
            Sequence sequence = json.has("offset")
                    ? new Sequence(
                            json.required("partition").asLong(),
                            json.required("offset").asLong(),
                            json.path("read_at").asLong())
                    : null;
            received.add(change.at(sequence));
            receipts.add(ChangeReceipt.refused(change.id(), apply(change.at(sequence), tick), "the stub says so"));
        }
        return new Reply(200, receipts);
    }

    private ChangeOutcome apply(Change change, long tick) {
        long id = change.id();
        Row row = rows.getOrDefault(id, new Row(null, StandingQuery.NO_TIME, null, true));
        StandingQuery before = running.get(id);
        Query query = change.query();
        if (row.name != null && change.name() != null && !row.name.equals(change.name())) {
            rows.put(
                    id,
                    new Row(
                            row.name,
                            row.ended ? Math.max(row.asOf, change.asOf()) : row.asOf,
                            row.sequence,
                            row.ended));
            return ChangeOutcome.NAME_TAKEN;
        }
        if (before != null && !before.query().feed().equals(change.feed())) {
            floor = query == null ? floor : Math.max(floor, change.asOf());
            return ChangeOutcome.OTHER_FEED;
        }
        boolean isStanding = query != null
                && before != null
                && before.query().named(query.names()).equals(query);
        boolean isTied = change.asOf() == row.asOf;
        boolean byOffset = Sequence.areComparable(change.sequence(), row.sequence);
        boolean winsATie = byOffset ? Sequence.follows(change.sequence(), row.sequence) : query == null;
        if (isTied && !winsATie && (query == null ? row.ended : isStanding)) {
            return ChangeOutcome.APPLIED;
        }
        if (change.asOf() < row.asOf || (isTied && !winsATie)) {
            return ChangeOutcome.SUPERSEDED;
        }
        if (query == null) {
            ends += running.remove(id) == null ? 0 : 1;
        } else if (change.asOf() <= floor && change.asOf() != row.asOf) {
            return ChangeOutcome.TOO_OLD;
        } else if (before != null && isStanding) {
            running.put(
                    id,
                    new StandingQuery(
                            query, before.firstTick(), before.lastTick(), before.addedVersion(), change.asOf()));
        } else if (running.size() >= room) {
            return ChangeOutcome.FULL;
        } else {
            running.put(id, new StandingQuery(query, tick + 1, query.untilTick(), ++version, change.asOf()));
        }
        rows.put(
                id,
                new Row(change.name(), change.asOf(), isTied && !byOffset ? null : change.sequence(), query == null));
        return ChangeOutcome.APPLIED;
    }
}
