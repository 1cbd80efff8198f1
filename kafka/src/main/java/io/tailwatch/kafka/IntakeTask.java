package io.tailwatch.kafka;

import java.util.Collection;
import java.util.Map;
import java.util.Objects;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.sink.SinkRecord;
import org.apache.kafka.connect.sink.SinkTask;
import org.jspecify.annotations.Nullable;

/** A sink task that leaves its work to an {@link Intake}. */
abstract class IntakeTask extends SinkTask {
    private @Nullable Intake intake;

    abstract Intake newIntake(Map<String, String> given);

    @Override
    public void start(Map<String, String> given) {
        intake = newIntake(given);
    }

    @Override
    public void put(Collection<SinkRecord> records) {
        try {
            Objects.requireNonNull(intake).take(records);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new ConnectException(e);
        }
    }

    @Override
    public Map<TopicPartition, OffsetAndMetadata> preCommit(Map<TopicPartition, OffsetAndMetadata> read) {
        return Objects.requireNonNull(intake).settledOf(read);
    }

    @Override
    public void open(Collection<TopicPartition> partitions) {
        Objects.requireNonNull(intake).open(partitions);
    }

    @Override
    public void close(Collection<TopicPartition> partitions) {
        if (intake != null) {
            intake.forget(partitions);
        }
    }

    @Override
    public void stop() {
        if (intake != null) {
            intake.close();
        }
    }

    @Override
    public String version() {
        return Settings.version();
    }
}
