package io.tailwatch.kafka;

import io.tailwatch.model.Measure;
import io.tailwatch.model.Query;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.config.ConfigDef.Importance;
import org.apache.kafka.common.config.ConfigDef.Range;
import org.apache.kafka.connect.connector.Task;
import org.apache.kafka.connect.sink.SinkConnector;

/** Starts and ends a query for each ride of a topic. */
public final class RidesSink extends SinkConnector {
    static final String START_EVENTS = "tailwatch.events.start";
    static final String END_EVENTS = "tailwatch.events.end";
    static final String K = "tailwatch.k";
    static final String MEASURE = "tailwatch.measure";
    static final String MAX_HOURS = "tailwatch.ride.max.hours";

    static final int MOST_HOURS = 144;

    private Map<String, String> given = Map.of();

    static ConfigDef definition() {
        return Settings.withFeed(Settings.definition(
                        /* needsBrokers= */ true, "ride", "event", "rider", "time", "k", "measure", "exclude"))
                .define(START_EVENTS, ConfigDef.Type.LIST, "start", Importance.MEDIUM, "The events that start a ride.")
                .define(END_EVENTS, ConfigDef.Type.LIST, "end", Importance.MEDIUM, "The events that end a ride.")
                .define(
                        K,
                        ConfigDef.Type.INT,
                        Query.DEFAULT_K,
                        Range.between(1, Query.MAX_K),
                        Importance.MEDIUM,
                        "How many matches a ride has, unless its record says.")
                .define(
                        MEASURE,
                        ConfigDef.Type.STRING,
                        Measure.SAME_TICK.label(),
                        ConfigDef.ValidString.in(
                                Stream.of(Measure.values()).map(Measure::label).toArray(String[]::new)),
                        Importance.MEDIUM,
                        "What a ride's matches are ranked by, unless its record says.")
                .define(
                        MAX_HOURS,
                        ConfigDef.Type.INT,
                        24,
                        Range.between(1, MOST_HOURS),
                        Importance.LOW,
                        "A ride ends by itself this long after its start.");
    }

    static Duration longestRide(Settings settings) {
        return Duration.ofHours(settings.getInt(MAX_HOURS));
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
        return RidesTask.class;
    }

    /** One is enough for any fleet. */
    @Override
    public List<Map<String, String>> taskConfigs(int maxTasks) {
        return Settings.forTasks(given, 1);
    }

    @Override
    public void stop() {}

    @Override
    public String version() {
        return Settings.version();
    }
}
