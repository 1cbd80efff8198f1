package io.tailwatch.gateway.http.access;

import io.tailwatch.runtime.disk.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One kind of the audit log's files. Each writer, which is usually a token, has files of its own, named for it and for
 * when they began. They are deleted by age. Each writer has a room of its own, and so loses no line to another.
 * One thread's.
 */
final class AuditFiles {
    /** No line is kept for longer. They name riders. */
    static final Duration KEPT = Duration.ofDays(30);

    /** The log shares its disk with the positions, so a writer has room for this many full files, and those being written. */
    static final int FULL_FILES = 32;

    /** A file takes lines for this long, and old ones are looked for as often. */
    private static final Duration PERIOD = Duration.ofHours(1);

    private static final DateTimeFormatter TIME =
            DateTimeFormatter.ofPattern("uuuuMMdd'T'HHmmss.SSS'Z'").withZone(ZoneOffset.UTC);

    private static final int MAX_WRITER_CHARS = 60;

    /** In place of the dot before a time that no majority had confirmed. */
    private static final String UNCONFIRMED = "@";

    /** No handle is kept, since the operator may move the file away. */
    private record OpenFile(Path path, long bytes) {}

    private record ClosedFile(Path path, String writer, String began, long bytes) {}

    private final Path folder;
    private final String suffix;
    private final long fileBytes;

    /** Null if a writer's oldest files make way for its newest. */
    private final @Nullable BooleanSupplier mayOutgrowRoom;

    /** Of the closed files, by what their names begin with. */
    private final Map<String, Long> taken = new HashMap<>();

    private boolean hasRefused;

    /** Earlier releases' files name no writer. */
    private final Pattern name;

    private final Map<String, OpenFile> open = new HashMap<>();
    private Instant periodBegan = Instant.EPOCH;
    private boolean isTimeConfirmed = true;
    private boolean awaitsTime;

    /** For lines of which only the newest are kept. */
    AuditFiles(Path folder, String suffix, long fileBytes) {
        this(folder, suffix, fileBytes, null);
    }

    /** For lines that no later one may push out. A writer that has filled its room, and may not outgrow it, is refused. */
    AuditFiles(Path folder, String suffix, long fileBytes, @Nullable BooleanSupplier mayOutgrowRoom) {
        this.mayOutgrowRoom = mayOutgrowRoom;
        this.folder = folder;
        this.suffix = suffix;
        this.fileBytes = fileBytes;
        name = Pattern.compile("(.*)(\\d{8}T\\d{6}\\.\\d{3}Z)" + Pattern.quote(suffix));
    }

    /** While the times that it is given may be wrong, nothing is deleted by age. */
    void trustTime(boolean isConfirmed) {
        isTimeConfirmed = isConfirmed;
    }

    /** Hands the line to the system at once, so that it outlives this process, and a failure loses no earlier line. */
    void append(String writer, Instant now, byte[] line) throws IOException {
        endPeriodIfOver(now);
        byte[] ended = Arrays.copyOf(line, line.length + 1);
        ended[line.length] = '\n';
        // A file that fails may end in half a line, so it gets no more.
        OpenFile file = open.remove(writer);
        // If one that was moved away got its old name again, the next move would overwrite the first.
        if (file == null || !Files.exists(file.path)) {
            DurableFiles.createFolder(folder);
            requireRoom(writer);
            awaitsTime |= !isTimeConfirmed;
            file = new OpenFile(pathFor(writer, now), 0);
        }
        Files.write(file.path, ended, StandardOpenOption.CREATE, StandardOpenOption.APPEND);
        if (file.bytes + ended.length < fileBytes) {
            open.put(writer, new OpenFile(file.path, file.bytes + ended.length));
        } else {
            deleteOld(now);
        }
    }

    private Path pathFor(String writer, Instant began) {
        return folder.resolve(asFileName(writer) + (isTimeConfirmed ? "." : UNCONFIRMED) + TIME.format(began) + suffix);
    }

    private void requireRoom(String writer) throws IOException {
        long bytes = Stream.of(".", UNCONFIRMED)
                .mapToLong(mark -> taken.getOrDefault(asFileName(writer) + mark, 0L))
                .sum();
        if (mayOutgrowRoom != null && bytes >= FULL_FILES * fileBytes && !mayOutgrowRoom.getAsBoolean()) {
            hasRefused = true;
            throw new IOException("the files of token " + writer + " fill its room; move some elsewhere");
        }
    }

    /** A token's name may be any text. One that has to be changed gets a hash, to keep it apart from others. */
    private static String asFileName(String writer) {
        String plain = writer.substring(0, Math.min(writer.length(), MAX_WRITER_CHARS))
                .replaceAll("^[.-]|[^A-Za-z0-9_.+-]", "_");
        return plain.equals(writer) && !plain.isEmpty() ? plain : plain + "~" + Integer.toHexString(writer.hashCode());
    }

    /** Deletes what has grown old, and looks whether room has been made. */
    void flush(Instant now) throws IOException {
        endPeriodIfOver(now);
        if (hasRefused) {
            hasRefused = false;
            deleteOld(now);
        }
    }

    /** Later lines begin new files. */
    void close() {
        open.clear();
    }

    private void endPeriodIfOver(Instant now) throws IOException {
        if (Duration.between(periodBegan, now).abs().compareTo(PERIOD) < 0 && !(awaitsTime && isTimeConfirmed)) {
            return;
        }
        periodBegan = now;
        awaitsTime = !isTimeConfirmed;
        close();
        deleteOld(now);
    }

    private void deleteOld(Instant now) throws IOException {
        if (isTimeConfirmed) {
            dateUnconfirmed(now);
        }
        String oldestKept = TIME.format(now.minus(KEPT).plus(PERIOD));
        taken.clear();
        for (ClosedFile file : closedFiles().reversed()) {
            if ((isTimeConfirmed && file.began.compareTo(oldestKept) < 0)
                    || (taken.merge(file.writer, file.bytes, Long::sum) > FULL_FILES * fileBytes
                            && mayOutgrowRoom == null)) {
                Files.delete(file.path);
            }
        }
    }

    /** Their age counts from now, and they keep their order. */
    private void dateUnconfirmed(Instant now) throws IOException {
        Instant date = now;
        for (ClosedFile file : closedFiles().reversed()) {
            if (file.writer.endsWith(UNCONFIRMED)) {
                Path dated;
                do {
                    date = date.minusMillis(1);
                    dated = folder.resolve(file.writer.replace(UNCONFIRMED, ".") + TIME.format(date) + suffix);
                } while (Files.exists(dated));
                Files.move(file.path, dated);
            }
        }
    }

    /** Oldest first. */
    private List<ClosedFile> closedFiles() throws IOException {
        if (!Files.isDirectory(folder)) {
            return List.of();
        }
        Set<Path> inUse = open.values().stream().map(file -> file.path).collect(Collectors.toSet());
        List<ClosedFile> closed = new ArrayList<>();
        try (Stream<Path> paths = Files.list(folder)) {
            for (Path path : paths.toList()) {
                Matcher parts = name.matcher(String.valueOf(path.getFileName()));
                if (parts.matches() && !inUse.contains(path)) {
                    closed.add(new ClosedFile(path, parts.group(1), parts.group(2), Files.size(path)));
                }
            }
        }
        closed.sort(Comparator.comparing(ClosedFile::began));
        return closed;
    }
}
