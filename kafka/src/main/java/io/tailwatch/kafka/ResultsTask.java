package io.tailwatch.kafka;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.connect.source.SourceRecord;
import org.apache.kafka.connect.source.SourceTask;
import org.jspecify.annotations.Nullable;

/** The task of a {@link ResultsSource}. */
public final class ResultsTask extends SourceTask {
    private @Nullable ResultsOutlet outlet;
    private Map<String, String> partition = Map.of();
    private volatile boolean hasWritten;
    private volatile boolean hasAnOffset;

    @Override
    public void start(Map<String, String> given) {
        Settings settings = new Settings(ResultsSource.definition(), given);
        partition = ResultRecords.partition(settings);
        outlet = new ResultsOutlet(
                settings, Bookmark.of(context.offsetStorageReader().offset(partition)), new StateTopic(settings));
    }

    @Override
    public void commitRecord(SourceRecord record, @Nullable RecordMetadata metadata) {
        hasWritten = true;
    }

    /** Connect calls this also when it has kept nothing. */
    @Override
    public void commit() {
        if (hasWritten && !hasAnOffset && context.offsetStorageReader().offset(partition) != null) {
            hasAnOffset = true;
            Objects.requireNonNull(outlet).noteThatConnectHasAnOffset();
        }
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
