package io.tailwatch.consensus;

import io.tailwatch.runtime.disk.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The operator's file {@code accept-loss}. It is deleted as it is read, and holds for each group only until that group
 * works, so it excuses no later loss.
 */
final class AcceptedLoss {
    private static final Logger LOG = LoggerFactory.getLogger(AcceptedLoss.class);

    private final Path file;
    private final int groups;
    private final Set<Integer> excused = ConcurrentHashMap.newKeySet();

    AcceptedLoss(Path folder, int groups) {
        file = folder.resolve("accept-loss");
        this.groups = groups;
    }

    Path file() {
        return file;
    }

    /** Waits for the disk. */
    void read() throws IOException {
        if (Files.deleteIfExists(file)) {
            DurableFiles.sync(file.resolveSibling("."));
            LOG.warn("Found and deleted {}: the groups that wait now may go on without proof", file);
            IntStream.range(0, groups).forEach(excused::add);
        }
    }

    boolean excuses(int group) {
        return excused.contains(group);
    }

    void end(int group) {
        excused.remove(group);
    }
}
