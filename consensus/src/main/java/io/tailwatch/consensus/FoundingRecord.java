package io.tailwatch.consensus;

import io.tailwatch.runtime.disk.DurableFiles;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;

/**
 * What the folder of a cluster's configuration tells of its past. An empty disk cannot tell a new cluster from a lost
 * one, but this folder outlives the disk. A file that cannot be read counts as a record.
 */
public record FoundingRecord(Path folder, String clusterId) {
    private static final String FOUNDED = "founded";
    private static final String GROWN = "grown";

    /** From now on, no server that is configured from this folder founds the cluster without an order. */
    public void write() throws IOException {
        write(FOUNDED);
    }

    public boolean saysFounded() {
        return has(FOUNDED) || namesLaterServers();
    }

    /** Whether a record would last. A server's copy of the folder, which has no authority's key, goes with its machine. */
    boolean canBeKept() {
        return isWritable() && (Files.exists(folder.resolve("ca.key")) || Files.notExists(folder.resolve("ca.pem")));
    }

    boolean isWritable() {
        return Files.isWritable(folder);
    }

    /** That a cluster which was founded by one server has had more. */
    void writeGrown() throws IOException {
        write(GROWN);
    }

    boolean saysGrown() {
        return has(GROWN);
    }

    void forgetGrown() throws IOException {
        Files.deleteIfExists(folder.resolve(GROWN));
    }

    private boolean namesLaterServers() {
        try (DirectoryStream<Path> later = Files.newDirectoryStream(folder, "server-[0-9]*.{json,retired}")) {
            return later.iterator().hasNext();
        } catch (IOException unreadable) {
            return true;
        }
    }

    /** In place, since the servers of one machine share the folder, and would share a draft too. */
    private void write(String name) throws IOException {
        Path file = folder.resolve(name);
        if (!has(name)) {
            Files.writeString(file, clusterId + "\n");
        }
        DurableFiles.sync(file);
        DurableFiles.sync(folder);
    }

    /** One that names another cluster is left from the folder's earlier use. */
    private boolean has(String name) {
        try {
            String named = Files.readString(folder.resolve(name)).strip();
            return clusterId.startsWith(named);
        } catch (NoSuchFileException none) {
            return false;
        } catch (IOException unreadable) {
            return true;
        }
    }
}
