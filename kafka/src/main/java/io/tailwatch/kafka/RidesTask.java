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

/** The task of a {@link RidesSink}. Its records have taken effect when {@link #put} returns. */
public final class RidesTask extends SinkTask {
    private @Nullable RidesIntake intake;

    @Override
    public void start(Map<String, String> given) {
        intake = new RidesIntake(new Settings(RidesSink.definition(), given), context);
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
        return Objects.requireNonNull(intake).isBroken() ? Map.of() : read;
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
