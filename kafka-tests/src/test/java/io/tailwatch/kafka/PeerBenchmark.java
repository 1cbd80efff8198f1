package io.tailwatch.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * What a position costs Kafka's brokers, as the peer of Tailwatch's log: the same 16 bytes, three replicas, all acknowledgements, TLS
 * and one reader. journal/kafka-as-a-peer.md has the command, to which {@code -Dbrokers}, {@code -Dvehicles}, {@code -Dwarmup} and {@code -Dticks} may be added.
 */
final class PeerBenchmark {
    private static final int BROKERS = Integer.getInteger("brokers", 3);
    private static final int VEHICLES = Integer.getInteger("vehicles", 1_200_000);
    private static final int WARM_UP_TICKS = Integer.getInteger("warmup", 45);
    private static final int TICKS = Integer.getInteger("ticks", 20);
    /** As many as Tailwatch has shards. */
    private static final int PARTITIONS = Math.max(5, BROKERS);

    private static final int POSITION_BYTES = 16;
    private static final int BATCH = 2_000;

    /**
     * @param packed whether a record is a whole batch, which a broker never opens, and not one position with its vehicle as the key
     * @param synced whether each append is synced, as Tailwatch's are. Kafka's default leaves that to the kernel.
     */
    private record Form(boolean packed, boolean synced) {
        String topic() {
            return (packed ? "batches" : "positions") + (synced ? "-synced" : "");
        }
    }

    private record Reading(Duration brokers, Duration clients) {
        static Reading of(Brokers brokers) {
            return new Reading(
                    brokers.cpuTime(),
                    ProcessHandle.current().info().totalCpuDuration().orElseThrow());
        }
    }

    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void saveAndReadOnce(@TempDir Path folder) throws Exception {
        try (Brokers brokers = new Brokers(folder, BROKERS);
                Admin admin = Admin.create(brokers.clientSettings(Map.of()))) {
            int warmUp = WARM_UP_TICKS;
            for (Form form : List.of(
                    new Form(false, true), new Form(false, false), new Form(true, true), new Form(true, false))) {
                Map<String, String> settings = Map.of(
                        "min.insync.replicas", "2", "flush.messages", String.valueOf(form.synced ? 1 : Long.MAX_VALUE));
                admin.createTopics(List.of(new NewTopic(form.topic(), PARTITIONS, (short) 3).configs(settings)))
                        .all()
                        .get();
                // A producer whose first batch comes before its partition's leader may be stuck until that batch
                // expires.
                Thread.sleep(Duration.ofSeconds(3));
                play(brokers, form, warmUp);
                admin.deleteTopics(List.of(form.topic())).all().get();
                warmUp = WARM_UP_TICKS / 4;
            }
        }
    }

    private void play(Brokers brokers, Form form, int warmUp) throws Exception {
        long all = (long) (warmUp + TICKS) * (VEHICLES / BATCH) * BATCH;
        var read = CompletableFuture.supplyAsync(() -> read(brokers, form, all));
        var saved = new AtomicLong();
        // It waits as long as one of Tailwatch's rounds.
        Map<String, Object> settings = Map.of("acks", "all", "linger.ms", 100, "batch.size", 1_000_000);
        try (var producer = new KafkaProducer<>(
                brokers.clientSettings(settings), new ByteArraySerializer(), new ByteArraySerializer())) {
            send(producer, form, warmUp, saved);
            Reading before = Reading.of(brokers);
            long startNanos = System.nanoTime();
            send(producer, form, TICKS, saved);
            double seconds = (double) (System.nanoTime() - startNanos) / 1e9;
            assertThat(saved).hasValue(all);
            assertThat(read.get(1, TimeUnit.MINUTES)).isEqualTo(all);
            Reading after = Reading.of(brokers);
            double timed = (double) all / (warmUp + TICKS) * TICKS;
            System.out.printf(
                    "%s: %,.0f positions/s, %.0f ns of the brokers' CPU each, and %.0f of the clients'%n",
                    form.topic(),
                    timed / seconds,
                    (double) after.brokers.minus(before.brokers).toNanos() / timed,
                    (double) after.clients.minus(before.clients).toNanos() / timed);
        }
    }

    private void send(KafkaProducer<byte[], byte[]> producer, Form form, int ticks, AtomicLong saved) {
        int batches = VEHICLES / BATCH;
        int inRecord = form.packed ? BATCH : 1;
        long startNanos = System.nanoTime();
        for (int batch = 0; batch < ticks * batches; batch++) {
            LockSupport.parkNanos(startNanos + TimeUnit.SECONDS.toNanos(batch) / batches - System.nanoTime());
            for (int sent = 0; sent < BATCH; sent += inRecord) {
                var record = form.packed
                        ? new ProducerRecord<byte[], byte[]>(
                                form.topic(), batch % PARTITIONS, null, bytes(BATCH * POSITION_BYTES))
                        : new ProducerRecord<>(form.topic(), bytes(Long.BYTES), bytes(POSITION_BYTES - Long.BYTES));
                var _ = producer.send(record, (_, failure) -> saved.addAndGet(failure == null ? inRecord : 0));
            }
        }
        producer.flush();
    }

    /** Nothing is compressed, so their values cost nothing. */
    private byte[] bytes(int count) {
        ByteBuffer bytes = ByteBuffer.allocate(count);
        while (bytes.hasRemaining()) {
            bytes.putLong(random.nextLong());
        }
        return bytes.array();
    }

    /** In large fetches, as a region reads once a tick. */
    private static long read(Brokers brokers, Form form, long all) {
        Map<String, Object> settings = Map.of(
                "fetch.min.bytes",
                1 << 20,
                "max.partition.fetch.bytes",
                8 << 20,
                "max.poll.records",
                100_000,
                "auto.offset.reset",
                "earliest");
        try (var consumer = new KafkaConsumer<>(
                brokers.clientSettings(settings), new ByteArrayDeserializer(), new ByteArrayDeserializer())) {
            consumer.assign(IntStream.range(0, PARTITIONS)
                    .mapToObj(partition -> new TopicPartition(form.topic(), partition))
                    .toList());
            long read = 0;
            while (read < all) {
                read += (long) consumer.poll(Duration.ofSeconds(1)).count() * (form.packed ? BATCH : 1);
            }
            return read;
        }
    }
}
