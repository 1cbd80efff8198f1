package io.tailwatch.kafka;

import com.fasterxml.jackson.databind.JsonNode;
import io.tailwatch.model.wire.Json;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;

/** The committed records of a topic with one partition. */
final class Topic implements AutoCloseable {
    private final KafkaConsumer<String, String> consumer;
    private final List<ConsumerRecord<String, String>> records = new ArrayList<>();

    Topic(String broker, String name) {
        consumer = new KafkaConsumer<>(
                Map.of(
                        "bootstrap.servers",
                        broker,
                        "isolation.level",
                        "read_committed",
                        "auto.offset.reset",
                        "earliest",
                        "max.poll.records",
                        100_000),
                new StringDeserializer(),
                new StringDeserializer());
        consumer.assign(List.of(new TopicPartition(name, 0)));
    }

    List<ConsumerRecord<String, String>> soFar() {
        consumer.poll(Duration.ofMillis(20)).forEach(records::add);
        return records;
    }

    List<JsonNode> valuesOf(String key) {
        return soFar().stream()
                .filter(record -> key.equals(record.key()))
                .map(record -> Json.read(record.value().getBytes(StandardCharsets.UTF_8), JsonNode.class))
                .toList();
    }

    /** Why each dead letter with this key was refused. */
    List<String> refusalsOf(String key) {
        return soFar().stream()
                .filter(record -> key.equals(record.key()))
                .map(record -> new String(
                        record.headers()
                                .lastHeader("__connect.errors.exception.message")
                                .value(),
                        StandardCharsets.UTF_8))
                .toList();
    }

    @Override
    public void close() {
        consumer.close();
    }
}
