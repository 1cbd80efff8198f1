package io.tailwatch.kafka;

import io.tailwatch.model.wire.Json;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.TopicExistsException;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.connect.errors.ConnectException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The topic in which a fleet's connectors keep what Tailwatch does not. Each call outwaits an outage of the brokers. Not thread-safe. */
final class StateTopic implements AutoCloseable {
    /** Longer than any ride, and than a sink goes without naming a device again. */
    static final Duration RETENTION = Duration.ofDays(7);

    private static final Logger LOG = LoggerFactory.getLogger(StateTopic.class);
    private static final Duration PAUSE = Duration.ofMillis(100);
    private static final Duration PATIENCE = Duration.ofSeconds(5);

    private final Settings settings;
    private final TopicPartition partition;
    private final List<Entry> unwritten = new ArrayList<>();
    private @Nullable KafkaProducer<byte[], byte[]> producer;
    private @Nullable KafkaConsumer<byte[], byte[]> consumer;

    /** Creates the topic if there is none. Brokers that are silent for a minute fail this, as their address is likely wrong. */
    StateTopic(Settings settings) {
        this.settings = settings;
        partition = new TopicPartition(settings.getString(Settings.STATE_TOPIC), 0);
        NewTopic topic = new NewTopic(partition.topic(), Optional.of(1), Optional.empty())
                .configs(Map.of(
                        "cleanup.policy", "compact,delete", "retention.ms", Long.toString(RETENTION.toMillis())));
        try (Admin admin = Admin.create(settings.kafka())) {
            if (!admin.listTopics().names().get().contains(topic.name())) {
                admin.createTopics(List.of(topic)).all().get();
            }
        } catch (ExecutionException e) {
            if (!(e.getCause() instanceof TopicExistsException)) {
                throw unusable(Objects.requireNonNullElse(e.getCause(), e));
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new ConnectException(e);
        }
    }

    private ConnectException unusable(Throwable cause) {
        return new ConnectException(
                "cannot use the topic %s at %s: %s"
                        .formatted(partition.topic(), settings.getList(Settings.BROKERS), cause.getMessage()),
                cause);
    }

    private interface Step {
        void run() throws ExecutionException, InterruptedException;
    }

    private void persist(Step step) {
        try {
            while (!succeeds(step)) {
                Thread.sleep(PAUSE.toMillis());
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new ConnectException(e);
        }
    }

    private boolean succeeds(Step step) throws InterruptedException {
        try {
            step.run();
            return true;
        } catch (ExecutionException | KafkaException e) {
            Throwable cause = e instanceof ExecutionException ? Objects.requireNonNullElse(e.getCause(), e) : e;
            if (!(cause instanceof RetriableException)) {
                throw unusable(cause);
            }
            LOG.warn(
                    "Waiting for the topic {} at {}: {}",
                    partition.topic(),
                    settings.getList(Settings.BROKERS),
                    cause.toString());
            return false;
        }
    }

    void add(Entry entry) {
        unwritten.add(entry);
    }

    /** Returns once the brokers have all that was added. */
    void write() {
        if (unwritten.isEmpty()) {
            return;
        }
        KafkaProducer<byte[], byte[]> open = producer();
        persist(() -> {
            // Else each entry would wait for absent brokers in its turn.
            var unused = open.partitionsFor(partition.topic());
            List<Future<RecordMetadata>> sent = unwritten.stream()
                    .map(entry -> open.send(new ProducerRecord<>(partition.topic(), 0, Json.write(entry), new byte[0])))
                    .toList();
            open.flush();
            for (Future<RecordMetadata> one : sent) {
                one.get();
            }
        });
        unwritten.clear();
    }

    /** Gives every entry that was written before this call, and that no earlier call gave. */
    void catchUp(Consumer<Entry> reader) {
        KafkaConsumer<byte[], byte[]> open = consumer();
        persist(() -> {
            long end = Objects.requireNonNull(
                    open.endOffsets(List.of(partition), PATIENCE).get(partition));
            while (open.position(partition, PATIENCE) < end) {
                open.poll(PAUSE).forEach(record -> reader.accept(read(record)));
            }
        });
    }

    private Entry read(ConsumerRecord<byte[], byte[]> record) {
        String refusal =
                "offset %d of %s is not an entry that this release can read".formatted(record.offset(), record.topic());
        try {
            Entry entry = Json.read(record.key(), Entry.class);
            if (entry.format() != Entry.FORMAT) {
                throw new ConnectException(refusal);
            }
            return entry;
        } catch (UncheckedIOException | IllegalArgumentException e) {
            throw new ConnectException(refusal, e);
        }
    }

    private KafkaProducer<byte[], byte[]> producer() {
        if (producer == null) {
            Map<String, Object> config = settings.kafka();
            config.put("acks", "all");
            config.putIfAbsent("batch.size", 1 << 18);
            producer = new KafkaProducer<>(config, new ByteArraySerializer(), new ByteArraySerializer());
        }
        return producer;
    }

    private KafkaConsumer<byte[], byte[]> consumer() {
        if (consumer == null) {
            Map<String, Object> config = settings.kafka();
            config.put("auto.offset.reset", "earliest");
            config.put("enable.auto.commit", false);
            // The next catching up waits behind the fetch that the last one left open.
            config.put("fetch.max.wait.ms", 10);
            consumer = new KafkaConsumer<>(config, new ByteArrayDeserializer(), new ByteArrayDeserializer());
            consumer.assign(List.of(partition));
        }
        return consumer;
    }

    @Override
    public void close() {
        if (producer != null) {
            producer.close(Duration.ZERO);
        }
        if (consumer != null) {
            consumer.close();
        }
    }
}
