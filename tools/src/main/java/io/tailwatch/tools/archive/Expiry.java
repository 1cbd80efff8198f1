package io.tailwatch.tools.archive;

import io.tailwatch.client.ClientException;
import io.tailwatch.model.BadInputException;
import io.tailwatch.model.wire.Json;
import io.tailwatch.model.wire.LogDescription;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Deletes an archive's old files. A file is old only if both the cluster's clock and this machine's say so. */
final class Expiry {
    private static final int FORMAT = 1;
    private static final Duration EVERY = Duration.ofSeconds(10);
    private static final Duration PATIENCE = Duration.ofSeconds(3);

    private record Stored(long keptMs) {}

    private record Time(long nowMs) {}

    private final Archive archive;
    private final CheckedClock clock;
    private final Report report;
    private final Path file;
    private final Duration kept;
    private boolean isStored;
    private long doneNanos = System.nanoTime() - EVERY.toNanos();

    /** @param asked null for as long as the last run kept them */
    Expiry(Archive archive, @Nullable Duration asked, CheckedClock clock, Report report) throws IOException {
        this.archive = archive;
        this.clock = clock;
        this.report = report;
        file = archive.path().resolve("keep.json");
        Optional<Duration> stored = Files.exists(file)
                ? CheckedJson.read(file, FORMAT, Stored.class).map(read -> Duration.ofMillis(read.keptMs()))
                : Optional.empty();
        if (asked == null && stored.isEmpty() && Files.exists(file)) {
            throw new BadInputException(file + " is damaged; give --keep-hours");
        }
        kept = asked == null ? stored.orElse(Duration.ofHours(Archiver.DEFAULT_HOURS)) : asked;
        isStored = stored.equals(Optional.of(kept));
    }

    /** For a cluster that is known to be the archive's own. It deletes before it writes, since the disk may be full. */
    void runIfDue(Contact.Found cluster, List<SeriesWriter> writers) throws IOException, InterruptedException {
        if (System.nanoTime() - doneNanos < Math.min(EVERY.toNanos(), TimeUnit.NANOSECONDS.convert(kept))) {
            return;
        }
        doneNanos = System.nanoTime();
        long limit = clock.earlierOf(timeOf(cluster)) - kept.toMillis();
        for (ArchiveFolder folder : archive.folders().values()) {
            List<Path> old = folder.exists() ? filesBefore(folder, limit) : new ArrayList<>();
            if (old.isEmpty()) {
                continue;
            }
            for (SeriesWriter writer : writers) {
                writer.closeIfAmong(old);
            }
            // One may have got a new tick before it was closed.
            old.retainAll(Set.copyOf(filesBefore(folder, limit)));
            folder.delete(old);
            report.say("Deleted %d files of %s from before %s"
                    .formatted(old.size(), folder.path(), Instant.ofEpochMilli(limit)));
        }
        if (!isStored) {
            CheckedJson.write(file, FORMAT, new Stored(kept.toMillis()));
            isStored = true;
        }
    }

    /** 0 if it does not say. */
    private static long timeOf(Contact.Found cluster) throws InterruptedException {
        LogDescription log = cluster.log();
        try {
            return log.onManualClock()
                    ? Json.read(cluster.reader().get(log, "/v1/status", PATIENCE, _ -> true), Time.class)
                            .nowMs()
                    : log.fixedThrough() * log.tickMs();
        } catch (ClientException _) {
            return 0;
        }
    }

    /** Each series' oldest first. Ticks that are no times are as old as their file. */
    static List<Path> filesBefore(ArchiveFolder folder, long millis) throws IOException {
        ArchiveOrigin origin = folder.origin();
        List<Path> old = new ArrayList<>();
        for (Series series : folder.list().byName().values()) {
            for (Map.Entry<Long, Path> file : series.files().entrySet()) {
                if (origin.wallClock()
                        ? series.endsBefore(file.getKey(), Math.floorDiv(millis, origin.tickMs()))
                        : Files.getLastModifiedTime(file.getValue()).toMillis() < millis) {
                    old.add(file.getValue());
                }
            }
        }
        return old;
    }
}
