package io.tailwatch.kafka;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.kafka.connect.source.SourceRecord;
import org.apache.kafka.connect.source.SourceTask;
import org.jspecify.annotations.Nullable;

/** The task of a {@link ResultsSource}. */
public final class ResultsTask extends SourceTask {
    private @Nullable ResultsOutlet outlet;

    @Override
    public void start(Map<String, String> given) {
        Settings settings = new Settings(ResultsSource.definition(), given);
        outlet = new ResultsOutlet(
                settings,
                context.offsetStorageReader().offset(ResultRecords.partition(settings)),
                OldState.inKafka(settings));
    }

    @Override
    public List<SourceRecord> poll() throws InterruptedException {
        return Objects.requireNonNull(outlet).next();
    }

    @Override
    public void stop() {
        if (outlet != null) {
            outlet.close();
        }
    }

    @Override
    public String version() {
        return Settings.version();
    }
}
