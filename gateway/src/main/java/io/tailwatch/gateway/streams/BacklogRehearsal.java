package io.tailwatch.gateway.streams;

import io.tailwatch.model.wire.ByteWriter;
import io.tailwatch.model.wire.FeedPieces;
import io.tailwatch.model.wire.PackedEvent;
import io.tailwatch.region.results.TickResults;
import io.tailwatch.region.results.WantedQueries;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.stream.LongStream;

/**
 * Encodes an outage's ticks and throws them away, while subscribers wait for a starting server. Their backlogs would otherwise
 * be interpreted, just as all other clients return. See journal/backlog-on-busy-cores.md. Thread-safe.
 */
public final class BacklogRehearsal {
    /** Enough results that the JVM compiles all that is done for each. */
    private static final int TICKS = 100;

    private static final int QUERIES = 50;

    private final Executor worker;
    private final Set<Format> rehearsed = ConcurrentHashMap.newKeySet();

    BacklogRehearsal(Executor worker) {
        this.worker = worker;
    }

    /** Only the first call for a format does anything. */
    public void expect(Format format, long tick) {
        if (rehearsed.add(format)) {
            worker.execute(() -> rehearse(format, tick));
        }
    }

    private static void rehearse(Format format, long firstTick) {
        var queries = new WantedQueries(QUERIES);
        long[] ids = LongStream.range(firstTick, firstTick + (format == Format.QUERY_EVENTS ? 1 : QUERIES))
                .toArray();
        var out = new ByteWriter(0);
        for (long tick = firstTick; tick < firstTick + TICKS * QUERIES / ids.length; tick++) {
            int[] places = queries.addAll(ids);
            var lost = new TickResults(tick, queries);
            lost.end();
            PackedEvent event = lost.pack(places, tick, List.of()).late();
            var _ = EncodedEvents.Tally.of(event);
            out.truncate(0);
            format.encode(event, FeedPieces.Kind.LAST, out);
        }
    }
}
