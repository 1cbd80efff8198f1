package io.tailwatch.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tailwatch.client.ClientOptions;
import io.tailwatch.client.TailwatchClient;
import io.tailwatch.model.Names;
import io.tailwatch.model.wire.Json;
import io.tailwatch.tools.ClusterSettings;
import io.tailwatch.tools.LocalCluster;
import java.net.URI;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.kafka.common.errors.InterruptException;

/** One small fleet, which goes through a broker, a worker and a cluster with the example's connectors. */
final class Pipeline implements AutoCloseable {
    static final Path GRAPH = Path.of("../examples/corner");
    static final String RIDER = "7b0e6f0c-5a0d-4c56-9f6e-0d1f2a3b4c5d";
    static final String FOLLOWER = "grå \"van\" 🚐";
    static final String BYSTANDER = "42";
    private static final long TICK_MILLIS = 500;

    final Kafka kafka;
    final TailwatchClient client;
    final Topic results;
    final Topic changes;
    final Topic refused;
    private final Thread fleet;

    Pipeline(Kafka kafka, LocalCluster... clusters) throws Exception {
        this.kafka = kafka;
        client = new TailwatchClient(ClientOptions.of(Stream.of(clusters)
                .flatMap(one -> one.clientOptions().servers().stream())
                .toList()));
        for (String topic : List.of("positions", "nested", "rides")) {
            kafka.createTopic(topic, 1);
        }
        results = kafka.read("results");
        changes = kafka.read("changes");
        refused = kafka.read("positions-refused");
        fleet = Thread.ofPlatform().daemon().start(this::drive);
    }

    static ClusterSettings settings(int servers) {
        return new ClusterSettings(servers, null, null, 1, 3, TICK_MILLIS, 1500L, null, null);
    }

    /** Starts the connectors, or points them at other servers, and waits for a new ride's results. */
    void connect(List<URI> servers) throws Exception {
        kafka.connect(
                "positions",
                servers,
                Map.of(
                        "value.converter",
                        "org.apache.kafka.connect.json.JsonConverter",
                        "value.converter.schemas.enable",
                        "false"));
        kafka.connect(
                "positions",
                servers,
                Map.of(
                        "name",
                        "nested",
                        "topics",
                        "nested",
                        "tailwatch.field.device",
                        "$key",
                        "tailwatch.field.time",
                        "gps.at"));
        kafka.connect("rides", servers, Map.of());
        kafka.connect("results", servers, Map.of("exactly.once.support", "required"));
        kafka.connect(
                "results",
                servers,
                Map.of("name", "changes", "tailwatch.results.topic", "changes", "tailwatch.only.changes", "true"));
        String ride = "warm-up " + UUID.randomUUID();
        startRide(ride, "");
        kafka.await(
                "both sources",
                () -> !results.valuesOf(ride).isEmpty()
                        && !changes.valuesOf(ride).isEmpty());
    }

    private void drive() {
        try {
            while (true) {
                long now = System.currentTimeMillis();
                Instant instant = Instant.ofEpochMilli(now);
                var _ = List.of(
                        kafka.send(
                                "positions",
                                now,
                                RIDER,
                                "{'device':'%s','time':%d,'lat':10.001,'lon':20.001}".formatted(RIDER, now)),
                        kafka.send(
                                "positions",
                                now,
                                FOLLOWER,
                                "{'device':%s,'time':'%s','edge':3,'offset_m':90,'lat':10.001,'lon':20.001}"
                                        .formatted(Json.MAPPER.valueToTree(FOLLOWER), instant)),
                        kafka.send(
                                "positions",
                                now,
                                BYSTANDER,
                                "{'device':'42','time':%d000,'edge':17,'offset_m':50}".formatted(now)),
                        kafka.send(
                                "nested", now, "cab", "{'gps':{'at':'%s'},'edge':17,'offset_m':0}".formatted(instant)));
                Thread.sleep(TICK_MILLIS);
            }
        } catch (InterruptedException | InterruptException over) {
            // The tests have ended.
        }
    }

    long startRide(String ride, String more) throws Exception {
        return kafka.write("rides", "{'ride':'%s','event':'start','rider':'%s'%s}".formatted(ride, RIDER, more));
    }

    long endRide(String ride, String more) throws Exception {
        return kafka.write("rides", "{'ride':'%s','event':'end'%s}".formatted(ride, more));
    }

    /** A ride's result that is exact and has this many matches, in a tick that is yet to come and has its own position. */
    JsonNode awaitPresent(String ride, int matches) throws Exception {
        long now = System.currentTimeMillis() / TICK_MILLIS;
        Supplier<Optional<JsonNode>> found = () -> results.valuesOf(ride).stream()
                .filter(result -> result.get("tick").asLong() > now
                        && result.get("status").asText().equals("exact")
                        && result.get("rider_silent_ticks").asInt() == 0
                        && result.get("matches").size() == matches)
                .findFirst();
        kafka.await("a timely result of " + ride, () -> found.get().isPresent());
        return found.get().orElseThrow();
    }

    Map<Long, JsonNode> standing() throws InterruptedException {
        return standing(client);
    }

    static Map<Long, JsonNode> standing(TailwatchClient client) throws InterruptedException {
        return client.request("GET", "/v1/queries", null)
                .get("queries")
                .valueStream()
                .collect(Collectors.toMap(query -> query.get("query").asLong(), query -> query));
    }

    private JsonNode queryOf(String ride) throws InterruptedException {
        return client.request("GET", "/v1/queries/" + Names.number(ride), null);
    }

    long versionOf(String ride) throws InterruptedException {
        return queryOf(ride).get("added_version").asLong();
    }

    /** Ends a ride, and checks that no tick of it was skipped or repeated. */
    void endAndCheckEveryTick(String ride) throws Exception {
        kafka.awaitCommit("rides", endRide(ride, ""));
        JsonNode query = queryOf(ride);
        long last = query.get("last_tick").asLong();
        kafka.await(
                "the last tick",
                () -> results.valuesOf(ride).getLast().get("tick").asLong() >= last);
        assertThat(results.valuesOf(ride))
                .extracting(result -> result.get("tick").asLong())
                .containsExactlyElementsOf(
                        LongStream.rangeClosed(query.get("first_tick").asLong(), last)
                                .boxed()
                                .toList());
        assertThat(changes.valuesOf(ride))
                .extracting(result -> result.get("tick").asLong())
                .isSorted()
                .doesNotHaveDuplicates();
    }

    @Override
    public void close() {
        fleet.interrupt();
        try {
            fleet.join();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
        List.of(results, changes, refused).forEach(Topic::close);
        client.close();
    }
}
