package io.tailwatch.kafka;

import io.tailwatch.model.Sequence;
import io.tailwatch.model.wire.Json;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.ObjLongConsumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndTimestamp;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.jspecify.annotations.Nullable;

/** The topic in which the connectors of 0.5.0 and 0.6.0 kept names and the order of rides. Only an upgrade reads it. */
interface OldState {
    /** Those connectors wrote the name of each device that reported again within this time. */
    Duration NAMES_PERIOD = Duration.ofDays(1);

    /** One record's key. At most one part is present. */
    record Entry(
            @Nullable String device,
            @Nullable Mark ride,
            @Nullable Span span) {}

    /**
     * A record of the rides topic, noted before its change was made. 0.5.0 stored nothing after the offset.
     *
     * @param stated whether the time is from the record's value, and not Kafka's timestamp
     * @param rank its place among the ride's records, if that is not its time
     * @param refusedMillis present if this only says that the record was refused
     */
    record Mark(
            String id,
            boolean ends,
            long millis,
            boolean stated,
            String topic,
            int partition,
            long offset,
            @Nullable Long rank,
            @Nullable Sink sink,
            @Nullable Long refusedMillis,
            @Nullable Long nanos) {
        @Nullable
        Sequence sequence() {
            return RideRecord.sequence(ends, stated, topic, partition, offset);
        }
    }

    record Sink(String feed) {}

    /** Noted after a query was started or ended. */
    record Span(String feed, long query) {}

    /**
     * Gives each entry since that time, in order and with the time at which it was written. Returns whether the topic exists.
     * It waits for the brokers for a while, and then throws.
     */
    boolean read(long sinceMillis, ObjLongConsumer<Entry> reader);

    static OldState inKafka(Settings settings) {
        String topic = settings.getString(Settings.STATE_TOPIC);
        return (sinceMillis, reader) -> {
            if (settings.getList(Settings.BROKERS).isEmpty()) {
                return false;
            }
            Map<String, Object> config = settings.kafka();
            config.put("enable.auto.commit", false);
            config.put("allow.auto.create.topics", false);
            config.put("auto.offset.reset", "earliest");
            config.putIfAbsent("max.poll.records", 10_000);
            try (var consumer = new KafkaConsumer<>(config, new ByteArrayDeserializer(), new ByteArrayDeserializer())) {
                // Asking for the topic by name would need a right that a new user has no reason to give.
                boolean exists = consumer.listTopics().containsKey(topic);
                if (exists) {
                    read(consumer, new TopicPartition(topic, 0), sinceMillis, reader);
                }
                return exists;
            } catch (TimeoutException away) {
                throw new TimeoutException(
                        "the brokers %s of %s do not answer, and may have the topic %s of release 0.6.0"
                                .formatted(settings.getList(Settings.BROKERS), Settings.BROKERS, topic),
                        away);
            }
        };
    }

    private static void read(
            KafkaConsumer<byte[], byte[]> consumer,
            TopicPartition partition,
            long sinceMillis,
            ObjLongConsumer<Entry> reader) {
        long end =
                Objects.requireNonNull(consumer.endOffsets(List.of(partition)).get(partition));
        OffsetAndTimestamp first =
                consumer.offsetsForTimes(Map.of(partition, sinceMillis)).get(partition);
        consumer.assign(List.of(partition));
        consumer.seek(partition, first == null ? end : first.offset());
        while (consumer.position(partition) < end) {
            for (ConsumerRecord<byte[], byte[]> record : consumer.poll(Duration.ofSeconds(1))) {
                reader.accept(Json.read(record.key(), Entry.class), record.timestamp());
            }
        }
    }
}
