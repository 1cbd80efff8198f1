package io.tailwatch.kafka;

import com.fasterxml.jackson.databind.JsonNode;
import io.tailwatch.client.ClientException;
import io.tailwatch.client.TailwatchClient;
import io.tailwatch.model.Query;
import io.tailwatch.model.Schedule;
import io.tailwatch.model.StandingQuery;
import io.tailwatch.model.wire.Json;
import io.tailwatch.model.wire.WireQuery;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/** Asks the cluster for rides' changes, on threads of its own. Each is one attempt. Thread-safe. */
final class RideQueries implements AutoCloseable {
    static final int AT_ONCE = 32;

    /** A like start is only a repeat within this part of a ride's longest life. A later one prolongs the ride. */
    private static final int REPEAT_WITHIN_ONE_IN = 24;

    enum Kind {
        STARTED,
        ENDED,
        EXPIRED,
        NO_ROOM,
        /** The start has been made before, and its query was ended past the sink. */
        OVER,
        /** A query of another feed has the id. */
        TAKEN,
        /** The query has been changed meanwhile. */
        OVERTAKEN
    }

    /** @param query as the change has left it */
    record Answer(Kind kind, @Nullable StandingQuery query) {
        Answer(Kind kind) {
            this(kind, null);
        }
    }

    private final String feed;
    private final long maxMillis;
    private final TailwatchClient client;
    private final ExecutorService threads = Executors.newFixedThreadPool(AT_ONCE);

    RideQueries(Settings settings) {
        feed = settings.getString(Settings.FEED);
        maxMillis = Duration.ofHours(settings.getInt(RidesSink.MAX_HOURS)).toMillis();
        client = settings.newClient(Duration.ZERO);
    }

    /** How long a ride may last. */
    long maxMillis() {
        return maxMillis;
    }

    Future<Long> version() {
        return threads.submit(() -> client.request("GET", "/v1/queries/version", null)
                .required("version")
                .asLong());
    }

    /** @param restartedMillis as {@link RideHistory#restartedMillis} gives it */
    Future<Answer> make(
            Ride ride, boolean isRepeat, OptionalLong restartedMillis, long version, ClusterTime.Reading time) {
        String path = pathOf(ride) + "?unchanged_since=" + version;
        return threads.submit(() -> {
            try {
                return ride.mark().ends() ? end(ride, path, time) : start(ride, isRepeat, restartedMillis, path, time);
            } catch (ClientException e) {
                if (isNoSuchQuery(e)) {
                    return new Answer(ride.mark().ends() ? Kind.ENDED : Kind.OVERTAKEN);
                } else if (e.status() == 409 || e.status() == 412) {
                    return new Answer(Kind.OVERTAKEN);
                } else if (isLackOfRoom(e) && !ride.mark().ends()) {
                    return new Answer(Kind.NO_ROOM);
                }
                throw e;
            }
        });
    }

    boolean hasExpired(Ride ride, long nowMillis) {
        return !ride.mark().ends() && ride.mark().millis() + maxMillis <= nowMillis;
    }

    private static String pathOf(Ride ride) {
        return "/v1/queries/" + Ids.of(ride.mark().id());
    }

    /** A proxy's 404 says nothing of the query. */
    private static boolean isNoSuchQuery(ClientException e) {
        return e.status() == 404 && String.valueOf(e.getMessage()).contains("there is no query");
    }

    /** A proxy's rate limit and a server's overload give 429 too, and are outwaited. */
    private static boolean isLackOfRoom(ClientException e) {
        String why = String.valueOf(e.getMessage());
        return e.status() == 429 && (why.contains("the memory for queries") || why.contains("the query table is full"));
    }

    private Answer end(Ride ride, String path, ClusterTime.Reading time) throws InterruptedException {
        StandingQuery running = ifRunning(newest(ride), time);
        return running != null && isAnotherFeeds(running) ? new Answer(Kind.TAKEN) : end(path);
    }

    private boolean isAnotherFeeds(StandingQuery standing) {
        return !standing.query().feed().equals(feed);
    }

    private Answer end(String path) throws InterruptedException {
        return new Answer(Kind.ENDED, shown(client.request("DELETE", path, null)));
    }

    private static StandingQuery shown(JsonNode reply) {
        return Json.MAPPER.convertValue(reply, WireQuery.class).standing();
    }

    private Answer start(
            Ride ride, boolean isRepeat, OptionalLong restartedMillis, String path, ClusterTime.Reading time)
            throws InterruptedException {
        Schedule schedule = time.schedule();
        long untilMillis = ride.mark().millis() + maxMillis;
        if (hasExpired(ride, time.nowMillis())) {
            return new Answer(Kind.EXPIRED);
        }
        Query wanted = ride.query(feed, schedule.tickAt(untilMillis));
        StandingQuery newest = newest(ride);
        StandingQuery running = ifRunning(newest, time);
        if (running == null) {
            // After an end in the topic, an equal query may be that of the id's previous ride.
            boolean isOver = isRepeat
                    && restartedMillis.isEmpty()
                    && newest != null
                    && !isAnotherFeeds(newest)
                    && ride.isServedBy(newest.query())
                    && newest.query().untilTick() == wanted.untilTick();
            return isOver ? new Answer(Kind.OVER) : put(path, wanted);
        }
        if (isAnotherFeeds(running)) {
            return new Answer(Kind.TAKEN);
        }
        boolean hasEnded = restartedMillis.isPresent()
                && running.lastTick() < schedule.tickAt(restartedMillis.getAsLong() + maxMillis);
        boolean prolongs = running.lastTick() < schedule.tickAt(untilMillis - maxMillis / REPEAT_WITHIN_ONE_IN);
        if (!hasEnded && !prolongs && ride.isServedBy(running.query())) {
            // It changes nothing, but turns away any earlier change that is still on its way.
            return put(path, running.query());
        }
        String ofRunning = path + "&added_version=" + running.addedVersion();
        try {
            return put(ofRunning, wanted);
        } catch (ClientException e) {
            if (hasEnded && (e.status() == 429 || Outage.isBadRequest(e))) {
                // The end that this start superseded must not wait for room, or be refused with it.
                var unused = end(ofRunning);
            }
            throw e;
        }
    }

    private Answer put(String path, Query query) throws InterruptedException {
        JsonNode added = client.request("PUT", path, WireQuery.stated(query));
        return new Answer(
                Kind.STARTED,
                new StandingQuery(query, added.required("first_tick").asLong(), query.untilTick()));
    }

    private static @Nullable StandingQuery ifRunning(@Nullable StandingQuery query, ClusterTime.Reading time) {
        return query != null
                        && query.lastTick() == query.query().untilTick()
                        && query.lastTick() > time.schedule().tickAt(time.nowMillis())
                ? query
                : null;
    }

    private @Nullable StandingQuery newest(Ride ride) throws InterruptedException {
        try {
            return shown(client.request("GET", pathOf(ride), null));
        } catch (ClientException e) {
            if (isNoSuchQuery(e)) {
                return null;
            }
            throw e;
        }
    }

    @Override
    public void close() {
        threads.shutdownNow();
        client.close();
    }
}
