package io.tailwatch.kafka;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.connect.sink.SinkRecord;

/** Where records are in Kafka, whatever a transform has made of them. */
final class Offsets {
    private Offsets() {}

    static TopicPartition partitionOf(SinkRecord record) {
        return new TopicPartition(record.originalTopic(), record.originalKafkaPartition());
    }

    static Predicate<SinkRecord> isIn(Collection<TopicPartition> partitions) {
        Set<TopicPartition> all = Set.copyOf(partitions);
        return record -> all.contains(partitionOf(record));
    }

    /** What has been read, up to the first of these records in each partition. */
    static Map<TopicPartition, OffsetAndMetadata> before(
            Map<TopicPartition, OffsetAndMetadata> read, List<Stream<SinkRecord>> open) {
        Map<TopicPartition, OffsetAndMetadata> settled = new HashMap<>(read);
        open.forEach(records ->
                records.forEach(record -> holdBack(settled, partitionOf(record), record.originalKafkaOffset())));
        return settled;
    }

    static void holdBack(Map<TopicPartition, OffsetAndMetadata> settled, TopicPartition partition, long open) {
        settled.computeIfPresent(partition, (key, next) -> open < next.offset() ? new OffsetAndMetadata(open) : next);
    }
}
