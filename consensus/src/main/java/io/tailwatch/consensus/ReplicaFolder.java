package io.tailwatch.consensus;

import io.tailwatch.runtime.disk.DurableFiles;
import io.tailwatch.runtime.disk.PageCache;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One replica's files: our checkpoint, and beside it the folder in which Ratis keeps its log and its vote. */
final class ReplicaFolder {
    private static final String PREFIX = "group-";
    private static final String LOST_PREFIX = "lost-";

    private final Path root;
    private final Path checkpoint;
    private final Path log;
    private volatile @Nullable Path syncedSegment;

    ReplicaFolder(Path parent, String cluster, int group) {
        root = parent.resolve(PREFIX + group);
        checkpoint = root.resolve("checkpoint");
        log = root.resolve(RatisNames.groupId(cluster, group).getUuid().toString())
                .resolve("current");
    }

    static boolean anyIn(Path parent) throws IOException {
        return !list(parent, PREFIX + "*").isEmpty();
    }

    /** The folders of {@link #setAside}. */
    static List<Path> setAsideIn(Path parent) throws IOException {
        return list(parent, LOST_PREFIX + "*");
    }

    Path root() {
        return root;
    }

    long usableBytes() {
        return root.resolveSibling(".").toFile().getUsableSpace();
    }

    boolean exists() {
        return Files.exists(root);
    }

    /** Replaces everything with the snapshot, but for the term and vote if they are to be kept. */
    void install(Snapshot snapshot, boolean keepVote) throws IOException {
        Path vote = log.resolve("raft-meta");
        byte[] voteFile = keepVote
                ? Files.readAllBytes(vote)
                : ("term=" + snapshot.at().getTerm() + "\nvotedFor=\n").getBytes(StandardCharsets.UTF_8);
        delete();
        DurableFiles.createFolder(log);
        DurableFiles.replace(vote, voteFile);
        save(snapshot);
    }

    void save(Snapshot snapshot) throws IOException {
        DurableFiles.replace(checkpoint, DurableFiles.seal(snapshot.encode()));
    }

    /** Reads the checkpoint, and readies the rest for Ratis. */
    Snapshot load() throws IOException {
        Snapshot snapshot = Snapshot.decode(DurableFiles.read(checkpoint));
        if (!Files.exists(log.resolve("raft-meta"))) {
            throw new IOException(log + " has lost its term and vote");
        }
        // Ratis's copy of the voters has no checksum. Ours has, and the log holds every later change.
        Files.write(log.resolve("raft-meta.conf"), snapshot.voters().toByteArray());
        // What a killed process wrote, or an operator copied, may be in memory only, and Ratis counts it as on disk.
        DurableFiles.syncTree(root);
        forgetSegment();
        return snapshot;
    }

    List<Path> openSegments() throws IOException {
        return list(log, "log_inprogress_*");
    }

    /** Ratis renames a new term and vote into place, and leaves the name unsynced. */
    void syncVote() throws IOException {
        DurableFiles.sync(log);
    }

    /** Nor does it sync a new segment's name. Any new one takes away the name of the last, so one stat tells. */
    void syncSegmentNames() throws IOException {
        Path synced = syncedSegment;
        if (synced == null || !Files.exists(synced)) {
            DurableFiles.sync(log);
            syncedSegment = openSegments().stream().findAny().orElse(null);
            if (synced != null) {
                // Only a restart or a new replica reads it again, and the next segment can have its pages.
                list(log, synced.getFileName().toString().replace("inprogress_", "") + "-*")
                        .forEach(PageCache::drop);
            }
        }
    }

    /** After a truncation, a new segment may have the name of the last. */
    void forgetSegment() {
        syncedSegment = null;
    }

    /** Keeps the files for the operator, out of the replica's way. */
    void setAside(long term) throws IOException {
        DurableFiles.publish(root, root.resolveSibling(LOST_PREFIX + root.getFileName() + "-term-" + term));
    }

    void delete() throws IOException {
        Files.deleteIfExists(checkpoint);
        DurableFiles.deleteTree(root);
    }

    private static List<Path> list(Path folder, String glob) throws IOException {
        List<Path> found = new ArrayList<>();
        try (DirectoryStream<Path> entries = Files.newDirectoryStream(folder, glob)) {
            entries.forEach(found::add);
        }
        return found;
    }
}
