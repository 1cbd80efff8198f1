package io.tailwatch.kafka;

import java.util.List;
import java.util.Map;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.config.ConfigDef.Importance;
import org.apache.kafka.common.config.ConfigDef.Range;
import org.apache.kafka.connect.connector.Task;
import org.apache.kafka.connect.sink.SinkConnector;

/** Saves a topic's positions in Tailwatch. */
public final class PositionsSink extends SinkConnector {
    static final String CARRY_MS = "tailwatch.carry.late.ms";
    static final String SKIP_BACKLOG = "tailwatch.skip.backlog";

    private Map<String, String> given = Map.of();

    static ConfigDef definition() {
        return Settings.definition("device", "time", "lat", "lon", "bearing", "speed", "edge", "offset_m")
                // It keeps a slow pipeline's vehicles live, but puts them behind their true places, so it is off.
                // Turn it on if no close delay that you can bear covers the pipeline. See journal/kafka.md.
                .define(
                        CARRY_MS,
                        ConfigDef.Type.LONG,
                        0L,
                        Range.between(0, 60_000),
                        Importance.MEDIUM,
                        "Saves a device's newest late position in the open tick, if it is no older than this. 0 refuses it.")
                .define(
                        SKIP_BACKLOG,
                        ConfigDef.Type.BOOLEAN,
                        true,
                        Importance.LOW,
                        "Whether the present comes before a backlog. Each record gets its outcome either way.");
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
