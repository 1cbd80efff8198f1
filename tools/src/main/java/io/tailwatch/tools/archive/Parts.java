package io.tailwatch.tools.archive;

import io.tailwatch.model.PositionBatch;
import io.tailwatch.runtime.disk.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;

/** What was left of a shard's ticks when its generation was lost. Each has a file to itself, and never counts as whole. */
final class Parts {
    private Parts() {}

    /** Unless it has as much of that tick already. */
    static boolean keep(ArchiveFolder folder, int shard, PositionBatch part) throws IOException {
        Path file = folder.file(Series.ofParts(shard), part.tick());
        if (Files.exists(file)) {
            try (var kept =
                    new SeriesReader(new Series(new TreeMap<>(Map.of(part.tick(), file))), Selection.of(_ -> false))) {
                if (kept.read(part.tick()).map(SeriesReader.Selected::all).orElse(0) >= part.size()) {
                    return false;
                }
            }
        }
        DurableFiles.replace(
                file,
                new ArchiveFrame(ArchiveFrame.POSITIONS, part.tick(), new TickCodec().encode(part))
                        .bytes()
                        .array());
        return true;
    }

    /** Whether a folder has any of these ticks. */
    static boolean areIn(ArchiveFolder.Listing files, TickRanges.Run ticks) {
        return files.byName().entrySet().stream()
                .anyMatch(series -> Series.hasParts(series.getKey())
                        && !series.getValue()
                                .files()
                                .subMap(ticks.first(), true, ticks.last(), true)
                                .isEmpty());
    }
}
