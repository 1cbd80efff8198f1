package io.tailwatch.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tailwatch.client.ClientOptions;
import io.tailwatch.client.TailwatchClient;
import io.tailwatch.model.Outcome;
import io.tailwatch.model.PositionBatch;
import io.tailwatch.model.wire.Json;
import io.tailwatch.tools.ClusterSettings;
import io.tailwatch.tools.LocalCluster;
import io.tailwatch.tools.standby.StandbyOf;
import io.tailwatch.tools.standby.Switching;
import java.lang.management.ManagementFactory;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import javax.management.ObjectName;
import org.apache.kafka.clients.admin.TransactionState;
import org.apache.kafka.common.errors.InterruptException;
import org.apache.kafka.common.errors.TopicExistsException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** One fleet goes through a real broker, worker and cluster. The tests share them, so the one that kills them is last. */
@Timeout(300)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
final class PipelineTest {
    private static final Path GRAPH = Path.of("../examples/corner");
    private static final List<String> LIGHT = List.of("-Xmx500m", "-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC");
    private static final String RIDER = "7b0e6f0c-5a0d-4c56-9f6e-0d1f2a3b4c5d";
    private static final String FOLLOWER = "grå \"van\" 🚐";
    private static final String BYSTANDER = "42";

    @TempDir
    static Path folder;

    private static Kafka kafka;
    private static LocalCluster cluster;
    private static LocalCluster standby;
    private static TailwatchClient client;
    private static Topic results;
    private static Topic changes;
    private static Topic refused;
    private static Thread fleet;

    @BeforeAll
    static void start() throws Exception {
        kafka = new Kafka(folder, LIGHT);
        cluster = LocalCluster.start(
                GRAPH, folder.resolve("first"), new ClusterSettings(3, null, null, 1, 3, 500L, 1500L, null, null), 1);
        standby = LocalCluster.start(
                GRAPH,
                folder.resolve("second"),
                new ClusterSettings(1, null, null, 1, null, null, null, null, null),
                1,
                new StandbyOf(cluster.folder(), cluster.clientOptions()));
        List<URI> servers = Stream.of(cluster, standby)
                .flatMap(one -> one.clientOptions().servers().stream())
                .toList();
        client = new TailwatchClient(ClientOptions.of(servers));
        for (String topic : List.of("positions", "slow", "rides")) {
            kafka.createTopic(topic, 1);
        }
        results = kafka.read("results");
        changes = kafka.read("changes");
        refused = kafka.read("positions-refused");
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
                        "slow",
                        "topics",
                        "slow",
                        "tailwatch.carry.late.ms",
                        "30000",
                        "tailwatch.field.device",
                        "$key",
                        "tailwatch.field.time",
                        "gps.at",
                        "value.converter",
                        "org.apache.kafka.connect.converters.ByteArrayConverter"));
        kafka.connect("rides", servers, Map.of());
        kafka.connect("results", servers, Map.of("exactly.once.support", "required"));
        kafka.connect(
                "results",
                servers,
                Map.of("name", "changes", "tailwatch.results.topic", "changes", "tailwatch.only.changes", "true"));
        fleet = Thread.ofPlatform().daemon().start(PipelineTest::drive);
        startRide("warm-up", "");
        kafka.await(
                "both sources",
                () -> !results.valuesOf("warm-up").isEmpty()
                        && !changes.valuesOf("warm-up").isEmpty());
    }

    private static void drive() {
        try {
            while (true) {
                long now = System.currentTimeMillis();
                String late = Instant.ofEpochMilli(now - 5000).toString();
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
                                        .formatted(Json.MAPPER.valueToTree(FOLLOWER), Instant.ofEpochMilli(now))),
                        kafka.send(
                                "positions",
                                now,
                                BYSTANDER,
                                "{'device':42,'time':%d000,'edge':17,'offset_m':50}".formatted(now)),
                        kafka.send(
                                "slow", now, "slow-cab", "{'gps':{'at':'%s'},'edge':17,'offset_m':0}".formatted(late)));
                Thread.sleep(500);
            }
        } catch (InterruptedException | InterruptException over) {
            // The tests have ended.
        }
    }

    @AfterAll
    static void stop() throws Exception {
        if (fleet != null) {
            fleet.interrupt();
            fleet.join();
        }
        for (AutoCloseable part : new AutoCloseable[] {results, changes, refused, client, kafka, standby, cluster}) {
            if (part != null) {
                part.close();
            }
        }
    }

    private static long startRide(String ride, String more) throws Exception {
        return kafka.write("rides", "{'ride':'%s','event':'start','rider':'%s'%s}".formatted(ride, RIDER, more));
    }

    private static long endRide(String ride, String more) throws Exception {
        return kafka.write("rides", "{'ride':'%s','event':'end'%s}".formatted(ride, more));
    }

    private static void awaitCommit(String sink, long offset) throws Exception {
        kafka.await("a commit of " + sink, () -> kafka.committed(sink) > offset);
    }

    /** A ride's result that is exact and has this many matches, in a tick that is yet to come and has its own position. */
    private static JsonNode awaitPresent(String ride, int matches) throws Exception {
        long now = System.currentTimeMillis() / 500;
        Supplier<Optional<JsonNode>> found = () -> results.valuesOf(ride).stream()
                .filter(result -> result.get("tick").asLong() > now
                        && result.get("status").asText().equals("exact")
                        && result.get("rider_silent_ticks").asInt() == 0
                        && result.get("matches").size() == matches)
                .findFirst();
        kafka.await("a timely result of " + ride, () -> found.get().isPresent());
        return found.get().orElseThrow();
    }

    private static Map<Long, JsonNode> standing() throws InterruptedException {
        return client.request("GET", "/v1/queries", null)
                .get("queries")
                .valueStream()
                .collect(Collectors.toMap(query -> query.get("query").asLong(), query -> query));
    }

    @Test
    void resultsHaveTheUsersOwnIdsAndACarriedDevice() throws Exception {
        startRide("ride/1", "");
        JsonNode result = awaitPresent("ride/1", 3);
        assertThat(result.get("ride").asText()).isEqualTo("ride/1");
        assertThat(result.findValuesAsText("device")).containsExactly(FOLLOWER, BYSTANDER, "slow-cab");
        assertThat(result.findValuesAsText("score_m")).containsExactly("30.0", "450.0", "600.0");
        assertThat(result.findValues("lag_ticks")).allMatch(JsonNode::isNull);
        assertThat(result.get("positions").asInt()).isBetween(1, 4);
    }

    @Test
    void theExamplesSettingsKeepEveryDigitOfANumericId() throws Exception {
        kafka.write("rides", "{'ride':89014103211118510720,'event':'start','rider':'%s','k':1}".formatted(RIDER));
        assertThat(awaitPresent("89014103211118510720", 1).get("ride").asText()).isEqualTo("89014103211118510720");
    }

    @Test
    void aStateTopicThatHasLostItsEndIsNoticedAndReadAgain() throws Exception {
        Settings settings = new Settings(
                Settings.definition(),
                Map.of(
                        Settings.SERVERS,
                        client.servers().getFirst().toString(),
                        Settings.BROKERS,
                        kafka.address,
                        Settings.STATE_TOPIC,
                        "cut"));
        List<Entry> read = new ArrayList<>();
        try (State first = new StateTopic(settings);
                State second = new StateTopic(settings)) {
            Stream.of("a", "b", "c").forEach(device -> first.add(Entry.ofDevice(device)));
            kafka.await("three entries", () -> first.write(State.PATIENCE) && first.catchUp(read::add));
            assertThat(first.hasLostEntries()).isFalse();

            kafka.deleteTopic("cut");
            second.add(Entry.ofDevice("d"));
            kafka.await("the new topic", () -> second.write(State.PATIENCE) && first.catchUp(read::add));
            assertThat(read).contains(Entry.ofDevice("d"));
            kafka.await("the loss", first::hasLostEntries);

            kafka.deleteTopic("cut");
            second.add(Entry.ofDevice("e"));
            kafka.await("the topic, from a task that had used it", () -> second.write(State.PATIENCE));
        }
    }

    private static State unusedStateIn(String topic, Map<String, String> more) {
        Map<String, String> given = new HashMap<>(more);
        given.put(Settings.SERVERS, client.servers().getFirst().toString());
        given.put(Settings.BROKERS, kafka.address);
        given.put(Settings.STATE_TOPIC, topic);
        return new StateTopic(new Settings(Settings.definition(), given));
    }

    private static State stateIn(String topic, Map<String, String> more) throws Exception {
        State state = unusedStateIn(topic, more);
        state.add(Entry.ofDevice("first"));
        kafka.await("the first entry", () -> state.write(State.PATIENCE));
        return state;
    }

    @Test
    void aTaskWithNothingToWriteNoticesThatTheStateTopicIsGone() throws Exception {
        try (State state = stateIn("quiet", Map.of())) {
            state.add(Entry.ofDevice("second"));
            kafka.await("the second entry", () -> state.write(State.PATIENCE));
            kafka.deleteTopic("quiet");
            kafka.await("the loss", state::hasLostEntries);
            assertThat(kafka.settingOf("quiet", "cleanup.policy")).isEqualTo("compact,delete");
        }
    }

    @Test
    void soDoesOneThatHasOnlyRead() throws Exception {
        try (State writer = stateIn("read", Map.of())) {
            writer.add(Entry.ofDevice("second"));
            kafka.await("the second entry", () -> writer.write(State.PATIENCE));
        }
        try (State reader = unusedStateIn("read", Map.of())) {
            kafka.await("the entries", () -> reader.catchUp(_ -> {}));
            kafka.deleteTopic("read");
            kafka.await("the loss", reader::hasLostEntries);
        }
    }

    @Test
    void aStateTopicThatComesBackWithTheBrokersDefaultsGetsItsSettings() throws Exception {
        try (State state = stateIn("bare", Map.of())) {
            kafka.await("the old topic", () -> state.catchUp(_ -> {}));
            kafka.deleteTopic("bare");
            try {
                kafka.createTopic("bare", 1);
            } catch (ExecutionException e) {
                // After a slow first attempt, the task may have been quicker.
                assertThat(e).hasCauseInstanceOf(TopicExistsException.class);
            }
            kafka.await("the settings", () -> {
                state.hasLostEntries();
                return state.catchUp(_ -> {})
                        && kafka.settingOf("bare", "cleanup.policy").equals("compact,delete");
            });
        }
    }

    @Test
    void aStateTopicThatIsMadeAgainIsReadFromItsStartEvenIfItIsLonger() throws Exception {
        List<Entry> read = new ArrayList<>();
        try (State reader = stateIn("remade", Map.of())) {
            reader.add(Entry.ofDevice("old"));
            kafka.await("the old topic", () -> reader.write(State.PATIENCE) && reader.catchUp(read::add));
            kafka.deleteTopic("remade");
            List<Entry> later = Stream.of("a", "b", "c").map(Entry::ofDevice).toList();
            try (State writer = stateIn("remade", Map.of())) {
                later.forEach(writer::add);
                kafka.await("the new topic", () -> writer.write(State.PATIENCE) && reader.catchUp(read::add));
            }
            assertThat(read).containsAll(later);
        }
    }

    @Test
    void aStateTopicTakesEntriesFromAClockThatIsAhead() throws Exception {
        stateIn("ahead", Map.of()).close();
        long ahead = System.currentTimeMillis() + 7_200_000;

        assertThat(kafka.send("ahead", ahead, "key", "").get().timestamp()).isLessThan(ahead);
    }

    /** A producer that has forgotten its topic blocks in send until some broker has described it again. */
    @Test
    void aNameAfterAQuietSpellWaitsForNoDescriptionOfTheTopic() throws Exception {
        Map<String, String> forgetful = Map.of(
                Settings.KAFKA + "client.id", "idle",
                Settings.KAFKA + "metadata.max.idle.ms", "5000",
                Settings.KAFKA + "metadata.max.age.ms", "200");
        Callable<Object> waited = () -> ManagementFactory.getPlatformMBeanServer()
                .getAttribute(
                        new ObjectName("kafka.producer:type=producer-metrics,client-id=idle"),
                        "metadata-wait-time-ns-total");
        try (State state = stateIn("idle", forgetful)) {
            Object before = waited.call();
            Thread.sleep(6000);
            state.add(Entry.ofDevice("second"));
            kafka.await("the second entry", () -> state.write(State.PATIENCE));
            assertThat(waited.call()).isEqualTo(before);
        }
    }

    /** A worker that is killed in a transaction cannot start again until that expires. */
    @Test
    void theExamplesSourceHasTransactionsOfAMinuteAtMost() throws Exception {
        assertThat(kafka.transactionOf("results").transactionTimeoutMs())
                .isLessThanOrEqualTo(Duration.ofMinutes(1).toMillis());
    }

    @Test
    @ExpectedToFail(value = "journal/bug-kafka-transaction-expired.md", withExceptions = AssertionError.class)
    void aSourceOutwaitsAnOutageOfItsTopicThatIsLongerThanATransaction() throws Exception {
        try (Topic before = kafka.read("away")) {
            kafka.connect(
                    "results",
                    client.servers(),
                    Map.of(
                            "name", "away",
                            "tailwatch.results.topic", "away",
                            "producer.override.transaction.timeout.ms", "3000"));
            kafka.await("a result", () -> !before.soFar().isEmpty() || kafka.hasFailed("away"));
            kafka.deleteTopic("away");
            kafka.await("the abort", () -> kafka.transactionOf("away").state() == TransactionState.COMPLETE_ABORT);
            try (Topic after = kafka.read("away")) {
                kafka.await("the return", () -> !after.soFar().isEmpty() || kafka.hasFailed("away"));
            }
            assertThat(kafka.hasFailed("away")).as("the task has failed").isFalse();
        } finally {
            kafka.order("DELETE", "/connectors/away", "");
        }
    }

    @Test
    void aRideMayAskForItsTrail() throws Exception {
        startRide("misspelt", ",'measure':'trial'");
        startRide("trail", ",'measure':'trail'");
        JsonNode result = awaitPresent("trail", 1);
        assertThat(result.findValuesAsText("device")).containsExactly(FOLLOWER);
        assertThat(result.findValuesAsText("lag_ticks")).containsExactly("0");
        assertThat(standing()).doesNotContainKey(Ids.of("misspelt"));
    }

    @Test
    void aSourceOfChangesWritesNoResultThatIsLikeTheOneBefore() throws Exception {
        startRide("quiet", ",'k':1,'exclude':[" + Json.MAPPER.valueToTree(FOLLOWER) + "]");
        kafka.await("ten ticks", () -> results.valuesOf("quiet").size() >= 10);
        kafka.await(
                "the bystander",
                () -> changes.valuesOf("quiet").stream()
                        .anyMatch(result -> result.findValuesAsText("device").equals(List.of(BYSTANDER))));
        List<String> written = changes.valuesOf("quiet").stream()
                .map(result -> result.get("status") + " " + result.get("reason") + result.findValuesAsText("device"))
                .toList();
        assertThat(IntStream.range(1, written.size()))
                .allMatch(i -> !written.get(i).equals(written.get(i - 1)));
    }

    @Test
    void eachPositionThatIsNotSavedIsADeadLetterWithItsReason() throws Exception {
        long now = System.currentTimeMillis();
        Map<String, String> byRefusal = Map.of(
                "late: ", "{'device':'a','time':%d,'edge':3,'offset_m':1}".formatted(now - 10_000),
                "early: ", "{'device':'a','time':%d,'edge':3,'offset_m':1}".formatted(now + 3_600_000),
                "invalid: no road", "{'device':'a','time':%d,'lat':11,'lon':20}".formatted(now),
                "invalid: the graph", "{'device':'a','time':%d,'edge':99,'offset_m':1}".formatted(now),
                "invalid: the graph has no such edge and offset within 50 m",
                        "{'device':'a','time':%d,'edge':3,'offset_m':1,'lat':10.001,'lon':20.0018}".formatted(now),
                "invalid: the record has no time", "{'device':'a','edge':3,'offset_m':1}",
                "Converting byte[]", "{'device':");
        for (Map.Entry<String, String> bad : byRefusal.entrySet()) {
            kafka.send("positions", now, bad.getKey(), bad.getValue()).get();
        }
        for (String refusal : byRefusal.keySet()) {
            kafka.await(refusal, () -> !refused.refusalsOf(refusal).isEmpty());
            assertThat(refused.refusalsOf(refusal)).singleElement().asString().startsWith(refusal);
        }
    }

    /** It is expired, or late while the log is so young that no tick has left it. */
    @Test
    void anAncientPositionIsADeadLetterWithTheClustersOwnReason() throws Exception {
        PositionBatch direct = new PositionBatch(2_000_000_000L, new long[] {9}, new int[] {3}, new int[] {10});
        Outcome before = client.send(direct).get().outcome(0);
        kafka.send(
                        "positions",
                        System.currentTimeMillis(),
                        "ancient",
                        "{'device':9,'time':1000000000,'edge':3,'offset_m':1}")
                .get();
        kafka.await("its dead letter", () -> !refused.refusalsOf("ancient").isEmpty());
        Outcome after = client.send(direct).get().outcome(0);
        assertThat(List.of(before, after)).isSubsetOf(Outcome.LATE, Outcome.EXPIRED);
        assertThat(refused.refusalsOf("ancient"))
                .singleElement()
                .asString()
                .matches("(%s|%s): .*".formatted(before.reason(), after.reason()));
    }

    @Test
    void aProducersSlowClockCostsNoRecordItsOutcome() throws Exception {
        long now = System.currentTimeMillis();
        kafka.createTopic("skewed", 1);
        // Their own times are far ahead, so each that is read is refused, however slow this machine is.
        for (int i = 0; i < 4000; i++) {
            var _ = kafka.send(
                    "skewed",
                    now - 60_000,
                    "slow clock",
                    "{'device':1,'time':%d,'edge':3,'offset_m':1}".formatted(now + 3_600_000));
        }
        kafka.connect("positions", client.servers(), Map.of("name", "skewed", "topics", "skewed"));
        awaitCommit("skewed", 3999);
        kafka.await("every outcome", () -> refused.refusalsOf("slow clock").size() >= 4000);
        assertThat(refused.refusalsOf("slow clock")).allMatch(refusal -> refusal.startsWith("early"));
    }

    @Test
    void aBacklogIsPassedOverAndThenGetsItsDeadLetters() throws Exception {
        kafka.createTopic("behind", 1);
        long then = System.currentTimeMillis() - 20_000;
        int records = Shipments.MOST_SET_ASIDE + 30_000;
        try (HalfCluster halved = new HalfCluster()) {
            kafka.connect("positions", List.of(halved.url()), Map.of("name", "behind", "topics", "behind"));
            // None gets an outcome, so the task has to pause before the last ones, and they grow old unread.
            for (int i = 0; i < records; i++) {
                var _ = kafka.send(
                        "behind",
                        then,
                        "behind",
                        "{'device':" + (2 * i + 1) + ",'time':" + then + ",'edge':3,'offset_m':1}");
            }
            long last = kafka.write("behind", "{}");
            kafka.await("the task", halved::wasAsked);
            Thread.sleep(4000);
            halved.elect();
            awaitCommit("behind", last);
            assertThat(kafka.worker.output()).containsPattern("Skipping offsets .* of behind-0");
            assertThat(halved.answered()).isEqualTo(records);
            kafka.await(
                    "the late ones",
                    () -> refused.refusalsOf("behind").size() >= 2 * records / HalfCluster.ONE_LATE_IN);
        } finally {
            kafka.order("DELETE", "/connectors/behind", "");
        }
    }

    @Test
    void noOffsetPassesALeaderlessShardsPositionsHoweverManyTheyAre() throws Exception {
        int half = Shipments.MOST_SET_ASIDE + 30_000;
        long then = System.currentTimeMillis() - 10_000;
        kafka.createTopic("halved", 2);
        try (HalfCluster halved = new HalfCluster()) {
            kafka.connect(
                    "positions",
                    List.of(halved.url()),
                    Map.of("name", "halved", "topics", "halved", "tailwatch.skip.backlog", "false"));
            for (int i = 0; i < 2 * half; i++) {
                var _ = kafka.send(
                        "halved",
                        then,
                        "halved " + i,
                        "{'device':" + i + ",'time':" + then + ",'edge':3,'offset_m':1}");
            }
            kafka.await("the other shard's positions", () -> halved.answered() == half);
            Thread.sleep(2500);
            assertThat(kafka.committed("halved")).isLessThan(20);

            halved.elect();
            awaitCommit("halved", 2L * half - 1);
            assertThat(halved.answered()).isEqualTo(2 * half);
            for (int i = 1; i < 2 * half; i += HalfCluster.ONE_LATE_IN) {
                String key = "halved " + i;
                kafka.await(key, () -> !refused.refusalsOf(key).isEmpty());
                assertThat(refused.refusalsOf(key)).singleElement().asString().startsWith("late");
            }
        } finally {
            kafka.order("DELETE", "/connectors/halved", "");
        }
    }

    @Test
    @ExpectedToFail(value = "journal/bug-kafka-dead-letter-topic-away.md", withExceptions = AssertionError.class)
    void positionsGoOnWhileADeadLetterCannotBeWritten() throws Exception {
        kafka.createTopic("stuck", 1);
        try (HalfCluster halved = new HalfCluster()) {
            halved.elect();
            kafka.connect(
                    "positions",
                    List.of(halved.url()),
                    Map.of("name", "stuck", "topics", "stuck", "errors.deadletterqueue.topic.name", "stuck-refused"));
            awaitCommit("stuck", kafka.write("stuck", "{}"));
            kafka.deleteTopic("stuck-refused");
            try {
                kafka.write("stuck", "{}");
                // A commit is due between any two of them.
                for (int sent = 1; sent <= 5; sent++) {
                    Thread.sleep(1500);
                    kafka.write(
                            "stuck",
                            "{'device':%d,'time':%d,'edge':3,'offset_m':1}"
                                    .formatted(2 * sent, System.currentTimeMillis()));
                    for (int look = 0; look < 100 && halved.answered() < sent; look++) {
                        Thread.sleep(100);
                    }
                    assertThat(halved.answered()).as("positions sent").isEqualTo(sent);
                }
            } finally {
                kafka.createTopic("stuck-refused", 1);
            }
        } finally {
            kafka.order("DELETE", "/connectors/stuck", "");
        }
    }

    @Test
    void aRepeatedOrChangedStartSkipsNoTick() throws Exception {
        endRide("never started", "");
        awaitCommit("rides", startRide("twice", ",'k':1"));
        long version = versionOf("twice");
        awaitPresent("twice", 1);
        awaitCommit("rides", startRide("twice", ",'k':1"));
        assertThat(versionOf("twice")).isEqualTo(version);
        startRide("twice", ",'k':2");
        awaitPresent("twice", 2);
        List<Long> ticks = results.valuesOf("twice").stream()
                .map(result -> result.get("tick").asLong())
                .toList();
        assertThat(ticks)
                .containsExactlyElementsOf(LongStream.rangeClosed(ticks.getFirst(), ticks.getLast())
                        .boxed()
                        .toList());
    }

    @Test
    void redeliveryRevivesNoRideAndEndsNoLaterOne() throws Exception {
        long now = System.currentTimeMillis();
        startRide("over", ",'time':" + now);
        awaitCommit("rides", startRide("reused", ""));
        assertThat(standing()).containsKeys(Ids.of("over"), Ids.of("reused"));
        endRide("over", ",'time':" + (now + 1));
        awaitCommit("rides", endRide("reused", ""));
        assertThat(standing()).doesNotContainKeys(Ids.of("over"), Ids.of("reused"));
        awaitCommit("rides", startRide("reused", ",'k':2"));
        awaitCommit("rides", startRide("reused", ",'k':1"));
        Map<Long, JsonNode> before = standing();
        assertThat(before.get(Ids.of("reused")).get("k").asInt()).isEqualTo(1);
        long version = versionOf("reused");

        // A new task reads the whole topic again, a record at a time, and then a producer's repeat.
        long last = startRide("over", ",'time':" + now);
        List<URI> servers = client.servers();
        kafka.connect("rides", servers, Map.of("name", "rides-again", "consumer.override.max.poll.records", "1"));
        awaitCommit("rides-again", last);
        kafka.order("DELETE", "/connectors/rides-again", "");
        assertThat(standing().keySet()).isEqualTo(before.keySet());
        assertThat(versionOf("reused")).isEqualTo(version);
    }

    private static long versionOf(String ride) throws InterruptedException {
        return client.request("GET", "/v1/queries/" + Ids.of(ride), null)
                .get("added_version")
                .asLong();
    }

    @Test
    @Order(Integer.MAX_VALUE)
    void noTickIsSkippedOrRepeatedThroughTheDeathOfEachPart() throws Exception {
        startRide("long", "");
        awaitPresent("long", 3);

        cluster.servers().getFirst().kill();
        awaitPresent("long", 3);

        cluster.servers().forEach(server -> server.kill());
        long unsettled = kafka.write(
                "positions", "{'device':'b','time':%d,'edge':3,'offset_m':1}".formatted(System.currentTimeMillis()));
        Thread.sleep(3000);
        assertThat(kafka.committed("positions")).isLessThanOrEqualTo(unsettled);
        for (var server : cluster.servers()) {
            server.start();
        }
        awaitPresent("long", 3);
        awaitCommit("positions", unsettled);

        kafka.worker.kill();
        long then = System.currentTimeMillis() - 20_000;
        for (int i = 0; i < 50_000; i++) {
            var _ = kafka.send(
                    "positions",
                    then,
                    "backlog",
                    "{'device':%d,'time':%d,'edge':3,'offset_m':1}".formatted(1000 + i, then));
        }
        kafka.worker.start();
        awaitPresent("long", 3);

        kafka.broker.kill();
        kafka.broker.start();
        awaitPresent("long", 3);

        new Switching(standby.folder().config().clusterId(), standby.clientOptions(), note -> {}).takeOver(false);
        awaitPresent("long", 3);

        awaitCommit("rides", endRide("long", ""));
        JsonNode query = client.request("GET", "/v1/queries/" + Ids.of("long"), null);
        long last = query.get("last_tick").asLong();
        kafka.await(
                "the last tick",
                () -> results.valuesOf("long").getLast().get("tick").asLong() >= last);
        assertThat(results.valuesOf("long"))
                .extracting(result -> result.get("tick").asLong())
                .containsExactlyElementsOf(
                        LongStream.rangeClosed(query.get("first_tick").asLong(), last)
                                .boxed()
                                .toList());
        assertThat(changes.valuesOf("long"))
                .extracting(result -> result.get("tick").asLong())
                .isSorted()
                .doesNotHaveDuplicates();
        kafka.await(
                "the backlog's dead letters",
                () -> refused.refusalsOf("backlog").size() >= 50_000);
    }
}
