package io.tailwatch.consensus.disk;

import io.tailwatch.consensus.Advice;
import io.tailwatch.model.BadInputException;
import io.tailwatch.runtime.disk.DurableFiles;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a server that has met another history from starting again. A supervisor would restart it, and it would work in that
 * history each time until it noticed.
 */
public final class DivergenceRecord {
    private static final Logger LOG = LoggerFactory.getLogger(DivergenceRecord.class);

    private DivergenceRecord() {}

    /** Only its presence counts, so neither a full disk nor damage can undo it. Its text is for the operator. */
    public static Path in(Path dataDir) {
        return dataDir.resolve("raft").resolve("other-history");
    }

    public static void write(Path dataDir, String cause) {
        Path file = in(dataDir);
        try {
            DurableFiles.writeNew(file, cause.getBytes(StandardCharsets.UTF_8));
        } catch (IOException e) {
            LOG.warn("Cannot write {}: {}", file, e.toString());
        }
    }

    public static void requireNone(Path dataDir) {
        try {
            String cause = new String(Files.readAllBytes(in(dataDir)), StandardCharsets.UTF_8);
            throw new BadInputException(
                    Advice.afterTrip("this server has met another history: " + cause, dataDir, in(dataDir)));
        } catch (NoSuchFileException _) {
            // It has met none.
        } catch (IOException e) {
            throw new BadInputException("cannot read the data folder " + dataDir + ": " + e, e);
        }
    }
}
