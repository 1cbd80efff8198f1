package io.tailwatch.kafka;

import io.tailwatch.model.wire.Json;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.connect.errors.ConnectException;
import org.jspecify.annotations.Nullable;

/** The {@link State} in a topic, which is created at its first use. Not thread-safe. */
final class StateTopic implements State {
    /** Longer than any ride, and than a sink goes without naming a device again. */
    static final Duration RETENTION = Duration.ofDays(7);

    private static final Duration PAUSE = Duration.ofMillis(100);

    private record Sent(Entry entry, Future<RecordMetadata> answer, long nanos) {}

    private final Settings settings;
    private final TopicPartition partition;
    private final String name;
    private final Outage outage;
    private final Deque<Entry> unsent = new ArrayDeque<>();
    private final Deque<Sent> sent = new ArrayDeque<>();
    private final LastWrite lastWrite;
    private final StateTopicSetup setup;
    private volatile boolean setupIsDue;
    private boolean exists;
    private long unsentSinceNanos;
    private @Nullable Future<?> creation;
    private @Nullable Uuid topicId;
    private @Nullable Admin admin;
    private @Nullable KafkaProducer<byte[], byte[]> producer;
    private @Nullable KafkaConsumer<byte[], byte[]> consumer;
    private @Nullable KafkaConsumer<byte[], byte[]> checker;

    StateTopic(Settings settings) {
        this.settings = settings;
        partition = new TopicPartition(settings.getString(Settings.STATE_TOPIC), 0);
        name = "the topic %s at %s".formatted(partition.topic(), settings.getList(Settings.BROKERS));
        outage = new Outage(name);
        lastWrite = new LastWrite(partition);
        setup = new StateTopicSetup(partition.topic());
    }

    private interface Step {
        /** Returns whether it is done. */
        boolean run(long untilNanos) throws ExecutionException, InterruptedException, TimeoutException;
    }

    /** @param patience for the topic to be there */
    private boolean attempt(Duration patience, Step step) throws InterruptedException {
        long untilNanos = System.nanoTime() + PATIENCE.toNanos();
        try {
            awaitTopic(patience);
            setUpIfDue();
            return step.run(untilNanos);
        } catch (TimeoutException e) {
            outage.note("the brokers have not answered");
        } catch (ExecutionException | KafkaException e) {
            Throwable cause = e instanceof ExecutionException ? Objects.requireNonNullElse(e.getCause(), e) : e;
            if (isUnknownHost(cause)) {
                close();
            } else if (!(cause instanceof RetriableException)) {
                throw new ConnectException("cannot use " + name + ": " + cause.getMessage(), cause);
            }
            outage.note(cause.toString());
            Thread.sleep(PAUSE.toMillis());
        }
        setUpAgain();
        return false;
    }

    /** It may have been deleted. */
    private void setUpAgain() {
        setupIsDue = true;
        setUpIfDue();
    }

    private void setUpIfDue() {
        if (setupIsDue && exists && (creation == null || creation.isDone())) {
            creation = createAfter(PATIENCE);
        }
    }

    /** Beside the task, whose other work must not wait for a silent broker. */
    private Future<?> createAfter(Duration pause) {
        FutureTask<Boolean> job = new FutureTask<>(() -> {
            Thread.sleep(pause.toMillis());
            Admin brokers = Admin.create(settings.kafka());
            try {
                setupIsDue = false;
                setup.ensure(brokers, System.nanoTime() + 5 * PATIENCE.toNanos());
                return true;
            } catch (ExecutionException | TimeoutException e) {
                setupIsDue = true;
                throw e;
            } finally {
                brokers.close(Duration.ZERO);
            }
        });
        Thread thread = new Thread(job, "tailwatch-state");
        thread.setDaemon(true);
        thread.start();
        return job;
    }

    /** A broker's name may go with the broker. Kafka's clients then give up for good, with a type that older ones lack. */
    private static boolean isUnknownHost(@Nullable Throwable failure) {
        return failure != null
                && (failure.getClass().getSimpleName().equals("BootstrapResolutionException")
                        || String.valueOf(failure.getMessage()).startsWith("No resolvable bootstrap urls")
                        || isUnknownHost(failure.getCause()));
    }

    static <T> T await(Future<T> answer, long untilNanos)
            throws ExecutionException, InterruptedException, TimeoutException {
        return answer.get(Math.max(0, untilNanos - System.nanoTime()), TimeUnit.NANOSECONDS);
    }

    private void awaitTopic(Duration patience) throws ExecutionException, InterruptedException, TimeoutException {
        if (exists) {
            return;
        }
        if (creation == null) {
            creation = createAfter(Duration.ZERO);
        }
        try {
            creation.get(patience.toNanos(), TimeUnit.NANOSECONDS);
            exists = true;
        } catch (ExecutionException e) {
            creation = null;
            if (e.getCause() instanceof TimeoutException silence) {
                throw silence;
            }
            throw e.getCause() instanceof ExecutionException refusal ? refusal : e;
        }
    }

    @Override
    public void add(Entry entry) {
        if (unsent.isEmpty()) {
            unsentSinceNanos = System.nanoTime();
        }
        unsent.add(entry);
    }

    @Override
    public boolean write(Duration patience) throws InterruptedException {
        return (unsent.isEmpty() && sent.isEmpty()) || attempt(patience, untilNanos -> write(untilNanos, patience));
    }

    private boolean write(long untilNanos, Duration patience)
            throws ExecutionException, InterruptedException, TimeoutException {
        KafkaProducer<byte[], byte[]> open = producer();
        long takenByNanos = System.nanoTime() + patience.toNanos();
        while (!unsent.isEmpty() && System.nanoTime() - untilNanos < 0) {
            byte[] key = Json.write(unsent.element());
            Future<RecordMetadata> answer = open.send(new ProducerRecord<>(partition.topic(), 0, key, new byte[0]));
            if (isTaken(answer)) {
                unsentSinceNanos = System.nanoTime();
                sent.add(new Sent(unsent.remove(), answer, unsentSinceNanos));
            } else if (System.nanoTime() - takenByNanos >= 0) {
                break;
            }
        }
        long answeredByNanos = Math.min(untilNanos, System.nanoTime() + patience.toNanos());
        try {
            for (; !sent.isEmpty(); sent.remove()) {
                lastWrite.note(await(sent.element().answer, answeredByNanos));
            }
        } catch (TimeoutException e) {
            if (System.nanoTime() - sent.element().nanos >= PATIENCE.toNanos()) {
                throw e;
            }
            return false;
        } catch (ExecutionException e) {
            while (!sent.isEmpty()) {
                unsent.addFirst(sent.removeLast().entry);
            }
            throw e;
        }
        if (!unsent.isEmpty() && System.nanoTime() - unsentSinceNanos >= PATIENCE.toNanos()) {
            throw new TimeoutException();
        }
        return unsent.isEmpty();
    }

    /** The producer takes no record while it has no description of the topic, or no room. */
    private static boolean isTaken(Future<RecordMetadata> answer) throws InterruptedException {
        try {
            if (answer.isDone()) {
                answer.get();
            }
            return true;
        } catch (ExecutionException e) {
            return !(e.getCause() instanceof org.apache.kafka.common.errors.TimeoutException);
        }
    }

    @Override
    public boolean hasLostEntries() {
        try {
            boolean lost = lastWrite.isLost(this::checker);
            if (lost || lastWrite.isLongUnanswered()) {
                setUpAgain();
            }
            return lost;
        } catch (KafkaException e) {
            outage.note("its last entry cannot be read back: " + e);
            return false;
        }
    }

    @Override
    public void readOn(Consumer<Entry> reader) throws InterruptedException {
        attempt(Duration.ZERO, untilNanos -> {
            consumer().poll(Duration.ZERO).forEach(record -> reader.accept(read(record)));
            return true;
        });
    }

    @Override
    public boolean catchUp(Consumer<Entry> reader) throws InterruptedException {
        return attempt(PATIENCE, untilNanos -> {
            KafkaConsumer<byte[], byte[]> open = consumer();
            long end = Objects.requireNonNull(
                    open.endOffsets(List.of(partition), PATIENCE).get(partition));
            boolean isCutShort = open.position(partition, PATIENCE) > end;
            if (isMadeAnew(untilNanos) || isCutShort) {
                open.seekToBeginning(List.of(partition));
                setUpAgain();
            }
            ConsumerRecord<byte[], byte[]> lastRead = null;
            while (open.position(partition, PATIENCE) < end) {
                if (System.nanoTime() - untilNanos >= 0) {
                    outage.note("it has not been read to its end, offset " + end);
                    return false;
                }
                for (ConsumerRecord<byte[], byte[]> record : open.poll(PAUSE)) {
                    reader.accept(read(record));
                    lastRead = record;
                }
            }
            if (lastRead != null && sent.isEmpty() && unsent.isEmpty()) {
                lastWrite.noteRead(lastRead);
            }
            return true;
        });
    }

    /** True once for each new topic of this name, which may be longer than the old one already. */
    private boolean isMadeAnew(long untilNanos) throws ExecutionException, InterruptedException, TimeoutException {
        if (admin == null) {
            admin = Admin.create(settings.kafka());
        }
        var described = await(admin.describeTopics(List.of(partition.topic())).allTopicNames(), untilNanos);
        Uuid earlier = topicId;
        topicId = Objects.requireNonNull(described.get(partition.topic())).topicId();
        return earlier != null && !earlier.equals(topicId);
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
            config.put("linger.ms", 0);
            config.put("max.block.ms", A_MOMENT.toMillis());
            // Else it forgets the topic in five quiet minutes, and the next entry waits until a broker describes it.
            config.put("metadata.max.idle.ms", RETENTION.toMillis());
            config.putIfAbsent("batch.size", 1 << 18);
            producer = new KafkaProducer<>(config, new ByteArraySerializer(), new ByteArraySerializer());
        }
        return producer;
    }

    private KafkaConsumer<byte[], byte[]> consumer() {
        if (consumer == null) {
            consumer = newConsumer("earliest");
        }
        return consumer;
    }

    private KafkaConsumer<byte[], byte[]> checker() {
        if (checker == null) {
            checker = newConsumer("none");
        }
        return checker;
    }

    private KafkaConsumer<byte[], byte[]> newConsumer(String offsetReset) {
        Map<String, Object> config = settings.kafka();
        config.put("auto.offset.reset", offsetReset);
        config.put("enable.auto.commit", false);
        config.put("allow.auto.create.topics", false);
        config.putIfAbsent("max.poll.records", 10_000);
        // The next catching up waits behind the fetch that the last one left open.
        config.put("fetch.max.wait.ms", 10);
        var opened = new KafkaConsumer<>(config, new ByteArrayDeserializer(), new ByteArrayDeserializer());
        opened.assign(List.of(partition));
        return opened;
    }

    @Override
    @SuppressWarnings("deprecation") // Workers before Kafka 4.1 have no other way to close a consumer at once.
    public void close() {
        if (creation != null) {
            creation.cancel(true);
        }
        if (admin != null) {
            admin.close(Duration.ZERO);
        }
        if (producer != null) {
            producer.close(Duration.ZERO);
        }
        if (consumer != null) {
            consumer.close(Duration.ZERO);
        }
        if (checker != null) {
            checker.close(Duration.ZERO);
        }
        checker = null;
        admin = null;
        creation = null;
        producer = null;
        consumer = null;
    }
}
