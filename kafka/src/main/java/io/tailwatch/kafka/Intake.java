package io.tailwatch.kafka;

import java.util.Collection;
import java.util.Map;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.connect.sink.SinkRecord;

/** What a sink task does between its start and its stop. Its {@link IntakeTask} makes one call at a time. */
interface Intake extends AutoCloseable {
    /** Whether it can take more records now. */
    boolean hasRoom();

    /** Only Connect's thread calls this, so it may seek. There may be no records. */
    void take(Collection<SinkRecord> records);

    /** Goes on with the records that it has. It never waits. */
    void work();

    /** How far Connect may commit, of what it has read. */
    Map<TopicPartition, OffsetAndMetadata> settledOf(Map<TopicPartition, OffsetAndMetadata> read);

    /** These are now the task's. */
    default void open(Collection<TopicPartition> partitions) {}

    /** These are no longer the task's. Their next owner gets all that was not committed. */
    void forget(Collection<TopicPartition> partitions);

    @Override
    void close();
}
