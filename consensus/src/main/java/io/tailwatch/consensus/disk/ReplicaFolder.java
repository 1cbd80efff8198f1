package io.tailwatch.consensus.disk;

import io.tailwatch.runtime.disk.DurableFiles;
import io.tailwatch.runtime.disk.PageCache;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** One replica's files: our checkpoint, and beside it the folder in which Ratis keeps its log and its vote. */
public final class ReplicaFolder {
    private static final String PREFIX = "group-";
    private final Path root;
    private final Path checkpoint;
    private final Path log;
    /** Where a replica is made, so that it takes the place of the old one whole or not at all. */
    private final Path draft;
    /** What other replicas are known to hold too, until this one has caught up again. */
    private final Path replaced;

    private volatile long truncatedAt = -1;
    private volatile @Nullable Path syncedSegment;

    public ReplicaFolder(Path parent, String cluster, int group) {
        root = parent.resolve(PREFIX + group);
        checkpoint = root.resolve("checkpoint");
        log = root.resolve(RatisNames.groupId(cluster, group).getUuid().toString())
                .resolve("current");
        draft = parent.resolve("new-" + PREFIX + group);
        replaced = parent.resolve("replaced-" + PREFIX + group);
    }

    static List<Path> allIn(Path parent) throws IOException {
        return list(parent, PREFIX + "*");
    }

    /** The groups that have any files there. */
    public static Set<Integer> groupsIn(Path parent) throws IOException {
        return list(parent, "{,new-,replaced-}" + PREFIX + "*").stream()
                .map(files -> String.valueOf(files.getFileName()).replaceFirst(".*?" + PREFIX, ""))
                .filter(number -> number.matches("\\d{1,9}"))
                .map(Integer::valueOf)
                .collect(Collectors.toSet());
    }

    public Path root() {
        return root;
    }

    public long usableBytes() {
        return root.resolveSibling(".").toFile().getUsableSpace();
    }

    Path checkpoint() {
        return checkpoint;
    }

    /** In the log's order. */
    public List<Segment> segments() throws IOException {
        return list(log, "log_*").stream()
                .flatMap(file -> Segment.of(file).stream())
                .sorted(Comparator.comparingLong(Segment::first).thenComparingLong(Segment::last))
                .toList();
    }

    /** Ratis ignores a segment that it fails to purge. One that still cannot be deleted keeps no other on the disk. */
    public void deleteSegmentsBefore(long index) throws IOException {
        IOException failure = null;
        for (Segment segment : segments()) {
            try {
                if (segment.last() < index) {
                    Files.deleteIfExists(segment.file());
                }
            } catch (IOException e) {
                failure = e;
            }
        }
        if (failure != null) {
            throw new IOException("a purged segment stays on the disk: " + failure, failure);
        }
    }

    /** A purge that failed, or was cut short by a power cut, leaves a gap, and Ratis loads no log that has one. */
    private void deleteSegmentsBeforeGap(long checkpointIndex) throws IOException {
        List<Segment> segments = segments();
        for (int i = 1; i < segments.size(); i++) {
            long first = segments.get(i).first();
            if (first - 1 > segments.get(i - 1).last() && first - 1 <= checkpointIndex) {
                deleteSegmentsBefore(first);
            }
        }
    }

    public Path vote() {
        return log.resolve("raft-meta");
    }

    /** True also when the disk cannot tell. */
    public boolean exists() {
        return !Files.notExists(root);
    }

    /** Fails unless the disk can be written, synced and read. */
    public void probeDisk() throws IOException {
        Path probe = root.resolveSibling("probe-" + root.getFileName());
        DurableFiles.replace(probe, DurableFiles.seal(new byte[0]));
        DurableFiles.read(probe);
        Files.delete(probe);
    }

    /** Replaces everything with the snapshot, but for the term and vote if they are to be kept. */
    public void install(Snapshot snapshot, boolean keepVote) throws IOException {
        byte[] vote = keepVote
                ? Files.readAllBytes(vote())
                : VoteFile.encode(snapshot.at().getTerm(), "");
        DurableFiles.deleteTree(draft);
        DurableFiles.writeNew(draft.resolve(root.relativize(vote())), vote);
        DurableFiles.writeNew(draft.resolve(checkpoint.getFileName()), DurableFiles.seal(snapshot.encode()));
        if (exists()) {
            moveToReplaced("behind-");
        }
        DurableFiles.publish(draft, root);
    }

    public void save(Snapshot snapshot) throws IOException {
        DurableFiles.replace(checkpoint, DurableFiles.seal(snapshot.encode()));
    }

    /** It is held twice as it is read. No heap admits enough for one that takes over a quarter of it, but a larger heap may have. */
    private Snapshot readCheckpoint() throws IOException {
        long heapBytes = Runtime.getRuntime().maxMemory();
        if (Files.size(checkpoint) > heapBytes / 4) {
            // Of this class, so that the files are not blamed.
            throw new IOException(new OutOfMemoryError(
                    "its checkpoint of %d MB needs more memory than a heap of %d MB has: raise -Xmx in TAILWATCH_JAVA_OPTS"
                            .formatted(Files.size(checkpoint) >> 20, heapBytes >> 20)));
        }
        return Snapshot.decode(DurableFiles.read(checkpoint));
    }

    /** Reads the checkpoint, and readies the rest for Ratis. */
    public Snapshot load() throws IOException {
        Snapshot snapshot = readCheckpoint();
        deleteSegmentsBeforeGap(snapshot.at().getIndex());
        // Ratis's copy of the voters has no checksum. Ours has, and the log holds every later change.
        Files.write(log.resolve("raft-meta.conf"), snapshot.voters().toByteArray());
        // What a killed process wrote, or an operator copied, may be in memory only, and Ratis counts it as on disk.
        DurableFiles.syncTree(root);
        syncedSegment = null;
        return snapshot;
    }

    /** Writes a vote file with the highest term that these files show, or {@code known}. */
    public void restoreVote(long known) throws IOException {
        long term = known;
        for (Segment segment : segments()) {
            term = Math.max(term, LogTail.lastTerm(segment.file()));
        }
        DurableFiles.replace(vote(), VoteFile.encode(term, ""));
    }

    public List<Path> openSegments() throws IOException {
        return list(log, "log_inprogress_*");
    }

    /** Ratis renames a new term and vote into place, and leaves the name unsynced. */
    public void syncVote() throws IOException {
        DurableFiles.sync(log);
    }

    /** Nor does it sync a new segment's name. Any new one takes away the name of the last, so one stat tells. */
    public void syncSegmentNames() throws IOException {
        long truncated = truncatedAt;
        if (truncated >= 0) {
            // Nor a segment's new length, and a power cut would bring back the entries that were cut off.
            for (Path shortened : list(log, "log_*-" + (truncated - 1))) {
                DurableFiles.sync(shortened);
            }
            truncatedAt = -1;
        }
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
    public void noteTruncation(long firstRemoved) {
        truncatedAt = firstRemoved;
        syncedSegment = null;
    }

    /** For files that cannot be read, once other replicas are known to hold all that they did. */
    public void moveDamagedToReplaced() throws IOException {
        moveToReplaced("damaged-");
    }

    private void moveToReplaced(String prefix) throws IOException {
        Files.move(root, placeInReplaced(prefix), StandardCopyOption.ATOMIC_MOVE);
        DurableFiles.sync(replaced);
        DurableFiles.sync(root.resolveSibling("."));
    }

    public void copyToReplaced(Path file) throws IOException {
        DurableFiles.writeNew(placeInReplaced("cut-"), Files.readAllBytes(file));
    }

    public void deleteReplaced() throws IOException {
        DurableFiles.deleteTree(replaced);
    }

    private Path placeInReplaced(String prefix) throws IOException {
        DurableFiles.createFolder(replaced);
        return replaced.resolve(prefix + UUID.randomUUID());
    }

    public void delete() throws IOException {
        Files.deleteIfExists(checkpoint);
        DurableFiles.deleteTree(root);
        DurableFiles.deleteTree(draft);
    }

    private static List<Path> list(Path folder, String glob) throws IOException {
        List<Path> found = new ArrayList<>();
        try (DirectoryStream<Path> entries = Files.newDirectoryStream(folder, glob)) {
            entries.forEach(found::add);
        }
        return found;
    }
}
