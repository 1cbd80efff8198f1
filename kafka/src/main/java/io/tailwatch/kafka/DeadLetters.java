package io.tailwatch.kafka;

import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.config.ConfigException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.header.Headers;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.sink.ErrantRecordReporter;
import org.apache.kafka.connect.sink.SinkRecord;
import org.apache.kafka.connect.sink.SinkTask;
import org.jspecify.annotations.Nullable;

/**
 * Writes refused records to the connector's dead-letter topic, as Connect would. Connect's own reporter stops the whole task
 * until a letter is written, so it gets only those that the plugin's producer cannot write. Not thread-safe.
 */
final class DeadLetters implements AutoCloseable {
    /** More than an outage of the cluster leaves. */
    static final int MOST_WAITING = 150_000;

    private static final int MOST_UNDER_WAY = 20_000;
    private static final Duration PAUSE = Duration.ofMillis(100);
    private static final Duration PAUSE_AFTER_REFUSAL = Duration.ofMinutes(1);
    private static final String HEADER = "__connect.errors.";

    record Letter(SinkRecord record, String reason, String detail) {
        private Refusal refusal() {
            return new Refusal(reason + ": " + detail);
        }
    }

    /** A stack would be the same in every dead letter, and larger than its record. */
    private static final class Refusal extends RuntimeException {
        Refusal(String message) {
            super(message, null, false, false);
        }
    }

    private record Sent(Letter letter, Future<RecordMetadata> answer) {}

    private final Settings settings;
    private final @Nullable ErrantRecordReporter connect;
    private final String topic;
    private final boolean withContext;
    private final Outage outage;
    private final Outage refusal;
    private final Deque<Letter> waiting = new ArrayDeque<>();
    private final Deque<Sent> sent = new ArrayDeque<>();
    private @Nullable KafkaProducer<byte[], byte[]> producer;
    private long nextSendNanos = System.nanoTime();
    private long nextProducerNanos = System.nanoTime();

    /** @param connect null if the connector neither keeps nor logs refused records */
    DeadLetters(Settings settings, @Nullable ErrantRecordReporter connect) {
        if (connect != null && !settings.ofConnect("errors.tolerance").equalsIgnoreCase("all")) {
            throw new ConfigException(
                    "set errors.tolerance=all, or the first record that is refused would stop the task");
        }
        this.settings = settings;
        this.connect = connect;
        topic = settings.ofConnect("errors.deadletterqueue.topic.name");
        withContext = Boolean.parseBoolean(settings.ofConnect("errors.deadletterqueue.context.headers.enable"));
        outage = new Outage("the dead-letter topic " + topic);
        refusal = new Outage("the settings under " + Settings.KAFKA + " to allow writing to " + topic
                + ". Connect writes the dead letters meanwhile, and stops the task whenever it cannot");
        openIfDue();
    }

    void add(Letter letter) {
        if (connect != null) {
            waiting.add(letter);
        }
    }

    /** Each costs several saved positions' time, so it stops after this long, unless too many are left. */
    void write(Duration longest) {
        long start = System.nanoTime();
        while (!sent.isEmpty() && sent.element().answer.isDone()) {
            hear(sent.remove());
        }
        openIfDue();
        while (!waiting.isEmpty()
                && sent.size() < MOST_UNDER_WAY
                && System.nanoTime() - nextSendNanos >= 0
                && (waiting.size() > MOST_WAITING || System.nanoTime() - start < longest.toNanos())) {
            send(waiting.remove());
        }
    }

    private void openIfDue() {
        if (producer == null && connect != null && !topic.isEmpty() && System.nanoTime() - nextProducerNanos >= 0) {
            Map<String, Object> config = settings.kafka();
            config.put("acks", "all");
            config.put("max.block.ms", 0);
            try {
                producer = new KafkaProducer<>(config, new ByteArraySerializer(), new ByteArraySerializer());
            } catch (KafkaException e) {
                leaveToConnect(e);
            }
        }
    }

    private void send(Letter letter) {
        ConsumerRecord<byte[], byte[]> original = producer == null ? null : originalOf(letter.record);
        if (producer == null || original == null) {
            var unused = Objects.requireNonNull(connect).report(letter.record, letter.refusal());
            return;
        }
        try {
            Sent attempt = new Sent(letter, producer.send(recordOf(letter, original)));
            if (attempt.answer.isDone()) {
                hear(attempt);
            } else {
                sent.add(attempt);
            }
        } catch (KafkaException e) {
            waiting.addFirst(letter);
            leaveToConnect(e);
        }
    }

    /** The bytes before any converter or transform. Connect's API lacks them, but the records of its runtime have them. */
    @SuppressWarnings("unchecked")
    private static @Nullable ConsumerRecord<byte[], byte[]> originalOf(SinkRecord record) {
        try {
            Object context = record.getClass().getMethod("context").invoke(record);
            return (ConsumerRecord<byte[], byte[]>)
                    context.getClass().getMethod("original").invoke(context);
        } catch (ReflectiveOperationException | ClassCastException otherRuntime) {
            return null;
        }
    }

    private ProducerRecord<byte[], byte[]> recordOf(Letter letter, ConsumerRecord<byte[], byte[]> original) {
        Headers headers = new RecordHeaders(original.headers().toArray());
        if (withContext) {
            Refusal cause = letter.refusal();
            BiConsumer<String, Object> add =
                    (name, value) -> headers.add(HEADER + name, value.toString().getBytes(StandardCharsets.UTF_8));
            add.accept("topic", original.topic());
            add.accept("partition", original.partition());
            add.accept("offset", original.offset());
            add.accept("connector.name", settings.connector());
            add.accept("task.id", settings.task());
            add.accept("stage", "TASK_PUT");
            add.accept("class.name", SinkTask.class.getName());
            add.accept("exception.class.name", Refusal.class.getName());
            add.accept("exception.message", String.valueOf(cause.getMessage()));
            add.accept("exception.stacktrace", cause + "\n");
        }
        Long timestamp = original.timestamp() < 0 ? null : original.timestamp();
        return new ProducerRecord<>(topic, null, timestamp, original.key(), original.value(), headers);
    }

    private void hear(Sent attempt) {
        try {
            attempt.answer.get();
        } catch (ExecutionException e) {
            waiting.addFirst(attempt.letter);
            Throwable cause = Objects.requireNonNullElse(e.getCause(), e);
            if (cause instanceof RetriableException) {
                outage.note(cause.toString());
                nextSendNanos = System.nanoTime() + PAUSE.toNanos();
            } else {
                leaveToConnect(cause);
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new ConnectException(e);
        }
    }

    private void leaveToConnect(Throwable cause) {
        refusal.note(cause.toString());
        sent.forEach(attempt -> waiting.add(attempt.letter));
        close();
        nextProducerNanos = System.nanoTime() + PAUSE_AFTER_REFUSAL.toNanos();
    }

    /** Hands over the oldest while too many wait. */
    void letGo(Consumer<Letter> owe) {
        while (waiting.size() > MOST_WAITING) {
            owe.accept(waiting.remove());
        }
    }

    void forget(Predicate<SinkRecord> isGone) {
        waiting.removeIf(letter -> isGone.test(letter.record));
        sent.removeIf(attempt -> isGone.test(attempt.letter.record));
    }

    /** The records whose offsets must not be committed yet. */
    Stream<SinkRecord> unwritten() {
        return Stream.concat(waiting.stream(), sent.stream().map(Sent::letter)).map(Letter::record);
    }

    int size() {
        return waiting.size() + sent.size();
    }

    @Override
    public void close() {
        if (producer != null) {
            producer.close(Duration.ZERO);
        }
        producer = null;
        sent.clear();
    }
}
