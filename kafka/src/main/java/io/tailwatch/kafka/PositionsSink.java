package io.tailwatch.kafka;

import java.util.List;
import java.util.Map;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.config.ConfigDef.Importance;
import org.apache.kafka.common.config.ConfigException;
import org.apache.kafka.connect.connector.Task;
import org.apache.kafka.connect.sink.SinkConnector;
import org.jspecify.annotations.Nullable;

/** Saves a topic's positions in Tailwatch. */
public final class PositionsSink extends SinkConnector {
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
                .define(CARRY_MS, ConfigDef.Type.LONG, 0L, PositionsSink::refuseCarrying, Importance.LOW, "Removed.")
                .define(
                        SKIP_BACKLOG,
                        ConfigDef.Type.BOOLEAN,
                        true,
                        Importance.LOW,
                        "Whether the present comes before a backlog. Each record gets its outcome either way.");
    }

    private static void refuseCarrying(String name, @Nullable Object millis) {
        if (millis instanceof Long given && given != 0) {
            throw new ConfigException(
                    name,
                    millis,
                    "this setting is gone, since results called the moved positions exact. Remove it, and lengthen the"
                            + " cluster's --close-delay-ms, or date positions by their arrival with "
                            + Settings.FIELD + "time=$timestamp");
        }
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
