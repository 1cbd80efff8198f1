package io.tailwatch.region.tick;

import io.tailwatch.model.Schedule;
import io.tailwatch.model.wire.ByteReader;
import io.tailwatch.model.wire.ByteWriter;
import io.tailwatch.transport.Liveness;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * How much sooner than {@link Schedule#searchMillis} searches stop, so that their last results reach the gateways while those still wait.
 * Regions answer each other's probes, so they all go by the median of what each has measured. See journal/when-searches-stop.md. For the loop.
 */
final class SearchLimit {
    private static final String SUBJECT = "way-out";

    /** It goes by their median, since any may meet a pause. */
    private static final int TICKS = 3;

    private final Liveness liveness;
    private final Schedule schedule;
    private final Queue<Long> measured = new ArrayDeque<>();
    private long told;
    private long soonerMillis;

    SearchLimit(Liveness liveness, Schedule schedule) {
        this.liveness = liveness;
        this.schedule = schedule;
    }

    long soonerMillis() {
        return soonerMillis;
    }

    /**
     * Once a tick, before its search.
     *
     * @param regions the servers of this one's map
     * @param copyMillis what the copy of the last search's last results took. Their fetch takes about as long.
     * @param gatewaysMillis how long before the deadline the gateways stop waiting
     */
    void review(int[] regions, long copyMillis, long gatewaysMillis) {
        measured.add(gatewaysMillis + 2 * copyMillis - (schedule.deadlineDelayMillis() - schedule.searchMillis()));
        if (measured.size() > TICKS) {
            measured.remove();
        }
        long own = Math.clamp(median(measured.stream().mapToLong(Long::longValue)), 0, schedule.tickMillis() / 3);
        if (own != told) {
            told = own;
            liveness.gossip(SUBJECT, new ByteWriter(2).unsigned(own).toArray());
        }
        soonerMillis = median(IntStream.of(regions).mapToLong(this::toldBy));
    }

    private long toldBy(int server) {
        return liveness.announced(server, SUBJECT)
                .map(said -> new ByteReader(said).unsigned())
                .orElse(0L);
    }

    /** The lower one, so that one of two is not enough. */
    private static long median(LongStream values) {
        long[] sorted = values.sorted().toArray();
        return sorted[(sorted.length - 1) / 2];
    }
}
