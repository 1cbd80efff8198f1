package io.tailwatch.kafka;

import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.sink.SinkRecord;
import org.apache.kafka.connect.sink.SinkTask;
import org.jspecify.annotations.Nullable;

/**
 * A sink task that leaves its work to an {@link Intake}.
 *
 * <p>Connect drops a task's timeout when the connector is paused or resumed, and next calls it with a record or at the next
 * flush, which may be a minute away. So a thread of the task's own keeps the work going, and the task never pauses a partition,
 * which only such a call could resume. It waits for room instead, and has Connect deliver again what still finds none.
 */
abstract class IntakeTask extends SinkTask {
    private static final Duration PERIOD = Duration.ofMillis(10);

    /** Connect can neither stop a task nor move its partitions meanwhile. */
    private static final Duration WAIT_FOR_ROOM = Duration.ofSeconds(1);

    private final Duration waitForRoom;

    /** Connect counts these offsets as read until its next poll. */
    private final Map<TopicPartition, Long> givenBack = new HashMap<>();

    private @Nullable Intake intake;
    private @Nullable Throwable failure;

    IntakeTask() {
        this(WAIT_FOR_ROOM);
    }

    IntakeTask(Duration waitForRoom) {
        this.waitForRoom = waitForRoom;
    }

    abstract Intake newIntake(Map<String, String> given);

    @Override
    public synchronized void start(Map<String, String> given) {
        intake = newIntake(given);
        Thread thread = new Thread(this::keepWorking, "tailwatch-sink");
        thread.setDaemon(true);
        thread.start();
    }

    private synchronized void keepWorking() {
        try {
            while (intake != null && failure == null) {
                intake.work();
                notifyAll();
                TimeUnit.NANOSECONDS.timedWait(this, PERIOD.toNanos());
            }
        } catch (InterruptedException | RuntimeException | Error e) {
            failure = e;
        }
    }

    @Override
    public synchronized void put(Collection<SinkRecord> records) {
        givenBack.clear();
        try {
            if (records.isEmpty() || awaitRoom()) {
                sound().take(records);
            } else {
                records.forEach(
                        record -> givenBack.putIfAbsent(Offsets.partitionOf(record), record.originalKafkaOffset()));
                context.offset(Map.copyOf(givenBack));
            }
        } catch (InterruptedException e) {
            failure = e;
            Thread.currentThread().interrupt();
            throw new ConnectException(e);
        } catch (RuntimeException | Error e) {
            failure = e;
            throw e;
        }
        context.timeout(PERIOD.toMillis());
    }

    private boolean awaitRoom() throws InterruptedException {
        long untilNanos = System.nanoTime() + waitForRoom.toNanos();
        while (!sound().hasRoom()) {
            long leftNanos = untilNanos - System.nanoTime();
            if (leftNanos <= 0) {
                return false;
            }
            TimeUnit.NANOSECONDS.timedWait(this, leftNanos);
        }
        return true;
    }

    private Intake sound() {
        if (failure != null) {
            throw new ConnectException(failure.getMessage(), failure);
        }
        return Objects.requireNonNull(intake);
    }

    /** A failure may have dropped records that have no outcome, so nothing is committed after one. */
    @Override
    public synchronized Map<TopicPartition, OffsetAndMetadata> preCommit(Map<TopicPartition, OffsetAndMetadata> read) {
        context.timeout(PERIOD.toMillis());
        if (intake == null || failure != null) {
            return Map.of();
        }
        Map<TopicPartition, OffsetAndMetadata> settled = new HashMap<>(intake.settledOf(read));
        givenBack.forEach((partition, offset) -> Offsets.holdBack(settled, partition, offset));
        return settled;
    }

    @Override
    public synchronized void open(Collection<TopicPartition> partitions) {
        context.timeout(PERIOD.toMillis());
        Objects.requireNonNull(intake).open(partitions);
    }

    @Override
    public synchronized void close(Collection<TopicPartition> partitions) {
        if (intake != null) {
            intake.forget(partitions);
        }
    }

    @Override
    public synchronized void stop() {
        if (intake != null) {
            intake.close();
            intake = null;
        }
    }

    @Override
    public String version() {
        return Settings.version();
    }
}
