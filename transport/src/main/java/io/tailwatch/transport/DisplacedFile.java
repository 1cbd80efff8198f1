package io.tailwatch.transport;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tailwatch.model.BadInputException;
import io.tailwatch.runtime.disk.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a server {@link Founding#isDisplaced displaced} across restarts. It names the founding, so it stops no other. */
final class DisplacedFile {
    static final String PATH = "raft/displaced";

    private static final Logger LOG = LoggerFactory.getLogger(DisplacedFile.class);

    private DisplacedFile() {}

    static void keep(Founding founding, Path dataDir, Executor writer) {
        Path file = dataDir.resolve(PATH);
        try {
            if (Files.exists(file) && new String(Files.readAllBytes(file), UTF_8).equals(founding.id())) {
                founding.noteDisplaced();
            }
        } catch (IOException e) {
            throw new BadInputException("cannot read " + file + ": " + e, e);
        }
        founding.onDisplacedChange(() -> writer.execute(() -> save(founding, file)));
    }

    private static void save(Founding founding, Path file) {
        try {
            if (founding.isDisplaced()) {
                DurableFiles.createFolder(Objects.requireNonNull(file.getParent()));
                DurableFiles.replace(file, String.valueOf(founding.id()).getBytes(UTF_8));
            } else {
                Files.deleteIfExists(file);
            }
        } catch (IOException e) {
            LOG.warn("Could not write {}: {}", file, e.toString());
        }
    }
}
