package io.tailwatch.tools.archive;

import io.tailwatch.tools.archive.TickRanges.Run;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** The ticks that a shard's series went on without, and that the cluster may yet give. Durable and thread-safe. */
final class Awaited {
    private static final int FORMAT = 2;

    private record Stored(List<Run> ticks) {}

    private final Path file;
    private TickRanges ticks = new TickRanges();

    /** A crash may have come between writing some of them and noting that. A damaged note stands for every recent gap. */
    Awaited(ArchiveFolder folder, int shard, Series held, long oldestInLog) throws IOException {
        file = folder.path().resolve(Series.ofShard(shard) + "awaited.json");
        if (Files.exists(file)) {
            Run recent = new Run(Math.max(0, oldestInLog), held.lastTick(true).orElse(-1));
            TickRanges written = new TickRanges();
            for (Run run : CheckedJson.read(file, FORMAT, Stored.class)
                    .map(Stored::ticks)
                    .orElse(List.of(recent))) {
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
            CheckedJson.write(file, FORMAT, new Stored(ticks.runs()));
        }
    }
}
