package io.tailwatch.consensus.disk;

import io.tailwatch.runtime.disk.DurableFiles;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Optional;
import java.util.stream.StreamSupport;

/**
 * What the folder of a cluster's configuration tells of its past. An empty disk cannot tell a new cluster from a lost
 * one, but this folder outlives the disk. A file that cannot be read counts as a record.
 */
public record FoundingRecord(Path folder, String clusterId) {
    private static final String FOUNDED = "founded";
    /** From now on, no server that is configured from this folder founds the cluster without an order. */
    public void write() throws IOException {
        // In place, since the servers of one machine share the folder, and would share a draft too.
        Path file = folder.resolve(FOUNDED);
        // The id is there twice, so that damage cannot turn this into another cluster's record.
        byte[] record = (clusterId + "\n").repeat(2).getBytes(StandardCharsets.UTF_8);
        if (Files.notExists(file) || !Arrays.equals(Files.readAllBytes(file), record)) {
            Files.write(file, record);
        }
        DurableFiles.sync(file);
        DurableFiles.sync(folder);
    }

    public boolean saysFounded() {
        return isWritten() || fileNamed("server-[0-9]*.{json,retired}").isPresent();
    }

    /** Whether a record would last. A server's copy of the folder, which has no authority's key, goes with its machine. */
    boolean canBeKept() {
        return Files.isWritable(folder)
                && (Files.exists(folder.resolve("ca.key")) || Files.notExists(folder.resolve("ca.pem")));
    }

    Optional<Path> fileNamed(String glob) {
        try (DirectoryStream<Path> files = Files.newDirectoryStream(folder, glob)) {
            return StreamSupport.stream(files.spliterator(), false).findAny();
        } catch (IOException unreadable) {
            return Optional.of(folder);
        }
    }

    /** One that names another cluster is left from the folder's earlier use. */
    private boolean isWritten() {
        try {
            String named = Files.readString(folder.resolve(FOUNDED)).strip();
            return clusterId.startsWith(named) || named.contains(clusterId);
        } catch (NoSuchFileException none) {
            return false;
        } catch (IOException unreadable) {
            return true;
        }
    }
}
