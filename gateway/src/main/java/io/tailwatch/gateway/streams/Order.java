package io.tailwatch.gateway.streams;

import io.tailwatch.control.QueryBook;
import io.tailwatch.control.QueryList;
import io.tailwatch.model.StandingQuery;
import io.tailwatch.region.results.WantedQueries;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What the streams of a batch want.
 *
 * @param queries each once, though several subjects may want it
 * @param bytes about what its events take once they are encoded
 */
record Order(int ticks, WantedQueries queries, List<Share> shares, long bytes) {
    /** A stream that is behind gets at least as many events in one write as weigh this, about 500 kB of JSON. */
    static final int WRITE_WEIGHT = 8 << 10;

    /** A batch for streams that are behind weighs this much, or is one event. */
    static final int BATCH_WEIGHT = 64 << 10;

    /** Of a result without its matches, which weigh one each. */
    static final int RESULT_WEIGHT = 2;

    private static final int EVENT_WEIGHT = 4;

    /** So many queries are sorted into their ticks in about 5 ms. By a clock, cold code would get the smallest batches. */
    private static final int MOST_SORTED = 256 << 10;

    /**
     * The queries of one event.
     *
     * @param places among the order's queries
     * @param started those whose first tick this is, or all at the first tick after a restore
     * @param partial whether it may lack queries that have been forgotten, or that a backup did not have
     */
    record Line(long tick, NamedQueries named, int[] places, List<Long> started, int weight, boolean partial) {}

    /** The streams of one subject and format, and their events from the batch's first tick on. A query's may end early, at its last tick. */
    record Share(Kind kind, List<Subscriber> streams, List<Line> lines, long lastTick) {

        /** A lost tick's results have no matches, and each takes about as much as one. */
        long bytesOf(Line line, boolean lost) {
            return kind.format.bytesOf(lost ? line.places.length : line.weight);
        }
    }

    /** Streams of one kind share their events. */
    record Kind(
            int hash,
            Subject subject,
            Format format,
            boolean namesVehicles,
            @Nullable Aliases aliases) {
        static Kind of(SubscriptionRequest subscription) {
            return new Kind(
                    subscription.subject().hashCode(),
                    subscription.subject(),
                    subscription.format(),
                    subscription.seesVehicleNames() && subscription.format().hasNames(),
                    subscription.aliases());
        }

        /** Worked out once, as a query's takes several cache misses. */
        @Override
        public int hashCode() {
            return hash;
        }
    }

    /** About the number of matches. */
    static int weight(int k) {
        return k + RESULT_WEIGHT;
    }

    /**
     * Takes fewer ticks than are wanted if they prove heavy, or slow to sort out, as a large feed's are even when they are empty. No stream
     * changes meanwhile, as each is in this batch alone.
     */
    static Order of(QueryBook book, List<Subscriber> streams, long fromTick, int mostTicks, boolean lost) {
        Map<Kind, List<Subscriber>> byKind = LinkedHashMap.newLinkedHashMap(streams.size());
        streams.forEach(stream ->
                byKind.computeIfAbsent(stream.kind, _ -> new ArrayList<>(1)).add(stream));
        List<Share> shares = new ArrayList<>(byKind.size());
        // Once for all the ticks, since a lookup may pass over thousands of ended queries.
        List<QueryList> candidates = new ArrayList<>(byKind.size());
        int expected = 0;
        for (List<Subscriber> alike : byKind.values()) {
            Kind kind = alike.getFirst().kind;
            List<StandingQuery> own = kind.subject.queries(book, fromTick, fromTick + mostTicks - 1);
            shares.add(new Share(kind, alike, new ArrayList<>(mostTicks), kind.subject.lastTickOf(own)));
            candidates.add(QueryList.of(own));
            expected += alike.getFirst().results;
        }
        WantedQueries queries = new WantedQueries(expected);

        long sortedEachTick = candidates.stream().mapToLong(List::size).sum();
        long restoredAt = book.restoredAt();
        int ticks = 0;
        long bytes = 0;
        for (long weight = 0;
                ticks == 0 || (ticks < mostTicks && weight < BATCH_WEIGHT && ticks * sortedEachTick < MOST_SORTED);
                ticks++) {
            for (int i = 0; i < shares.size(); i++) {
                Share share = shares.get(i);
                Subject subject = share.kind.subject;
                int[] event = covering(candidates.get(i), fromTick + ticks);
                if (share.lines.size() == ticks && !(event.length == 0 && subject instanceof Subject.Single)) {
                    // Asked after the queries, so that it covers any that were forgotten meanwhile.
                    boolean partial = subject instanceof Subject.Feed
                            && (fromTick + ticks <= book.forgottenThrough() || fromTick + ticks < restoredAt);
                    boolean allStart =
                            restoredAt > 0 && fromTick + ticks == Math.max(restoredAt, subject.restartTick());
                    share.lines.add(line(candidates.get(i), event, fromTick + ticks, queries, partial, allStart));
                    weight += lost ? (long) RESULT_WEIGHT * event.length : share.lines.getLast().weight;
                    bytes += share.bytesOf(share.lines.getLast(), lost);
                }
            }
        }
        return new Order(ticks, queries, shares, bytes);
    }

    /** Their indexes. */
    private static int[] covering(QueryList candidates, long tick) {
        int[] found = new int[candidates.size()];
        int count = 0;
        for (int i = 0; i < found.length; i++) {
            found[count] = i;
            count += candidates.covers(i, tick) ? 1 : 0;
        }
        return count == found.length ? found : Arrays.copyOf(found, count);
    }

    private static Line line(
            QueryList candidates, int[] event, long tick, WantedQueries queries, boolean partial, boolean allStart) {
        long[] ids = new long[event.length];
        List<Long> started = new ArrayList<>(0);
        int weight = EVENT_WEIGHT;
        for (int i = 0; i < ids.length; i++) {
            ids[i] = candidates.id(event[i]);
            weight += weight(candidates.k(event[i]));
            if (allStart || candidates.firstTick(event[i]) == tick) {
                started.add(ids[i]);
            }
        }
        return new Line(tick, NamedQueries.of(candidates, event), queries.addAll(ids), started, weight, partial);
    }
}
