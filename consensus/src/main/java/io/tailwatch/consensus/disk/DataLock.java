package io.tailwatch.consensus.disk;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.tailwatch.model.BadInputException;
import io.tailwatch.runtime.disk.DurableFiles;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps every other process out of a data folder. Opening a replica replaces the end of its log, so a server that ran
 * beside another would leave that one syncing to deleted files.
 */
public final class DataLock implements AutoCloseable {
    private static final String FILE = "lock";

    /** Closing any descriptor of a file drops the process's lock on it, so a folder that it holds is never tried again. */
    private static final Set<Path> HELD = ConcurrentHashMap.newKeySet();

    private final Path folder;
    private @Nullable FileChannel channel;

    private DataLock(Path folder) {
        this.folder = folder;
    }

    /** Creates the folder if need be. Throws {@link BadInputException} if it is in use. */
    public static DataLock forServer(Path dataDir) {
        return take(dataDir, true);
    }

    /** Writes nothing, so the folder may be read-only or another user's. Throws {@link BadInputException} if it is in use. */
    public static DataLock forReading(Path dataDir) {
        return take(dataDir, false);
    }

    private static DataLock take(Path dataDir, boolean writes) {
        try {
            if (writes) {
                DurableFiles.createFolder(dataDir);
            }
            var lock = new DataLock(dataDir.toRealPath());
            if (!HELD.add(lock.folder)) {
                throw inUse(dataDir);
            }
            try {
                if (!lock.acquire(writes) || hasOpenReplica(lock.folder.resolve("raft"))) {
                    throw inUse(dataDir);
                }
                return lock;
            } catch (IOException | RuntimeException e) {
                lock.close();
                throw e;
            }
        } catch (IOException e) {
            throw new BadInputException("cannot use the data folder " + dataDir + ": " + e, e);
        }
    }

    private boolean acquire(boolean writes) throws IOException {
        Path file = folder.resolve(FILE);
        if (!writes && Files.notExists(file)) {
            return true;
        }
        channel = writes ? FileChannel.open(file, CREATE, WRITE) : FileChannel.open(file, READ);
        return channel.tryLock(0, Long.MAX_VALUE, !writes) != null;
    }

    /** A server of an earlier release, which an update may overlap, holds only Ratis's lock on each replica. */
    private static boolean hasOpenReplica(Path raft) throws IOException {
        if (Files.notExists(raft)) {
            return false;
        }
        for (Path replica : ReplicaFolder.allIn(raft)) {
            try (Stream<Path> logs = Files.list(replica)) {
                for (Path log : logs.filter(Files::isDirectory).toList()) {
                    if (isLocked(log.resolve("in_use.lock"))) {
                        return true;
                    }
                }
            }
        }
        return false;
    }

    private static boolean isLocked(Path file) throws IOException {
        try (FileChannel probe = FileChannel.open(file, READ)) {
            return probe.tryLock(0, Long.MAX_VALUE, true) == null;
        } catch (NoSuchFileException closed) {
            return false;
        }
    }

    private static BadInputException inUse(Path dataDir) {
        return new BadInputException("the data folder " + dataDir + " is in use by another process; stop that first");
    }

    @Override
    public void close() throws IOException {
        try {
            if (channel != null) {
                channel.close();
            }
        } finally {
            HELD.remove(folder);
        }
    }
}
