package io.tailwatch.kafka;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.connect.sink.SinkRecord;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes a task past records that were written before the oldest open tick began, as reading them first would make the newer
 * ones late too. They are owed to the {@link ReplayBacklog}. No record's time has a say, since any clock may be wrong. Not thread-safe.
 */
final class BacklogSkipper {
    private static final Logger LOG = LoggerFactory.getLogger(BacklogSkipper.class);

    /** Fewer are read about as soon as passed over. */
    static final int LEAST_PASSED = 2000;

    /** A skip after longer is for another outage. */
    private static final int LONGEST_CHASE_TICKS = 5;

    /** Where a skip ended, and by how many the task's timely positions then outnumbered its late ones. */
    private record Landing(long offset, long surplus) {}

    private final Ends ends;
    private final ReplayBacklog replayBacklog;
    private final LongSupplier timelySurplus;
    private final Map<TopicPartition, Long> chasedSinceNanos = new HashMap<>();
    private final Map<TopicPartition, Landing> landings = new HashMap<>();
    private @Nullable Long strainedUntilNanos;

    /** @param timelySurplus as {@link Shipments#timelySurplus} gives it */
    BacklogSkipper(Ends ends, ReplayBacklog replayBacklog, LongSupplier timelySurplus) {
        this.ends = ends;
        this.replayBacklog = replayBacklog;
        this.timelySurplus = timelySurplus;
    }

    /**
     * @param last the newest record that has been read from its partition
     * @param ofUse how old a position can be, and still be saved
     */
    void skipIfBehind(SinkRecord last, long nanos, Duration ofUse, Duration tick) {
        TopicPartition partition = Offsets.partitionOf(last);
        long from = last.originalKafkaOffset() + 1;
        long to = ends.at(partition, nanos - ofUse.toNanos());
        if (to - from < LEAST_PASSED) {
            return;
        }
        Long since = chasedSinceNanos.get(partition);
        long ticks = since == null ? Long.MAX_VALUE : (nanos - since) / tick.toNanos();
        if (ticks > 0) {
            chasedSinceNanos.put(partition, nanos);
        }
        if (ticks <= LONGEST_CHASE_TICKS) {
            strainedUntilNanos = nanos + LONGEST_CHASE_TICKS * tick.toNanos();
        }
        // Each skip is to the tick that closes next, so a slow task would be late for every tick.
        // But one that reads most records, and saves most of those, would lose more at the end.
        long surplus = timelySurplus.getAsLong();
        Landing landing = landings.getOrDefault(partition, new Landing(from, surplus));
        boolean readsTooFew = ticks <= LONGEST_CHASE_TICKS && to - from > from - landing.offset;
        boolean tooSlow = ticks > 0 && (readsTooFew || surplus < landing.surplus);
        if (tooSlow) {
            to = Math.max(to, ends.latest(partition));
        }
        LOG.warn(
                "Skipping offsets {} to {} of {} until there is time for them, {}",
                from,
                to - 1,
                partition,
                tooSlow ? "as this task is too slow to catch up" : "as they were written before any open tick");
        landings.put(partition, new Landing(to, surplus));
        replayBacklog.skipTo(partition, to);
    }

    /**
     * A new record that was not seen in Kafka by its tick's close says nothing of the task's pace. A producer writes many such
     * after an outage of the brokers.
     *
     * @param lateByMillis how long ago its tick closed
     */
    Shipments.Origin originOf(SinkRecord record, long nanos, long lateByMillis) {
        boolean hadAChance = lateByMillis < 0
                || ends.at(Offsets.partitionOf(record), nanos - TimeUnit.MILLISECONDS.toNanos(lateByMillis))
                        > record.originalKafkaOffset();
        return hadAChance ? Shipments.Origin.NEW : Shipments.Origin.WRITTEN_LATE;
    }

    /** False while the task keeps falling behind. Each old record that it read would then make a new one late. */
    boolean leavesSpareTime(long nanos) {
        return strainedUntilNanos == null || nanos - strainedUntilNanos >= 0;
    }
}
