package io.tailwatch.kafka;

import io.tailwatch.model.Schedule;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.config.ConfigDef.Importance;
import org.apache.kafka.connect.connector.Task;
import org.apache.kafka.connect.sink.SinkConnector;
import org.jspecify.annotations.Nullable;

/** Saves a topic's positions in Tailwatch. */
public final class PositionsSink extends SinkConnector {
    static final String MAX_AGE_MS = "tailwatch.max.age.ms";
    static final String CARRY_MS = "tailwatch.carry.late.ms";
    static final String SKIP_BACKLOG = "tailwatch.skip.backlog";

    private Map<String, String> given = Map.of();

    static ConfigDef definition() {
        return Settings.definition(
                        /* needsBrokers= */ true,
                        "device",
                        "time",
                        "lat",
                        "lon",
                        "bearing",
                        "speed",
                        "accuracy",
                        "valid",
                        "edge",
                        "offset_m")
                .define(
                        MAX_AGE_MS,
                        ConfigDef.Type.LONG,
                        0L,
                        ConfigDef.Range.between(0, Schedule.LONGEST_MAX_AGE_MILLIS),
                        Importance.HIGH,
                        "Saves a position in the tick of Kafka's timestamp, if its own time is at most this long before. With 0 it"
                                + " is saved in the tick of its own time.")
                .define(
                        CARRY_MS,
                        ConfigDef.Type.LONG,
                        0L,
                        ConfigDef.Range.between(0, Schedule.LONGEST_MAX_AGE_MILLIS),
                        Importance.LOW,
                        "An earlier name of " + MAX_AGE_MS + ".")
                .define(
                        SKIP_BACKLOG,
                        ConfigDef.Type.BOOLEAN,
                        true,
                        Importance.LOW,
                        "Whether the present comes before a backlog. Each record gets its outcome either way.");
    }

    /** Null if a position counts only for its own tick. */
    static @Nullable Duration maxAge(Settings settings) {
        long millis = settings.getLong(MAX_AGE_MS) > 0 ? settings.getLong(MAX_AGE_MS) : settings.getLong(CARRY_MS);
        return millis == 0 ? null : Duration.ofMillis(millis);
    }

    @Override
    public ConfigDef config() {
        return definition();
    }

    @Override
    public void start(Map<String, String> settings) {
        given = settings;
    }

    @Override
    public Class<? extends Task> taskClass() {
        return PositionsTask.class;
    }

    @Override
    public List<Map<String, String>> taskConfigs(int maxTasks) {
        return Settings.forTasks(given, maxTasks);
    }

    @Override
    public void stop() {}

    @Override
    public String version() {
        return Settings.version();
    }
}
