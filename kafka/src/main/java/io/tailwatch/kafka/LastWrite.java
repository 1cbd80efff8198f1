package io.tailwatch.kafka;

import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.InvalidOffsetException;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.AuthorizationException;
import org.jspecify.annotations.Nullable;

/**
 * Reads a task's last entry back now and then, since a broker that loses power may lose what it has confirmed. Until the task
 * writes one, the last that it has read stands in. Not thread-safe.
 */
final class LastWrite {
    private static final Duration PERIOD = Duration.ofSeconds(5);

    private record Place(long offset, long timestamp) {}

    private final TopicPartition partition;
    private @Nullable Place last;
    private @Nullable Place sought;
    private long soughtNanos = System.nanoTime();
    private boolean wentBack;

    LastWrite(TopicPartition partition) {
        this.partition = partition;
    }

    void note(RecordMetadata written) {
        wentBack |= last != null && written.offset() <= last.offset();
        last = new Place(written.offset(), written.timestamp());
    }

    /** It replaces no entry that is watched, whose loss it would hide. No write may be under way, as that could lie before it. */
    void noteRead(ConsumerRecord<?, ?> read) {
        if (last == null) {
            last = new Place(read.offset(), read.timestamp());
        }
    }

    /** True once for each loss. It never waits. Compaction may cause a false alarm. */
    boolean isLost(Supplier<KafkaConsumer<byte[], byte[]>> consumer) {
        if (sought == null && last != null && System.nanoTime() - soughtNanos >= PERIOD.toNanos()) {
            soughtNanos = System.nanoTime();
            consumer.get().seek(partition, last.offset());
            sought = last;
        }
        boolean lost = wentBack || (sought != null && isMissing(sought, consumer.get()));
        if (lost) {
            wentBack = false;
            last = null;
            sought = null;
        }
        return lost;
    }

    /** A topic that is gone gives no answer at all. */
    boolean isLongUnanswered() {
        return sought != null && System.nanoTime() - soughtNanos >= State.PATIENCE.toNanos();
    }

    private boolean isMissing(Place written, KafkaConsumer<byte[], byte[]> consumer) {
        try {
            List<ConsumerRecord<byte[], byte[]>> found =
                    consumer.poll(Duration.ZERO).records(partition);
            if (found.isEmpty()) {
                return false;
            }
            sought = null;
            return found.get(0).offset() != written.offset() || found.get(0).timestamp() != written.timestamp();
        } catch (InvalidOffsetException e) {
            return true;
        } catch (AuthorizationException e) {
            // Else every call would ask again, and the consumer would log each refusal.
            sought = null;
            throw e;
        }
    }
}
