package io.tailwatch.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.Uuid;

/** A cluster of real brokers on loopback, with TLS to clients and between them. Each is a controller too. */
final class Brokers implements AutoCloseable {
    /** Those of Kafka's own start script. */
    private static final List<String> JVM_OPTIONS = List.of(
            "-Xms1g", "-Xmx1g", "-XX:+UseG1GC", "-XX:MaxGCPauseMillis=20", "-XX:InitiatingHeapOccupancyPercent=35");

    private static final String PASSWORD = "throwaway";

    private final List<Jvm> brokers = new ArrayList<>();
    private final List<String> addresses;
    private final Map<String, String> tls;

    Brokers(Path folder, int count) throws IOException, InterruptedException {
        addresses = freeAddresses(count);
        List<String> controllers = freeAddresses(count);
        String keys = selfSigned(folder).toString();
        tls = Map.of(
                "ssl.keystore.location", keys,
                "ssl.keystore.password", PASSWORD,
                "ssl.truststore.location", keys,
                "ssl.truststore.password", PASSWORD);
        String voters = IntStream.range(0, count)
                .mapToObj(id -> id + "@" + controllers.get(id))
                .collect(Collectors.joining(","));
        String shared = tls.entrySet().stream().map(Object::toString).collect(Collectors.joining("\n"));
        String cluster = "--cluster-id=" + Uuid.randomUuid();
        List<String> files = new ArrayList<>();
        for (int id = 0; id < count; id++) {
            String settings =
                    """
                    process.roles=broker,controller
                    node.id=%d
                    controller.quorum.voters=%s
                    listeners=SSL://%s,CONTROLLER://%s
                    listener.security.protocol.map=SSL:SSL,CONTROLLER:SSL
                    controller.listener.names=CONTROLLER
                    inter.broker.listener.name=SSL
                    log.segment.delete.delay.ms=0
                    log.dirs=%s
                    """.formatted(id, voters, addresses.get(id), controllers.get(id), folder.resolve("broker-" + id));
            files.add(Files.writeString(folder.resolve(id + ".properties"), settings + shared)
                    .toString());
            new Jvm(
                            folder.resolve("format.log"),
                            List.of(),
                            "kafka.tools.StorageTool",
                            "format",
                            cluster,
                            "-c",
                            files.get(id))
                    .awaitSuccess();
        }
        for (int id = 0; id < count; id++) {
            brokers.add(new Jvm(folder.resolve(id + ".log"), JVM_OPTIONS, "kafka.Kafka", files.get(id)));
        }
    }

    private static List<String> freeAddresses(int count) {
        return Stream.generate(() -> "127.0.0.1:" + Kafka.freePort())
                .distinct()
                .limit(count)
                .toList();
    }

    private static Path selfSigned(Path folder) throws IOException, InterruptedException {
        Path keys = folder.resolve("keys.p12");
        List<String> command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "keytool").toString(), "-keystore", keys.toString()));
        command.addAll(List.of(
                ("-genkeypair -keyalg EC -dname CN=broker -ext san=ip:127.0.0.1 -storepass " + PASSWORD).split(" ")));
        assertThat(new ProcessBuilder(command).start().waitFor()).isZero();
        return keys;
    }

    /** For any client of this cluster. */
    Map<String, Object> clientSettings(Map<String, Object> own) {
        Map<String, Object> settings = new HashMap<>(tls);
        settings.put("security.protocol", "SSL");
        settings.put("bootstrap.servers", String.join(",", addresses));
        settings.putAll(own);
        return settings;
    }

    Duration cpuTime() {
        return brokers.stream()
                .map(broker -> broker.handle().info().totalCpuDuration().orElseThrow())
                .reduce(Duration.ZERO, Duration::plus);
    }

    @Override
    public void close() {
        brokers.forEach(Jvm::close);
    }
}
