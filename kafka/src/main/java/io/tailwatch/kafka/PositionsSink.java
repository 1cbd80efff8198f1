package io.tailwatch.kafka;

import io.tailwatch.model.Schedule;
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
    static final String MAX_AGE_MS = "tailwatch.max.age.ms";
    static final String CARRY_MS = "tailwatch.carry.late.ms";
    static final String HOLD_MS = "tailwatch.hold.ms";

    private static final long LONGEST_HOLD_MILLIS = 30_000;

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
                        "Lets a position count for a tick that begins at most this long after its own time: that in which its hold"
                                + " ends, or that of Kafka's timestamp if it is later. With 0 it counts for the tick of its own time.")
                .defineInternal(
                        CARRY_MS, ConfigDef.Type.LONG, 0L, PositionsSink::refuseCarrying, Importance.LOW, "Refused.")
                .define(
                        HOLD_MS,
                        ConfigDef.Type.LONG,
                        Placement.USUAL_HOLD,
                        ConfigDef.Range.between(Placement.USUAL_HOLD, LONGEST_HOLD_MILLIS),
                        Importance.MEDIUM,
                        "Saves each position this long after its own time, so that those which overtake each other all"
                                + " count. With -1 it is two thirds of " + MAX_AGE_MS
                                + ", and at most 4000. With 0 places are fresher.")
                .define(
                        SKIP_BACKLOG,
                        ConfigDef.Type.BOOLEAN,
                        true,
                        Importance.LOW,
                        "Whether the present comes before a backlog. Each record gets its outcome either way.");
    }

    /** To overlook it would lose the late positions that it saved. */
    private static void refuseCarrying(String name, @Nullable Object millis) {
        if (millis != null && !millis.equals(0L)) {
            throw new ConfigException(
                    name,
                    millis,
                    "this setting is gone; set " + MAX_AGE_MS + " in its place, and LogAppendTime on the topic");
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
