package io.tailwatch.kafka;

import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.connect.sink.SinkRecord;

/** Records and settings for tests. */
final class Records {
    private Records() {}

    static SinkRecord of(Object value) {
        return new SinkRecord(
                "topic", 0, null, "the-key", null, value instanceof String json ? json.replace('\'', '"') : value, 0);
    }

    static Settings settings(ConfigDef definition, Map<String, String> more) {
        Map<String, String> all =
                new HashMap<>(Map.of(Settings.SERVERS, "http://127.0.0.1:7400", Settings.BROKERS, "127.0.0.1:9092"));
        all.putAll(more);
        return new Settings(definition, all);
    }
}
