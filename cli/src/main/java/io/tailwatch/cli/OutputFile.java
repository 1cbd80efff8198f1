package io.tailwatch.cli;

import io.tailwatch.runtime.disk.DurableFiles;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A file that gets its name only once it is whole. It is opened before the work, so that a bad name costs no time. */
final class OutputFile implements AutoCloseable {
    private record Draft(Path part, Path file) {}

    private final OutputStream stream;
    private final @Nullable Draft draft;

    private OutputFile(OutputStream stream, @Nullable Draft draft) {
        this.stream = new BufferedOutputStream(stream, 1 << 16);
        this.draft = draft;
    }

    /** Without a name, what is written is dropped. */
    static OutputFile create(@Nullable Path name) throws IOException {
        if (name == null || isDevice(name)) {
            return new OutputFile(name == null ? OutputStream.nullOutputStream() : Files.newOutputStream(name), null);
        }
        return draftOf(name);
    }

    /** For its owner alone, from the first byte on. */
    static OutputFile createPrivate(Path name) throws IOException {
        return draftOf(name, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    }

    private static OutputFile draftOf(Path name, FileAttribute<?>... attributes) throws IOException {
        Path file = name.toFile().getCanonicalFile().toPath();
        Files.createDirectories(Objects.requireNonNull(file.getParent()));
        Path part = file.resolveSibling("%s.%d.part"
                .formatted(file.getFileName(), ProcessHandle.current().pid()));
        part.toFile().deleteOnExit();
        Files.deleteIfExists(part);
        return new OutputFile(Files.newOutputStream(Files.createFile(part, attributes)), new Draft(part, file));
    }

    /** Such as a pipe or {@code /dev/stdout}, which cannot be replaced. */
    static boolean isDevice(Path name) {
        return Files.exists(name) && (!Files.isRegularFile(name) || name.startsWith("/dev/stdout"));
    }

    OutputStream stream() {
        return stream;
    }

    void finish() throws IOException {
        stream.close();
        if (draft != null) {
            DurableFiles.publish(draft.part(), draft.file());
        }
    }

    @Override
    public void close() throws IOException {
        try (stream) {
            if (draft != null) {
                Files.deleteIfExists(draft.part());
            }
        }
    }
}
