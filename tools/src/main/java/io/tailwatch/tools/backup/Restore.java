package io.tailwatch.tools.backup;

import io.tailwatch.control.QueryFile;
import io.tailwatch.control.QueryFileReader;
import io.tailwatch.control.Restorer;
import io.tailwatch.model.BadInputException;
import io.tailwatch.runtime.disk.DurableFiles;
import io.tailwatch.tools.ClusterFolder;
import io.tailwatch.tools.ClusterSettings;
import io.tailwatch.tools.Predecessor;
import io.tailwatch.transport.ClusterConfig;
import io.tailwatch.transport.Origin;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.function.Consumer;

/** A backup as what a new cluster succeeds. */
public final class Restore implements Predecessor {
    private final Path file;
    private final QueryFile.Header header;
    private final Consumer<String> notes;

    public Restore(Path file, Consumer<String> notes) throws IOException {
        this.file = file;
        this.notes = notes;
        if (Files.exists(file) && !Files.isRegularFile(file)) {
            throw new BadInputException(
                    file
                            + " is not a file: name one that tailwatch backup wrote. A pipe will not do, since it is read twice");
        }
        try (QueryFileReader reader = QueryFileReader.of(file)) {
            header = reader.header();
            reader.finish();
        }
        if (header.since() != null) {
            throw new BadInputException(file + " has only the changes since a version, so it is no backup");
        }
    }

    @Override
    public Origin origin() {
        return new Origin(header.lineage(), header.cluster(), List.of(), header.version());
    }

    @Override
    public QueryFile.Settings settings(ClusterSettings named) {
        return header.settings();
    }

    /** Its ticks are worked out here, once, so that every server has the same rows to copy. */
    @Override
    public void prepare(ClusterFolder folder, ClusterConfig successor) throws IOException {
        Path prepared = folder.path().resolve(Restorer.FILE);
        if (Files.exists(prepared) && Files.isSameFile(prepared, file)) {
            throw new BadInputException(
                    file + " would be deleted once it is restored: move it out of " + folder.path());
        }
        Instant now = Instant.now();
        var ticks = Retiming.between(
                header.settings().schedule(), header.fixedThrough(), successor.schedule(), now.toEpochMilli());
        Path draft = DurableFiles.draft(prepared);
        Files.deleteIfExists(draft);
        DurableFiles.writeNew(draft, new byte[0]);
        try (QueryFileReader in = QueryFileReader.of(file);
                OutputStream out = Files.newOutputStream(draft)) {
            Backup backup = Backup.write(in, QueryFile.Settings.of(successor), ticks, out);
            DurableFiles.publish(draft, prepared);
            notes.accept("Restoring %s, as the new cluster %s.".formatted(backup.describe(now), successor.clusterId()));
        } finally {
            Files.deleteIfExists(draft);
        }
        notes.accept("Stop the old cluster's servers for good: nothing else keeps clients from using them.");
        notes.accept("Queries that have ended since the backup are revived, and those added since are missing.");
    }

    @Override
    public void requireSucceededBy(ClusterFolder folder) throws IOException {
        if (!origin().equals(folder.config().origin())) {
            throw new BadInputException(
                    ("%s holds a cluster that was not restored from this backup. A restore founds a new cluster, so"
                                    + " name a new folder; or leave out --restore to resume that one")
                            .formatted(folder.path()));
        }
    }
}
