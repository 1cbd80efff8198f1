package io.tailwatch.kafka;

import io.tailwatch.model.Schedule;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.config.ConfigDef.Importance;
import org.apache.kafka.connect.connector.Task;
import org.apache.kafka.connect.sink.SinkConnector;
import org.jspecify.annotations.Nullable;

/** Saves a topic's positions in Tailwatch. */
public final class PositionsSink extends SinkConnector {
    static final String MAX_AGE_MS = "tailwatch.max.age.ms";
    static final String CARRY_MS = "tailwatch.carry.late.ms";

    /**
     * With 4,000, 99% of uploads count from phones whose uploads overtake each other, against 83%, and none moves its device back. It is
     * off since it makes every place that much older: turn it on for such phones. See journal/fixes-as-they-come.md.
     */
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
                        HOLD_MS,
                        ConfigDef.Type.LONG,
                        0L,
                        ConfigDef.Range.between(0, LONGEST_HOLD_MILLIS),
                        Importance.MEDIUM,
                        "Saves each position this long after its own time, so that those which overtake each other keep their"
                                + " order. It takes the place of " + MAX_AGE_MS + ".")
                .define(
                        SKIP_BACKLOG,
                        ConfigDef.Type.BOOLEAN,
                        true,
                        Importance.LOW,
                        "Whether the present comes before a backlog. Each record gets its outcome either way.");
    }

    /** Null if a position counts only for its own tick. */
    static @Nullable Duration maxAge(Settings settings) {
        return Stream.of(HOLD_MS, MAX_AGE_MS, CARRY_MS)
                .map(settings::getLong)
                .filter(millis -> millis > 0)
                .findFirst()
                .map(Duration::ofMillis)
                .orElse(null);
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
