package io.tailwatch.gateway.streams;

import io.tailwatch.control.QueryBook;
import io.tailwatch.model.Query;
import io.tailwatch.model.StandingQuery;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * What the streams of a batch want.
 *
 * @param queries rising ids, each once though several subjects may want it
 */
record Order(int ticks, long[] queries, List<Share> shares) {
    /** A stream that is behind gets at least as many events in one write as weigh this, about 500 kB of JSON. */
    static final int WRITE_WEIGHT = 8 << 10;

    /** A batch for streams that are behind weighs this much, or is one event. */
    static final int BATCH_WEIGHT = 64 << 10;

    /** Of a result without its matches, which weigh one each. */
    static final int RESULT_WEIGHT = 2;

    private static final int EVENT_WEIGHT = 4;

    /**
     * The queries of one event.
     *
     * @param places in the order's list
     * @param started those whose first tick this is
     */
    record Line(long tick, int[] places, List<Long> started, int weight) {}

    /** The streams of one subject and format, and their events from the batch's first tick on. A query's may end early. */
    record Share(List<Subscriber> streams, List<Line> lines) {}

    private record Kind(Subject subject, Format format) {}

    /** About the number of matches. */
    static int weight(Query query) {
        return query.k() + RESULT_WEIGHT;
    }

    /** Takes fewer ticks than are wanted if they prove heavy. It reads nothing of a stream that changes. */
    static Order of(QueryBook book, List<Subscriber> streams, long fromTick, int mostTicks, boolean lost) {
        Map<Kind, List<Subscriber>> byKind = LinkedHashMap.newLinkedHashMap(streams.size());
        streams.forEach(stream -> byKind.computeIfAbsent(
                        new Kind(stream.subject, stream.subscription.format()), _ -> new ArrayList<>(1))
                .add(stream));
        List<List<StandingQuery>> events = new ArrayList<>();
        LongArrayList ids = new LongArrayList();
        int ticks = 0;
        int mostResults = BATCH_WEIGHT / (lost ? RESULT_WEIGHT : Query.DEFAULT_K);
        for (; ticks < mostTicks && ids.size() < mostResults; ticks++) {
            for (Kind kind : byKind.keySet()) {
                List<StandingQuery> queries = kind.subject().queries(book, fromTick + ticks);
                events.add(queries);
                queries.forEach(standing -> ids.add(standing.query().id()));
            }
        }
        long[] queries = risingAndDistinct(ids);
        List<Share> shares = new ArrayList<>(byKind.size());
        for (Map.Entry<Kind, List<Subscriber>> kind : byKind.entrySet()) {
            List<Line> lines = new ArrayList<>(ticks);
            for (int i = 0; i < ticks; i++) {
                List<StandingQuery> event = events.get(i * byKind.size() + shares.size());
                if (event.isEmpty() && kind.getKey().subject() instanceof Subject.Single) {
                    break;
                }
                lines.add(line(event, fromTick + i, queries));
            }
            shares.add(new Share(kind.getValue(), lines));
        }
        return new Order(ticks, queries, shares);
    }

    private static Line line(List<StandingQuery> event, long tick, long[] queries) {
        int[] places = new int[event.size()];
        List<Long> started = new ArrayList<>(0);
        int weight = EVENT_WEIGHT;
        for (int i = 0; i < places.length; i++) {
            StandingQuery standing = event.get(i);
            places[i] = Arrays.binarySearch(queries, standing.query().id());
            weight += weight(standing.query());
            if (standing.firstTick() == tick) {
                started.add(standing.query().id());
            }
        }
        return new Line(tick, places, started, weight);
    }

    private static long[] risingAndDistinct(LongArrayList ids) {
        long[] all = ids.elements();
        LongArrays.radixSort(all, 0, ids.size());
        int count = 0;
        for (int i = 0; i < ids.size(); i++) {
            if (count == 0 || all[count - 1] != all[i]) {
                all[count++] = all[i];
            }
        }
        return Arrays.copyOf(all, count);
    }
}
