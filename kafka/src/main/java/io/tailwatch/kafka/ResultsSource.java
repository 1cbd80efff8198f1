package io.tailwatch.kafka;

import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.config.ConfigDef.Importance;
import org.apache.kafka.connect.connector.Task;
import org.apache.kafka.connect.source.ExactlyOnceSupport;
import org.apache.kafka.connect.source.SourceConnector;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes the results of a feed's rides to a topic. */
public final class ResultsSource extends SourceConnector {
    static final String TOPIC = "tailwatch.results.topic";
    static final String ONLY_CHANGES = "tailwatch.only.changes";

    /** Connect starts a task anew when its settings change, even one that has failed. */
    private static final String RESTARTED = "tailwatch.restarted";

    private static final Logger LOG = LoggerFactory.getLogger(ResultsSource.class);

    private volatile Map<String, String> given = Map.of();
    private @Nullable AbortedTransactions aborts;

    static ConfigDef definition() {
        return Settings.withFeed(Settings.definition(/* needsBrokers= */ false))
                .define(
                        TOPIC,
                        ConfigDef.Type.STRING,
                        ConfigDef.NO_DEFAULT_VALUE,
                        new ConfigDef.NonEmptyString(),
                        Importance.HIGH,
                        "The topic to write to.")
                // It writes far fewer records, but then silence may be a fault too, so it is off.
                // Turn it on if something else watches the connector. See journal/kafka.md.
                .define(
                        ONLY_CHANGES,
                        ConfigDef.Type.BOOLEAN,
                        false,
                        Importance.MEDIUM,
                        "Writes a ride's result only if its status or its list of devices has changed.");
    }

    @Override
    public ConfigDef config() {
        return definition();
    }

    @Override
    public ExactlyOnceSupport exactlyOnceSupport(Map<String, String> settings) {
        return ExactlyOnceSupport.SUPPORTED;
    }

    @Override
    public boolean alterOffsets(Map<String, String> config, Map<Map<String, ?>, Map<String, ?>> offsets) {
        for (Map<String, ?> offset : offsets.values()) {
            var unused = Bookmark.of(offset);
        }
        return true;
    }

    @Override
    public void start(Map<String, String> settings) {
        given = settings;
        Settings read = new Settings(definition(), settings);
        aborts = read.getList(Settings.BROKERS).isEmpty() ? null : new AbortedTransactions(read, this::restartTask);
    }

    private void restartTask() {
        LOG.warn("The brokers have aborted the source's transaction, so its task starts again");
        Map<String, String> changed = new HashMap<>(given);
        changed.put(RESTARTED, Instant.now().toString());
        given = changed;
        context().requestTaskReconfiguration();
    }

    @Override
    public Class<? extends Task> taskClass() {
        return ResultsTask.class;
    }

    /** A feed is one stream. */
    @Override
    public List<Map<String, String>> taskConfigs(int maxTasks) {
        return Settings.forTasks(given, 1);
    }

    @Override
    public void stop() {
        if (aborts != null) {
            aborts.close();
        }
    }

    @Override
    public String version() {
        return Settings.version();
    }
}
