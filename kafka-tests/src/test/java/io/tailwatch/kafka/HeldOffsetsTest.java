package io.tailwatch.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.model.Schedule;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A real broker and worker, while many positions or dead letters have to wait. */
@Timeout(300)
final class HeldOffsetsTest {
    @TempDir
    static Path folder;

    @AutoClose
    private static Kafka kafka;

    @AutoClose
    private static Topic refused;

    @BeforeAll
    static void start() throws Exception {
        kafka = new Kafka(folder);
        refused = kafka.read("positions-refused");
    }

    @Test
    void aBacklogIsPassedOverAndThenGetsItsDeadLetters() throws Exception {
        kafka.createTopic("behind", 1);
        long then = System.currentTimeMillis() - 20_000;
        int records = Shipments.MOST_SET_ASIDE + 30_000;
        try (HalfCluster halved = new HalfCluster()) {
            kafka.connect("positions", List.of(halved.url()), Map.of("name", "behind", "topics", "behind"));
            // None gets an outcome, so the task has no room for the last ones, and they grow old unread.
            for (int i = 0; i < records; i++) {
                var _ = kafka.send(
                        "behind",
                        then,
                        "behind",
                        "{'device':" + (2 * i + 1) + ",'time':" + then + ",'edge':3,'offset_m':1}");
            }
            long last = kafka.write("behind", "{}");
            kafka.await("the task", halved::wasAsked);
            // By then all of them were written before any open tick.
            long closed = Schedule.WALL.closeMillis(Schedule.WALL.tickAt(System.currentTimeMillis()) + 2);
            kafka.await("two ticks", () -> System.currentTimeMillis() > closed);
            halved.elect();
            kafka.awaitCommit("behind", last);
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
            kafka.awaitFlush("halved");
            assertThat(kafka.committed("halved")).isLessThan(20);

            halved.elect();
            kafka.awaitCommit("halved", 2L * half - 1);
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
    void positionsGoOnWhileADeadLetterCannotBeWritten() throws Exception {
        kafka.createTopic("stuck", 1);
        try (HalfCluster halved = new HalfCluster()) {
            halved.elect();
            kafka.connect(
                    "positions",
                    List.of(halved.url()),
                    Map.of("name", "stuck", "topics", "stuck", "errors.deadletterqueue.topic.name", "stuck-refused"));
            kafka.awaitCommit("stuck", kafka.write("stuck", "{}"));
            kafka.deleteTopic("stuck-refused");
            long unwritten;
            try {
                unwritten = kafka.write("stuck", "{}");
                for (int sent = 1; sent <= 5; sent++) {
                    kafka.awaitFlush("stuck");
                    kafka.write(
                            "stuck",
                            "{'device':%d,'time':%d,'edge':3,'offset_m':1}"
                                    .formatted(2 * sent, System.currentTimeMillis()));
                    int expected = sent;
                    kafka.await("position " + sent, () -> halved.answered() == expected);
                }
                assertThat(kafka.committed("stuck")).isEqualTo(unwritten);
            } finally {
                kafka.createTopic("stuck-refused", 1);
            }
            kafka.awaitCommit("stuck", unwritten + 5);
        } finally {
            kafka.order("DELETE", "/connectors/stuck", "");
        }
    }

    @Test
    void moreDeadLettersThanATaskHoldsWaitInKafkaForTheirTopic() throws Exception {
        int records = DeadLetters.MOST_WAITING + 50_000;
        kafka.createTopic("flooded", 1);
        try (HalfCluster halved = new HalfCluster()) {
            kafka.connect(
                    "positions",
                    List.of(halved.url()),
                    Map.of(
                            "name",
                            "flooded",
                            "topics",
                            "flooded",
                            "errors.deadletterqueue.topic.name",
                            "flooded-refused"));
            kafka.awaitCommit("flooded", kafka.write("flooded", "{}"));
            kafka.deleteTopic("flooded-refused");
            for (int i = 0; i < records; i++) {
                var _ = kafka.send("flooded", System.currentTimeMillis(), "bad " + i, "{}");
            }
            long last = kafka.write(
                    "flooded", "{'device':2,'time':%d,'edge':3,'offset_m':1}".formatted(System.currentTimeMillis()));
            kafka.await("the position", () -> halved.answered() == 1);

            try (Topic letters = kafka.read("flooded-refused")) {
                kafka.awaitCommit("flooded", last);
                kafka.await(
                        "every dead letter",
                        () -> letters.soFar().stream()
                                        .map(ConsumerRecord::key)
                                        .distinct()
                                        .count()
                                == records);
            }
        } finally {
            kafka.order("DELETE", "/connectors/flooded", "");
        }
    }
}
