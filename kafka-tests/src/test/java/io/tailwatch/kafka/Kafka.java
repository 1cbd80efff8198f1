package io.tailwatch.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.model.wire.Json;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.concurrent.Callable;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TransactionDescription;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.serialization.StringSerializer;

/** A real broker, and a real Connect worker in exactly-once mode, each a process on loopback. */
final class Kafka implements AutoCloseable {
    private static final Duration PATIENCE = Duration.ofSeconds(90);
    private static final Path EXAMPLE = Path.of("../examples/kafka");

    private static final List<String> LIGHT = List.of("-Xmx500m", "-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC");

    final Jvm broker;
    final Jvm worker;
    final String address = "127.0.0.1:" + freePort();

    private final String rest = "http://127.0.0.1:" + freePort();
    private final HttpClient http = HttpClient.newHttpClient();
    private final Path folder;
    private final List<String> jvmOptions;
    private final boolean hasDefaults;
    private final Admin admin;
    private final KafkaProducer<String, String> producer;

    Kafka(Path folder) throws Exception {
        this(folder, LIGHT);
    }

    Kafka(Path folder, List<String> jvmOptions) throws Exception {
        this(folder, jvmOptions, false);
    }

    /** Without the example's interval between flushes, and without its overrides of the sinks' clients. */
    static Kafka withConnectsDefaults(Path folder) throws Exception {
        return new Kafka(folder, LIGHT, true);
    }

    private Kafka(Path folder, List<String> jvmOptions, boolean hasDefaults) throws Exception {
        this.hasDefaults = hasDefaults;
        this.folder = folder;
        this.jvmOptions = jvmOptions;
        String controller = "127.0.0.1:" + freePort();
        String brokerFile = Files.writeString(folder.resolve("broker.properties"), """
                process.roles=broker,controller
                node.id=1
                controller.quorum.voters=1@%2$s
                listeners=PLAINTEXT://%1$s,CONTROLLER://%2$s
                controller.listener.names=CONTROLLER
                log.dirs=%3$s
                offsets.topic.replication.factor=1
                offsets.topic.num.partitions=1
                transaction.state.log.replication.factor=1
                transaction.state.log.min.isr=1
                transaction.state.log.num.partitions=1
                auto.create.topics.enable=false
                group.initial.rebalance.delay.ms=0
                broker.session.timeout.ms=5000
                broker.heartbeat.interval.ms=500
                log.cleaner.dedupe.buffer.size=8388608
                """.formatted(
                                address, controller, folder.resolve("broker")))
                .toString();
        new Jvm(
                        folder.resolve("format.log"),
                        jvmOptions,
                        "kafka.tools.StorageTool",
                        "format",
                        "--cluster-id=" + Uuid.randomUuid(),
                        "-c",
                        brokerFile)
                .awaitSuccess();
        broker = new Jvm(folder.resolve("broker.log"), jvmOptions, "kafka.Kafka", brokerFile);

        worker = startWorker("worker", rest);
        admin = Admin.create(Map.of("bootstrap.servers", address));
        producer = new KafkaProducer<>(
                Map.of("bootstrap.servers", address, "batch.size", 1 << 18),
                new StringSerializer(),
                new StringSerializer());
    }

    Jvm startSecondWorker() throws IOException {
        return startWorker("second-worker", "http://127.0.0.1:" + freePort());
    }

    private Jvm startWorker(String name, String listener) throws IOException {
        // Of two lines with one key, the later counts.
        Path workerFile = Files.writeString(
                folder.resolve(name + ".properties"),
                Files.readString(EXAMPLE.resolve("worker.properties"))
                                .replace("offset.storage.file", "# offset.storage.file")
                                .replace("offset.flush", hasDefaults ? "# offset.flush" : "offset.flush")
                        + """
                bootstrap.servers=%s
                listeners=%s
                plugin.path=%s
                plugin.discovery=service_load
                exactly.once.source.support=enabled
                group.id=workers
                heartbeat.interval.ms=1000
                scheduled.rebalance.max.delay.ms=0
                config.storage.topic=connect-configs
                config.storage.replication.factor=1
                offset.storage.topic=connect-offsets
                offset.storage.replication.factor=1
                offset.storage.partitions=1
                status.storage.topic=connect-statuses
                status.storage.replication.factor=1
                status.storage.partitions=1
                """.formatted(address, listener, Files.createDirectories(folder.resolve("plugins"))));
        String flushes = "-Dorg.slf4j.simpleLogger.log.org.apache.kafka.connect.runtime.WorkerSinkTask=debug";
        return new Jvm(
                folder.resolve(name + ".log"),
                jvmOptions.equals(LIGHT)
                        ? Stream.concat(LIGHT.stream(), Stream.of(flushes)).toList()
                        : jvmOptions,
                "org.apache.kafka.connect.cli.ConnectDistributed",
                workerFile.toString());
    }

    /** Below those that the system gives to connections, since a restart must find it still free. */
    static int freePort() {
        while (true) {
            int port = ThreadLocalRandom.current().nextInt(20_000, 30_000);
            try (ServerSocket socket = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
                return socket.getLocalPort();
            } catch (IOException taken) {
                // Another will do.
            }
        }
    }

    void createTopic(String name, int partitions) throws Exception {
        admin.createTopics(List.of(new NewTopic(name, partitions, (short) 1)))
                .all()
                .get();
        // A producer whose first batch comes before its partition's leader may be stuck until that batch expires.
        Map<TopicPartition, OffsetSpec> ends = IntStream.range(0, partitions)
                .boxed()
                .collect(Collectors.toMap(number -> new TopicPartition(name, number), _ -> OffsetSpec.latest()));
        await(
                "the leaders of " + name,
                () -> admin.listOffsets(ends)
                        .all()
                        .toCompletionStage()
                        .handle((_, failure) -> failure == null)
                        .toCompletableFuture()
                        .get());
    }

    void deleteTopic(String name) throws Exception {
        admin.deleteTopics(List.of(name)).all().get();
        await("the deletion", () -> !admin.listTopics().names().get().contains(name));
    }

    /** Starts a connector with the settings of one of the example's, but for these. */
    void connect(String example, List<URI> servers, Map<String, String> changes) throws Exception {
        Properties settings = new Properties();
        try (var text = Files.newBufferedReader(EXAMPLE.resolve(example + ".properties"))) {
            settings.load(text);
        }
        settings.put("tailwatch.servers", servers.stream().map(URI::toString).collect(Collectors.joining(",")));
        settings.replace("tailwatch.kafka.bootstrap.servers", address);
        settings.keySet().removeIf(name -> hasDefaults && name.toString().contains(".override."));
        settings.putAll(changes);
        order(
                "PUT",
                "/connectors/" + settings.get("name") + "/config",
                new String(Json.write(settings), StandardCharsets.UTF_8));
    }

    /** Repeats a request to the worker until it succeeds. */
    void order(String method, String path, String body) throws Exception {
        HttpRequest request = HttpRequest.newBuilder(URI.create(rest + path))
                .header("Content-Type", "application/json")
                .method(method, HttpRequest.BodyPublishers.ofString(body))
                .build();
        await(method + " " + path, () -> {
            try {
                return http.send(request, HttpResponse.BodyHandlers.discarding())
                                        .statusCode()
                                / 100
                        == 2;
            } catch (IOException notUp) {
                return false;
            }
        });
    }

    Future<RecordMetadata> send(String topic, long timestamp, String key, String json) {
        return producer.send(new ProducerRecord<>(topic, null, timestamp, key, json.replace('\'', '"')));
    }

    /** Returns its offset. */
    long write(String topic, String json) throws Exception {
        return send(topic, System.currentTimeMillis(), null, json).get().offset();
    }

    /** The sum over a sink's partitions. */
    long committed(String connector) throws Exception {
        return admin
                .listConsumerGroupOffsets("connect-" + connector)
                .partitionsToOffsetAndMetadata()
                .get()
                .values()
                .stream()
                .filter(Objects::nonNull)
                .mapToLong(OffsetAndMetadata::offset)
                .sum();
    }

    void awaitCommit(String sink, long offset) throws Exception {
        await("a commit of " + sink, () -> committed(sink) > offset);
    }

    /** Until a flush of the sink's offsets has begun and ended, whether or not any has moved. */
    void awaitFlush(String sink) throws Exception {
        Pattern flush = Pattern.compile("id=" + sink + "-0\\} (Skipping offset commit|Finished offset commit)");
        int logged = worker.output().length();
        await(
                "a flush of " + sink,
                () -> flush.matcher(worker.output().substring(logged)).results().count() >= 2);
    }

    void resetOffsets(String connector) throws Exception {
        order("PUT", "/connectors/" + connector + "/stop", "");
        order("DELETE", "/connectors/" + connector + "/offsets", "");
        order("PUT", "/connectors/" + connector + "/resume", "");
    }

    /** Of a source's task. */
    TransactionDescription transactionOf(String connector) throws Exception {
        String id = "workers-" + connector + "-0";
        return admin.describeTransactions(List.of(id)).description(id).get();
    }

    boolean hasFailed(String connector) throws Exception {
        return statusOf(connector).contains("\"FAILED\"");
    }

    /** Of its first task. */
    void awaitState(String connector, String state) throws Exception {
        await(
                connector + " " + state,
                () -> Json.MAPPER
                        .readTree(statusOf(connector))
                        .at("/tasks/0/state")
                        .asText()
                        .equals(state));
    }

    private String statusOf(String connector) throws Exception {
        HttpRequest request = HttpRequest.newBuilder(URI.create(rest + "/connectors/" + connector + "/status"))
                .build();
        return http.send(request, HttpResponse.BodyHandlers.ofString()).body();
    }

    Topic read(String topic) throws Exception {
        createTopic(topic, 1);
        return new Topic(address, topic);
    }

    void await(String what, Callable<Boolean> condition) throws Exception {
        long start = System.nanoTime();
        while (!condition.call()) {
            assertThat(Duration.ofNanos(System.nanoTime() - start))
                    .as(() -> "waiting for " + what + "\n"
                            + worker.output()
                                    .lines()
                                    .filter(line -> line.matches(".*( ERROR |Exception|io\\.tailwatch).*"))
                                    .limit(200)
                                    .collect(Collectors.joining("\n")))
                    .isLessThan(PATIENCE);
            Thread.sleep(100);
        }
    }

    @Override
    public void close() {
        producer.close(Duration.ZERO);
        admin.close(Duration.ZERO);
        http.close();
        worker.close();
        broker.close();
    }
}
