package io.tailwatch.consensus.disk;

import com.fasterxml.jackson.databind.JsonNode;
import io.tailwatch.consensus.Groups;
import io.tailwatch.consensus.LogPlace;
import io.tailwatch.model.wire.Json;
import io.tailwatch.runtime.disk.DurableFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The control group's replica in a stopped server's folder, of any release. It is only read, under a {@link DataLock}
 * that the caller holds. All of its log counts, since what this server did not know to be committed may have been.
 */
public final class StoppedControlLog {
    /**
     * How far the log goes.
     *
     * @param end the last entry before any damage
     * @param damage why later entries may be missing
     */
    public record Extent(LogPlace end, @Nullable String damage, long writtenMillis) {}

    private final JsonNode ledger;
    private final DataStamp stamp;
    private final ReplicaFolder replica;

    private StoppedControlLog(Path dataDir) throws IOException {
        ledger = Json.MAPPER.readTree(DurableFiles.read(dataDir.resolve("raft").resolve(DiskRecord.FILE)));
        stamp = DataStamp.in(dataDir);
        replica = new ReplicaFolder(dataDir.resolve("raft"), cluster(), Groups.CONTROL);
    }

    /** Empty if that server held no replica of the control group. */
    public static Optional<StoppedControlLog> in(Path dataDir) throws IOException {
        return new ReplicaFolder(dataDir.resolve("raft"), "", Groups.CONTROL).exists()
                ? Optional.of(new StoppedControlLog(dataDir))
                : Optional.empty();
    }

    public String cluster() {
        return ledger.path("cluster").asText();
    }

    /** Differs if one configuration was founded twice. The first releases kept none. */
    public Optional<String> founding() {
        return Optional.ofNullable(ledger.path("founding_id").textValue());
    }

    public DataStamp stamp() {
        return stamp;
    }

    /** Checks every byte that {@link #read} would use. */
    public Extent check() throws IOException {
        return read(_ -> {}, _ -> {});
    }

    /** Gives the checkpoint's state, unless the log is there from its start, and then each entry up to any damage. */
    public Extent read(Consumer<byte[]> checkpoint, Consumer<byte[]> entries) throws IOException {
        StoredLog log = new StoredLog(replica);
        log.checkpoint().ifPresent(saved -> checkpoint.accept(saved.state()));
        Extent read = log.readAfter(0, (_, entry) -> {
            entries.accept(entry);
            return true;
        });
        long committed = ledger.at("/marks/" + Groups.CONTROL + "/committed").asLong();
        return read.damage() == null && committed > read.end().index()
                ? new Extent(
                        read.end(), "the end of the log in " + replica.root() + " is missing", read.writtenMillis())
                : read;
    }
}
