package io.tailwatch.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.metrics.PluginMetrics;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.connect.sink.ErrantRecordReporter;
import org.apache.kafka.connect.sink.SinkRecord;
import org.apache.kafka.connect.sink.SinkTask;
import org.apache.kafka.connect.sink.SinkTaskContext;

/** Drives a sink's task as Connect does, on the test's own thread. So a call that waits for an outage's end hangs the test. */
final class StubWorker implements SinkTaskContext, AutoCloseable {
    final Map<TopicPartition, List<SinkRecord>> logs = new LinkedHashMap<>();
    final Map<TopicPartition, Long> committed = new HashMap<>();

    /** Each dead letter's reason, by its record's key. */
    final Map<String, String> refusals = new ConcurrentHashMap<>();

    long farthestSeek;

    private final Map<TopicPartition, Long> next = new ConcurrentHashMap<>();
    private final Map<TopicPartition, Long> seeks = new HashMap<>();
    private final Function<StubWorker, Intake> newIntake;
    private SinkTask task;

    StubWorker(int partitions, Function<StubWorker, Intake> newIntake) {
        this.newIntake = newIntake;
        IntStream.range(0, partitions).forEach(number -> logs.put(partition(number), new ArrayList<>()));
        task = startTask();
        assignAll();
    }

    private SinkTask startTask() {
        SinkTask started = new IntakeTask(Duration.ofMillis(5)) {
            @Override
            Intake newIntake(Map<String, String> given) {
                return newIntake.apply(StubWorker.this);
            }
        };
        started.initialize(this);
        started.start(Map.of());
        return started;
    }

    static TopicPartition partition(int number) {
        return new TopicPartition("topic", number);
    }

    private List<SinkRecord> log(TopicPartition partition) {
        return Objects.requireNonNull(logs.get(partition));
    }

    synchronized void write(int partition, long timestamp, String key, String json) {
        List<SinkRecord> log = log(partition(partition));
        log.add(new SinkRecord(
                "topic",
                partition,
                null,
                key,
                null,
                json.replace('\'', '"'),
                log.size(),
                timestamp,
                TimestampType.CREATE_TIME));
    }

    synchronized Map<TopicPartition, Long> endsOf(Set<TopicPartition> partitions) {
        return partitions.stream().collect(Collectors.toMap(one -> one, one -> (long) log(one).size()));
    }

    /** One poll of up to so many records of each partition, and a commit. As in Connect, a seek waits for the next poll. */
    void step(int most) throws InterruptedException {
        seeks.forEach(next::replace);
        seeks.clear();
        List<SinkRecord> records = new ArrayList<>();
        next.replaceAll((partition, from) -> {
            long to = Math.min(log(partition).size(), from + most);
            records.addAll(log(partition).subList(from.intValue(), (int) to));
            return to;
        });
        task.put(records);
        Map<TopicPartition, OffsetAndMetadata> read = new HashMap<>();
        next.forEach((partition, offset) -> read.put(partition, new OffsetAndMetadata(offset)));
        task.preCommit(read).forEach((partition, offset) -> committed.put(partition, offset.offset()));
        if (records.isEmpty()) {
            Thread.sleep(1);
        }
    }

    void runUntil(BooleanSupplier done) throws InterruptedException {
        while (!done.getAsBoolean()) {
            step(500);
        }
    }

    long committed(int partition) {
        return committed.getOrDefault(partition(partition), 0L);
    }

    boolean hasCommittedAll() {
        return committed.equals(endsOf(logs.keySet()));
    }

    void drain() throws InterruptedException {
        runUntil(this::hasCommittedAll);
    }

    void revoke(int partition) {
        task.close(List.of(partition(partition)));
        next.remove(partition(partition));
        seeks.remove(partition(partition));
    }

    void assignAll() {
        logs.keySet().forEach(partition -> next.putIfAbsent(partition, committed.getOrDefault(partition, 0L)));
        task.open(logs.keySet());
    }

    void restart() {
        task.stop();
        next.clear();
        seeks.clear();
        task = startTask();
        assignAll();
    }

    void resetOffsets() {
        committed.clear();
        restart();
    }

    @Override
    public Map<String, String> configs() {
        return Map.of();
    }

    @Override
    public void offset(Map<TopicPartition, Long> offsets) {
        offsets.forEach(this::offset);
    }

    @Override
    public void offset(TopicPartition partition, long offset) {
        assertThat(next).containsKey(partition);
        seeks.put(partition, offset);
        farthestSeek = Math.max(farthestSeek, offset);
    }

    @Override
    public void timeout(long millis) {}

    @Override
    public Set<TopicPartition> assignment() {
        return next.keySet();
    }

    /** Connect may then not call the task for a minute. */
    @Override
    public void pause(TopicPartition... partitions) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void resume(TopicPartition... partitions) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void requestCommit() {}

    @Override
    public ErrantRecordReporter errantRecordReporter() {
        return (record, refusal) -> {
            assertThat(assignment()).contains(Offsets.partitionOf(record));
            refusals.put(
                    String.valueOf(record.key()),
                    String.valueOf(refusal.getMessage()).split(":", -1)[0]);
            return CompletableFuture.completedFuture(null);
        };
    }

    @Override
    public PluginMetrics pluginMetrics() {
        throw new UnsupportedOperationException();
    }

    @Override
    public void close() {
        task.stop();
    }
}
