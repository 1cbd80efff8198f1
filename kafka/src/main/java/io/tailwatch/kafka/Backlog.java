package io.tailwatch.kafka;

import io.tailwatch.model.BadInputException;
import io.tailwatch.model.Outcome;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.connect.sink.SinkRecord;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Takes a task past the records that are too old to be saved, as reading them would make the newer ones late too. Not thread-safe. */
final class Backlog implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Backlog.class);

    /** Fewer are read about as soon as skipped, and then each gets its true outcome. */
    private static final int LEAST_SKIPPED = 2000;

    private static final Duration PERIOD = Duration.ofMillis(250);
    private static final Duration PATIENCE = Duration.ofSeconds(1);

    private final Admin admin;
    private final Arrears arrears;
    private final Tally tally;
    private final Field time;
    private final Map<TopicPartition, Long> askedNanos = new HashMap<>();
    private final Map<TopicPartition, Chase> chases = new HashMap<>();

    Backlog(Settings settings, Arrears arrears, Tally tally) {
        admin = Admin.create(settings.kafka());
        this.arrears = arrears;
        this.tally = tally;
        time = settings.field("time");
    }

    static TopicPartition partitionOf(SinkRecord record) {
        return new TopicPartition(record.originalTopic(), record.originalKafkaPartition());
    }

    /** Given the records just read, skips ahead in each partition whose last is from before that time. */
    void skipTo(long millis, Duration tick, Collection<SinkRecord> records) throws InterruptedException {
        if (records.stream().noneMatch(record -> isBefore(millis, record))) {
            return;
        }
        Map<TopicPartition, SinkRecord> last = new HashMap<>();
        records.forEach(record -> last.put(partitionOf(record), record));
        long now = System.nanoTime();
        last.entrySet()
                .removeIf(entry -> !isBefore(millis - leadOf(entry.getValue()), entry.getValue())
                        || now - askedNanos.getOrDefault(entry.getKey(), now - PERIOD.toNanos()) < PERIOD.toNanos());
        if (last.isEmpty()) {
            return;
        }
        try {
            // The ends first: a record that comes between the two questions must not be skipped.
            Map<TopicPartition, Long> ends = offsets(last, record -> OffsetSpec.latest());
            Map<TopicPartition, Long> firsts =
                    offsets(last, record -> OffsetSpec.forTimestamp(millis - leadOf(record)));
            last.forEach((partition, record) -> {
                long from = record.originalKafkaOffset() + 1;
                long end = ends.getOrDefault(partition, -1L);
                long found = firsts.getOrDefault(partition, -1L);
                long first = found < 0 ? end : found;
                if (first - from >= LEAST_SKIPPED) {
                    boolean lost = chases.computeIfAbsent(partition, key -> new Chase())
                            .isLostAt(
                                    now,
                                    tick,
                                    tally.of("saved") + tally.of("carried"),
                                    tally.of(Outcome.LATE.reason()));
                    skip(
                            partition,
                            from,
                            lost ? Math.max(first, end) : first,
                            lost ? "as this task is too slow to catch up" : "which are too old to be saved");
                }
            });
        } catch (ExecutionException | TimeoutException e) {
            LOG.warn("Cannot find the present in {}, so their backlog is read: {}", last.keySet(), e.toString());
        }
        last.keySet().forEach(partition -> askedNanos.put(partition, System.nanoTime()));
    }

    private static boolean isBefore(long millis, SinkRecord record) {
        Long timestamp = record.timestamp();
        return timestamp != null && timestamp < millis;
    }

    /** How far its own time is ahead of Kafka's timestamp, as when its producer's clock is behind. */
    private long leadOf(SinkRecord record) {
        Long timestamp = record.timestamp();
        try {
            return timestamp == null ? 0 : Math.max(0, time.unixMillis(Field.Source.of(record)) - timestamp);
        } catch (BadInputException e) {
            return 0;
        }
    }

    private void skip(TopicPartition partition, long from, long to, String why) {
        LOG.warn("Skipping offsets {} to {} of {}, {}", from, to - 1, partition, why);
        arrears.skipTo(partition, to);
        tally.count("skipped", to - from);
    }

    private Map<TopicPartition, Long> offsets(
            Map<TopicPartition, SinkRecord> last, Function<SinkRecord, OffsetSpec> which)
            throws ExecutionException, InterruptedException, TimeoutException {
        Map<TopicPartition, Long> offsets = new HashMap<>();
        admin.listOffsets(last.values().stream().collect(Collectors.toMap(Backlog::partitionOf, which)))
                .all()
                .get(PATIENCE.toMillis(), TimeUnit.MILLISECONDS)
                .forEach((partition, found) -> offsets.put(partition, found.offset()));
        return offsets;
    }

    @Override
    public void close() {
        admin.close(Duration.ZERO);
    }
}
