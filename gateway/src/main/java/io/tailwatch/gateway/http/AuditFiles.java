package io.tailwatch.gateway.http;

import io.tailwatch.runtime.disk.DurableFiles;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Comparator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One series of the audit log's files, each named for when it began, and deleted by age and size. One thread's. */
final class AuditFiles {
    /** No line is kept for longer. They name riders. */
    static final Duration KEPT = Duration.ofDays(30);

    /** The log shares its disk with the positions, so all files together are bounded at about this many full ones. */
    static final int FULL_FILES = 32;

    /** A file takes lines for this long, and old ones are looked for as often. */
    private static final Duration PERIOD = Duration.ofHours(1);

    private static final DateTimeFormatter NAME =
            DateTimeFormatter.ofPattern("uuuuMMdd'T'HHmmss.SSS'Z'").withZone(ZoneOffset.UTC);

    private final Path folder;
    private final String suffix;
    private final long fileBytes;
    private @Nullable OutputStream out;
    private long written;
    private Instant rolled = Instant.EPOCH;

    AuditFiles(Path folder, String suffix, long fileBytes) {
        this.folder = folder;
        this.suffix = suffix;
        this.fileBytes = fileBytes;
    }

    void append(Instant now, byte[] line) throws IOException {
        roll(now);
        if (out == null) {
            DurableFiles.createFolder(folder);
            out = new BufferedOutputStream(
                    Files.newOutputStream(
                            folder.resolve(NAME.format(now) + suffix),
                            StandardOpenOption.CREATE,
                            StandardOpenOption.APPEND),
                    64 << 10);
        }
        written += line.length + 1;
        out.write(line);
        out.write('\n');
    }

    void flush(Instant now) throws IOException {
        roll(now);
        if (out != null) {
            out.flush();
        }
    }

    void close() throws IOException {
        OutputStream open = out;
        out = null;
        written = 0;
        if (open != null) {
            open.close();
        }
    }

    private void roll(Instant now) throws IOException {
        if (written < fileBytes && Duration.between(rolled, now).abs().compareTo(PERIOD) < 0) {
            return;
        }
        rolled = now;
        try {
            close();
        } finally {
            deleteOld(NAME.format(now.minus(KEPT).plus(PERIOD)));
        }
    }

    private void deleteOld(String oldestKept) throws IOException {
        if (!Files.isDirectory(folder)) {
            return;
        }
        try (Stream<Path> files = Files.list(folder)) {
            long bytes = 0;
            for (Path file : files.filter(path -> path.toString().endsWith("Z" + suffix))
                    .sorted(Comparator.reverseOrder())
                    .toList()) {
                bytes += Files.size(file);
                if (bytes > (FULL_FILES - 1) * fileBytes
                        || file.getFileName().toString().compareTo(oldestKept) < 0) {
                    Files.delete(file);
                }
            }
        }
    }
}
