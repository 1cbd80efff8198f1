package io.tailwatch.tools.archive;

import io.tailwatch.model.wire.Json;
import io.tailwatch.runtime.disk.DurableFiles;
import io.tailwatch.tools.archive.TickRanges.Run;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** The ticks that a shard's series went on without, and that the cluster may yet give. Durable and thread-safe. */
final class Awaited {
    private static final int FORMAT = 1;

    private record Stored(int format, List<Run> ticks) {}

    private final Path file;
    private TickRanges ticks = new TickRanges();

    /** A crash may have come between writing some of them and noting that. */
    Awaited(ArchiveFolder folder, int shard, Series held) throws IOException {
        file = folder.path().resolve(Series.ofShard(shard) + "awaited.json");
        if (Files.exists(file)) {
            Stored stored = Json.MAPPER.readValue(file.toFile(), Stored.class);
            ArchiveFolder.requireFormat(file, stored.format(), FORMAT);
            TickRanges written = new TickRanges();
            for (Run run : stored.ticks()) {
                ticks.add(run.first(), run.last());
                held.readPositions(run.first(), run.last(), frame -> written.add(frame.tick(), frame.tick()));
            }
            ticks = ticks.without(written);
        }
    }

    synchronized List<Run> runs() {
        return ticks.runs();
    }

    synchronized void add(Run run) throws IOException {
        ticks.add(run.first(), run.last());
        store();
    }

    synchronized void remove(TickRanges settled) throws IOException {
        ticks = ticks.without(settled);
        store();
    }

    private void store() throws IOException {
        if (ticks.isEmpty()) {
            Files.deleteIfExists(file);
        } else {
            DurableFiles.replace(file, Json.write(new Stored(FORMAT, ticks.runs())));
        }
    }
}
