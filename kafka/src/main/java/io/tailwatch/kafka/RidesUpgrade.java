package io.tailwatch.kafka;

import com.fasterxml.jackson.databind.JsonNode;
import io.tailwatch.client.TailwatchClient;
import io.tailwatch.model.AsOf;
import io.tailwatch.model.Change;
import io.tailwatch.model.ChangeOutcome;
import io.tailwatch.model.Names;
import io.tailwatch.model.Query;
import io.tailwatch.model.QueryNames;
import io.tailwatch.model.Sequence;
import io.tailwatch.model.wire.Json;
import io.tailwatch.model.wire.WireQuery;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives the cluster what the rides sink of 0.6.0 kept in its {@link OldState}: the names and times of the running rides, and
 * the last hour's ends. It then sets the feed's floor below those, which also shows that this has been done.
 */
final class RidesUpgrade {
    private static final Logger LOG = LoggerFactory.getLogger(RidesUpgrade.class);

    /** Records that the old sink had not read yet may be this much older than its newest. */
    private static final Duration OVERLAP = Duration.ofHours(1);

    private static final int CHANGES_AT_ONCE = 1000;

    /**
     * What a ride's marks say.
     *
     * @param asOf no earlier mark's record overturns a change with this time
     * @param isSettled whether the latest mark's change was made or refused. If not, its record is delivered again.
     * @param tiedEnds the earlier ends of the latest mark's millisecond, which the cluster must know if they are read again
     */
    private record Past(OldState.Mark latest, long asOf, boolean isSettled, List<OldState.Mark> tiedEnds) {
        private static final Comparator<OldState.Mark> ORDER = Comparator.<OldState.Mark>comparingLong(
                        mark -> Objects.requireNonNullElse(mark.rank(), mark.millis()))
                .thenComparing(OldState.Mark::ends)
                .thenComparingLong(OldState.Mark::offset);

        static Past of(OldState.Mark mark) {
            long asOf = TimeUnit.MILLISECONDS.toNanos(mark.millis()) + Objects.requireNonNullElse(mark.nanos(), 0L);
            return new Past(mark, asOf, false, List.of());
        }

        Past and(Past other) {
            Past later = ORDER.compare(other.latest, latest) > 0 ? other : this;
            Past earlier = ORDER.compare(other.latest, latest) > 0 ? this : other;
            boolean losesATie = earlier.latest.ends()
                    && !later.latest.ends()
                    && !Sequence.follows(later.latest.sequence(), earlier.latest.sequence());
            long least = earlier.asOf + (losesATie ? 1 : 0);
            List<OldState.Mark> ends = Stream.of(earlier.tiedEnds, List.of(earlier.latest), later.tiedEnds)
                    .flatMap(List::stream)
                    .filter(mark -> mark.ends()
                            && mark.millis() == later.latest.millis()
                            && Sequence.follows(later.latest.sequence(), mark.sequence()))
                    .distinct()
                    .toList();
            return new Past(later.latest, Math.max(later.asOf, least), later.isSettled, ends);
        }

        Past settled() {
            return new Past(latest, asOf, true, tiedEnds);
        }
    }

    private final TailwatchClient client;
    private final OldState state;
    private final String feed;
    private final Duration longestRide;

    RidesUpgrade(Settings settings, TailwatchClient client, OldState state) {
        this.client = client;
        this.state = state;
        feed = settings.getString(Settings.FEED);
        longestRide = RidesSink.longestRide(settings);
    }

    /** If it fails, it may be run again. */
    void runIfDue(long nowMillis) throws InterruptedException {
        String floorPath =
                "/v1/feeds/" + URLEncoder.encode(feed, StandardCharsets.UTF_8).replace("+", "%20") + "/floor";
        if (client.request("GET", floorPath, null).hasNonNull("as_of")) {
            return;
        }
        Reading reading = new Reading(runningQueries(), nowMillis - longestRide.toMillis());
        if (!state.read(nowMillis - longestRide.plus(OldState.NAMES_PERIOD).toMillis(), reading::note)) {
            return;
        }
        List<Change> changes = reading.changes();
        for (int from = 0; from < changes.size(); from += CHANGES_AT_ONCE) {
            client.applyChanges(changes.subList(from, Math.min(changes.size(), from + CHANGES_AT_ONCE))).stream()
                    .filter(receipt ->
                            receipt.outcome() != ChangeOutcome.APPLIED && receipt.outcome() != ChangeOutcome.SUPERSEDED)
                    .forEach(receipt ->
                            LOG.warn("The cluster has not taken over query {}: {}", receipt.query(), receipt.detail()));
        }
        client.raiseFloor(feed, Instant.ofEpochMilli(Math.min(reading.floorMillis, nowMillis - OVERLAP.toMillis())));
        LOG.info("The cluster has taken over {} rides of the feed {} from the state topic", changes.size(), feed);
    }

    private Map<Long, Query> runningQueries() throws InterruptedException {
        Map<Long, Query> running = new HashMap<>();
        for (String page = ""; page != null; ) {
            JsonNode reply = client.request("GET", "/v1/queries" + page, null);
            reply.required("queries")
                    .valueStream()
                    .map(json -> Json.MAPPER.convertValue(json, WireQuery.class).toQuery())
                    .filter(query -> query.feed().equals(feed))
                    .forEach(query -> running.put(query.id(), query));
            page = reply.hasNonNull("next_after")
                    ? "?after=" + reply.get("next_after").asText()
                    : null;
        }
        return running;
    }

    /** It keeps only what bears on a running query, or lies above the floor. */
    private final class Reading {
        private final Map<Long, Query> running;
        private final Set<Long> vehicles = new HashSet<>();
        private final Map<Long, String> names = new HashMap<>();
        private final Map<Long, Past> ofRunning = new HashMap<>();
        private final Map<Long, Past> ofOthers = new HashMap<>();
        private long floorMillis;
        private int prunedSize;

        Reading(Map<Long, Query> running, long floorMillis) {
            this.running = running;
            this.floorMillis = floorMillis;
            for (Query query : running.values()) {
                vehicles.add(query.rider());
                vehicles.addAll(query.exclude());
            }
        }

        private Map<Long, Past> pastsFor(long id) {
            return running.containsKey(id) ? ofRunning : ofOthers;
        }

        void note(OldState.Entry entry, long writtenMillis) {
            String device = entry.device();
            OldState.Span span = entry.span();
            OldState.Mark mark = entry.ride();
            if (device != null && Names.nameOf(device) != null && vehicles.contains(Names.number(device))) {
                names.put(Names.number(device), device);
            } else if (span != null && span.feed().equals(feed)) {
                pastsFor(span.query()).computeIfPresent(span.query(), (id, past) -> past.settled());
            } else if (mark != null
                    && (mark.sink() == null || mark.sink().feed().equals(feed))) {
                note(mark, writtenMillis);
            }
        }

        private void note(OldState.Mark mark, long writtenMillis) {
            long id = Names.number(mark.id());
            if (mark.refusedMillis() != null) {
                pastsFor(id)
                        .computeIfPresent(
                                id, (same, past) -> past.latest.offset() == mark.offset() ? past.settled() : past);
                return;
            }
            pastsFor(id).merge(id, Past.of(mark), Past::and);
            floorMillis = Math.max(floorMillis, Math.min(mark.millis(), writtenMillis) - OVERLAP.toMillis());
            if (ofOthers.size() > 2 * prunedSize) {
                ofOthers.values().removeIf(this::isBelowTheFloor);
                prunedSize = ofOthers.size();
            }
        }

        private boolean isBelowTheFloor(Past past) {
            return past.asOf <= TimeUnit.MILLISECONDS.toNanos(floorMillis);
        }

        List<Change> changes() {
            List<Change> changes = new ArrayList<>();
            ofRunning.forEach((id, past) -> {
                changes.add(past.latest.ends() ? end(past) : start(Objects.requireNonNull(running.get(id)), past));
                past.tiedEnds.forEach(mark -> changes.add(end(Past.of(mark))));
            });
            // A settled start without a query was refused, or its ride was ended over HTTP.
            ofOthers.values().stream()
                    .filter(past -> (past.latest.ends() || past.isSettled) && !isBelowTheFloor(past))
                    .forEach(past -> changes.add(end(past)));
            return changes;
        }

        /** A start that is delivered again may differ from the query, and must then replace it. So this comes just before it. */
        private Change start(Query query, Past past) {
            Query named = named(query, past.latest.id());
            Sequence sequence = past.latest.sequence();
            if (past.isSettled) {
                return Change.start(named, AsOf.instant(past.asOf)).at(sequence);
            }
            return sequence == null || sequence.offset() == 0
                    ? Change.start(named, AsOf.instant(past.asOf - 1))
                    : Change.start(named, AsOf.instant(past.asOf))
                            .at(new Sequence(sequence.partition(), sequence.offset() - 1));
        }

        private Change end(Past past) {
            return Change.end(past.latest.id(), feed, AsOf.instant(past.asOf)).at(past.latest.sequence());
        }

        private Query named(Query query, String ride) {
            return query.named(new QueryNames(
                    Names.nameOf(ride),
                    names.get(query.rider()),
                    query.exclude().stream()
                            .map(names::get)
                            .filter(Objects::nonNull)
                            .toList()));
        }
    }
}
