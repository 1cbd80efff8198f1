package io.tailwatch.faults.history;

import io.tailwatch.model.Query;
import io.tailwatch.model.Schedule;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One line of a history. Times are Unix milliseconds on the tester's clock, and replies are kept as they came. */
public sealed interface Event {
    /**
     * The first event.
     *
     * @param faultsKnown whether every fault is in the history, as it is when the test itself injects them
     */
    record Setup(int format, Schedule schedule, int window, boolean faultsKnown) implements Event {}

    /** One request and its reply, with no retry inside. */
    record Exchange(int server, long sentMs, long repliedMs, int status, String reply) {
        /** The request may have arrived. */
        public static final int NO_REPLY = 0;
        /** The request cannot have arrived. */
        public static final int NOT_CONNECTED = -1;

        public boolean isOk() {
            return status == 200;
        }

        /** Whether the contract says that this request saved nothing. */
        public boolean isRefusal() {
            return status == NOT_CONNECTED || status == 503 || (status >= 400 && status < 500);
        }

        @Override
        public String toString() {
            return "server %d, sent %d, after %d ms: %d %.200s"
                    .formatted(server, sentMs, repliedMs - sentMs, status, reply);
        }
    }

    enum Purpose {
        /** The first attempt for ordinary traffic. */
        TRAFFIC,
        /** A new position that asks whether one server takes any. */
        PROBE,
        /** Conflicting, late, early or invalid on purpose. */
        ODD,
        RESEND
    }

    /** Positions, as one batch of {@code positions.bin}. */
    record Sent(Purpose purpose, byte[] batch, Exchange exchange) implements Event {}

    /** A query was stated. A rival has the id of an acknowledged query and a different body. */
    record Put(Query query, boolean rival, Exchange exchange) implements Event {}

    record Deleted(long query, Exchange exchange) implements Event {}

    /**
     * One copy of a request that adds or ends the query, whose id is used again and again.
     *
     * @param use counts the queries of this id
     * @param settles this repeats the copy whose reply the client took as the outcome, before its next change
     */
    record Reused(Query query, int use, boolean ends, boolean settles, Exchange exchange) implements Event {}

    /** A change or a stream was asked for with no version, though it was not about its id's first query. */
    record NoVersion(long query, int use, String request, Exchange exchange) implements Event {}

    /**
     * What a subscriber follows: a feed, or one query of it.
     *
     * @param firstTick tells the queries apart, if there are several with the id
     */
    record Topic(String feed, long query, long firstTick) {
        private static final long WHOLE_FEED = -1;

        public Topic(String feed, long query) {
            this(feed, query, 0);
        }

        public static Topic ofFeed(String feed) {
            return new Topic(feed, WHOLE_FEED);
        }

        public boolean wholeFeed() {
            return query == WHOLE_FEED;
        }
    }

    /**
     * A subscriber asked for a stream, which should start at {@code fromTick}.
     *
     * @param measured whether it acts as a real client would, so that its stale ticks count
     */
    record Opened(long stream, Topic topic, long fromTick, boolean measured, Exchange exchange) implements Event {}

    record Received(long stream, long atMs, long id, String data) implements Event {}

    record Closed(long stream, long atMs, boolean byServer) implements Event {}

    /** A subscriber gave up, after trying for all the time that recovery may take. */
    record Starved(Topic topic, long missingTick) implements Event {}

    /** The tester itself did not run in this period, so its receipts there are timed too late. */
    record Stalled(long fromMs, long toMs) implements Event {}

    record Paused(int server, long fromMs, long toMs) implements Event {}

    /** These servers were down in this period, or could not exchange messages promptly with the rest. */
    record Outage(List<Integer> servers, long fromMs, long toMs) implements Event {}

    /** These shards fell silent in this period, and their generations were forgotten before they came back. */
    record WaitedOut(List<Integer> shards, int ofShards, long fromMs, long toMs) implements Event {}

    /** A status showed that the shard has a new generation. */
    record Renewed(int shard, int generation, long firstTick) implements Event {
        /** The first tick whose paths need nothing from before. */
        public long wholeFrom(int window) {
            return firstTick + 2L * window - 2;
        }

        /** Whether a trail at that tick, which is in this generation, can need anything from before. */
        public boolean cutsTrailsAt(long tick, int window) {
            return tick >= firstTick && tick < firstTick + 3L * window - 2;
        }
    }

    /**
     * These servers' cluster took over from another.
     *
     * @param knownFrom it lacks the ticks before this one
     * @param alike whether both have one graph and one window
     */
    record TookOver(List<Integer> servers, long atMs, long firstTick, long knownFrom, boolean alike) implements Event {}

    /** What these servers must do again by themselves, whichever others stay away. */
    record Goal(long fromMs, List<Integer> servers, Limits limits) implements Event {
        /** Until results have matches, if only as a best effort; until every shard saves; until results are exact. */
        public record Limits(int matchesSeconds, int savedSeconds, int exactSeconds) {}
    }

    /** The server could not reach a majority at any time in this period. */
    record Minority(int server, long fromMs, long toMs) implements Event {}

    /**
     * A fault, after whose end these servers must all be exact again by themselves.
     *
     * @param mostStaleTicks what it may cost any one query, if there is a limit
     */
    record Fault(
            String name,
            long fromMs,
            long toMs,
            List<Integer> servers,
            @Nullable Integer mostStaleTicks) implements Event {
        public Fault(String name, long fromMs, long toMs, List<Integer> servers) {
            this(name, fromMs, toMs, servers, null);
        }
    }

    /** A reply to {@code GET /v1/status}. */
    record Observed(Exchange exchange) implements Event {}

    /** The server answered {@code /readyz} with 200, to a request that was sent at this time. */
    record Ready(int server, long atMs) implements Event {}

    /** The control group's voters, as some server saw them. */
    record Voters(List<Integer> servers, long atMs) implements Event {}

    /** Something went wrong that no reply shows, such as a server that ended by itself. */
    record Trouble(long atMs, String what) implements Event {}
}
